package org.halvern.match.site;

import java.util.IdentityHashMap;
import java.util.List;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** Works out each AT for one site. For one thread. */
final class OwnSite {
  private static final Selector NOTHING = new Selector.AnyOf(List.of());

  private final String name;
  private final IdentityHashMap<Selector, Selector> known = new IdentityHashMap<>();

  OwnSite(String name) {
    this.name = name;
  }

  /** The same events of this site, with no AT. A part that has none stays the same object. */
  Selector resolve(Selector selector) {
    if (selector instanceof Selector.Named) {
      return selector;
    }
    Selector resolved = known.get(selector);
    if (resolved == null) {
      resolved = rebuild(selector);
      known.put(selector, resolved);
    }
    return resolved;
  }

  @SuppressWarnings("ReferenceEquality") // Equality would read nested lists again at every level.
  private Selector rebuild(Selector selector) {
    if (selector instanceof Selector.At(Selector of, String site)) {
      return site.equals(name) ? resolve(of) : NOTHING;
    }
    if (Selectors.childrenOf(selector).stream().allMatch(child -> resolve(child) == child)) {
      return selector;
    }
    return switch (selector) {
      case Selector.Filtered filter ->
          resolve(filter.of()) == NOTHING ? NOTHING : filter.on(resolve(filter.of()));
      case Selector.Except(Selector accepted, Selector rejected) ->
          resolve(accepted) == NOTHING || resolve(rejected) == NOTHING
              ? resolve(accepted)
              : new Selector.Except(resolve(accepted), resolve(rejected));
      default ->
          new Selector.AnyOf(
              Selectors.childrenOf(selector).stream()
                  .map(this::resolve)
                  .filter(branch -> branch != NOTHING)
                  .toList());
    };
  }
}
