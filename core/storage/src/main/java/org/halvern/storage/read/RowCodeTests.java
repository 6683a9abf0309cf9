package org.halvern.storage.read;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.halvern.model.Cancellation;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * Builds the filters that ask whether a selector would accept an event under one of its row's
 * codes. An EXCEPT inside it treats all of those codes alike, so it is asked once for the row.
 * Asking it for each code would multiply with every level. For one thread.
 */
final class RowCodeTests {
  private final IdentityHashMap<Selector, EventFilter> known = new IdentityHashMap<>();

  static boolean hasExcept(Selector selector) {
    return Selectors.has(selector, Selector.Except.class::isInstance);
  }

  /**
   * @param ofPlain gives the filter of a selector with no EXCEPT
   */
  EventFilter of(Selector selector, Function<Selector, EventFilter> ofPlain) {
    Cancellation.check();
    EventFilter filter = known.get(selector);
    if (filter == null) {
      filter = hasExcept(selector) ? byParts(selector, ofPlain) : ofPlain.apply(selector);
      known.put(selector, filter);
    }
    return filter;
  }

  private EventFilter byParts(Selector selector, Function<Selector, EventFilter> ofPlain) {
    return switch (selector) {
      case Selector.Except(Selector accepted, Selector rejected) ->
          EventFilter.both(of(accepted, ofPlain), EventFilter.not(of(rejected, ofPlain)));
      case Selector.Filtered filter ->
          EventFilter.both(of(filter.of(), ofPlain), CodeFilter.testOf(filter));
      default -> {
        List<Selector> plain = new ArrayList<>();
        List<EventFilter> parts = new ArrayList<>();
        for (Selector branch : Selectors.childrenOf(selector)) {
          if (hasExcept(branch)) {
            parts.add(of(branch, ofPlain));
          } else {
            plain.add(branch);
          }
        }
        parts.add(ofPlain.apply(new Selector.AnyOf(plain)));
        yield anyOf(parts);
      }
    };
  }

  /** By halves, so that thousands give a shallow filter. */
  private static EventFilter anyOf(List<EventFilter> parts) {
    int half = parts.size() / 2;
    return half == 0
        ? parts.getFirst()
        : EventFilter.either(
            anyOf(parts.subList(0, half)), anyOf(parts.subList(half, parts.size())));
  }
}
