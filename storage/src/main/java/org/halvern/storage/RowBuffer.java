package org.halvern.storage;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.OffHeap;

/** The rows of the next segment, in any order, off the heap. What they sort by is in columns. */
final class RowBuffer implements AutoCloseable {
  /** Row numbers must fit their field in sort keys and index entries. */
  static final int MAX_ROWS = (1 << KeyIndex.ROW_BITS) - 1;

  private static final int MAX_SERIES = 1 << 18;

  final RowRecords records;

  private final OffHeap patients;
  private final OffHeap times;
  private final OffHeap seriesAndRecords;

  /**
   * Kept from segment to segment, since the system's fresh pages cost more than sorting in them.
   */
  private final OffHeap[] working = {OffHeap.shared(Long.BYTES), OffHeap.shared(Long.BYTES)};

  private final SeriesDrafts series = new SeriesDrafts();
  private int size;
  private int timedRows;
  private long someTime;

  RowBuffer(int expectedRows) {
    records = new RowRecords(expectedRows);
    patients = OffHeap.shared((long) expectedRows * Integer.BYTES);
    times = OffHeap.shared((long) expectedRows * Long.BYTES);
    seriesAndRecords = OffHeap.shared((long) expectedRows * Long.BYTES);
  }

  int size() {
    return size;
  }

  /** Whether unusually long ids or varied codes have filled the buffer before its time. */
  boolean isOutOfRoom() {
    return size == MAX_ROWS || records.isOutOfRoom() || series.all().size() >= MAX_SERIES;
  }

  SeriesTable.Draft series(String code, String unit) {
    return series.of(code, unit);
  }

  List<SeriesTable.Draft> allSeries() {
    return series.all();
  }

  /** Adds a row, the rest of which was just added to {@link #records}. */
  void add(int patient, SeriesTable.Draft of, long time, int record) {
    of.rows++;
    of.valuedRows += Double.isNaN(records.value(record)) ? 0 : 1;
    if (!of.holdsRetractions && timedRows++ == 0) {
      someTime = time;
    }
    patients.reserve((size + 1L) * Integer.BYTES);
    setPatient(size, patient);
    times.putLong(size, time);
    seriesAndRecords.putLong(size++, (long) of.number << Integer.SIZE | record);
  }

  /** Moves retractions to an event's time, lest their own spoil the step that times share. */
  void retimeRetractions() {
    for (int row = 0; timedRows < size && row < size; row++) {
      if (series.all().get(seriesOf(row)).holdsRetractions) {
        times.setLong(row, someTime);
      }
    }
  }

  void renumberPatients(IntUnaryOperator numbers) {
    for (int row = 0; row < size; row++) {
      setPatient(row, numbers.applyAsInt(patient(row)));
    }
  }

  int patient(int row) {
    return patients.intAt(row * Integer.BYTES);
  }

  private void setPatient(int row, int patient) {
    patients.setIntAt(row * Integer.BYTES, patient);
  }

  long time(int row) {
    return times.getLong(row);
  }

  int seriesOf(int row) {
    return (int) (seriesAndRecords.getLong(row) >>> Integer.SIZE);
  }

  int recordOf(int row) {
    return (int) seriesAndRecords.getLong(row);
  }

  /** One of two memories, 0 or 1, with a long for each row. It is not zeroed. */
  OffHeap workingMemory(int number) {
    working[number].reserve((long) size * Long.BYTES);
    return working[number];
  }

  /** A third such memory, once no row's time is needed any more. */
  OffHeap giveUpTimes() {
    return times;
  }

  void clear() {
    size = 0;
    timedRows = 0;
    series.clear();
    records.clear();
  }

  @Override
  public void close() {
    records.close();
    patients.close();
    times.close();
    seriesAndRecords.close();
    Arrays.stream(working).forEach(OffHeap::close);
  }
}
