package org.halvern.storage.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.halvern.model.Cancellation;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Trait;
import org.halvern.storage.segment.SeriesTable;
import org.jspecify.annotations.Nullable;

/**
 * A selector, flattened to sorted, disjoint ranges of codes that each have one filter. Segments
 * sort their codes the same way, so any selector is resolved in one pass over them.
 */
public final class CodeFilter {
  private static final AtomicLong SERIALS = new AtomicLong();

  /** A set by itself of up to so many codes is found faster by their hashes. */
  private static final int FEW_CODES = 8;

  private static final int MOST_UNITED = 256;

  /** Stands for this object in cache keys, which must not keep it alive. */
  public final long serial = SERIALS.incrementAndGet();

  final CodeRange[] ranges;

  /** What the events of each range must pass. */
  final EventFilter[] filters;

  /** Each of those once. */
  final EventFilter[] distinct;

  /** It also accepts what these do. Their codes are not among the ranges. */
  final List<FilteredSet> sets;

  /** Filters that were put together for codes of the sets. Equal ones are one instance. */
  private final Map<EventFilter, EventFilter> united = new ConcurrentHashMap<>();

  /** Whether it asks more of some event than its code. */
  public final boolean isFiltered;

  /** Set if it names many codes. */
  final @Nullable CodeList list;

  @SuppressWarnings("ReferenceEquality")
  private CodeFilter(
      FilteredRanges flat, Collection<FilteredSet> sets, @Nullable CodeNumbers codes) {
    this.sets = List.copyOf(sets);
    ranges = flat.ranges();
    filters = flat.filters();
    Set<EventFilter> each = Sets.newIdentityHashSet();
    for (int i = 0; i < filters.length; i++) {
      if (i == 0 || filters[i] != filters[i - 1]) {
        each.add(filters[i]);
      }
    }
    distinct = each.toArray(EventFilter[]::new);
    isFiltered =
        Stream.concat(Arrays.stream(distinct), sets.stream().map(FilteredSet::filter))
            .anyMatch(filter -> filter != EventFilter.Constant.ALL);
    list = codes != null && CodeList.isWorthIt(ranges) ? new CodeList(flat, codes) : null;
  }

  public static CodeFilter of(Selector selector) {
    return of(selector, null, FilteredRanges::of);
  }

  /** One for the store that has these numbers. */
  static CodeFilter of(Selector selector, @Nullable CodeNumbers codes, Lists lists) {
    List<FilteredSet> sets = new ArrayList<>();
    boolean isSmall = selector instanceof Selector.Codes few && few.set().size() <= FEW_CODES;
    FilteredRanges flat = flatten(selector, lists, new RowCodeTests(), isSmall ? null : sets);
    return new CodeFilter(flat, new LinkedHashSet<>(sets), codes);
  }

  /** Gives {@link FilteredRanges#of}, which may have been made for another selector. */
  interface Lists {
    FilteredRanges rangesOf(List<Selector.Named> names);
  }

  /** Receives some neighbouring series, at least one, and what their events must pass. */
  interface SeriesSink {
    void accept(int first, int end, EventFilter filter);
  }

  /** Passes on the series of its ranges, in order, with the filters of those alone. */
  void forEachIn(SeriesTable table, SeriesSink sink) {
    if (list == null || !list.forEachIn(table, sink)) {
      table.expect(ranges.length);
      int passed = 0;
      for (int i = 0; i < ranges.length; i++) {
        passed = ranges[i].findIn(table, passed, filters[i], sink);
      }
    }
  }

  /** What an event with this code must pass. */
  EventFilter filterOf(String code) {
    EventFilter filter = filterOf(code.getBytes(UTF_8));
    EventFilter ofSets = sets.isEmpty() ? EventFilter.Constant.NONE : filterOf(code, sets);
    if (united.size() > MOST_UNITED) {
      united.clear();
    }
    return ofSets == EventFilter.Constant.NONE
        ? filter
        : united.computeIfAbsent(EventFilter.either(filter, ofSets), both -> both);
  }

  /** By halves, so that thousands of sets give a shallow filter. */
  private static EventFilter filterOf(String code, List<FilteredSet> sets) {
    int half = sets.size() / 2;
    if (half == 0) {
      return sets.getFirst().codes().has(code)
          ? sets.getFirst().filter()
          : EventFilter.Constant.NONE;
    }
    return EventFilter.either(
        filterOf(code, sets.subList(0, half)), filterOf(code, sets.subList(half, sets.size())));
  }

