package org.halvern.model.query;

import java.util.List;

/**
 * What a query asks of each site's data as a whole, and of no patient. A {@link Census} answers.
 *
 * @param events for each of these, whether it accepts any event
 * @param units for each of these, the units of its values
 * @param leastPatients a filter on a list of codes counts only if this many patients pass it under
 *     one of the codes, and so does the lack of a unit
 */
public record Probes(List<Selector> events, List<Selector> units, int leastPatients) {
  public static final Probes NONE = new Probes(List.of(), List.of(), 1);
}
