package org.halvern.storage;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.OffHeap;

/** The rows of the next segment, in any order, off the heap. */
final class RowBuffer implements AutoCloseable {
  /** Row numbers must fit their field in sort keys and index entries. */
  static final int MAX_ROWS = (1 << KeyIndex.ROW_BITS) - 1;

  private static final int MAX_ID_BYTES = 1 << 28;
  private static final int MAX_SERIES = 1 << 18;

  // A row is six words, so that gathering it in another order costs one cache miss or two.
  private static final int WORDS = 6;
  private static final int PATIENT_AND_SERIES = 0;
  private static final int TIME = 1;
  private static final int VALUE = 2;
  private static final int REVISION = 3;
  private static final int BORN = 4;
  private static final int ID_END_AND_KILL_END = 5;

  private final OffHeap fields;
  private final OffHeap ids;
  private final OffHeap kills = OffHeap.shared(1 << 12);
  private final SeriesDrafts series = new SeriesDrafts();
  private final boolean[] idBytesUsed = new boolean[256];
  private int size;
  private int idBytes;
  private int killCount;
  private int timedRows;
  private long someTime;

  RowBuffer(int expectedRows) {
    fields = OffHeap.shared((long) expectedRows * WORDS * Long.BYTES);
    ids = OffHeap.shared(expectedRows * 16L);
  }

  int size() {
    return size;
  }

  /** Whether unusually long ids or varied codes have filled the buffer before its time. */
  boolean isOutOfRoom() {
    return size == MAX_ROWS || idBytes >= MAX_ID_BYTES || series.all().size() >= MAX_SERIES;
  }

  SeriesTable.Draft series(String code, String unit) {
    return series.of(code, unit);
  }

  List<SeriesTable.Draft> allSeries() {
    return series.all();
  }

  void add(
      byte[] id,
      long revision,
      long born,
      int patient,
      SeriesTable.Draft of,
      long time,
      double value) {
    ids.putBytes(idBytes, id);
    idBytes = Math.addExact(idBytes, id.length);
    for (byte letter : id) {
      idBytesUsed[letter & 0xFF] = true;
    }
    of.rows++;
    of.valuedRows += Double.isNaN(value) ? 0 : 1;
    if (!of.code.isEmpty() && timedRows++ == 0) {
      someTime = time;
    }
    int at = size++ * WORDS;
    fields.reserve((long) (at + WORDS) * Long.BYTES);
    fields.setLong(at + PATIENT_AND_SERIES, pair(patient, of.number));
    fields.setLong(at + TIME, time);
    fields.setLong(at + VALUE, Double.doubleToRawLongBits(value));
    fields.setLong(at + REVISION, revision);
    fields.setLong(at + BORN, born);
    fields.setLong(at + ID_END_AND_KILL_END, pair(idBytes, killCount));
  }

  /** Adds a kill of the row that was added last. */
  void addKill(long stamp) {
    kills.putLong(killCount++, stamp);
    fields.setLong((size - 1) * WORDS + ID_END_AND_KILL_END, pair(idBytes, killCount));
  }

  /** Moves retractions to an event's time, lest their own spoil the step that times share. */
  void retimeRetractions() {
    for (int row = 0; timedRows < size && row < size; row++) {
      if (series.all().get(seriesOf(row)).code.isEmpty()) {
        fields.setLong(row * WORDS + TIME, someTime);
      }
    }
  }

  void renumberPatients(IntUnaryOperator numbers) {
    for (int row = 0; row < size; row++) {
      fields.setLong(
          row * WORDS + PATIENT_AND_SERIES, pair(numbers.applyAsInt(patient(row)), seriesOf(row)));
    }
  }

  int patient(int row) {
    return (int) (field(row, PATIENT_AND_SERIES) >>> Integer.SIZE);
  }

  int seriesOf(int row) {
    return (int) field(row, PATIENT_AND_SERIES);
  }

  long time(int row) {
    return field(row, TIME);
  }

  double value(int row) {
    return Double.longBitsToDouble(field(row, VALUE));
  }

  long revision(int row) {
    return field(row, REVISION);
  }

  long born(int row) {
    return field(row, BORN);
  }

  /** Where the row's id starts, and the previous row's ends. */
  int idStart(int row) {
    return row == 0 ? 0 : (int) (field(row - 1, ID_END_AND_KILL_END) >>> Integer.SIZE);
  }

  void copyIdBytes(int start, int length, byte[] target, int offset) {
    ids.getBytes(start, target, offset, length);
  }

  byte[] id(int row) {
    byte[] id = new byte[idStart(row + 1) - idStart(row)];
    copyIdBytes(idStart(row), id.length, id, 0);
    return id;
  }

  boolean[] idBytesUsed() {
    return idBytesUsed;
  }

  /** Where the row's kills start, and the previous row's end. */
  int killStart(int row) {
    return row == 0 ? 0 : (int) field(row - 1, ID_END_AND_KILL_END);
  }

  long killStamp(int kill) {
    return kills.getLong(kill);
  }

  void clear() {
    size = 0;
    idBytes = 0;
    killCount = 0;
    timedRows = 0;

    series.clear();
    Arrays.fill(idBytesUsed, false);
  }

  private long field(int row, int word) {
    return fields.getLong(row * WORDS + word);
  }

  private static long pair(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  @Override
  public void close() {
    fields.close();
    ids.close();
    kills.close();
  }
}
