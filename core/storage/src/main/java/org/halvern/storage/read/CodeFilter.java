package org.halvern.storage.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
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
  /** From this code on, until the next step's, events must pass this filter. */
  @SuppressWarnings("ArrayRecordComponent") // Steps are never compared.
  private record Step(byte[] from, EventFilter filter) {}

  private static final AtomicLong SERIALS = new AtomicLong();

  /** Stands for this object in cache keys, which must not keep it alive. */
  public final long serial = SERIALS.incrementAndGet();

  final List<CodeRange> ranges = new ArrayList<>();

  /** Whether it asks more of some event than its code. */
  public final boolean isFiltered;

  /** Set if it names many codes. */
  final @Nullable CodeList list;

  /** Before the first step and from the last on, nothing passes. */
  private CodeFilter(List<Step> steps, @Nullable CodeNumbers codes) {
    for (int i = 0; i + 1 < steps.size(); i++) {
      if (steps.get(i).filter != EventFilter.Constant.NONE) {
        ranges.add(new CodeRange(steps.get(i).from, steps.get(i + 1).from, steps.get(i).filter));
      }
    }
    isFiltered = ranges.stream().anyMatch(range -> range.filter != EventFilter.Constant.ALL);
    list = codes != null && CodeList.isWorthIt(ranges) ? new CodeList(ranges, codes) : null;
  }

  public static CodeFilter of(Selector selector) {
    return new CodeFilter(flatten(selector), null);
  }

  /** One for the store that has these numbers. */
  static CodeFilter of(Selector selector, CodeNumbers codes) {
    return new CodeFilter(flatten(selector), codes);
  }

  /** Receives some neighbouring series, at least one, and what their events must pass. */
  interface SeriesSink {
    void accept(int first, int end, EventFilter filter);
  }

  /** Passes on the series that it names, in order. */
  void forEachIn(SeriesTable table, SeriesSink sink) {
    if (list == null || !list.forEachIn(table, sink)) {
      table.expect(ranges.size());
      int passed = 0;
      for (CodeRange range : ranges) {
        passed = range.findIn(table, passed, sink);
      }
    }
  }

  /** What an event with this code must pass. */
  EventFilter filterOf(String code) {
    byte[] text = code.getBytes(UTF_8);
    int low = 0;
    for (int high = ranges.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(ranges.get(middle).to, text) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    boolean inside = low < ranges.size() && Arrays.compareUnsigned(ranges.get(low).from, text) <= 0;
    return inside ? ranges.get(low).filter : EventFilter.Constant.NONE;
  }

  private static List<Step> flatten(Selector selector) {
    return switch (selector) {
      case Selector.Named code -> ofNames(List.of(code));
      case Selector.AnyOf(List<Selector> branches) -> ofBranches(branches);
      case Selector.Except except -> ofExcept(except);
      case Selector.Valued valued -> restrict(flatten(valued.of()), filterOf(valued));
      case Selector.Dated(Selector of, long since, long until, boolean byDate) ->
          restrict(
              flatten(of),
              byDate ? new EventFilter.Dates(since, until) : new EventFilter.Period(since, until));
      case Selector.Tagged(Selector of, String key, var values) ->
          restrict(flatten(of), new EventFilter.Tagged(key, values));
      case Selector.Having(Selector of, Trait trait) ->
          restrict(flatten(of), new EventFilter.Has(trait));
      case Selector.Measured(Selector of, Measure measure) ->
          restrict(flatten(of), new EventFilter.Measured(measure));
      case Selector.Under _, Selector.TagIn _, Selector.EndOf _, Selector.Written _ ->
          throw new IllegalArgumentException("this must be worked out before storage sees it");
    };
  }

  private static List<Step> ofExcept(Selector.Except except) {
    List<Step> rejected = flatten(except.rejected());
    List<Step> byOwnCode =
        combine(
            flatten(except.accepted()),
            rejected,
            (kept, dropped) -> EventFilter.both(kept, EventFilter.not(dropped)));
    return restrict(
        byOwnCode, EventFilter.not(new EventFilter.UnderRowCodes(new CodeFilter(rejected, null))));
  }

  private static EventFilter filterOf(Selector.Valued valued) {
    EventFilter values = new EventFilter.Compared(valued.comparison(), valued.threshold());
    return valued.unit() instanceof Selector.Unit.Any
            || valued.unit() instanceof Selector.Unit.Unstated
        ? values
        : EventFilter.both(new EventFilter.UnitIs(valued.unit()), values);
  }

  private static List<Step> ofBranches(List<Selector> branches) {
    List<Selector.Named> names = new ArrayList<>();
    List<List<Step>> parts = new ArrayList<>();
    for (Selector branch : branches) {
      if (branch instanceof Selector.Named name) {
        names.add(name);
      } else {
        parts.add(flatten(branch));
      }
    }
    parts.add(ofNames(names));
    return unite(parts);
  }

  private static List<Step> unite(List<List<Step>> parts) {
    int half = parts.size() / 2;
    return half == 0
        ? parts.getFirst()
        : combine(
            unite(parts.subList(0, half)),
            unite(parts.subList(half, parts.size())),
            EventFilter::either);
  }

  private static List<Step> ofNames(List<Selector.Named> names) {
    List<CodeRange> ranges = new ArrayList<>(names.size());
    names.forEach(name -> ranges.add(CodeRange.of(name)));
    ranges.sort((a, b) -> Arrays.compareUnsigned(a.from, b.from));
    List<Step> steps = new ArrayList<>(2 * ranges.size());
    for (CodeRange range : ranges) {
      if (steps.isEmpty() || Arrays.compareUnsigned(steps.getLast().from, range.from) < 0) {
        steps.add(new Step(range.from, EventFilter.Constant.ALL));
        steps.add(new Step(range.to, EventFilter.Constant.NONE));
      } else if (Arrays.compareUnsigned(steps.getLast().from, range.to) < 0) {
        steps.set(steps.size() - 1, new Step(range.to, EventFilter.Constant.NONE));
      }
    }
    return steps;
  }

  private static List<Step> restrict(List<Step> steps, EventFilter filter) {
    // Steps that shared a filter go on sharing one, so that their series can be read as one run.
    Map<EventFilter, EventFilter> restricted = new HashMap<>();
    return steps.stream()
        .map(
            step ->
                new Step(
                    step.from,
                    restricted.computeIfAbsent(step.filter, old -> EventFilter.both(old, filter))))
        .toList();
  }

  private static List<Step> combine(
      List<Step> left, List<Step> right, BinaryOperator<EventFilter> operator) {
    List<Step> steps = new ArrayList<>();
    EventFilter onLeft = EventFilter.Constant.NONE;
    EventFilter onRight = EventFilter.Constant.NONE;
    EventFilter current = EventFilter.Constant.NONE;
    for (int l = 0, r = 0; l < left.size() || r < right.size(); ) {
      int order =
          l == left.size() || r == right.size()
              ? (l == left.size() ? 1 : -1)
              : Arrays.compareUnsigned(left.get(l).from, right.get(r).from);
      byte[] from = order <= 0 ? left.get(l).from : right.get(r).from;
      onLeft = order <= 0 ? left.get(l++).filter : onLeft;
      onRight = order >= 0 ? right.get(r++).filter : onRight;
      EventFilter next = operator.apply(onLeft, onRight);
      if (!next.equals(current)) {
        steps.add(new Step(from, next));
        current = next;
      }
    }
    return steps;
  }
}
