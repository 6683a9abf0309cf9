package org.halvern.storage.read;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.model.Cancellation;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.RankedSet;
import org.halvern.storage.codec.Sorted;
import org.halvern.storage.segment.DetailColumns;
import org.halvern.storage.segment.RowForms;
import org.halvern.storage.segment.RowReader;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.segment.VisitColumns;
import org.halvern.storage.state.Content;
import org.jspecify.annotations.Nullable;

/**
 * Passes a batch's selected rows to a sink. It stands for each row of a segment in turn, and
 * decodes only what the sink asks for. For one thread.
 */
final class EventScan implements Timelines.Row {
  private final AskedPatients asked;
  private final Timelines.EventSink sink;
  private final BlockScan scan = new BlockScan(this::take);
  private final int[] numbers = new int[PackedColumn.BLOCK];
  // The rows of the step at hand, and the place among them of the one that it stands for.
  private int[] rowNumbers = new int[0];
  private long[] times = new long[0];
  private int size;
  private int place;
  private @Nullable RowForms forms;

  private Segment segment;
  private int row;
  private int patient;
  private long time;
  private boolean asksVisits;

  /** Rows come in order, so the series is looked up only once they pass its end. */
  private int series;

  private int endOfSeries;
  private @Nullable String code;

  private @Nullable RowReader reader;

  @SuppressWarnings("NullAway.Init") // It stands for no row until it is given a segment.
  EventScan(AskedPatients asked, Timelines.EventSink sink) {
    this.asked = asked;
    this.sink = sink;
  }

  void add(SegmentView view, SeriesRuns runs) {
    segment = view.segment;
    series = 0;
    endOfSeries = 0;
    reader = null;

    scan.start(view, asked.asSet());
    scan.addRuns(runs);
    scan.flush();
  }

  void add(TailHits tail) {
    RankedSet set = asked.asSet();
    List<Content> rows = tail.rows;
    int first = Sorted.lowerBound(i -> rows.get(i).patient(), 0, rows.size(), set.first());
    for (int i = first; i < rows.size() && rows.get(i).patient() <= set.last(); i++) {
      Content hit = rows.get(i);
      if (set.bitOf(hit.patient()) != 0) {
        Cancellation.check();
        sink.accept(
            asked.lanes[set.rank(hit.patient())],
            Timelines.Row.of(hit.toEvent("", 1, ""), VisitColumns.keyOf(hit.details().visit())));
      }
    }
  }

  private void take(Segment of, BlockLanes rows) {
    fetchTimes(rows);
    forms = null;
    if (asksVisits && of.visits != null) {
      of.visits.numberOfRow.prefetch(rows.blocks, rows.lanes, rows.size);
    }
    RankedSet set = asked.asSet();
    place = 0;
    for (int i = 0; i < rows.size; i++) {
      // One patient's whole events can take seconds.
      Cancellation.check();
      of.patients.read(rows.blocks[i], rows.lanes[i], numbers);
      int count = Long.bitCount(rows.lanes[i]);
      for (int at = 0; at < count; at++, place++) {
        row = rowNumbers[place];
        patient = numbers[at];
        time = times[place];
        sink.accept(asked.lanes[set.rank(patient)], this);
      }
    }
  }

  private void fetchTimes(BlockLanes rows) {
    size = rows.rowCount();
    if (times.length < size) {
      times = new long[size];
      rowNumbers = new int[size];
    }
    segment.postings.prefetch(rows.blocks, rows.lanes, rows.size);
    for (int i = 0, next = 0; i < rows.size; i++) {
      int count = segment.postings.read(rows.blocks[i], rows.lanes[i], numbers, 0);
      long lanes = rows.lanes[i];
      for (int j = 0; j < count; j++, lanes &= lanes - 1) {
        rowNumbers[next] = rows.blocks[i] * PackedColumn.BLOCK + Long.numberOfTrailingZeros(lanes);
        times[next++] = numbers[j];
      }
    }
    segment.moments.times.lookUp(times, size);
  }

  private int series() {
    if (row >= endOfSeries) {
      series =
          Sorted.gallop(segment.series::firstRow, series + 1, segment.series.size(), row + 1) - 1;
      endOfSeries = segment.series.firstRow(series + 1);
      code = null;
    }
    return series;
  }

  @Override
  public long time() {
    return time;
  }

  @Override
  public long localDate() {
    return Times.localDate(time, segment.details == null ? 0 : segment.details.dayShift(row));
  }

  @Override
  public int offset() {
    return segment.details == null ? 0 : forms(segment.details).offset(place);
  }

  @Override
  public @Nullable End end() {
    return segment.details == null ? null : forms(segment.details).end(place, time);
  }

  private RowForms forms(DetailColumns details) {
    if (forms == null) {
      forms = new RowForms(details, segment.series, rowNumbers, size);
    }
    return forms;
  }

  @Override
  public String code() {
    int number = series();
    String known = code == null ? segment.series.codes.get(number) : code;
    code = known;
    return known;
  }

  @Override
  public double exactValue() {
    return reader().exactValue(row);
  }

  @Override
  public String unit() {
    return reader().unit(row);
  }

  @Override
  public List<String> rowCodes() {
    return segment.details == null ? List.of() : segment.details.rowCodes(series(), row);
  }

  @Override
  public boolean isDateAlone() {
    return segment.details != null && reader().isDateAlone(row);
  }

  @Override
  public Map<String, String> tags(Set<String> keys) {
    if (segment.details == null) {
      return Map.of();
    }
    RowForms read = forms(segment.details);
    return segment.details.chosenTags(keys).of(read.form(place), row, read.templates(place));
  }

  @Override
  public Event event() {
    return reader().content(row).toEvent("", 1, "");
  }

  private RowReader reader() {
    RowReader known = reader == null ? RowReader.withoutVisits(segment) : reader;
    reader = known;
    return known;
  }

  @Override
  public long visit() {
    asksVisits = true;
    return segment.visits == null
        ? 0
        : segment.visits.keyOf(row, segment.moments.slotAtOrAfter(patient));
  }
}
