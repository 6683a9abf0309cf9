package org.halvern.storage.read;

import java.util.BitSet;
import java.util.IdentityHashMap;
import org.halvern.model.Cancellation;
import org.halvern.storage.segment.Segment;
import org.jspecify.annotations.Nullable;

/**
 * Finds the series of a segment in which a selector may accept rows, by their codes or by their
 * tags, and resolves its filters for them. For one thread.
 */
final class SeriesFinder {
  /** Fewer series or ranges than this are not worth a look in the index. */
  private static final int FEW = 16;

  private static final int MOST_REMEMBERED = 1024;

  /**
   * @param forAll resolved, if one serves every series
   */
  private record Resolution(@Nullable EventFilter forAll, @Nullable FormFilters byForm) {}

  private static final Resolution EVERY_ROW = new Resolution(EventFilter.Constant.ALL, null);

  private final Segment segment;
  private final CodeFilter.SeriesSink sink;
  private final TagSieve sieve;
  private final IdentityHashMap<EventFilter, Resolution> resolutions = new IdentityHashMap<>(2);

  /** The sink is given resolved filters, in the order of the series. */
  SeriesFinder(Segment segment, CodeFilter.SeriesSink sink) {
    this.segment = segment;
    this.sink = sink;
    sieve = new TagSieve(segment);
  }

  void find(CodeFilter selector) {
    Cancellation.check();
    int ranges = selector.ranges.length;
    BitSet some = selector.isFiltered && ranges > FEW ? sieve.candidates(selector.distinct) : null;
    if (some != null && some.cardinality() < ranges) {
      some.stream()
          .forEach(
              series ->
                  take(series, series + 1, selector.filterOf(segment.series.codes.utf8(series))));
    } else {
      selector.forEachIn(segment.series, this::take);
    }
  }

  private void take(int first, int end, EventFilter filter) {
    Resolution resolution = filter == EventFilter.Constant.ALL ? EVERY_ROW : resolutionOf(filter);
    if (resolution.forAll != null) {
      sink.accept(first, end, resolution.forAll);
    } else if (resolution.byForm != null) {
      BitSet some = end - first > FEW ? sieve.candidates(filter) : null;
      for (int series = next(some, first); series < end; series = next(some, series + 1)) {
        Cancellation.check();
        sink.accept(series, series + 1, resolution.byForm.forSeries(series));
      }
    }
  }

  private static int next(@Nullable BitSet some, int from) {
    int next = some == null ? from : some.nextSetBit(from);
    return next < 0 ? Integer.MAX_VALUE : next;
  }

  private Resolution resolutionOf(EventFilter filter) {
    Resolution known = resolutions.get(filter);
    if (known == null) {
      Cancellation.check();
      if (resolutions.size() == MOST_REMEMBERED) {
        resolutions.clear();
      }
      EventFilter forAll = FilterResolver.forSegment(filter, segment);
      known = new Resolution(forAll, forAll == null ? new FormFilters(filter, segment) : null);
      resolutions.put(filter, known);
    }
    return known;
  }
}
