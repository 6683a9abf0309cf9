package org.halvern.match.cells;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.halvern.match.eval.Scratch;
import org.halvern.match.wire.Weeks;
import org.halvern.model.Cancellation;
import org.halvern.model.Keys;
import org.halvern.model.query.Range;

/**
 * Says what the merged cells allow of one patient after another. Goals are counted among those that
 * need times. For one thread.
 */
public final class CellMatches {
  /** After so many possible matches, the rest of the history is taken to be in doubt. */
  private static final int MOST_MATCHES_LISTED = 512;

  /** With more goals in doubt, their matches cover most of the history, and take long to list. */
  private static final int MOST_GOALS_LISTED = 6;

  private static final int SPANS_PER_SKIP = 8;

  /** More runs of weeks than this cost more to send than they save. */
  private static final int MOST_RUNS = 256;

  private final ReceivedCells received;
  private final CellForm form;
  private final Scratch scratch;
  private final Gathering gathered;
  private final Interleaver batch;
  private final MergedMasks masks;
  private final Places line;
  private final MaskSearch possible;
  private final MaskSearch sure;
  private final LongArrayList spans = new LongArrayList();
  private int lane;

  public CellMatches(ReceivedCells received, Scratch scratch) {
    this.received = received;
    this.scratch = scratch;
    form = received.form;
    gathered = new Gathering(form, received.messages(), scratch);
    batch = new Interleaver(form, gathered, scratch);
    masks = new MergedMasks(form, batch);
    line = batch.line;
    possible = new MaskSearch(form.possible, line);
    sure = form.isExact() && !form.testsAges() ? possible : new MaskSearch(form.sure, line);
  }

  /** Turns to each of the first so many patients, which increase, and passes them on. */
  public void forEach(int[] patients, int count, IntConsumer judge) {
    try (Summaries summaries = Summaries.borrow()) {
      for (int from = 0, to = 0; from < count; from = to) {
        int beyondSlice = received.readSlice(patients[from], summaries, scratch);
        while (to < count && patients[to] < beyondSlice) {
          to++;
        }
        for (int next = from; next < to; next += batch.lanes) {
          merge(summaries, patients, next, to);
          judgeBatch(patients, next, judge);
        }
      }
    }
  }

  private void merge(Summaries summaries, int[] patients, int from, int to) {
    Cancellation.check();
    // Only its last patient can make a batch large, so it is never started again with fewer.
    scratch.tryBatch(
        /* patients= */ 1,
        () -> {
          gathered.gather(summaries, patients, from, to);
          batch.merge();
        });
    if (scratch.isBeyondShare()) {
      scratch.keepTurn();
    }
    masks.compute();
    possible.bind(masks::of);
    sure.bind(masks::of);
  }

  private void judgeBatch(int[] patients, int from, IntConsumer judge) {
    for (lane = 0; lane < batch.lanes; lane++) {
      int patient = patients[from + lane];
      long birth = form.testsAges() ? received.births[patient] : MaskSearch.NO_BIRTH;
      possible.turnTo(lane, birth);
      sure.turnTo(lane, birth);
      judge.accept(patient);
    }
  }

  /** How many goals the patient may meet, given that they meet so many. */
  public int possibleGoals(int known) {
    return possible.run(known, form.goals, 0);
  }

  /** How many of those they surely meet. It must follow {@link #possibleGoals}. */
  @SuppressWarnings("ReferenceEquality") // With exact times, one search is both.
  public int sureGoals(int known, int most) {
    if (most == known || sure == possible) {
      return most;
    }
    // No sure match starts before the earliest possible one.
    return sure.run(most - 1, most, possible.firstPlace) == most
        ? most
        : sure.run(known, most - 1, 0);
  }

  /** Whether some site stopped at its own earliest match. */
  public boolean hasHorizon() {
    return gathered.horizons[lane] != Gathering.NO_HORIZON;
  }

  /** The last second at which that site's match can end. */
  public long horizonEnd() {
    return form.timeOf(gathered.horizons[lane] - form.cellsAhead + 1) - 1;
  }

  /** The next three bound the earliest match of the last goal. The last two need a sure one. */
  public long earliestStart() {
    return timeOf(possible.firstPlace) - form.leadIns[form.goals - 1];
  }

  public long latestStart() {
    return timeOf(sure.firstPlace) + line.slack;
  }

  public long latestEnd() {
    return timeOf(sure.lastPlace) + line.slack;
  }

  private long timeOf(int place) {
    return Keys.time(line.times[line.cellOf(place)]);
  }

  /**
   * Lists the runs of weeks that hold every step of every possible match of the goals in [from,
   * to).
   *
   * @param end matches that surely end after it are left out
   */
  public void listDoubts(int from, int to, long end, IntArrayList runs) {
    runs.elementsCount = 0;
    if (to - from > MOST_GOALS_LISTED) {
      long leadIn = Arrays.stream(form.leadIns, from, to).max().orElseThrow();
      runs.add(
          Weeks.weekOf(timeOf(line.laneStarts[lane]) - leadIn),
          Weeks.weekOf(timeOf(line.laneStarts[lane + 1] - 1) + line.slack));
      return;
    }
    spans.elementsCount = 0;
    for (int goal = from; goal < to; goal++) {
      listSpans(goal, end);
    }
    Arrays.sort(spans.buffer, 0, spans.size());
    for (int at = 0; at < spans.size(); at++) {
      int first = (int) (spans.buffer[at] >> Integer.SIZE);
      Weeks.addRun(runs, 0, first, first + (int) spans.buffer[at]);
    }
    if (runs.size() > 2 * MOST_RUNS) {
      runs.set(1, runs.get(runs.size() - 1));
      runs.elementsCount = 2;
    }
  }

  /** A match that ends a little later starts no earlier, so it need not be sought. */
  private void listSpans(int goal, long end) {
    boolean isFound = possible.run(goal, goal + 1, 0) > goal;
    while (isFound) {
      boolean isLast = spans.size() >= MOST_MATCHES_LISTED;
      long start = timeOf(possible.firstPlace);
      long finish = timeOf(possible.lastPlace);
      long skipped = Math.max(0, finish - start) / SPANS_PER_SKIP;
      int first = Weeks.weekOf(start - form.leadIns[goal]);
      long latest = isLast ? end : Math.min(end, finish + skipped + line.slack);
      int last = Weeks.weekOf(Math.max(latest, finish + line.slack));
      spans.add(((long) first << Integer.SIZE) + (last - first));
      isFound = !isLast && possible.advance(goal, skipped) && timeOf(possible.lastPlace) <= end;
    }
  }

  /** A bit, by its number modulo 64, for each source that has something near those weeks. */
  public long sourcesNear(IntArrayList runs) {
    // What a site left outside a focus may refute an instant that the next round brings.
    if (form.hasFocus || form.margin.equals(Range.ALWAYS)) {
      return -1L;
    }
    long[] sources = {0};
    gathered.forEachFragment(
        lane,
        (section, entries, from, to) ->
            sources[0] |= isNear(entries, from, to, runs) ? 1L << received.sourceOf(section) : 0);
    return sources[0];
  }

  private boolean isNear(long[] entries, int from, int to, IntArrayList runs) {
    for (int entry = from, run = 0; run < runs.size() && entry < to; ) {
      long time = form.timeOf(Gathering.cellOf(entries[entry]));
      if (time + line.slack < runs.get(run) * Weeks.SECONDS + form.margin.min()) {
        entry++;
      } else if (time >= (runs.get(run + 1) + 1L) * Weeks.SECONDS + form.margin.max()) {
        run += 2;
      } else {
        return true;
      }
    }
    return false;
  }
}
