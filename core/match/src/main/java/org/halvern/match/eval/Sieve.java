package org.halvern.match.eval;

import static org.halvern.model.Times.FOREVER;

import org.halvern.match.plan.Op;
import org.halvern.match.plan.Program;
import org.halvern.model.Keys;
import org.halvern.model.query.Range;

/** What the form of a test says of the plain rows that can pass it, before it is worked out. */
sealed interface Sieve {
  record Nothing() implements Sieve {}

  /** Only those at these offsets from one of some rows can. */
  record Near(int others, Range offsets) implements Sieve {}

  /** Just those do that lie at most so long after their patient's first of some rows. */
  record Until(int others, long seconds) implements Sieve {}

  static Sieve of(Program program, int test) {
    return switch (program.op(test)) {
      case Op.Count(int among, int low, int high, int _) -> {
        long least = offset(program, low, true);
        long most = offset(program, high, false);
        yield least <= most ? new Near(among, new Range(-most, -least)) : new Nothing();
      }
      case Op.InOrder(int earlier, int later) when program.op(earlier) instanceof Op.Own ->
          program.op(later) instanceof Op.Plus(int time, long seconds)
              ? until(program, time, seconds)
              : until(program, later, 0);
      default -> new Nothing();
    };
  }

  private static Sieve until(Program program, int time, long seconds) {
    return program.op(time) instanceof Op.Find(int among, int from, int n)
            && n == 1
            && program.op(from).equals(new Op.Fixed(-FOREVER, 0))
        ? new Until(among, seconds)
        : new Nothing();
  }

  /** A bound on how long after its row a time is. */
  private static long offset(Program program, int time, boolean isLeast) {
    // That spans a lane, and does not reach the next.
    long open = (2 * Keys.NEVER - 1) * (isLeast ? -1 : 1);
    return switch (program.op(time)) {
      case Op.Own _ -> 0;
      case Op.Plus(int from, long seconds) when program.op(from) instanceof Op.Own -> seconds;
      case Op.Extreme extreme when extreme.greatest() == isLeast -> {
        long bound = open;
        for (int operand : extreme.of()) {
          long other = offset(program, operand, isLeast);
          bound = isLeast ? Math.max(bound, other) : Math.min(bound, other);
        }
        yield bound;
      }
      default -> open;
    };
  }
}
