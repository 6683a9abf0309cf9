package org.halvern.match.site;

import java.util.Map;
import org.halvern.model.Timelines;
import org.halvern.model.Timelines.Selection;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;

/** A store that also takes the filters which only its own site can work out. */
record HomeTimelines(String site, Timelines store) implements Timelines {
  @Override
  public Selection select(Selector selector) {
    return store.select(stored(selector));
  }

  @Override
  public Selection selectDates(Selector selector) {
    return store.selectDates(stored(selector));
  }

  @Override
  public boolean hasEvents(Selector selector) {
    return store.hasEvents(stored(selector));
  }

  @Override
  public Map<String, String> units(Selector selector) {
    return store.units(stored(selector));
  }

  @Override
  public boolean hasCommonEvents(Selector selector, Threshold threshold) {
    return store.hasCommonEvents(stored(selector), threshold);
  }

  @Override
  public Map<String, String> commonUnits(Selector selector, Threshold threshold) {
    return store.commonUnits(stored(selector), threshold);
  }

  @Override
  public long latestTime() {
    return store.latestTime();
  }

  private Selector stored(Selector selector) {
    return new OwnSite(site).resolve(selector);
  }
}
