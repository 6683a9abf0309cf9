package org.halvern.model.query;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.Sets;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.halvern.model.CodeSet;
import org.halvern.model.NameList;
import org.halvern.model.NewerTags;
import org.halvern.model.SortedNames;

/** A number for each code, to be summed over the codes that selectors name. Immutable. */
public final class CodeCounts {
  private static final Set<String> CONCEPT_KEYS =
      Set.of(NewerTags.STANDARD_ID, NewerTags.SOURCE_ID, "source");

  private final SortedNames codes;

  /** The sum over the codes before each place. */
  private final long[] sums;

  public CodeCounts(SortedNames sortedCodes, IntToLongFunction countAt) {
    codes = sortedCodes;
    sums = new long[codes.size() + 1];
    for (int place = 0; place < codes.size(); place++) {
      sums[place + 1] = sums[place] + countAt.applyAsLong(place);
    }
  }

  /** Of distinct codes in any order. It holds one row at a time. */
  public static <T> CodeCounts of(
      Iterator<T> rows, Function<T, String> code, ToLongFunction<T> count) {
    var codes = new NameList();
    var counts = new LongArrayList();
    rows.forEachRemaining(
        row -> {
          codes.add(code.apply(row));
          counts.add(count.applyAsLong(row));
        });
    int[] order = SortedNames.orderOf(codes);
    return new CodeCounts(new SortedNames(codes, order), place -> counts.get(order[place]));
  }

  public long at(int place) {
    return sums[place + 1] - sums[place];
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

  /**
   * A closer guess than that sum, and no bound: rows asked for by their concepts have those codes.
   */
  public long guess(Selector selector) {
    Set<Selector> codes = Sets.newIdentityHashSet();
    IdentityHashMap<CodeSet, Selector> sets = new IdentityHashMap<>();
    addLikelyCodes(selector, codes, sets);
    codes.addAll(sets.values());
    return sum(List.copyOf(codes));
  }

  private static void addLikelyCodes(
      Selector selector, Set<Selector> codes, IdentityHashMap<CodeSet, Selector> sets) {
    switch (selector) {
      case Selector.Codes set -> sets.put(set.set(), set);
      case Selector.Tagged(Selector _, String key, CodeSet set) when CONCEPT_KEYS.contains(key) ->
          sets.putIfAbsent(set, new Selector.Codes(set, List.of("")));
      case Selector.Filtered filtered -> addLikelyCodes(filtered.of(), codes, sets);
      case Selector.AnyOf any
          when !any.branches().stream().allMatch(Selector.Named.class::isInstance) ->
          any.branches().forEach(branch -> addLikelyCodes(branch, codes, sets));
      default -> codes.add(selector);
    }
  }

  private BitSet placesOf(List<Selector> selectors) {
    BitSet places = new BitSet();
    forEachRange(codes, selectors, places::set);
    return places;
  }

  /** Takes the places from one up to another. */
  public interface RangeSink {
    void accept(int from, int to);
  }

  /** Passes on the places of the codes of which the selectors may accept an event, some twice. */
  public static void forEachRange(SortedNames sorted, List<Selector> selectors, RangeSink sink) {
    Set<Selector> seen = Sets.newIdentityHashSet();
    selectors.forEach(selector -> visit(sorted, selector, seen, sink));
  }

  private static void visit(
      SortedNames codes, Selector selector, Set<Selector> seen, RangeSink sink) {
    switch (selector) {
      case Selector.Named named -> {
        int found = codes.search(named.text());
        int from = found < 0 ? ~found : found;
        sink.accept(
            from,
            named instanceof Selector.Prefix
                ? endOfPrefix(codes, named.text(), from)
                : from + (found < 0 ? 0 : 1));
      }
      case Selector.Codes set -> {
        if (seen.add(selector)) {
          for (String qualifier : set.qualifiers()) {
            for (int place : codes.placesOf(set.set(), qualifier)) {
              sink.accept(place, place + 1);
            }
          }
        }
      }
      case Selector.Under _ -> throw new IllegalArgumentException("UNDER is not expanded");
      case Selector.Except except -> visit(codes, except.accepted(), seen, sink);
      default -> {
        if (seen.add(selector)) {
          Selectors.childrenOf(selector).forEach(child -> visit(codes, child, seen, sink));
        }
      }
    }
  }

  private static int endOfPrefix(SortedNames codes, String prefix, int from) {
    List<String> rest = codes.subList(from, codes.size());
    return from
        + ~Collections.binarySearch(rest, prefix, (code, _) -> code.startsWith(prefix) ? -1 : 1);
  }
}
