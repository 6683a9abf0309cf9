package org.halvern.storage;

import java.util.Arrays;

/** A reused list of rows, as blocks of 64 with a bit for each row. Open to tight loops. */
final class BlockLanes {
  int[] blocks = new int[16];
  long[] lanes = new long[16];
  int size;

  void reserve(int more) {
    if (blocks.length - size < more) {
      blocks = Arrays.copyOf(blocks, Math.max(size + more, 2 * blocks.length));
      lanes = Arrays.copyOf(lanes, blocks.length);
    }
  }

  void add(int block, long rows) {
    reserve(1);
    blocks[size] = block;
    lanes[size++] = rows;
  }

  void dropEmpty() {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      long left = lanes[i];
      blocks[kept] = blocks[i];
      lanes[kept] = left;
      kept += (int) ((left | -left) >>> 63);
    }
    size = kept;
  }

  int rowCount() {
    int rows = 0;
    for (int i = 0; i < size; i++) {
      rows += Long.bitCount(lanes[i]);
    }
    return rows;
  }
}
