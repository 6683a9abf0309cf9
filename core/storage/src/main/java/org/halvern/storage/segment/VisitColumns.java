package org.halvern.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.NameTable;
import org.halvern.model.Timelines;
import org.halvern.storage.codec.IdColumn;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.Region;
import org.halvern.storage.codec.SealedFileWriter;
import org.halvern.storage.codec.SectionReader;
import org.halvern.storage.ids.EventId;

/**
 * The visits of a segment's rows. Their ids stay on disk, and queries use a hash of each. A
 * patient's visits are numbered from 1 in the order of their first rows' times. The numbers hold
 * only within the segment: across segments, the ids tell which visits are the same.
 *
 * <pre>
 * visits = numberOfRow:PackedColumn, firstVisitOfSlot:PackedColumn, IdColumn
 * </pre>
 */
public final class VisitColumns {
  static final int NONE = 0;

  final long queryBytes;
  public final PackedColumn numberOfRow;
  private final PackedColumn firstOfSlot;
  private final IdColumn ids;
  private final Region keys;

  VisitColumns(SectionReader sections) {
    long before = sections.bytesLeft();
    numberOfRow = new PackedColumn(sections.next());
    firstOfSlot = new PackedColumn(sections.next());
    long columnBytes = before - sections.bytesLeft();
    ids = new IdColumn(sections);
    long[] hashes = new long[ids.size()];
    Arrays.setAll(hashes, index -> keyOf(ids.get(index)));
    keys = Region.copyOf(hashes, hashes.length, sections.allocator());
    queryBytes = columnBytes + keys.size();
  }

  /** See {@link Timelines.Row#visit}. */
  public static long keyOf(String id) {
    return id.isEmpty() ? NONE : keyOf(id.getBytes(UTF_8));
  }

  private static long keyOf(byte[] id) {
    return EventId.hash(id, 0, id.length) | 1;
  }

  public long keyOf(int row, int slot) {
    int number = (int) numberOfRow.get(row);
    return number == NONE ? NONE : keys.getLong(indexOf(slot, number));
  }

  /** The place of a patient's visit among all of the segment's. */
  int indexOf(int slot, int number) {
    return (int) firstOfSlot.get(slot) + number - 1;
  }

  Stream<String> ids() {
    return IntStream.range(0, ids.size()).mapToObj(this::id);
  }

  String id(int index) {
    return new String(ids.get(index), UTF_8);
  }

  /** The distinct ids of a segment that is being built, each with a key from 1. */
  static final class Ids {
    private static final int MAX_IDS = 1 << 21;
    private static final int MAX_CHARS = 1 << 25;

    /** Its slot and place in the table, and its numbers when it is written. */
    private static final int HEAP_BYTES_PER_ID = 28;

    private final NameTable table = new NameTable();
    private String last = "";
    private int lastKey = NONE;
    private int chars;

    boolean isEmpty() {
      return table.size() == 0;
    }

    long heapBytes() {
      return chars + (long) HEAP_BYTES_PER_ID * table.size();
    }

    boolean isOutOfRoom() {
      return table.size() >= MAX_IDS || chars >= MAX_CHARS;
    }

    int keyOf(String id) {
      if (id.isEmpty()) {
        return NONE;
      }
      if (!id.equals(last)) {
        int known = table.size();
        last = id;
        lastKey = table.intern(id) + 1;
        chars += lastKey > known ? id.length() : 0;
      }
      return lastKey;
    }

    private byte[] utf8(int key) {
      return table.names().get(key - 1).getBytes(UTF_8);
    }
  }

  /** Numbers rows' visits in the order of their moments, then takes them in the segment's order. */
  static final class Writer implements AutoCloseable {
    private final Ids ids;
    private final int[] lastSlotOfKey;
    private final int[] numberOfKey;
    private final IntArrayList keys = new IntArrayList();
    private final PackedColumnWriter numberOfRow = new PackedColumnWriter();
    private final PackedColumnWriter firstOfSlot = new PackedColumnWriter();
    private int firstOfLastSlot;

    Writer(Ids ids) {
      this.ids = ids;
      numberOfKey = new int[ids.table.size() + 1];
      lastSlotOfKey = new int[numberOfKey.length];
      Arrays.fill(lastSlotOfKey, -1);
    }

    int number(int slot, int key) {
      if (key != NONE && lastSlotOfKey[key] != slot) {
        while (firstOfSlot.size() <= slot) {
          firstOfLastSlot = keys.size();
          firstOfSlot.add(firstOfLastSlot);
        }
        keys.add(key);
        lastSlotOfKey[key] = slot;
        numberOfKey[key] = keys.size() - firstOfLastSlot;
      }
      return numberOfKey[key];
    }

    void addRow(int number) {
      numberOfRow.add(number);
    }

    void writeTo(SealedFileWriter out) {
      numberOfRow.writeTo(out);
      firstOfSlot.writeTo(out);
      boolean[] bytesUsed = new boolean[256];
      long bytes = 0;
      for (int at = 0; at < keys.size(); at++) {
        for (byte letter : ids.utf8(keys.get(at))) {
          bytesUsed[letter & 0xFF] = true;
          bytes++;
        }
      }
      try (var column =
          new IdColumn.Writer(out, bytesUsed, Math.round((float) bytes / keys.size()))) {
        for (int at = 0; at < keys.size(); at++) {
          byte[] id = ids.utf8(keys.get(at));
          column.add(id, 0, id.length);
        }
        column.finish();
      }
    }

    @Override
    public void close() {
      numberOfRow.close();
      firstOfSlot.close();
    }
  }
}
