package org.halvern.gateway.codes;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;

/**
 * A code at one or more sites. The counts are rough: a patient counts once at each site.
 *
 * @param units for each, the most patients who have it at one site
 */
record StoredCode(
    ImmutableMap<String, Long> units, long patients, long events, long mostPatientsAtOneSite) {
  static final StoredCode NOWHERE = new StoredCode(ImmutableMap.of(), 0, 0, 0);

  private static final int MOST_UNITS = 16;

  /** Without the units that fewer patients have. */
  StoredCode withUnitsOf(long least) {
    Map<String, Long> kept = Maps.filterValues(units, holders -> holders >= least);
    return kept.size() == units.size()
        ? this
        : new StoredCode(ImmutableMap.copyOf(kept), patients, events, mostPatientsAtOneSite);
  }

  /** The commonest units of two sites, each with its greater number of patients. */
  static ImmutableMap<String, Long> unitsOfBoth(
      ImmutableMap<String, Long> known, Map<String, Long> more) {
    boolean addsNothing = true;
    for (var unit : more.entrySet()) {
      Long most = known.get(unit.getKey());
      addsNothing &= most != null && most >= unit.getValue();
    }
    if (addsNothing) {
      return known;
    }
    Map<String, Long> both = new HashMap<>(known);
    more.forEach((unit, patients) -> both.merge(unit, patients, Math::max));
    return ImmutableMap.copyOf(
        both.entrySet().stream()
            .collect(Comparators.greatest(MOST_UNITS, Map.Entry.<String, Long>comparingByValue())));
  }
}
