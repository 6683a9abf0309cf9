package org.halvern.match.site;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.query.Conversion;

/** The {@link Scaling} of each stored unit under some conversions. For one thread. */
final class Scalings {
  private final List<Conversion> conversions;
  private final Map<String, Scaling> byUnit = new HashMap<>();
  private String lastUnit = "";
  private Scaling last;

  Scalings(List<Conversion> conversions) {
    this.conversions = conversions;
    last = new Scaling(lastUnit, conversions);
  }

  /** A unit's rows mostly come together. */
  Scaling of(String unit) {
    if (!unit.equals(lastUnit)) {
      lastUnit = unit;
      last = byUnit.computeIfAbsent(unit, _ -> new Scaling(unit, conversions));
    }
    return last;
  }
}
