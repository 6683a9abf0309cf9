package org.halvern.match.wire;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.halvern.match.eval.Merges;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Scratch;

/**
 * Sorts what a batch's records hold. Each patient's first record goes to the first layer, the
 * second to the second, and so on. A layer is then in order, and a few long merges do the work of
 * many short ones.
 */
public final class Layers {

  private final List<LongArrayList> layers = new ArrayList<>();
  private final Scratch scratch;
  private int lane = -1;
  private int layer;
  private long numbers;

  public Layers(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Each batch starts with this. */
  public void clear() {
    layers.clear();
    lane = -1;
    numbers = 0;
  }

  /** The list to which a record's numbers are to be added. It must keep room for one more. */
  public LongArrayList next(int recordLane) {
    layer = recordLane == lane ? layer + 1 : 0;
    lane = recordLane;
    if (layer == layers.size()) {
      layers.add(scratch.newList());
    }
    return layers.get(layer);
  }

  /** The number of the list that was given last. */
  int layer() {
    return layer;
  }

  /** Counts the numbers that a record has added, or other rows as so many. */
  public void charge(long added) {
    numbers += added;
    scratch.checkFits(numbers);
    scratch.charge(added);
  }

  public Rows merged() {
    return Merges.merged(
        layers.stream().map(list -> new Rows(list.buffer, list.size())).toList(), scratch);
  }
}