  /** The same by the ranges alone. */
  EventFilter filterOf(byte[] text) {
    int low = 0;
    for (int high = ranges.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(ranges[middle].to, text) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    boolean inside = low < ranges.length && Arrays.compareUnsigned(ranges[low].from, text) <= 0;
    return inside ? filters[low] : EventFilter.Constant.NONE;
  }

  /**
   * @param sets takes the packed sets. If it is null, they become ranges too
   */
  private static FilteredRanges flatten(
      Selector selector, Lists lists, RowCodeTests rows, @Nullable List<FilteredSet> sets) {
    Cancellation.check();
    return switch (selector) {
      case Selector.Named code -> FilteredRanges.of(List.of(code));
      case Selector.Codes codes -> {
        if (sets == null) {
          yield lists.rangesOf(codes.texts().<Selector.Named>map(Selector.Code::new).toList());
        }
        sets.add(new FilteredSet(codes, EventFilter.Constant.ALL));
        yield FilteredRanges.of(List.of());
      }
      case Selector.AnyOf(List<Selector> branches) -> ofBranches(branches, lists, rows, sets);
      case Selector.Except except -> ofExcept(except, lists, rows);
      case Selector.Filtered filtered -> {
        EventFilter filter = testOf(filtered);
        int before = sets == null ? 0 : sets.size();
        FilteredRanges ranges = flatten(filtered.of(), lists, rows, sets);
        if (sets != null) {
          sets.subList(before, sets.size()).replaceAll(set -> set.restrict(filter));
        }
        yield ranges.restrict(filter);
      }
      case Selector.Under _ -> throw notForStorage();
    };
  }

  static EventFilter testOf(Selector.Filtered filtered) {
    return switch (filtered) {
      case Selector.Valued valued -> filterOf(valued);
      case Selector.Dated(Selector _, long since, long until, boolean byDate) ->
          byDate ? new EventFilter.Dates(since, until) : new EventFilter.Period(since, until);
      case Selector.Tagged(Selector _, String key, var values) ->
          new EventFilter.Tagged(key, values);
      case Selector.Having(Selector _, Trait trait) -> new EventFilter.Has(trait);
      case Selector.Measured(Selector _, Measure measure) -> new EventFilter.Measured(measure);
      case Selector.TagIn _,
          Selector.EndOf _,
          Selector.Written _,
          Selector.Today _,
          Selector.Hidden _,
          Selector.AtHome _ ->
          throw notForStorage();
    };
  }

  private static IllegalArgumentException notForStorage() {
    return new IllegalArgumentException("this must be worked out before storage sees it");
  }

  private static FilteredRanges ofExcept(Selector.Except except, Lists lists, RowCodeTests rows) {
    FilteredRanges rejected = flatten(except.rejected(), lists, rows, null);
    FilteredRanges byOwnCode =
        flatten(except.accepted(), lists, rows, null)
            .combine(rejected, (kept, dropped) -> EventFilter.both(kept, EventFilter.not(dropped)));
    EventFilter byRowCodes =
        RowCodeTests.hasExcept(except.rejected())
            ? rows.of(except.rejected(), plain -> underRowCodes(flatten(plain, lists, rows, null)))
            : underRowCodes(rejected);
    return byOwnCode.restrict(EventFilter.not(byRowCodes));
  }

  private static EventFilter underRowCodes(FilteredRanges selector) {
    return new EventFilter.UnderRowCodes(new CodeFilter(selector, List.of(), null));
  }

  private static EventFilter filterOf(Selector.Valued valued) {
    EventFilter values = new EventFilter.Compared(valued.comparison(), valued.threshold());
    return valued.unit() instanceof Selector.Unit.Any
            || valued.unit() instanceof Selector.Unit.Unstated
        ? values
        : EventFilter.both(new EventFilter.UnitIs(valued.unit()), values);
  }

  private static FilteredRanges ofBranches(
      List<Selector> branches, Lists lists, RowCodeTests rows, @Nullable List<FilteredSet> sets) {
    List<Selector.Named> names = new ArrayList<>();
    List<FilteredRanges> parts = new ArrayList<>();
    for (Selector branch : branches) {
      if (branch instanceof Selector.Named name) {
        names.add(name);
      } else {
        parts.add(flatten(branch, lists, rows, sets));
      }
    }
    parts.add(lists.rangesOf(names));
    return unite(parts);
  }

  private static FilteredRanges unite(List<FilteredRanges> parts) {
    int half = parts.size() / 2;
    return half == 0
        ? parts.getFirst()
        : unite(parts.subList(0, half))
            .combine(unite(parts.subList(half, parts.size())), EventFilter::either);
  }
}
