package org.halvern.language;

import com.google.common.collect.Sets;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.halvern.model.query.Selector;

/** AS WRITTEN, a set under or after a filter is packed once. So its codes count only once. */
final class SetSizes {
  private final WrittenSets sets;
  private final Set<Selector> used = Sets.newIdentityHashSet();
  private Size total = Size.NOTHING;

  SetSizes(Rules rules) {
    sets = new WrittenSets(null, rules);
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
    return new Size(1, 1, 0, 0, events.size().nesting());
  }
}
