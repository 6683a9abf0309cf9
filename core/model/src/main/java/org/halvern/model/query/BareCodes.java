package org.halvern.model.query;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;

/** Takes the filters off the selectors of one query. For one thread. */
public final class BareCodes {
  /** A list that selectors share stays one object, and so is sent and resolved once. */
  private final IdentityHashMap<Selector, Selector> lists = new IdentityHashMap<>();

  private final boolean keepsConversions;

  public BareCodes() {
    this(false);
  }

  private BareCodes(boolean keepsConversions) {
    this.keepsConversions = keepsConversions;
  }

  /** For a question about units, which a conversion changes without choosing among events. */
  public static BareCodes keepingConversions() {
    return new BareCodes(true);
  }

  /** Every event of the codes of which the selector may accept one. */
  public Selector of(Selector selector) {
    return switch (selector) {
      case Selector.Named _, Selector.Codes _, Selector.Under _ -> selector;
      case Selector.Except except -> of(except.accepted());
      case Selector.Converted converted when keepsConversions -> converted.on(of(converted.of()));
      case Selector.Filtered filtered -> of(filtered.of());
      case Selector.AnyOf any -> {
        Selector known = lists.get(any);
        if (known == null) {
          List<Selector> codes = any.branches().stream().map(this::of).toList();
          known = isSame(codes, any.branches()) ? any : new Selector.AnyOf(codes);
          lists.put(any, known);
        }
        yield known;
      }
    };
  }

  @SuppressWarnings("ReferenceEquality") // Equality would read nested lists again at every level.
  private static boolean isSame(List<Selector> some, List<Selector> others) {
    return IntStream.range(0, some.size()).allMatch(at -> some.get(at) == others.get(at));
  }
}
