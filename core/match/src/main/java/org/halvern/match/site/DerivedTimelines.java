package org.halvern.match.site;

import java.util.List;
import java.util.Map;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.halvern.model.query.UnitPatients;

/**
 * A store that also takes END OF, AS WRITTEN and TODAY, by deriving their events from what it
 * holds.
 *
 * @param asOf the last date that its selections see. Probes go by all dates, as under UNTIL.
 */
record DerivedTimelines(Timelines store, long asOf) implements Timelines {
  @Override
  public Selection select(Selector selector) {
    return selection(selector, false);
  }

  @Override
  public Selection selectDates(Selector selector) {
    return selection(selector, true);
  }

  private Selection selection(Selector selector, boolean byDate) {
    if (selector instanceof Selector.Today today) {
      return new TodaySelection(select(today.of()), today);
    }
    if (selector instanceof Selector.Hidden(Selector of)) {
      Selector later = new Selector.Dated(of, asOf + 1, Times.FOREVER, true);
      return byDate ? store.selectDates(later) : store.select(later);
    }
    var cut = DateCut.of(asOf, selector);
    if (Derivation.isNeededFor(selector)) {
      return cut.rowsOf(new DerivedSelection(store, selector, byDate, cut));
    }
    if (cut.hidesAny() && !cut.sparesSexes()) {
      Selection times = byDate ? null : store.select(selector);
      if (times == null || times.dayShifts().isPresent()) {
        return cut.rowsOf(new CutKeys(store.selectDates(selector), times, asOf));
      }
    }
    Selector stored = cut.of(selector);
    return cut.rowsOf(byDate ? store.selectDates(stored) : store.select(stored));
  }

  /** For notes. It may say yes for an event whose end would fail a filter. */
  @Override
  public boolean hasEvents(Selector selector) {
    return store.hasEvents(
        stored(
            selector instanceof Selector.Having having
                ? having.on(stored(having.of()))
                : selector));
  }

  @Override
  public Map<String, String> units(Selector selector) {
    return store.units(stored(selector));
  }

  /** The probes of a blurred query have no END OF and no AS WRITTEN. */
  @Override
  public boolean hasCommonEvents(Selector selector, Threshold threshold) {
    return store.hasCommonEvents(selector, threshold);
  }

  @Override
  public Map<String, String> commonUnits(Selector selector, Threshold threshold) {
    return store.commonUnits(selector, threshold);
  }

  @Override
  public List<UnitPatients> rareUnits(Selector selector, Threshold threshold) {
    return store.rareUnits(selector, threshold);
  }

  @Override
  public long latestTime() {
    return store.latestTime();
  }

  private static Selector stored(Selector selector) {
    return Derivation.isNeededFor(selector)
        ? new Selector.AnyOf(Derivation.of(selector).stream().map(Derivation::stored).toList())
        : selector;
  }
}
