package org.halvern.storage.read;

import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.model.Cancellation;
import org.halvern.storage.segment.DetailColumns;
import org.halvern.storage.segment.Segment;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * Finds the series of a segment in which a selector may accept rows, by their codes or by their
 * tags, and resolves its filters for them. For one thread.
 */
final class SeriesFinder {
  /** Fewer ranges than this are not worth a look in the index. */
  private static final int FEW = 16;

  private static final int MOST_REMEMBERED = 1024;

  /**
   * @param forAll resolved, if one serves every series
   */
  private record Resolution(@Nullable EventFilter forAll, IntFunction<EventFilter> forSeries) {}

  private final Segment segment;
  private final CodeFilter.SeriesSink sink;

  // Null if the segment has no details.
  private final @Nullable TagTests tests;
  private final @Nullable TagSieve sieve;

  private final IdentityHashMap<EventFilter, Resolution> resolutions = new IdentityHashMap<>(2);

  /** The sink is given resolved filters, in the order of the series. */
  SeriesFinder(Segment segment, CodeFilter.SeriesSink sink) {
    this.segment = segment;
    this.sink = sink;
    DetailColumns details = segment.details;
    if (details == null) {
      tests = null;
      sieve = null;
    } else {
      tests = new TagTests(details);
      sieve = new TagSieve(segment, details, tests);
    }
  }

  /** What the filters of rows' tags that it has made may come to. */
  int heapBytes() {
    return tests == null ? 0 : tests.heapBytes();
  }

  void find(CodeFilter selector) {
    var ofSets = new BitSet();
    selector.sets.forEach(set -> set.markSeries(segment.series, sieve, ofSets));
    if (ofSets.isEmpty()) {
      findRanges(selector, this::take);
      return;
    }
    int[] next = {ofSets.nextSetBit(0)};
    CodeFilter.SeriesSink withSets =
        (first, end, filter) -> {
          int from = first;
          for (; next[0] < end; next[0] = ofSets.nextSetBit(next[0] + 1) & Integer.MAX_VALUE) {
            int series = next[0];
            if (from < series) {
              take(from, series, filter);
            }
            take(series, series + 1, selector.filterOf(segment.series.codes.get(series)));
            from = Math.max(from, series + 1);
          }
          if (from < end) {
            take(from, end, filter);
          }
        };
    findRanges(selector, withSets);
    withSets.accept(segment.series.size(), segment.series.size(), EventFilter.Constant.NONE);
  }

  private void findRanges(CodeFilter selector, CodeFilter.SeriesSink found) {
    Cancellation.check();
    int ranges = selector.ranges.length;
    ImmutableRoaringBitmap some =
        sieve != null && selector.isFiltered && ranges > FEW
            ? sieve.candidates(selector.distinct)
            : null;
    if (some != null && some.getCardinality() < ranges) {
      some.stream()
          .forEach(
              series ->
                  found.accept(
                      series, series + 1, selector.filterOf(segment.series.codes.utf8(series))));
    } else {
      selector.forEachIn(segment.series, found);
    }
  }

  private void take(int first, int end, EventFilter filter) {
    EventFilter forAll =
        filter instanceof EventFilter.Constant ? filter : resolutionOf(filter).forAll;
    if (forAll != null) {
      sink.accept(first, end, forAll);
    } else if (sieve == null) {
      IntStream.range(first, end).forEach(series -> takeOne(series, filter));
    } else {
      takeParts(first, end, sieve.partsOf(filter));
    }
  }

  private void takeParts(int first, int end, List<TagSieve.Part> parts) {
    var cursors = new PeekableIntIterator[parts.size()];
    for (int part = 0; part < cursors.length; part++) {
      cursors[part] = parts.get(part).series().getIntIterator();
      cursors[part].advanceIfNeeded(first);
    }
    for (int part = lowestBelow(end, cursors); part >= 0; part = lowestBelow(end, cursors)) {
      takeOne(cursors[part].next(), parts.get(part).rest());
    }
  }

  /** The cursor whose next series is the lowest, or -1 if none is below the end. */
  private static int lowestBelow(int end, PeekableIntIterator[] cursors) {
    int found = -1;
    for (int at = 0, lowest = end; at < cursors.length; at++) {
      if (cursors[at].hasNext() && cursors[at].peekNext() < lowest) {
        lowest = cursors[at].peekNext();
        found = at;
      }
    }
    return found;
  }

  private void takeOne(int series, EventFilter rest) {
    if (rest == EventFilter.Constant.ALL) {
      sink.accept(series, series + 1, rest);
    } else {
      Cancellation.check();
      sink.accept(series, series + 1, resolutionOf(rest).forSeries.apply(series));
    }
  }

  private IntFunction<EventFilter> bySeries(EventFilter filter) {
    DetailColumns details = segment.details;
    return details == null || tests == null
        ? series -> FilterResolver.withoutDetails(filter, segment.series.unit(series))
        : new FormFilters(filter, segment.series, details, tests)::forSeries;
  }

  private Resolution resolutionOf(EventFilter filter) {
    Resolution known = resolutions.get(filter);
    if (known == null) {
      Cancellation.check();
      if (resolutions.size() == MOST_REMEMBERED) {
        resolutions.clear();
      }
      EventFilter forAll =
          sieve != null && TagSieve.leavesFew(filter)
              ? null
              : FilterResolver.forSegment(filter, segment, tests);
      Supplier<IntFunction<EventFilter>> bySeries = Suppliers.memoize(() -> bySeries(filter));
      known =
          new Resolution(
              forAll, forAll == null ? series -> bySeries.get().apply(series) : _ -> forAll);
      resolutions.put(filter, known);
    }
    return known;
  }
}
