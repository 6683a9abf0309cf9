package org.halvern.model.query;

import java.util.List;

/**
 * What a query asks of each site's data as a whole, and of no patient. A {@link Census} answers.
 *
 * @param events for each of these, whether it accepts any event
 * @param units for each of these, the units of its values
 * @param threshold if it hides few, only what that many patients have under one code counts
 */
public record Probes(List<Selector> events, List<Selector> units, Threshold threshold) {
  public static final Probes NONE = new Probes(List.of(), List.of(), Threshold.ANYONE);
}
