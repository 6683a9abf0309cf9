package org.halvern.storage.compaction;

import java.util.List;
import java.util.function.LongPredicate;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Retention;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreState;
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
    for (int row : layer.source().rowsWhere(of -> of.source().equals(source), layer.rows())) {
      if (standing.hasKill(layer.source(), row, settled)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Leaves out the rows that a compaction would drop, so that it does not matter whether one has.
   */
  public static RoaringBitmap patientsWithEvents(
      StoreState state, Retention retention, long bornAfter) {
    var patients = new RoaringBitmap();
    var standing = new StandingRows(state);
    for (Layer layer : state.layers()) {
      RowSource source = layer.source();
      if (source instanceof Segment segment && segment.newestStamp() <= bornAfter) {
        continue;
      }
      RoaringBitmap retractions = source.retractions(layer.rows());
      for (int row = 0; row < layer.rows(); row++) {
        long born = source.born(row);
        if (born > bornAfter
            && !patients.contains(source.patient(row))
            && !retractions.contains(row)
            && !retention.withdrawn().contains(born)
            && !standing.hasKill(source, row, kill -> retention.isFinal(kill, born))) {
          patients.add(source.patient(row));
        }
      }
    }
    return patients;
  }
}
