package org.halvern.storage.read;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import org.halvern.model.NameTable;
import org.halvern.storage.segment.SeriesTable;

/**
 * Finds the series of a selector that names many codes, by one pass over a segment's {@link
 * CodeNumbers}. Its prefixes are still searched for. Safe for many threads.
 */
final class CodeList {
  static final int FEWEST_CODES = 128;

  /** Looking for a code by its text costs about as much as passing so many series. */
  private static final int SERIES_PER_SEARCH = 128;

  private static final int SERIES_PER_STEP = 512;

  private final CodeNumbers numbers;
  private final CodeRange[] codes;
  private final EventFilter[] filters;
  private final CodeRange[] wider;
  private final EventFilter[] widerFilters;

  /** For each of the wider ranges, how many of the codes lie before it. */
  private final int[] codesBefore;

  /**
   * By a code's number: one more than its place among the codes, or 0. It grows with the store's
   * codes after the list was weighed, so it gives way when the heap is short.
   */
  private volatile SoftReference<int[]> places = new SoftReference<>(new int[0]);

  CodeList(FilteredRanges flat, CodeNumbers numbers) {
    this.numbers = numbers;
    CodeRange[] ranges = flat.ranges();
    wider = Arrays.stream(ranges).filter(range -> !range.isOneCode).toArray(CodeRange[]::new);
    widerFilters = new EventFilter[wider.length];
    codesBefore = new int[wider.length];
    if (wider.length == 0) {
      codes = ranges;
      filters = flat.filters();
      return;
    }
    codes = new CodeRange[ranges.length - wider.length];
    filters = new EventFilter[codes.length];
    for (int i = 0, found = 0; i < ranges.length; i++) {
      if (ranges[i].isOneCode) {
        codes[i - found] = ranges[i];
        filters[i - found] = flat.filters()[i];
      } else {
        codesBefore[found] = i - found;
        widerFilters[found++] = flat.filters()[i];
      }
    }
  }

  static boolean isWorthIt(CodeRange[] ranges) {
    return Arrays.stream(ranges).filter(range -> range.isOneCode).count() >= FEWEST_CODES;
  }

  /** Roughly the heap that it takes once it has been used. */
  int bytes() {
    return Integer.BYTES * (numbers.size() + 2 * codes.length);
  }

  /** Passes on the series in order, or returns false if they had better be found by their text. */
  boolean forEachIn(SeriesTable table, CodeFilter.SeriesSink sink) {
    int from = table.codes.lowerBound(codes[0].from, 0);
    int to = table.codes.lowerBound(codes[codes.length - 1].to, from);
    CodeNumbers.OfSeries ofSeries =
        to - from > SERIES_PER_SEARCH * codes.length ? null : numbers.of(table);
    if (ofSeries == null) {
      return false;
    }
    int[] placeOf = placesUpTo(ofSeries.below());
    int[] numberOf = ofSeries.numbers();
    int[] found = new int[SERIES_PER_STEP + 1];
    int next = 0;
    int passed = 0;
    for (int first = from; first < to; first += SERIES_PER_STEP) {
      int count = 0;
      for (int series = first, end = Math.min(to, first + SERIES_PER_STEP);
          series < end;
          series++) {
        found[count] = series;
        count += -placeOf[numberOf[series]] >>> 31;
      }
      for (int i = 0; i < count; i++) {
        int place = placeOf[numberOf[found[i]]] - 1;
        for (; next < wider.length && codesBefore[next] <= place; next++) {
          passed = wider[next].findIn(table, passed, widerFilters[next], sink);
        }
        passed = found[i] + 1;
        sink.accept(found[i], passed, filters[place]);
      }
    }
    for (; next < wider.length; next++) {
      passed = wider[next].findIn(table, passed, widerFilters[next], sink);
    }
    return true;
  }

  private int[] placesUpTo(int size) {
    int[] known = places.get();
    if (known != null && known.length >= size) {
      return known;
    }
    known = new int[numbers.size()];
    int[] found = numbers.find(codes);
    for (int place = 0; place < found.length; place++) {
      if (found[place] != NameTable.ABSENT && found[place] < known.length) {
        known[found[place]] = place + 1;
      }
    }
    places = new SoftReference<>(known);
    return known;
  }
}
