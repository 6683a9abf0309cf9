package org.halvern.match.site;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import java.util.Optional;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.halvern.model.query.NamedSexes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.jspecify.annotations.Nullable;

/**
 * What AS OF leaves of a site's events: none of a later local date, and no later end.
 *
 * @param lastDate see {@link org.halvern.model.query.Query#asOf}
 * @param sparesSexes whether the selector has {@link NamedSexes}
 */
record DateCut(long lastDate, boolean sparesSexes) {
  static DateCut of(long lastDate, Selector selector) {
    return new DateCut(lastDate, lastDate < Times.FOREVER && NamedSexes.in(selector).isPresent());
  }

  boolean hidesAny() {
    return lastDate < Times.FOREVER;
  }

  boolean shows(long localDate) {
    return localDate <= lastDate;
  }

  boolean spares(String code) {
    return sparesSexes && NamedSexes.isSex(code);
  }

  /** What a store is asked for. */
  Selector of(Selector stored) {
    if (!hidesAny()) {
      return stored;
    }
    Selector shown = new Selector.Dated(stored, -Times.FOREVER, lastDate + 1, true);
    return NamedSexes.in(stored).map(sexes -> Selectors.anyOf(List.of(shown, sexes))).orElse(shown);
  }

  /** The same, if some of its rows may have another date as written. */
  Selector of(Selector stored, Selector amended) {
    return hidesAny() ? new Selector.AnyOf(List.of(of(stored), amended)) : stored;
  }

  /** Cuts the whole events of a selection whose instants and holders are cut already. */
  Timelines.Selection rowsOf(Timelines.Selection selection) {
    return hidesAny() ? new CutSelection(selection, this) : selection;
  }

  private record CutSelection(Timelines.Selection of, DateCut cut) implements Timelines.Selection {
    @Override
    public long estimatedEvents() {
      return of.estimatedEvents();
    }

    @Override
    public void markPatients(int from, int to, long[] bits) {
      of.markPatients(from, to, bits);
    }

    @Override
    public void read(
        Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
      of.read(batch, extent, limit, keys);
    }

    @Override
    public Optional<List<Integer>> dayShifts() {
      return of.dayShifts();
    }

    @Override
    public void readShifted(
        int dayShift,
        Timelines.Batch batch,
        Timelines.Extent extent,
        int limit,
        LongArrayList keys) {
      of.readShifted(dayShift, batch, extent, limit, keys);
    }

    @Override
    public boolean mayEndEarly(Timelines.Batch batch) {
      return of.mayEndEarly(batch);
    }

    @Override
    public List<Runnable> preparations() {
      return of.preparations();
    }

    @Override
    public void readEvents(Timelines.Batch batch, Timelines.EventSink sink) {
      of.readEvents(
          batch,
          (lane, row) -> {
            if (cut.shows(row.localDate()) || (cut.sparesSexes && cut.spares(row.code()))) {
              sink.accept(lane, new CutRow(row, cut));
            }
          });
    }
  }

  private record CutRow(Timelines.Row of, DateCut cut) implements Timelines.Row {
    @Override
    public @Nullable End end() {
      End end = of.end();
      return end == null || cut.shows(end.localDate()) ? end : End.OPEN;
    }

    @Override
    public Event event() {
      Event event = of.event();
      return event.with(event.details().withEnd(end()));
    }

    @Override
    public long time() {
      return of.time();
    }

    @Override
    public long localDate() {
      return of.localDate();
    }

    @Override
    public boolean isDateAlone() {
      return of.isDateAlone();
    }

    @Override
    public int offset() {
      return of.offset();
    }

    @Override
    public double exactValue() {
      return of.exactValue();
    }

    @Override
    public String unit() {
      return of.unit();
    }

    @Override
    public String code() {
      return of.code();
    }

    @Override
    public List<String> rowCodes() {
      return of.rowCodes();
    }

    @Override
    public long visit() {
      return of.visit();
    }
  }
}
