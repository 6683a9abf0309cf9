package org.halvern.match.plan;

import java.util.List;
import org.halvern.model.Times;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/**
 * What a plan holds besides its cohort.
 *
 * @param asOf sites cut their timelines after this date: see {@link Query#asOf}
 * @param covered the codes whose coverage each site gives
 * @param anyEvent the selector of every event if members are counted by site, or {@link Unit#NONE}
 */
public record Extras(
    long asOf, List<Selector> covered, int anyEvent, @Nullable Reporting reporting) {
  public static final Extras NONE = new Extras(Times.FOREVER, List.of(), Unit.NONE, null);

  public Extras covering(List<Selector> codes) {
    return new Extras(asOf, codes, anyEvent, reporting);
  }

  Extras bySite(int selector) {
    return new Extras(asOf, covered, selector, reporting);
  }

  Extras asOf(long day) {
    return new Extras(day, covered, anyEvent, reporting);
  }

  Extras reporting(Reporting reports) {
    return new Extras(asOf, covered, anyEvent, reports);
  }
}
