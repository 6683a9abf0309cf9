package org.halvern.storage.codec;

import java.util.Arrays;

/** A reused set of nearby numbers, none negative, which ranks any number with no branch. */
public final class RankedSet {
  private long[] words = new long[0];
  private int[] membersBefore = new int[0];
  private int first;

  /** The bit here, just past the last member's, is clear, and stands for all that lie outside. */
  private int span;

  /** Becomes the increasing numbers at [from, to), of which there is at least one. */
  public void set(int[] increasing, int from, int to) {
    clear(increasing[from], increasing[to - 1] + 1);
    for (int i = from; i < to; i++) {
      Bitsets.set(words, increasing[i] - first);
    }
    count();
  }

  private void clear(int from, int to) {
    first = from;
    span = to - from;
    int used = Bitsets.wordsFor(span + 1);
    if (words.length < used) {
      words = new long[used];
      membersBefore = new int[used];
    } else {
      Arrays.fill(words, 0, used, 0);
    }
  }

  private void count() {
    for (int word = 0, members = 0; word <= span >>> 6; word++) {
      membersBefore[word] = members;
      members += Long.bitCount(words[word]);
    }
  }

  public int first() {
    return first;
  }

  public int last() {
    return first + span - 1;
  }

  /** 1 for a member, else 0. */
  public long bitOf(int number) {
    int at = Math.min((number - first) & Integer.MAX_VALUE, span);
    return words[at >>> 6] >>> at & 1;
  }

  /** How many members are below a number. */
  public int rank(int number) {
    int at = Math.min(Math.max(number - first, 0), span);
    return membersBefore[at >>> 6] + Long.bitCount(words[at >>> 6] & ~(-1L << at));
  }

  /** How many members lie in [lowest, highest]. */
  public int countBetween(int lowest, long highest) {
    return rank((int) Math.min(highest + 1, Integer.MAX_VALUE)) - rank(lowest);
  }
}
