package org.halvern.language;

import com.google.common.collect.Sets;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.halvern.model.query.Selector;

/** AS WRITTEN, a set under or after a filter is packed once. So its codes count only once. */
final class SetSizes {
  /** The checks of a query still walk a set's items at each use. */
  private static final int USES_PER_COPY = 100;

  private final WrittenSets sets;
  private final Set<Selector> used = Sets.newIdentityHashSet();
  private Size total = Size.NOTHING;

  SetSizes(Rules rules) {
    sets = new WrittenSets(null, rules);
  }

  boolean isSet(Selector selector) {
    return sets.isSet(selector);
  }

  Size ofUse(Meaning meaning, Token at) {
    if (!(meaning instanceof Meaning.Events events
        && events.filters().asWritten()
        && sets.isSet(events.selector()))) {
      return meaning.size();
    }
    if (used.add(events.selector())) {
      total = total.plus(events.size().lessOneStep()).checked(at);
    }
    return new Size(
        1, Math.ceilDiv(events.size().codes(), USES_PER_COPY), 0, 0, events.size().nesting());
  }
}
