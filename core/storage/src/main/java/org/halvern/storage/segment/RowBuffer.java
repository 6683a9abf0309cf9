package org.halvern.storage.segment;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.halvern.model.Details;
import org.halvern.model.HeapShare;
import org.halvern.storage.codec.ByteTable;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.OffHeap;
import org.halvern.storage.state.Content;
import org.jspecify.annotations.Nullable;

/** The rows of the next segment, in any order, off the heap. What they sort by is in columns. */
public final class RowBuffer implements AutoCloseable {
  /** Row numbers must fit their field in sort keys and index entries. */
  static final int MAX_ROWS = (1 << KeyIndex.ROW_BITS) - 1;

  private static final int MAX_SERIES = 1 << 18;

  /** For its series and details. A flush, a merge and loads may each be filling a buffer. */
  public static final long MAX_DICTIONARY_BYTES =
      Math.min(HeapShare.SEGMENT_DICTIONARIES.bytes(), 96 << 20);

  final RowRecords records;

  VisitColumns.Ids visitIds = new VisitColumns.Ids();
  boolean hasDetails;
  boolean hasKills;

  /** Whether rows differ in their revisions or births, which in a load they seldom do. */
  boolean hasUnlikeRows;

  /** Made for the first row that needs them. */
  private @Nullable DetailNumbers numbers;

  private long lastRevision;
  private long lastBorn;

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

  public RowBuffer(int expectedRows) {
    records = new RowRecords(expectedRows);
    patients = OffHeap.shared((long) expectedRows * Integer.BYTES);
    times = OffHeap.shared((long) expectedRows * Long.BYTES);
    seriesAndRecords = OffHeap.shared((long) expectedRows * Long.BYTES);
  }

  public int size() {
    return size;
  }

  /**
   * Whether unusually long ids, or varied codes or details, have filled the buffer before it has
   * its number of rows.
   */
  public boolean isOutOfRoom() {
    return size == MAX_ROWS
        || records.isOutOfRoom()
        || series.all().size() >= MAX_SERIES
        || dictionaryBytes() >= MAX_DICTIONARY_BYTES
        || (numbers != null && (numbers.isOutOfRoom() || visitIds.isOutOfRoom()));
  }

  /** Roughly the heap that its series and details take, now or when it is written. */
  public long dictionaryBytes() {
    return series.heapBytes() + (numbers == null ? 0 : numbers.heapBytes());
  }

  /** Likewise, with its visits' ids. */
  public long heapBytes() {
    return dictionaryBytes() + visitIds.heapBytes();
  }

  List<SeriesTable.Draft> allSeries() {
    return series.all();
  }

  /**
   * @param patient the patient that the row is filed under, which for a retraction is arbitrary
   */
  public void add(
      byte[] id, long revision, long born, LongArrayList kills, int patient, Content content) {
    add(id, revision, born, kills, patient, content, numbered(content.time(), content.details()));
  }

  /** It ignores the content's own details. */
  void add(
      byte[] id,
      long revision,
      long born,
      LongArrayList kills,
      int patient,
      Content content,
      RowRecords.Numbered details) {
    SeriesTable.Draft of = series.of(content.code(), content.unit());
    long time = content.time();
    if (!details.isNone()) {
      hasDetails = true;
      of.hasEndDistances |= Dating.hasEndDistance(Dating.ofForm(details.form()));
    }
    int record = records.add(id, content.value(), details, revision, born, kills);
    hasUnlikeRows |= size > 0 && (revision != lastRevision || born != lastBorn);
    lastRevision = revision;
    lastBorn = born;
    hasKills |= !kills.isEmpty();
    of.rows++;
    of.valuedRows += Double.isNaN(content.value()) ? 0 : 1;
    if (!of.holdsRetractions && timedRows++ == 0) {
      someTime = time;
    }
    patients.reserve((size + 1L) * Integer.BYTES);
    setPatient(size, patient);
    times.putLong(size, time);
    seriesAndRecords.putLong(size++, (long) of.number << Integer.SIZE | record);
  }

  private RowRecords.Numbered numbered(long time, Details details) {
    return details.isNone()
        ? RowRecords.Numbered.NONE
        : numbered(
            numbers().of(details),
            Dating.of(time, details),
            visitIds.keyOf(details.visit()),
            Dating.endDistance(time, details.end()));
  }

  /**
   * @param kindAndSet from its {@link #numbers}
   */
  RowRecords.Numbered numbered(long kindAndSet, int dating, int visitKey, long endDistance) {
    return new RowRecords.Numbered(
        Dating.form(DetailNumbers.kindIn(kindAndSet), dating),
        DetailNumbers.setIn(kindAndSet),
        visitKey,
        endDistance);
  }

  DetailNumbers numbers() {
    if (numbers == null) {
      numbers = new DetailNumbers(ByteTable::shared);
    }
    return numbers;
  }

  private void dropNumbers() {
    if (numbers != null) {
      numbers.close();
      numbers = null;
    }
  }

  /**
   * Moves retractions to an event's time, so that their own times do not shrink the step that all
   * times share.
   */
  void retimeRetractions() {
    for (int row = 0; timedRows < size && row < size; row++) {
      if (series.all().get(seriesOf(row)).holdsRetractions) {
        times.setLong(row, someTime);
      }
    }
  }

  public void renumberPatients(IntUnaryOperator newNumbers) {
    for (int row = 0; row < size; row++) {
      setPatient(row, newNumbers.applyAsInt(patient(row)));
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

  public void clear() {
    size = 0;
    timedRows = 0;
    series.clear();
    records.clear();
    dropNumbers();
    visitIds = new VisitColumns.Ids();
    hasDetails = false;
    hasKills = false;
    hasUnlikeRows = false;
  }

  @Override
  public void close() {
    dropNumbers();
    records.close();
    patients.close();
    times.close();
    seriesAndRecords.close();
    Arrays.stream(working).forEach(OffHeap::close);
  }
}
