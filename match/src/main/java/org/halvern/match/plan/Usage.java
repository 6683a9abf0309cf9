package org.halvern.match.plan;

/**
 * What a plan needs of one selector.
 *
 * @param positive whether some use is not negated; the others are asked for only once in doubt
 * @param earliest whether the verdict can depend on its earliest instant
 * @param latest likewise for its latest
 * @param inner likewise for the rest; if not, sites drop them and the summary is exact at any K
 */
public record Usage(boolean positive, boolean earliest, boolean latest, boolean inner) {
  static final Usage NONE = new Usage(false, false, false, false);

  Usage and(Usage other) {
    return new Usage(
        positive || other.positive,
        earliest || other.earliest,
        latest || other.latest,
        inner || other.inner);
  }
}
