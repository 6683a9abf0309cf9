package org.halvern.match.eval;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowTreeTest {
  private static final int ROWS = 1000;

  /** A node that is searched is sorted, so the order of its rows shows whether it was. */
  @Test
  void rowsWhoseKeysAreAllCountedAreNotSearched() {
    long[][] falling = {LongStream.range(0, ROWS).map(row -> ROWS - row).toArray()};
    long[] keys = LongStream.range(0, ROWS).map(row -> row % 4).toArray();
    int[] order = IntStream.range(0, ROWS).toArray();
    try (Scratch scratch = Scratch.borrow()) {
      RowTree tree = new RowTree(falling, keys, /* wanted= */ 5, order, scratch);
      long[] box = {ROWS / 4, ROWS};
      tree.startCount();
      tree.count(tree.root(0, ROWS / 2, true), box);
      tree.count(tree.root(ROWS / 2, ROWS, true), box);

      assertThat(tree.hasEnough()).isFalse();
      assertThat(order).isSorted();
    }
  }
}
