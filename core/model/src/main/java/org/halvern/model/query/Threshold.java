package org.halvern.model.query;

import com.google.common.hash.Hashing;

/**
 * How many patients must have something under a code, at one site, for it to be told. Each code has
 * its own secret number, since a known one would tell exactly when the last of them came.
 *
 * @param spread a code's number is up to this much above {@code least}
 */
public record Threshold(int least, int spread, long secret) {
  public static final Threshold ANYONE = new Threshold(1, 0, 0);

  /** The most patients that can stay below {@link #ofKinds}. */
  static final int MOST_MISCOUNTED = 3;

  public boolean hidesFew() {
    return least > 1;
  }

  /**
   * How many patients of the whole network must have one of the {@link Probes#kinds}. It is low,
   * since fewer than this may be miscounted.
   */
  int ofKinds() {
    return new Threshold(2, MOST_MISCOUNTED - 1, secret).of("");
  }

  public int of(String code) {
    long hash = Hashing.sipHash24(secret, ~secret).hashUnencodedChars(code).asLong();
    return least + Math.floorMod(hash, spread + 1);
  }
}
