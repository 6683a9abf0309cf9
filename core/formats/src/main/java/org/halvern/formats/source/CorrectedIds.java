package org.halvern.formats.source;

import com.carrotsearch.hppc.LongHashSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Which of a data set's ids a site holds corrections of, as hashes. The events of one FHIR resource
 * share theirs. Thread-safe.
 */
public final class CorrectedIds {
  public static final CorrectedIds NONE = new CorrectedIds(new long[0]);

  private static final Pattern OF_DATA_SET =
      Pattern.compile("[A-Za-z0-9._]{14,15}" + StoredIds.DISPLACED + "*|h[A-Za-z0-9_-]{16}");

  private final long[] sortedKeys;

  /** Collects ids. For one thread. */
  public static final class Builder {
    private final LongHashSet keys = new LongHashSet();

    public void add(String id) {
      keys.add(keyOf(id));
    }

    public CorrectedIds build() {
      long[] sorted = keys.toArray();
      Arrays.sort(sorted);
      return new CorrectedIds(sorted);
    }
  }

  private CorrectedIds(long[] sortedKeys) {
    this.sortedKeys = sortedKeys;
  }

  /** Whether some release may have given this stored id to an event of a data set. */
  public static boolean mayBeOfDataSet(String id) {
    return id.length() > RowIds.RESOURCE_CHARS && OF_DATA_SET.matcher(id).matches();
  }

  /** The inverse of {@link #toBytes}. */
  public static CorrectedIds of(byte[] bytes) {
    long[] keys = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(keys);
    return new CorrectedIds(keys);
  }

  public byte[] toBytes() {
    ByteBuffer bytes = ByteBuffer.allocate(sortedKeys.length * Long.BYTES);
    bytes.asLongBuffer().put(sortedKeys);
    return bytes.array();
  }

  public boolean isEmpty() {
    return sortedKeys.length == 0;
  }

  /** False only if neither this stored id nor another of its resource is corrected. */
  public boolean mayHave(String id) {
    return !isEmpty()
        && id.length() >= RowIds.RESOURCE_CHARS
        && Arrays.binarySearch(sortedKeys, keyOf(id)) >= 0;
  }

  private static long keyOf(String id) {
    return RowIds.hash(id.substring(0, RowIds.RESOURCE_CHARS)).getAsLong();
  }
}
