package org.halvern.storage.compaction;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.halvern.storage.SourceRows;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.read.EventFilter;
import org.halvern.storage.read.SegmentView;
import org.halvern.storage.segment.Moments;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Retention;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.Stamps;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.state.Visibility;
import org.halvern.storage.write.StandingRows;
import org.roaringbitmap.RoaringBitmap;

/** Finds what an erasure has yet to remove. */
public final class Leftovers {
  private Leftovers() {}

  /** Whether the layer has rows of a source that were killed for good by a stamp. */
  public static boolean holdsDead(Layer layer, Retention retention, String source, long deadBy) {
    if (!layer.source().sources().contains(source)) {
      return false;
    }
    var standing = new StandingRows(StoreState.empty().withLayers(List.of(), List.of(layer)));
    LongPredicate settled = kill -> kill <= deadBy && retention.isFinal(kill, 0);
    IntPredicate isDead = row -> standing.hasKill(layer.source(), row, settled);
    return !layer.source().forEachOf(SourceRows.named(source), layer.rows(), isDead, _ -> false);
  }

  /**
   * Leaves out the rows that a compaction would drop, so that it does not matter whether one has.
   */
  public static RoaringBitmap patientsWithEvents(
      StoreState state, Retention retention, long bornAfter) {
    var patients = new RoaringBitmap();
    var standing = new StandingRows(state);
    var newest = new Visibility(Long.MAX_VALUE, Stamps.NONE, retention.withdrawn());
    for (Layer layer : state.layers()) {
      RowSource source = layer.source();
      if (source instanceof Segment segment && segment.newestStamp() <= bornAfter) {
        continue;
      }
      RoaringBitmap retractions = source.retractions(layer.rows());
      IntPredicate isEvent =
          row -> {
            long born = source.born(row);
            return born > bornAfter
                && !retractions.contains(row)
                && !retention.withdrawn().contains(born)
                && !standing.hasKill(source, row, kill -> retention.isFinal(kill, born));
          };
      if (source instanceof Segment segment && segment.oldestStamp() > bornAfter) {
        addByCounts(
            new SegmentView(layer, newest), retractions.getCardinality(), isEvent, patients);
      } else {
        IntStream.range(0, layer.rows())
            .filter(isEvent)
            .forEach(row -> patients.add(source.patient(row)));
      }
    }
    return patients;
  }

  /**
   * A segment knows how many rows each patient has, so only those that are not live need a look.
   *
   * @param retractions how many rows are such, which come first
   */
  private static void addByCounts(
      SegmentView view, int retractions, IntPredicate isEvent, RoaringBitmap patients) {
    Segment segment = view.segment;
    Moments moments = segment.moments;
    int[] otherRows = new int[moments.slots];
    for (int block = 0; block < SegmentView.endBlock(0, segment.rows); block++) {
      int first = block * PackedColumn.BLOCK;
      long live = view.accepted(EventFilter.Constant.ALL, block, 0, segment.rows);
      long doubtful = Bitsets.within(block, 0, segment.rows) & (first < retractions ? -1L : ~live);
      for (; doubtful != 0; doubtful &= doubtful - 1) {
        int row = first + Long.numberOfTrailingZeros(doubtful);
        otherRows[moments.slotAtOrAfter(segment.patient(row))] += isEvent.test(row) ? 0 : 1;
      }
    }
    for (int slot = 0; slot < moments.slots; slot++) {
      if (moments.rowsOf(slot) > otherRows[slot]) {
        patients.add(moments.patientOf(slot));
      }
    }
  }
}
