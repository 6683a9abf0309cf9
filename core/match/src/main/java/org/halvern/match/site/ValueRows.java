package org.halvern.match.site;

import com.carrotsearch.hppc.DoubleArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.ArrayList;
import java.util.List;
import org.halvern.match.eval.Scratch;
import org.halvern.model.Keys;
import org.halvern.model.Timelines;
import org.halvern.model.query.Conversion;
import org.jspecify.annotations.Nullable;

/** A batch's events with their values. They are numbered as they come. */
final class ValueRows {
  /** What a row takes of the heap, with its places in one {@link Partners}, as so many instants. */
  private static final int INSTANTS_PER_ROW = 8;

  /** As {@link Keys}. */
  final LongArrayList keys = new LongArrayList();

  /** Empty unless they were asked for. */
  final LongArrayList visits = new LongArrayList();

  /** See {@link Timelines.Row#exactValue}. */
  final DoubleArrayList stored = new DoubleArrayList();

  final List<Scaling> scalings = new ArrayList<>();

  private final boolean byDay;
  private final boolean withVisits;
  private int @Nullable [] inTimeOrder;

  ValueRows(boolean byDay, boolean withVisits) {
    this.byDay = byDay;
    this.withVisits = withVisits;
  }

  void read(Timelines.Selection events, List<Conversion> conversions, Timelines.Batch batch) {
    Scalings ofUnits = new Scalings(conversions);
    Scratch scratch = Scratch.ofBatch();
    events.readEvents(
        batch,
        (lane, row) -> {
          scratch.checkFits((long) INSTANTS_PER_ROW * keys.size());
          scratch.charge(INSTANTS_PER_ROW);
          keys.add(Keys.of(lane, byDay ? row.localDate() : row.time()));
          stored.add(row.exactValue());
          scalings.add(ofUnits.of(row.unit()));
          if (withVisits) {
            visits.add(row.visit());
          }
        });
  }

  long visit(int row) {
    return withVisits ? visits.buffer[row] : 0;
  }

  /** The rows by patient and time, once all are read. */
  int[] inTimeOrder() {
    if (inTimeOrder == null) {
      long[] all = keys.buffer;
      inTimeOrder = IndirectSort.mergesort(0, keys.size(), (a, b) -> Long.compare(all[a], all[b]));
    }
    return inTimeOrder;
  }

  /** Compares two rows' values exactly. */
  @SuppressWarnings("ReferenceEquality") // One that is merely equal takes the long way.
  int compare(int one, int other) {
    double a = stored.buffer[one];
    double b = stored.buffer[other];
    Scaling ofA = scalings.get(one);
    Scaling ofB = scalings.get(other);
    if (ofA == ofB) {
      return Double.compare(a, b);
    }
    double difference = ofA.rough(a) - ofB.rough(b);
    return Math.abs(difference) > ofA.error(a) + ofB.error(b)
        ? (int) Math.signum(difference)
        : ofA.exact(a).compareTo(ofB.exact(b));
  }
}
