package org.halvern.match.merge;

/** Lists a bitmap's set bits in batches, so that the lookups which follow can overlap. */
final class SetBits {
  private static final int BATCH = 1024;

  /** This many are written for every word, set or not: a loop's exit would be mispredicted. */
  private static final int UNROLLED = 4;

  private final long[] words;
  private int word;

  SetBits(long[] words) {
    this.words = words;
  }

  static int[] newBatch() {
    return new int[BATCH + Long.SIZE];
  }

  /** Returns how many it has written, in increasing order; 0 at the end. */
  int nextBatch(int[] batch) {
    int count = 0;
    int at = word;
    for (; at < words.length && count < BATCH; at++) {
      long left = words[at];
      int end = count + Long.bitCount(left);
      do {
        for (int i = 0; i < UNROLLED; i++) {
          batch[count + i] = at * Long.SIZE + Long.numberOfTrailingZeros(left);
          left &= left - 1;
        }
        count += UNROLLED;
      } while (left != 0);
      count = end;
    }
    word = at;
    return count;
  }
}
