package org.halvern.language;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.halvern.model.query.Census;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Selector;
import org.halvern.model.query.UnitRules;

/**
 * What only the stored data can say about one ITS VALUE.
 *
 * @param unitProbe for the units of both its sides
 * @param boundProbe for their bounds and ranges
 */
record PairChecks(Selector.Compared compared, int unitProbe, int boundProbe) {
  /** Why it is refused, if it is. These are the {@link UnitRules}, with other advice. */
  Optional<String> objection(Census census, boolean ofAllSites, OpenUnits open) {
    Selector.Unit written = open.written(compared.unit());
    Map<String, String> stored = census.units(unitProbe);
    var asFilter = new Selector.Valued(compared.of(), Comparison.EQUAL, 0, written);
    return UnitRules.objection(asFilter, stored, ofAllSites, census.isOfManyOnly())
        .map(
            message ->
                written instanceof Selector.Unit.Unstated
                    ? "%s in several units: %s. Bring them into one with CONVERTING \"this unit\" TO \"that unit\" TIMES its factor, on both sides of ITS VALUE."
                        .formatted(
                            UnitRules.subject(stored.values()), UnitRules.list(stored.keySet()))
                    : message);
  }

  void addNotes(Census census, Set<String> notes) {
    notes.add(
        "Values at different sites were not compared with each other. The same window with ELSEWHERE, and without ITS VALUE, finds everyone who may be missed for that.");
    if (census.hasEvents(boundProbe)) {
      notes.add(
          "Some values are bounds or ranges, such as <5. ITS VALUE compares none of those, so its NOT passes.");
    }
    List<String> passed =
        census.units(unitProbe).keySet().stream()
            .filter(unit -> !compared.unit().admits(unit))
            .toList();
    if (!passed.isEmpty()) {
      notes.add(
          "ITS VALUE passed over the values in %s. CONVERTING can bring them into its unit."
              .formatted(UnitRules.list(passed)));
    }
  }
}
