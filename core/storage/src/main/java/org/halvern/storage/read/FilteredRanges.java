package org.halvern.storage.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.halvern.model.Cancellation;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/**
 * Sorted, disjoint ranges of codes, each with what its events must pass. Whatever is made of them
 * shares their ranges, so a further filter on a long list takes only a few bytes a code.
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record FilteredRanges(CodeRange[] ranges, EventFilter[] filters) {
  static FilteredRanges of(List<Selector.Named> names) {
    CodeRange[] ranges = names.stream().map(CodeRange::of).toArray(CodeRange[]::new);
    Arrays.sort(ranges, (a, b) -> Arrays.compareUnsigned(a.from, b.from));
    int count = 0;
    for (CodeRange range : ranges) {
      if (count == 0 || Arrays.compareUnsigned(ranges[count - 1].to, range.from) < 0) {
        ranges[count++] = range;
      } else if (Arrays.compareUnsigned(ranges[count - 1].to, range.to) < 0) {
        ranges[count - 1] = new CodeRange(ranges[count - 1].from, range.to);
      }
    }
    var filters = new EventFilter[count];
    Arrays.fill(filters, EventFilter.Constant.ALL);
    return new FilteredRanges(Arrays.copyOf(ranges, count), filters);
  }

  FilteredRanges restrict(EventFilter filter) {
    // Ranges that shared a filter go on sharing one, so that their series can be read as one run.
    // By identity, since hashing a stack of filters for every code takes the square of its height.
    var known = new IdentityHashMap<EventFilter, EventFilter>();
    var restricted = new EventFilter[filters.length];
    Function<EventFilter, EventFilter> narrow = old -> EventFilter.both(old, filter);
    Arrays.setAll(restricted, i -> known.computeIfAbsent(filters[i], narrow));
    return new FilteredRanges(ranges, restricted);
  }

  /**
   * @param operator lets nothing pass where neither side does
   */
  @SuppressWarnings("ReferenceEquality") // Equal results are one instance.
  FilteredRanges combine(FilteredRanges other, BinaryOperator<EventFilter> operator) {
    List<CodeRange> combined = new ArrayList<>();
    List<EventFilter> theirFilters = new ArrayList<>();
    Walk left = new Walk();
    Walk right = other.new Walk();
    EventFilter current = EventFilter.Constant.NONE;
    // Long lists have few distinct filters, and comparing two may compare long lists of tags.
    var results = new IdentityHashMap<EventFilter, IdentityHashMap<EventFilter, EventFilter>>();
    Map<EventFilter, EventFilter> distinct = new HashMap<>();
    byte[] from = {};
    while (!left.isDone() || !right.isDone()) {
      byte[] at = (left.comesBefore(right) ? left : right).bound();
      CodeRange onLeft = left.pass(at);
      CodeRange onRight = right.pass(at);
      EventFilter next =
          results
              .computeIfAbsent(left.filter(), _ -> new IdentityHashMap<>(2))
              .computeIfAbsent(
                  right.filter(),
                  _ -> {
                    Cancellation.check();
                    return distinct.computeIfAbsent(
                        operator.apply(left.filter(), right.filter()), Function.identity());
                  });
      if (next != current) {
        if (current != EventFilter.Constant.NONE) {
          combined.add(rangeOf(from, at, onLeft, onRight));
          theirFilters.add(current);
        }
        from = at;
        current = next;
      }
    }
    return new FilteredRanges(
        combined.toArray(CodeRange[]::new), theirFilters.toArray(EventFilter[]::new));
  }

  /** One of the two that have just ended, if it began there. */
  private static CodeRange rangeOf(
      byte[] from, byte[] to, @Nullable CodeRange one, @Nullable CodeRange another) {
    if (one != null && Arrays.equals(one.from, from)) {
      return one;
    }
    return another != null && Arrays.equals(another.from, from) ? another : new CodeRange(from, to);
  }

  /** Over the starts and ends of the ranges, in order. */
  private final class Walk {
    private int passed;

    boolean isDone() {
      return passed == 2 * ranges.length;
    }

    byte[] bound() {
      return isInside() ? ranges[passed / 2].to : ranges[passed / 2].from;
    }

    boolean comesBefore(Walk other) {
      return other.isDone() || (!isDone() && Arrays.compareUnsigned(bound(), other.bound()) <= 0);
    }

    /** Returns the range that it was in, if that ends here. */
    @Nullable CodeRange pass(byte[] at) {
      int before = passed;
      while (!isDone() && Arrays.equals(bound(), at)) {
        passed++;
      }
      return before % 2 == 1 && passed > before ? ranges[before / 2] : null;
    }

    EventFilter filter() {
      return isInside() ? filters[passed / 2] : EventFilter.Constant.NONE;
    }

    private boolean isInside() {
      return passed % 2 == 1;
    }
  }
}
