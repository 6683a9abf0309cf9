package org.halvern.synthetic;

/** Ranks from 0 whose popularity is proportional to 1 / (rank + offset). */
public final class Zipf {
  private final int size;
  private final double offset;
  private final double logRange;

  /**
   * @param offset the larger it is, the less the first few ranks stand out
   */
  public Zipf(int size, double offset) {
    this.size = size;
    this.offset = offset;
    this.logRange = StrictMath.log(1 + size / offset);
  }

  /** The rank at a point of [0, 1) of the cumulative distribution. */
  public int rank(double uniform) {
    return Math.min(size - 1, (int) (offset * (StrictMath.exp(uniform * logRange) - 1)));
  }
}
