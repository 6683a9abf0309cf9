package org.halvern.storage.segment;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.halvern.storage.codec.OffHeap;

/**
 * What a {@link RowBuffer} holds of each row besides what it is sorted by. A record lies in one
 * piece, so that fetching it in another order costs one cache miss. It is named by its offset.
 *
 * <pre>
 * record  = value:f64 (idLength * 4 + hasDetails * 2 + hasHistory):i32 id:byte*
 *           [ details ] [ history ]
 * details = form:i64 visit:i32 endDistance:i64 set:i32   (absent if all are 0)
 * history = revision:i64 born:i64 count:i32 kill:i64*     (absent for revision 1, born at 0, no kills)
 * </pre>
 */
final class RowRecords implements AutoCloseable {
  private static final int USUAL_BYTES = 32;
  private static final int MAX_BYTES = 1 << 30;
  private static final int MAX_ID_BYTES = 1 << 28;

  private static final int SHAPE = 8;
  private static final int ID = 12;
  private static final int VISIT = 8;
  private static final int END_DISTANCE = 12;
  private static final int SET = 20;
  private static final int DETAILS_BYTES = 24;
  private static final int BORN = 8;
  private static final int KILL_COUNT = 16;
  private static final int KILLS = 20;

  private final OffHeap memory;
  private final boolean[] idBytesUsed = new boolean[256];
  private int end;
  private int idBytes;

  RowRecords(int expectedRows) {
    memory = OffHeap.shared((long) expectedRows * USUAL_BYTES);
  }

  boolean isOutOfRoom() {
    return end >= MAX_BYTES || idBytes >= MAX_ID_BYTES;
  }

  /** A row's details as numbers: see {@link DetailColumns} and {@link VisitColumns}. */
  record Numbered(long form, int set, int visit, long endDistance) {
    static final Numbered NONE = new Numbered(0, 0, VisitColumns.NONE, 0);

    boolean isNone() {
      return form == 0 && set == 0 && visit == VisitColumns.NONE;
    }
  }

  int add(
      byte[] id, double value, Numbered details, long revision, long born, LongArrayList kills) {
    int record = end;
    boolean hasDetails = !details.isNone();
    int afterId = record + ID + id.length;
    int history = afterId + (hasDetails ? DETAILS_BYTES : 0);
    boolean hasHistory = revision != 1 || born != 0 || !kills.isEmpty();
    end = hasHistory ? Math.addExact(history + KILLS, kills.size() * Long.BYTES) : history;
    memory.reserve(end);
    memory.setLongAt(record, Double.doubleToRawLongBits(value));
    memory.setIntAt(record + SHAPE, id.length * 4 + (hasDetails ? 2 : 0) + (hasHistory ? 1 : 0));
    memory.setBytesAt(record + ID, id, id.length);
    if (hasDetails) {
      memory.setLongAt(afterId, details.form);
      memory.setIntAt(afterId + SET, details.set);
      memory.setIntAt(afterId + VISIT, details.visit);
      memory.setLongAt(afterId + END_DISTANCE, details.endDistance);
    }
    if (hasHistory) {
      memory.setLongAt(history, revision);
      memory.setLongAt(history + BORN, born);
      memory.setIntAt(history + KILL_COUNT, kills.size());
      for (int i = 0; i < kills.size(); i++) {
        memory.setLongAt(history + KILLS + i * Long.BYTES, kills.get(i));
      }
    }
    idBytes += id.length;
    for (byte letter : id) {
      idBytesUsed[letter & 0xFF] = true;
    }
    return record;
  }

  /** Brings the first {@code count} records into the cache, using as much of the list again. */
  void prefetch(int[] records, int count) {
    for (int i = 0; i < count; i++) {
      records[count + i] = Math.min(records[i] + USUAL_BYTES, end) - Long.BYTES;
    }
    memory.prefetch(records, 2 * count);
  }

  double value(int record) {
    return Double.longBitsToDouble(memory.longAt(record));
  }

  int idLength(int record) {
    return memory.intAt(record + SHAPE) >>> 2;
  }

  void copyId(int record, byte[] target) {
    memory.copyTo(record + ID, target, idLength(record));
  }

  long form(int record) {
    return hasDetails(record) ? memory.longAt(afterId(record)) : 0;
  }

  int set(int record) {
    return hasDetails(record) ? memory.intAt(afterId(record) + SET) : 0;
  }

  int visit(int record) {
    return hasDetails(record) ? memory.intAt(afterId(record) + VISIT) : VisitColumns.NONE;
  }

  /** Replaces the key of the row's visit, if it has one, with a number. */
  void renumberVisit(int record, int number) {
    if (hasDetails(record)) {
      memory.setIntAt(afterId(record) + VISIT, number);
    }
  }

  long endDistance(int record) {
    return hasDetails(record) ? memory.longAt(afterId(record) + END_DISTANCE) : 0;
  }

  long revision(int record) {
    return hasHistory(record) ? memory.longAt(history(record)) : 1;
  }

  long born(int record) {
    return hasHistory(record) ? memory.longAt(history(record) + BORN) : 0;
  }

  int killCount(int record) {
    return hasHistory(record) ? memory.intAt(history(record) + KILL_COUNT) : 0;
  }

  long kill(int record, int index) {
    return memory.longAt(history(record) + KILLS + index * Long.BYTES);
  }

  int idBytes() {
    return idBytes;
  }

  boolean[] idBytesUsed() {
    return idBytesUsed;
  }

  void clear() {
    end = 0;
    idBytes = 0;
    Arrays.fill(idBytesUsed, false);
  }

  private boolean hasHistory(int record) {
    return (memory.intAt(record + SHAPE) & 1) != 0;
  }

  private boolean hasDetails(int record) {
    return (memory.intAt(record + SHAPE) & 2) != 0;
  }

  private int history(int record) {
    return afterId(record) + (hasDetails(record) ? DETAILS_BYTES : 0);
  }

  private int afterId(int record) {
    return record + ID + idLength(record);
  }

  @Override
  public void close() {
    memory.close();
  }
}
