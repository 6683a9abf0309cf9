package org.halvern.match.plan;

import org.halvern.model.Timelines.Extent;

/**
 * What a plan needs of one selector.
 *
 * @param positive whether some use is not negated; the others are asked for only once in doubt
 * @param extent the instants on which the verdict can depend; sites drop the rest
 */
public record Usage(boolean positive, Extent extent) {
  static final Usage NONE = new Usage(false, Extent.EXISTENCE);

  Usage and(Usage other) {
    return new Usage(positive || other.positive, extent.and(other.extent));
  }
}
