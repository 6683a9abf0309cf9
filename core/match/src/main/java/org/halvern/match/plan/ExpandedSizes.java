package org.halvern.match.plan;

import java.util.IdentityHashMap;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;
import org.halvern.model.query.Selector;

/**
 * How many parts and selectors a pattern would have if it shared none. That is what a walk over it
 * costs, or comparing it with a copy. Counting them looks at each shared part once.
 */
final class ExpandedSizes implements Guard.Parts {
  private final IdentityHashMap<Pattern, Long> known = new IdentityHashMap<>();
  private long counted;

  long of(Pattern pattern) {
    counted = 0;
    var _ = term(pattern);
    return counted;
  }

  @Override
  public Selector selector(Selector term) {
    counted++;
    return term;
  }

  @Override
  public Pattern term(Pattern pattern) {
    Long size = known.get(pattern);
    if (size == null) {
      long before = counted++;
      var _ = Patterns.map(pattern, this);
      known.put(pattern, counted - before);
    } else {
      counted += size;
    }
    return pattern;
  }
}
