package org.halvern.storage.read;

import java.util.BitSet;
import java.util.function.IntPredicate;
import org.halvern.model.Cancellation;
import org.halvern.model.SortedTexts;
import org.halvern.model.query.Selector;
import org.halvern.storage.segment.SeriesTable;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * A packed set of codes, and what their events must pass. ATLAS asks for its codes only among rows
 * that lack their concepts' ids. Where there are none, the set is never read.
 */
record FilteredSet(Selector.Codes codes, EventFilter filter) {
  private record CodesOfSeries(SeriesTable table) implements SortedTexts {
    @Override
    public int size() {
      return table.size();
    }

    @Override
    public byte[] utf8(int series) {
      return table.codes.utf8(series);
    }

    @Override
    public int compare(int series, byte[] other) {
      return table.codes.compare(series, other);
    }
  }

  FilteredSet restrict(EventFilter further) {
    return new FilteredSet(codes, EventFilter.both(filter, further));
  }

  /** Marks its series, less some in which no row passes. */
  void markSeries(SeriesTable table, @Nullable TagSieve sieve, BitSet marks) {
    Cancellation.check();
    ImmutableRoaringBitmap some = sieve == null ? null : sieve.candidates(filter);
    if (some != null && some.getCardinality() < codes.set().size()) {
      some.stream().filter(series -> codes.has(table.codes.get(series))).forEach(marks::set);
    } else {
      codes.forEachIn(
          new CodesOfSeries(table),
          series -> {
            if (some == null || some.contains(series)) {
              marks.set(series);
            }
          });
    }
  }

  /** Whatever the filter. */
  boolean anySeries(SeriesTable table, IntPredicate test) {
    return codes.anyIn(new CodesOfSeries(table), test);
  }
}
