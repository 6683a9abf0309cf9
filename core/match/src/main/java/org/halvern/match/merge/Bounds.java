package org.halvern.match.merge;

import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.halvern.match.plan.Formula;
import org.halvern.match.wire.Bits;

/** Those of a range who are known to be in a set, and those known to be out. */
@SuppressWarnings("ArrayRecordComponent") // Bounds are never compared.
record Bounds(long[] in, long[] out) {
  interface OfGoals {
    Bounds of(Formula.Met goal);
  }

  static Bounds of(Formula formula, OfGoals goals) {
    return switch (formula) {
      case Formula.Met goal -> goals.of(goal);
      case Formula.Any any ->
          any.branches().stream()
              .map(branch -> of(branch, goals).not())
              .reduce(Bounds::and)
              .orElseThrow()
              .not();
      case Formula.All all ->
          Stream.concat(
                  all.included().stream().map(part -> of(part, goals)),
                  all.excluded().stream().map(part -> of(part, goals).not()))
              .reduce(Bounds::and)
              .orElseThrow();
    };
  }

  /** Tells each goal which of {@code patients} it could still decide the formula for. */
  static void findNeeds(
      Formula formula, long[] patients, OfGoals goals, BiConsumer<Formula.Met, long[]> needs) {
    long[] open = of(formula, goals).openAmong(patients);
    switch (formula) {
      case Formula.Met goal -> needs.accept(goal, open);
      case Formula.Any any ->
          any.branches().forEach(branch -> findNeeds(branch, open, goals, needs));
      case Formula.All all ->
          Stream.concat(all.included().stream(), all.excluded().stream())
              .forEach(part -> findNeeds(part, open, goals, needs));
    }
  }

  long[] openAmong(long[] patients) {
    return Bits.andNot(Bits.andNot(patients.clone(), in), out);
  }

  private Bounds not() {
    return new Bounds(out, in);
  }

  private Bounds and(Bounds other) {
    return new Bounds(Bits.and(in.clone(), other.in), Bits.or(out.clone(), other.out));
  }
}
