package org.halvern.model.query;

import java.util.List;
import java.util.Optional;

/**
 * What a query asks of each site's data as a whole, and of no patient. A {@link Census} answers.
 *
 * @param events for each of these, whether it accepts any event
 * @param units for each of these, the units of its values
 * @param threshold if it hides few, only what that many patients have under one code counts
 */
public record Probes(List<Selector> events, List<Selector> units, Threshold threshold) {
  public static final Probes NONE = new Probes(List.of(), List.of(), Threshold.ANYONE);

  /**
   * A probe for events in which a tag is no number.
   *
   * @param onlyValued whether events with no value are passed over
   */
  public record LackingTag(Selector of, String key, boolean onlyValued) {
    /** The probe's parts, if it is of this kind. */
    public static Optional<LackingTag> in(Selector probe) {
      if (probe
          instanceof
          Selector.Except(Selector events, Selector.Measured(Selector _, Measure.TagNumber tag))) {
        return Optional.of(
            events instanceof Selector.Valued valued
                ? new LackingTag(valued.of(), tag.key(), true)
                : new LackingTag(events, tag.key(), false));
      }
      return Optional.empty();
    }

    public Selector asSelector() {
      return new Selector.Except(
          onlyValued
              ? new Selector.Valued(
                  of, Comparison.GREATER_OR_EQUAL, -Double.MAX_VALUE, new Selector.Unit.Any())
              : of,
          new Selector.Measured(new Selector.Prefix(""), Measure.TagNumber.any(key)));
    }
  }
}
