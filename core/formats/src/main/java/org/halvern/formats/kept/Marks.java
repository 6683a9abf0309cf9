package org.halvern.formats.kept;

import com.carrotsearch.hppc.LongHashSet;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Keys and references whose owners are wanted. Each owner's are stored as short hashes, so that a
 * load can scan them all, and no load has to sort them. The wanted ones form a Bloom filter, which
 * finds more owners as it fills, and never takes more memory. Many threads may add to it.
 */
public final class Marks {
  private static final int BYTES = 6;
  private static final int FILTER_BITS = 26;
  private static final int PROBES = 6;
  private static final long ODD = 0x9E3779B97F4A7C15L;

  /** Stored marks depend on it. */
  private static final Hasher64 HASH = Hashing.komihash5_0();

  private final AtomicLongArray filter = new AtomicLongArray((1 << FILTER_BITS) / Long.SIZE);
  private volatile boolean isEmpty = true;

  public void addKey(String table, String key) {
    add(ofKey(table, key));
  }

  public void addReference(String name) {
    add(ofKey("", name));
  }

  /** Never false for a key that was added. */
  public boolean mayHaveKey(String table, String key) {
    return mayHave(ofKey(table, key));
  }

  boolean isEmpty() {
    return isEmpty;
  }

  static byte[] of(List<KeptRow> rows) {
    var marks = new LongHashSet(rows.size());
    for (KeptRow row : rows) {
      if (!row.key().isEmpty()) {
        marks.add(ofKey(row.table(), row.key()));
      }
      row.refers().forEach(name -> marks.add(ofKey("", name)));
    }
    ByteBuffer bytes = ByteBuffer.allocate(marks.size() * BYTES);
    for (var mark : marks) {
      bytes.putShort((short) (mark.value >>> Integer.SIZE)).putInt((int) mark.value);
    }
    return bytes.array();
  }

  boolean mayHaveAny(byte[] stored) {
    for (ByteBuffer bytes = ByteBuffer.wrap(stored); bytes.hasRemaining(); ) {
      long high = Short.toUnsignedLong(bytes.getShort());
      if (mayHave(high << Integer.SIZE | Integer.toUnsignedLong(bytes.getInt()))) {
        return true;
      }
    }
    return false;
  }

  private static long ofKey(String table, String key) {
    return (HASH.hashCharsToLong(key) + ODD * table.hashCode()) >>> (Long.SIZE - BYTES * Byte.SIZE);
  }

  private void add(long mark) {
    for (int probe = 0; probe < PROBES; probe++) {
      mark *= ODD;
      int bit = (int) (mark >>> (Long.SIZE - FILTER_BITS));
      filter.accumulateAndGet(bit / Long.SIZE, 1L << bit, (a, b) -> a | b);
    }
    if (isEmpty) {
      isEmpty = false;
    }
  }

  private boolean mayHave(long mark) {
    for (int probe = 0; probe < PROBES; probe++) {
      mark *= ODD;
      int bit = (int) (mark >>> (Long.SIZE - FILTER_BITS));
      if ((filter.get(bit / Long.SIZE) & 1L << bit) == 0) {
        return false;
      }
    }
    return true;
  }
}
