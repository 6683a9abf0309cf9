package org.halvern.model.query;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A set of patients. */
public sealed interface Cohort {
  /** The periods of its leftmost pattern, if that has exits and every member has a match of it. */
  default Optional<Pattern.Periods> periods() {
    return switch (this) {
      case Matching(Pattern.Periods periods) -> Optional.of(periods);
      case Intersection all -> all.included().getFirst().periods();
      case Matching _, Union _ -> Optional.empty();
    };
  }

  /** The cohort with its {@link #periods} changed, if it has any. */
  default Cohort mapPeriods(UnaryOperator<Pattern.Periods> change) {
    return switch (this) {
      case Matching(Pattern.Periods periods) -> new Matching(change.apply(periods));
      case Intersection(List<Cohort> included, List<Cohort> excluded) ->
          new Intersection(
              Stream.concat(
                      Stream.of(included.getFirst().mapPeriods(change)), included.stream().skip(1))
                  .toList(),
              excluded);
      case Matching _, Union _ -> this;
    };
  }

  /** The cohort with each of its patterns changed, from left to right. */
  default Cohort mapPatterns(UnaryOperator<Pattern> change) {
    UnaryOperator<List<Cohort>> inEach =
        parts -> parts.stream().map(part -> part.mapPatterns(change)).toList();
    return switch (this) {
      case Matching(Pattern pattern) -> new Matching(change.apply(pattern));
      case Union(List<Cohort> branches) -> new Union(inEach.apply(branches));
      case Intersection(List<Cohort> included, List<Cohort> excluded) ->
          new Intersection(inEach.apply(included), inEach.apply(excluded));
    };
  }

  /** Patients in whom the pattern has a match. */
  record Matching(Pattern pattern) implements Cohort {}

  record Union(List<Cohort> branches) implements Cohort {}

  /** Patients in all of {@code included}, whose first is the leftmost, and in none of the rest. */
  record Intersection(List<Cohort> included, List<Cohort> excluded) implements Cohort {}
}
