package org.halvern.model.query;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A number for each code, to be summed over the codes that selectors name. Immutable. */
public final class CodeCounts {
  private final String[] codes;

  /** The sum over the codes before each place. */
  private final long[] sums;

  public <T> CodeCounts(Collection<T> rows, Function<T, String> code, ToLongFunction<T> count) {
    List<T> sorted = rows.stream().sorted(Comparator.comparing(code)).toList();
    codes = sorted.stream().map(code).toArray(String[]::new);
    sums = new long[codes.length + 1];
    for (int place = 0; place < codes.length; place++) {
      sums[place + 1] = sums[place] + count.applyAsLong(sorted.get(place));
    }
  }

  /** Over every code of which one of the selectors may accept an event, each code once. */
  public long sum(List<Selector> selectors) {
    BitSet places = placesOf(selectors);
    long sum = 0;
    for (int from = places.nextSetBit(0); from >= 0; ) {
      int to = places.nextClearBit(from);
      sum += sums[to] - sums[from];
      from = places.nextSetBit(to);
    }
    return sum;
  }

  private BitSet placesOf(List<Selector> selectors) {
    BitSet places = new BitSet();
    Set<Selector> seen = Sets.newIdentityHashSet();
    selectors.forEach(selector -> mark(selector, seen, places));
    return places;
  }

  private void mark(Selector selector, Set<Selector> seen, BitSet places) {
    switch (selector) {
      case Selector.Named named -> {
        int found = Arrays.binarySearch(codes, named.text());
        int from = found < 0 ? ~found : found;
        places.set(
            from,
            named instanceof Selector.Prefix
                ? endOfPrefix(named.text(), from)
                : from + (found < 0 ? 0 : 1));
      }
      case Selector.Under _ -> throw new IllegalArgumentException("UNDER is not expanded");
      case Selector.Except except -> mark(except.accepted(), seen, places);
      default -> {
        if (seen.add(selector)) {
          Selectors.childrenOf(selector).forEach(child -> mark(child, seen, places));
        }
      }
    }
  }

  private int endOfPrefix(String prefix, int from) {
    return ~Arrays.binarySearch(
        codes, from, codes.length, prefix, (code, _) -> code.startsWith(prefix) ? -1 : 1);
  }
}
