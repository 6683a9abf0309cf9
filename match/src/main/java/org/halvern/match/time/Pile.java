package org.halvern.match.time;

/** Unites many sets pairwise, as a merge sort does, so that 40 sites cost 6 sweeps and not 40. */
public final class Pile {
  private final Sweeps sweeps;

  /** Level i holds the union of 2^i sets, if bit i of the count is set. */
  private final Runs[] levels = new Runs[Integer.SIZE];

  private int count;

  public Pile(Sweeps sweeps) {
    this.sweeps = sweeps;
  }

  public void add(Runs set) {
    Runs carried = set;
    int level = 0;
    for (; ((count >>> level) & 1) != 0; level++) {
      carried = sweeps.union(levels[level], carried);
    }
    levels[level] = carried;
    count++;
  }

  /** The union of all that was added, which empties the pile. */
  public Runs takeUnion() {
    Runs union = Runs.NONE;
    for (; count != 0; count &= count - 1) {
      union = sweeps.union(union, levels[Integer.numberOfTrailingZeros(count)]);
    }
    return union;
  }
}
