package org.halvern.match.cells;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.halvern.match.plan.Births;
import org.halvern.match.plan.PlainChain;
import org.halvern.model.Cancellation;
import org.halvern.model.Keys;
import org.halvern.model.Masks;
import org.halvern.model.Times;

/**
 * Finds one patient's earliest match in a {@link Places}, goal after goal. For one thread.
 *
 * <p>Each requirement has a cursor. One that fails says how late some step must be at least, and
 * the search goes on from that step. So cursors only move forwards. A sure search takes a relation
 * to hold only if it does at all times that the cells allow, and a possible one if it does at some.
 */
final class MaskSearch {
  /** A patient with this rank of birth has none. */
  static final long NO_BIRTH = Long.MAX_VALUE;

  /** A scan of so many places is quicker than asking whether the last one's result still holds. */
  private static final int SHORT_SCAN = 512;

  private static final int SCANS_BETWEEN_CHECKS = 1 << 12;
  private static final int NOT_SCANNED = -1;

  /** A requirement with its cursor. */
  private static final class Test {
    final Requirement requirement;
    final Requirement.Rule rule;
    final int tally;
    final long forth;
    final long back;
    final int number;

    /**
     * The step that this is about, which may be itself, and the one before that or else the first.
     */
    final Test step;

    final Test previous;
    long[] mask = {};
    int place;

    /** The cursor at the guard's last scan, and the place that this found. */
    int scannedFrom = NOT_SCANNED;

    int found;

    /** The keys at which the patient's age begins and ends. */
    long ofAge;

    long tooOld;

    Test(Requirement requirement, Test[] earlier, int number) {
      this.requirement = requirement;
      this.number = number;
      rule = requirement.rule();
      tally = requirement.tally();
      forth = Math.clamp(requirement.forth(), -Keys.NEVER, Keys.NEVER);
      back = Math.clamp(requirement.back(), -Keys.NEVER, Keys.NEVER);
      step = rule == Requirement.Rule.STEP ? this : earlier[number - 1].step;
      previous =
          switch (rule) {
            case STEP -> number == 0 ? this : earlier[number - 1].step;
            case WITHIN -> earlier[0];
            default -> step.previous;
          };
    }
  }

  /** By goal. One that only adds to the goal before shares its array. */
  private final Test[][] tests;

  private final int[] lengths;
  private final int[] kept;
  private final List<Test> all = new ArrayList<>();
  private final boolean isSure;
  private final Places line;

  /** What rounding to cells adds to a distance that is required. */
  private long allowance;

  private int lane;
  private int start;
  private int end;
  private long birth = NO_BIRTH;
  private int longScans;

  /** The places of the first and the last step in the latest match that was found. */
  int firstPlace;

  int lastPlace;

  MaskSearch(SearchPlan plan, Places line) {
    this.line = line;
    isSure = plan.isSure();
    List<SearchPlan.Goal> goals = plan.goals();
    lengths = goals.stream().mapToInt(goal -> goal.requirements().size()).toArray();
    kept = goals.stream().mapToInt(SearchPlan.Goal::kept).toArray();
    tests = new Test[goals.size()][];
    Test[] current = new Test[Arrays.stream(lengths).max().orElse(0)];
    for (int goal = 0; goal < tests.length; goal++) {
      current = goal > 0 && kept[goal] < lengths[goal - 1] ? current.clone() : current;
      for (int number = kept[goal]; number < lengths[goal]; number++) {
        current[number] = new Test(goals.get(goal).requirements().get(number), current, number);
        all.add(current[number]);
      }
      tests[goal] = current;
    }
  }

  /** Turns to the timeline's next batch. */
  void bind(IntFunction<long[]> masks) {
    allowance = isSure ? line.slack : -line.slack;
    for (Test test : all) {
      if (test.requirement.mask() >= 0) {
        test.mask = masks.apply(test.requirement.mask());
      }
    }
  }

  /**
   * @param birthRank see {@link Births}
   */
  void turnTo(int newLane, long birthRank) {
    lane = newLane;
    start = line.laneStarts[lane];
    end = line.laneStarts[lane + 1];
    birth = birthRank;
  }

  /**
   * Tries the goals in [from, to) in turn, and returns the first that the patient does not meet.
   *
   * @param earliest no first step is sought before this place
   */
  int run(int from, int to, int earliest) {
    for (int goal = from; goal < to; goal++) {
      Test[] ofGoal = tests[goal];
      int length = lengths[goal];
      for (int number = goal == from ? 0 : kept[goal]; number < length; number++) {
        if (!enter(ofGoal[number], earliest) || !settle(ofGoal, number, number + 1)) {
          return goal;
        }
      }
      firstPlace = ofGoal[0].place;
      lastPlace = ofGoal[length - 1].step.place;
    }
    return to;
  }

  /**
   * After a match of the goal was found, finds the earliest whose last cell is over so much later.
   */
  boolean advance(int goal, long seconds) {
    Test[] ofGoal = tests[goal];
    Test last = ofGoal[lengths[goal] - 1].step;
    int cell = line.cellOf(last.place);
    last.place = line.startOf(line.firstAfter(cell, line.times[cell] + seconds + 1));
    if (!settle(ofGoal, last.number, lengths[goal])) {
      return false;
    }
    firstPlace = ofGoal[0].place;
    lastPlace = last.place;
    return true;
  }

