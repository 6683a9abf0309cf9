package org.halvern.match.eval;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.halvern.match.plan.Op;
import org.halvern.model.Keys;
import org.halvern.model.Times;

/** Works out an {@link Op.Cover}. */
final class Covers {
  private final Rows spans;
  private final Column at;
  private final int size;
  private final Scratch scratch;

  private Covers(Rows spans, Column at, int size, Scratch scratch) {
    this.spans = spans;
    this.at = at;
    this.size = size;
    this.scratch = scratch;
  }

  static Column of(Rows rows, Rows spans, Column at, Op.Cover cover, Scratch scratch) {
    if (spans.datings == null && cover.reach() == Op.Reach.OTHER_KIND) {
      return byInstants(rows, Rows.NONE, at, cover, scratch);
    }
    if (spans.datings == null && at.datings() == null) {
      return byInstants(rows, spans, at, cover, scratch);
    }
    var covers = new Covers(spans, at, rows.size, scratch);
    long[] holders = covers.holders(cover.byOwnDates());
    if (cover.reach() != null && spans.datings != null) {
      return covers.reaches(rows, cover, row -> (int) holders[row]);
    }
    long[] edges = scratch.longs(rows.size);
    long[] datings = spans.datings == null ? null : scratch.longs(rows.size);
    for (int row = 0; row < rows.size; row++) {
      int span = (int) holders[row];
      edges[row] =
          span >= 0
              ? (cover.end() ? spans.endsOrStarts() : spans.starts)[span]
              : Keys.origin(rows.starts[row]) + cover.orElse();
      if (datings != null) {
        datings[row] =
            span < 0 ? 0 : cover.end() ? spans.endDating(span) : covers.ofStart(span, cover);
      }
    }
    return new Column(edges, 0, false, datings);
  }

  /**
   * The edges that {@link Op.Reach} names. Of two timed ends, each can be the later by one measure.
   */
  private Column reaches(Rows rows, Op.Cover cover, IntUnaryOperator holder) {
    long[] own = cover.end() ? spans.endsOrStarts() : spans.starts;
    long[] united = requireNonNull(spans.keys);
    IntUnaryOperator kind =
        span ->
            (cover.end()
                    ? Datings.isDateEnd(spans.endDating(span))
                    : Datings.isFirstDate(spans.startDating(span)))
                ? 1
                : 0;
    // By kind, and then by key. The starts of one kind and key are all the same.
    long[][] instants = {none(), none()};
    long[][] clocks = {none(), none()};
    for (int span = 0; span < spans.size; span++) {
      int of = kind.applyAsInt(span);
      int key = (int) united[span];
      long clock = cover.end() ? Datings.clock(own[span], spans.endDating(span)) : own[span];
      instants[of][key] = Math.max(instants[of][key], own[span]);
      clocks[of][key] = Math.max(clocks[of][key], clock);
    }
    long[] edges = scratch.longs(size);
    long[] datings = scratch.longs(size);
    for (int row = 0; row < size; row++) {
      edges[row] = Keys.origin(rows.starts[row]) + cover.orElse();
      datings[row] = 0;
      int span = holder.applyAsInt(row);
      if (span < 0) {
        continue;
      }
      int of = kind.applyAsInt(span) ^ (cover.reach() == Op.Reach.OTHER_KIND ? 1 : 0);
      int key = (int) united[span];
      if (instants[of][key] != -Keys.SENTINEL) {
        edges[row] = of == 1 ? clocks[of][key] : instants[of][key];
        datings[row] =
            of == 1 ? Datings.BY_CLOCK : Datings.of(Datings.TIMED, edges[row], clocks[of][key]);
      }
    }
    List.of(clocks[1], clocks[0], instants[1], instants[0]).forEach(scratch::release);
    return new Column(edges, 0, false, datings);
  }

  private long[] none() {
    long[] none = scratch.longs(spans.size);
    Arrays.fill(none, 0, spans.size, -Keys.SENTINEL);
    return none;
  }

