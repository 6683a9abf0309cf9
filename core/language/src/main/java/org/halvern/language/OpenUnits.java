package org.halvern.language;

import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import org.halvern.model.query.Selector;

/** The comparisons of one analysis whose text names no unit, and the units chosen for some. */
final class OpenUnits {
  /**
   * @param saved the definition in whose text it stands, or empty for the query's own
   */
  record Place(String saved, int offset) {}

  final Map<Place, Selector.Unit> chosen;
  private final IdentityHashMap<Selector.Unit, Place> places = new IdentityHashMap<>();

  OpenUnits(Map<Place, Selector.Unit> chosen) {
    this.chosen = chosen;
  }

  Selector.Unit at(Place place) {
    Selector.Unit unit = chosen.getOrDefault(place, new Selector.Unit.Unstated());
    places.put(unit, place);
    return unit;
  }

  boolean isEmpty() {
    return places.isEmpty();
  }

  boolean has(Selector.Unit unit) {
    return places.containsKey(unit);
  }

  Place placeOf(Selector.Unit unit) {
    return Objects.requireNonNull(places.get(unit));
  }

  /** The unit that the text has in this one's place. */
  Selector.Unit written(Selector.Unit unit) {
    return has(unit) ? new Selector.Unit.Unstated() : unit;
  }
}