  private boolean enter(Test test, int earliest) {
    test.place = test.number == 0 ? Math.max(start, earliest) : start;
    test.scannedFrom = NOT_SCANNED;
    if (test.rule != Requirement.Rule.AGE) {
      return true;
    }
    if (birth == NO_BIRTH) {
      return false;
    }
    PlainChain.Age age = requireNonNull(test.requirement.age());
    long ofAge = birthday(age.least(), age) + test.forth - (isSure ? 0 : line.slack);
    long tooOld = birthday(age.most() + 1, age) + test.back - (isSure ? line.slack : 0);
    test.ofAge = Keys.of(lane, ofAge);
    test.tooOld = Keys.of(lane, tooOld);
    return true;
  }

  private long birthday(int years, PlainChain.Age age) {
    return Math.abs(years) >= Births.ANY_AGE
        ? Integer.signum(years) * Times.FOREVER
        : Births.birthday(birth, years, age.turns());
  }

  /**
   * Moves the cursors, which meet the tests before {@code from}, until they meet all before {@code
   * to}.
   */
  private boolean settle(Test[] ofGoal, int from, int to) {
    for (int at = from; at < to; ) {
      Test test = ofGoal[at++];
      Test late = test.rule == Requirement.Rule.STEP ? test.previous : lateOne(test);
      int least = test.rule == Requirement.Rule.STEP ? afterStepping(test) : leastFor(test);
      // A step that moves draws those before it along.
      while (least > late.place) {
        int place = least >= end ? end : Masks.next(late.mask, least, end);
        if (place >= end) {
          return false;
        }
        late.place = place;
        at = late.number + 1;
        least = late.number == 0 ? 0 : from(place, late.back, late.previous.place);
        late = late.previous;
      }
    }
    return true;
  }

  private static Test lateOne(Test guard) {
    return guard.rule == Requirement.Rule.NOT_BETWEEN || guard.rule == Requirement.Rule.WITHIN
        ? guard.previous
        : guard.step;
  }

  /**
   * Moves a step to its next place that can follow the step before, and says where that must be.
   */
  private int afterStepping(Test step) {
    int least = step.number == 0 ? step.place : from(step.previous.place, step.forth, step.place);
    int place = least >= end ? end : Masks.next(step.mask, least, end);
    if (place >= end) {
      return Integer.MAX_VALUE;
    }
    step.place = place;
    return step.number == 0 ? 0 : from(place, step.back, step.previous.place);
  }

  /** How late a guard needs its {@link #lateOne late} step to be at least. */
  private int leastFor(Test guard) {
    int at = guard.step.place;
    return switch (guard.rule) {
      case NEAR, BETWEEN -> {
        int anchor = guard.rule == Requirement.Rule.NEAR ? at : guard.previous.place;
        guard.place = from(anchor, guard.forth, guard.place);
        int nth =
            end - start > SHORT_SCAN
                ? scanIfChanged(guard, /* forwards= */ true)
                : Masks.nth(guard.mask, guard.place, end, guard.tally);
        yield nth >= end ? end : from(nth, guard.back, at);
      }
      case NOT_NEAR, NOT_BETWEEN -> {
        guard.place = from(at, guard.forth, guard.place);
        int nth =
            end - start > SHORT_SCAN
                ? scanIfChanged(guard, /* forwards= */ false)
                : Masks.nthBefore(guard.mask, guard.place, start, guard.tally);
        yield nth < start ? 0 : from(nth, guard.back, lateOne(guard).place);
      }
      case WITHIN -> from(at, guard.back, guard.previous.place);
      case AGE -> line.times[line.cellOf(at)] >= guard.tooOld ? end : firstFrom(guard.ofAge, at);
      case STEP -> throw new IllegalArgumentException("a step is no guard");
    };
  }

  /**
   * The guard's nth instant from its cursor. That changes only when the cursor passes one, so a
   * rare guard does not scan the whole history each time that its step moves.
   */
  private int scanIfChanged(Test guard, boolean forwards) {
    if (++longScans % SCANS_BETWEEN_CHECKS == 0) {
      Cancellation.check();
    }
    if (guard.scannedFrom == NOT_SCANNED
        || Masks.next(guard.mask, guard.scannedFrom, guard.place) < guard.place) {
      guard.found =
          forwards
              ? Masks.nth(guard.mask, guard.place, end, guard.tally)
              : Masks.nthBefore(guard.mask, guard.place, start, guard.tally);
    }
    guard.scannedFrom = guard.place;
    return guard.found;
  }

  /** The first place, from {@code least} on, that lies at least so many seconds after an anchor. */
  private int from(int anchor, long seconds, int least) {
    int place = least;
    if (seconds >= 0) {
      int inOrder = line.isUnordered(anchor) ? edgeOfCell(anchor) : anchor + (seconds == 0 ? 0 : 1);
      place = Math.max(place, inOrder);
      if (seconds <= 1) {
        return place;
      }
    }
    return firstFrom(line.times[line.cellOf(anchor)] + seconds + allowance, place);
  }

  /** Any place of an unordered cell may come after another, and none surely does. */
  private int edgeOfCell(int place) {
    int cell = line.cellOf(place);
    return line.startOf(isSure ? line.endOfSame(cell) : line.firstOfSame(cell));
  }

  private int firstFrom(long key, int least) {
    int cell = line.cellOf(least);
    return line.times[cell] >= key ? least : line.startOf(line.firstAfter(cell, key));
  }
}