  /** With no local dates there is one order, and one sweep. */
  private static Column byInstants(
      Rows rows, Rows spans, Column at, Op.Cover cover, Scratch scratch) {
    long[] found = scratch.longs(rows.size);
    Sweeps.ranks(spans, at, 1, rows.size, found);
    long[] ends = spans.endsOrStarts();
    long[] edges = cover.end() ? ends : spans.starts;
    long[] latest = scratch.longs(spans.size);
    latest[0] = -1;
    for (int span = 0, last = 0; span < spans.size; span++) {
      last = ends[span] > ends[last] ? span : last;
      latest[span + 1] = last;
    }
    for (int row = 0; row < rows.size; row++) {
      int span = (int) latest[(int) found[row]];
      found[row] =
          span >= 0 && at.get(row) <= ends[span]
              ? edges[span]
              : Keys.origin(rows.starts[row]) + cover.orElse();
    }
    scratch.release(latest);
    return new Column(found, 0, false);
  }

  /** For each time, the span that holds it, or -1. */
  private long[] holders(boolean byOwnDates) {
    long[] found = holding(at);
    if (byOwnDates && IntStream.range(0, size).anyMatch(row -> startsLater(found[row], row))) {
      long[] earlier = scratch.longs(size);
      for (int row = 0; row < size; row++) {
        earlier[row] =
            startsLater(found[row], row) ? spans.starts[(int) found[row]] - 1 : at.get(row);
      }
      long[] preferred = holding(new Column(earlier, 0, false));
      for (int row = 0; row < size; row++) {
        found[row] = preferred[row] >= 0 ? preferred[row] : found[row];
      }
      List.of(preferred, earlier).forEach(scratch::release);
    }
    return found;
  }

  private boolean startsLater(long span, int row) {
    return span >= 0
        && spans.localStart((int) span)
            >= Datings.dateOfKey(at.get(row), at.dating(row)) + Times.SECONDS_PER_DAY;
  }

  /** For each time, the span that ends last of those that hold it and start by then, or -1. */
  private long[] holding(Column startedBy) {
    long[] found = holding(startedBy, false);
    long[] dated = holding(startedBy, true);
    for (int row = 0; row < size; row++) {
      found[row] = endingLast((int) found[row], (int) dated[row]);
    }
    scratch.release(dated);
    return found;
  }

  private long[] holding(Column startedBy, boolean ofDateEnds) {
    long[] found = scratch.longs(size);
    Arrays.fill(found, 0, size, -1);
    improve(found, startedBy, ofDateEnds, false);
    if (spans.datings != null) {
      improve(found, startedBy, ofDateEnds, true);
    }
    return found;
  }

  private void improve(long[] found, Column startedBy, boolean ofDateEnds, boolean ofFirstDates) {
    long[] latest = scratch.longs(spans.size);
    latest[0] = -1;
    for (int span = 0; span < spans.size; span++) {
      boolean counts =
          Datings.isDateEnd(spans.endDating(span)) == ofDateEnds
              && Datings.isFirstDate(spans.startDating(span)) == ofFirstDates;
      latest[span + 1] = endingLast((int) latest[span], counts ? span : -1);
    }
    if (latest[spans.size] >= 0) {
      long[] ranks = scratch.longs(size);
      Sweeps.ranks(
          spans, ofFirstDates ? at.local(false, size, scratch) : startedBy, 1, size, ranks);
      for (int row = 0; row < size; row++) {
        int span = (int) latest[(int) ranks[row]];
        found[row] = endingLast((int) found[row], lastsUntil(span, row) ? span : -1);
      }
      scratch.release(ranks);
    }
    scratch.release(latest);
  }

  private boolean lastsUntil(int span, int row) {
    return span >= 0
        && Datings.inOrder(
            at.get(row), at.dating(row), spans.endsOrStarts()[span], spans.endDating(span));
  }

  /** Either may be -1 for none. Of two that end alike, it is the one that starts first. */
  private int endingLast(int one, int other) {
    if (one < 0 || other < 0) {
      return Math.max(one, other);
    }
    int first = Math.min(one, other);
    int second = Math.max(one, other);
    long[] ends = spans.endsOrStarts();
    return Datings.isBefore(
            ends[first], spans.endDating(first), ends[second], spans.endDating(second))
        ? second
        : first;
  }

  /** In an old plan, a first date limits by local clock, as the end of a date does. */
  private long ofStart(int span, Op.Cover cover) {
    if (cover.byOwnDates()) {
      return spans.startDating(span);
    }
    return Datings.isFirstDate(spans.startDating(span)) ? Datings.BY_CLOCK : 0;
  }
}
