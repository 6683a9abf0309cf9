package org.halvern.gateway.codes;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.stream.Stream;
import org.halvern.node.summaries.StoredCodes;

/**
 * A code at one or more sites. The counts are rough: a patient counts once at each site.
 *
 * @param units for each, the most patients who have it at one site
 */
record StoredCode(
    ImmutableMap<String, Long> units, long patients, long events, long mostPatientsAtOneSite) {
  static final StoredCode NOWHERE = new StoredCode(ImmutableMap.of(), 0, 0, 0);

  private static final int MOST_UNITS = 16;

  static StoredCode atOneSite(StoredCodes.Code row) {
    return new StoredCode(
        ImmutableMap.copyOf(row.getPatientsByUnitMap()),
        row.getPatients(),
        row.getEvents(),
        row.getPatients());
  }

  /** Without the units that fewer patients have. */
  StoredCode withUnitsOf(long least) {
    Map<String, Long> kept = Maps.filterValues(units, holders -> holders >= least);
    return kept.size() == units.size()
        ? this
        : new StoredCode(ImmutableMap.copyOf(kept), patients, events, mostPatientsAtOneSite);
  }

  StoredCode plus(StoredCode other) {
    ImmutableMap<String, Long> both =
        Stream.concat(units.entrySet().stream(), other.units.entrySet().stream())
            .collect(toImmutableMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
    if (both.size() > MOST_UNITS) {
      both =
          ImmutableMap.copyOf(
              both.entrySet().stream()
                  .collect(
                      Comparators.greatest(
                          MOST_UNITS, Map.Entry.<String, Long>comparingByValue())));
    }
    return new StoredCode(
        both,
        patients + other.patients,
        events + other.events,
        Math.max(mostPatientsAtOneSite, other.mostPatientsAtOneSite));
  }
}
