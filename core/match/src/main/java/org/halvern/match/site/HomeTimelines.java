package org.halvern.match.site;

import com.google.common.collect.Comparators;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.halvern.model.Timelines;
import org.halvern.model.Timelines.Selection;
import org.halvern.model.Units;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.halvern.model.query.Threshold;
import org.halvern.model.query.UnitPatients;

/** A store that also takes the filters which only its own site can work out. */
record HomeTimelines(String site, Timelines store) implements Timelines {
  @Override
  public Selection select(Selector selector) {
    return selection(selector, false);
  }

  @Override
  public Selection selectDates(Selector selector) {
    return selection(selector, true);
  }

  @Override
  public boolean hasEvents(Selector selector) {
    return store.hasEvents(stored(selector));
  }

  @Override
  public Map<String, String> units(Selector selector) {
    return converted(selector, store::units);
  }

  @Override
  public boolean hasCommonEvents(Selector selector, Threshold threshold) {
    return store.hasCommonEvents(stored(selector), threshold);
  }

  @Override
  public Map<String, String> commonUnits(Selector selector, Threshold threshold) {
    return converted(selector, stored -> store.commonUnits(stored, threshold));
  }

  @Override
  public List<UnitPatients> rareUnits(Selector selector, Threshold threshold) {
    return sourcesOf(selector).stream()
        .flatMap(
            source ->
                store.rareUnits(source.stored(), threshold).stream()
                    .map(
                        rare ->
                            Map.entry(
                                rare,
                                Units.canonical(
                                    new Scaling(rare.unit(), source.conversions()).unit))))
        // A code that is written twice must not count twice, or one patient could pass for many.
        .distinct()
        .map(
            each ->
                new UnitPatients(each.getKey().code(), each.getValue(), each.getKey().patients()))
        .limit(MOST_RARE_UNITS)
        .toList();
  }

  @Override
  public long latestTime() {
    return store.latestTime();
  }

  private Selector stored(Selector selector) {
    return StoredComparisons.events(here(selector));
  }

  private List<ValueSource> sourcesOf(Selector selector) {
    return ValueSource.of(here(selector));
  }

  private Selector here(Selector selector) {
    return Selectors.has(selector, Selector.At.class::isInstance)
        ? new OwnSite(site).resolve(selector)
        : selector;
  }

  private Selection selection(Selector selector, boolean byDate) {
    Selector own = here(selector);
    if (Selectors.has(own, Selector.Paired.class::isInstance)) {
      return new PairedSelection(ValueSource.of(own), byDate, store, this::sourcesOf);
    }
    Selector stored = StoredComparisons.events(own);
    return byDate ? store.selectDates(stored) : store.select(stored);
  }

  /** The units that the stored ones become, each with a code. */
  private Map<String, String> converted(
      Selector selector, Function<Selector, Map<String, String>> storedUnits) {
    Map<String, String> units = new HashMap<>();
    for (ValueSource source : sourcesOf(selector)) {
      Map<String, String> stored = storedUnits.apply(source.stored());
      if (stored.size() >= MOST_UNITS) {
        // Its size is what tells that it was cut short.
        return stored;
      }
      stored.forEach(
          (unit, code) ->
              units.merge(new Scaling(unit, source.conversions()).unit, code, Comparators::min));
    }
    return units;
  }
}
