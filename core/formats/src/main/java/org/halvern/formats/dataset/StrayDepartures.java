package org.halvern.formats.dataset;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.halvern.formats.dataset.RowParts.Mark;
import org.halvern.formats.table.When;

/**
 * Finds the departures that are not where their visits end in the order of time, so that no visit
 * takes the next one's. A patient is in a place once at a time, so its arrivals and departures
 * should take turns.
 */
final class StrayDepartures {
  /** The rows of one arrival or departure. A data set may have each twice. */
  private record Step(List<Mark> rows) {
    boolean ends() {
      return rows.getFirst().ends();
    }

    When when() {
      return rows.getFirst().when();
    }
  }

  private StrayDepartures() {}

  /**
   * Returns the marks that are still to be paired, in their order.
   *
   * @param marks of one thing and link, in the order of time
   * @param pair is given each arrival whose departure is recorded before it, and that departure
   */
  static List<Mark> settle(List<Mark> marks, BiConsumer<Mark, Mark> pair) {
    if (marks.size() < 3 || !marks.getFirst().part().kind().isOfPlace()) {
      return marks;
    }
    List<Step> steps = stepsOf(marks);
    putMidnightsFirst(steps);
    List<Mark> left = new ArrayList<>(marks.size());
    int waiting = 0;
    for (int at = 0; at < steps.size(); ) {
      int after = waiting == 0 ? afterReversedPairs(steps, at) : at;
      if (after > at && (after == steps.size() || !steps.get(after).ends())) {
        for (; at < after; at += 2) {
          Mark departure = steps.get(at).rows.getFirst();
          steps.get(at + 1).rows.forEach(arrival -> pair.accept(arrival, departure));
        }
      } else {
        Step step = steps.get(at++);
        waiting = Math.max(0, waiting + (step.ends() ? -1 : 1));
        left.addAll(step.rows);
      }
    }
    return left;
  }

  private static List<Step> stepsOf(List<Mark> marks) {
    List<Step> steps = new ArrayList<>();
    for (Mark mark : marks) {
      if (steps.isEmpty()
          || steps.getLast().ends() != mark.ends()
          || !steps.getLast().when().equals(mark.when())) {
        steps.add(new Step(new ArrayList<>(1)));
      }
      steps.getLast().rows.add(mark);
    }
    return steps;
  }

  /**
   * A departure at 00:00 reads as a date alone, which comes last on its day. It was a true midnight
   * if the patient had not left before that day's first arrival, and it is not needed where it is.
   */
  private static void putMidnightsFirst(List<Step> steps) {
    for (int at = 0; at < steps.size(); at++) {
      Step departure = steps.get(at);
      if (!departure.ends() || departure.when().isTimed()) {
        continue;
      }
      long date = departure.when().date();
      int first = at;
      while (first > 0 && steps.get(first - 1).when().date() == date) {
        first--;
      }
      if (first == 0 || steps.get(first - 1).ends() || !isTimedArrival(steps.get(first))) {
        continue;
      }
      Step there = steps.get(first - 1);
      if (steps.get(at - 1).ends()
          || (at + 1 < steps.size() && steps.get(at + 1).ends())
          || (isTimedArrival(there) && there.when().date() == date - SECONDS_PER_DAY)) {
        departure.rows.replaceAll(
            mark -> new Mark(mark.fact(), mark.part(), mark.when(), Long.MIN_VALUE));
        steps.add(first, steps.remove(at));
      }
    }
  }

  private static boolean isTimedArrival(Step step) {
    return !step.ends() && step.when().isTimed();
  }

  /** Passes over the departures from there on that each have an arrival within a day after them. */
  private static int afterReversedPairs(List<Step> steps, int from) {
    int at = from;
    while (at + 1 < steps.size()
        && steps.get(at).ends()
        && !steps.get(at + 1).ends()
        && steps.get(at + 1).when().date() - steps.get(at).when().date() <= SECONDS_PER_DAY) {
      at += 2;
    }
    return at;
  }
}
