package org.halvern.storage.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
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

  /** Stands for this object in cache keys, which must not keep it alive. */
  public final long serial = SERIALS.incrementAndGet();

  final CodeRange[] ranges;

  /** What the events of each range must pass. */
  final EventFilter[] filters;

  /** Each of those once. */
  final EventFilter[] distinct;

  /** Whether it asks more of some event than its code. */
  public final boolean isFiltered;

  /** Set if it names many codes. */
  final @Nullable CodeList list;

  @SuppressWarnings("ReferenceEquality")
  private CodeFilter(FilteredRanges flat, @Nullable CodeNumbers codes) {
    ranges = flat.ranges();
    filters = flat.filters();
    Set<EventFilter> each = Sets.newIdentityHashSet();
    for (int i = 0; i < filters.length; i++) {
      if (i == 0 || filters[i] != filters[i - 1]) {
        each.add(filters[i]);
      }
    }
    distinct = each.toArray(EventFilter[]::new);
    isFiltered = Arrays.stream(distinct).anyMatch(filter -> filter != EventFilter.Constant.ALL);
    list = codes != null && CodeList.isWorthIt(ranges) ? new CodeList(flat, codes) : null;
  }

  public static CodeFilter of(Selector selector) {
    return new CodeFilter(flatten(selector, FilteredRanges::of), null);
  }

  /** One for the store that has these numbers. */
  static CodeFilter of(Selector selector, CodeNumbers codes, Lists lists) {
    return new CodeFilter(flatten(selector, lists), codes);
  }

  /** Gives {@link FilteredRanges#of}, which may have been made for another selector. */
  interface Lists {
    FilteredRanges rangesOf(List<Selector.Named> names);
  }

  /** Receives some neighbouring series, at least one, and what their events must pass. */
  interface SeriesSink {
    void accept(int first, int end, EventFilter filter);
  }

  /** Passes on the series that it names, in order. */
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
    return filterOf(code.getBytes(UTF_8));
  }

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

  private static FilteredRanges flatten(Selector selector, Lists lists) {
    Cancellation.check();
    return switch (selector) {
      case Selector.Named code -> FilteredRanges.of(List.of(code));
      case Selector.AnyOf(List<Selector> branches) -> ofBranches(branches, lists);
      case Selector.Except except -> ofExcept(except, lists);
      case Selector.Valued valued -> flatten(valued.of(), lists).restrict(filterOf(valued));
      case Selector.Dated(Selector of, long since, long until, boolean byDate) ->
          flatten(of, lists)
              .restrict(
                  byDate
                      ? new EventFilter.Dates(since, until)
                      : new EventFilter.Period(since, until));
      case Selector.Tagged(Selector of, String key, var values) ->
          flatten(of, lists).restrict(new EventFilter.Tagged(key, values));
      case Selector.Having(Selector of, Trait trait) ->
          flatten(of, lists).restrict(new EventFilter.Has(trait));
      case Selector.Measured(Selector of, Measure measure) ->
          flatten(of, lists).restrict(new EventFilter.Measured(measure));
      case Selector.Under _, Selector.TagIn _, Selector.EndOf _, Selector.Written _ ->
          throw new IllegalArgumentException("this must be worked out before storage sees it");
    };
  }

  private static FilteredRanges ofExcept(Selector.Except except, Lists lists) {
    FilteredRanges rejected = flatten(except.rejected(), lists);
    FilteredRanges byOwnCode =
        flatten(except.accepted(), lists)
            .combine(rejected, (kept, dropped) -> EventFilter.both(kept, EventFilter.not(dropped)));
    return byOwnCode.restrict(
        EventFilter.not(new EventFilter.UnderRowCodes(new CodeFilter(rejected, null))));
  }

  private static EventFilter filterOf(Selector.Valued valued) {
    EventFilter values = new EventFilter.Compared(valued.comparison(), valued.threshold());
    return valued.unit() instanceof Selector.Unit.Any
            || valued.unit() instanceof Selector.Unit.Unstated
        ? values
        : EventFilter.both(new EventFilter.UnitIs(valued.unit()), values);
  }

  private static FilteredRanges ofBranches(List<Selector> branches, Lists lists) {
    List<Selector.Named> names = new ArrayList<>();
    List<FilteredRanges> parts = new ArrayList<>();
    for (Selector branch : branches) {
      if (branch instanceof Selector.Named name) {
        names.add(name);
      } else {
        parts.add(flatten(branch, lists));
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
