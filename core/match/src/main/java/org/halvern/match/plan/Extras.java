package org.halvern.match.plan;

import java.util.List;
import org.halvern.model.Times;
import org.halvern.model.query.Selector;

/**
 * What a plan holds besides its cohort.
 *
 * @param asOf sites cut their timelines after this date: see {@link Query#asOf}
 * @param covered the codes whose coverage each site gives
 */
public record Extras(long asOf, List<Selector> covered) {
  public static final Extras NONE = new Extras(Times.FOREVER, List.of());

  public Extras covering(List<Selector> codes) {
    return new Extras(asOf, codes);
  }
}
