package org.halvern.match.eval;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;

/** Gathers rows that have further columns, in any order. */
public final class RowsBuilder {

  /** The lists, their room to grow, and their sorted copies. */
  private static final int LONGS_PER_ROW = 3 * (Rows.COLUMNS + 1);

  private final Scratch scratch;
  private final LongArrayList starts = new LongArrayList();
  private final LongArrayList ends = new LongArrayList();
  private final LongArrayList keys = new LongArrayList();
  private final LongArrayList visits = new LongArrayList();

  /** It stops at the last that is not 0. */
  private final LongArrayList datings = new LongArrayList();

  public RowsBuilder(Scratch scratch) {
    this.scratch = scratch;
  }

  public void add(long start, long end, long key, long visit, long dating) {
    Scratch.checkFits((long) Rows.COLUMNS * size());
    scratch.charge(LONGS_PER_ROW);
    if (dating != 0) {
      datings.resize(size());
      datings.add(dating);
    }
    starts.add(start);
    ends.add(end);
    keys.add(key);
    visits.add(visit);
  }

  public void addAll(Rows rows) {
    for (int row = 0; row < rows.size; row++) {
      add(
          rows.starts[row],
          rows.endsOrStarts()[row],
          rows.keys == null ? 0 : rows.keys[row],
          rows.visits == null ? 0 : rows.visits[row],
          rows.dating(row));
    }
  }

  public int size() {
    return starts.size();
  }

  public Rows build() {
    long[] unsorted = starts.buffer;
    boolean isDated = !datings.isEmpty();
    datings.resize(isDated ? size() : 0);
    int[] order =
        IndirectSort.mergesort(
            0,
            size(),
            (a, b) ->
                isDated && unsorted[a] == unsorted[b]
                    ? Long.compare(Datings.ofStart(datings.get(a)), Datings.ofStart(datings.get(b)))
                    : Long.compare(unsorted[a], unsorted[b]));
    return new Rows(
        sorted(starts, order),
        size(),
        sorted(ends, order),
        sorted(keys, order),
        sorted(visits, order),
        isDated ? sorted(datings, order) : null);
  }

  private static long[] sorted(LongArrayList column, int[] order) {
    long[] sorted = new long[order.length + 1];
    for (int i = 0; i < order.length; i++) {
      sorted[i] = column.buffer[order[i]];
    }
    return sorted;
  }
}
