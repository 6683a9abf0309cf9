package org.halvern.storage;

import java.util.Arrays;

/** A reused list of moments, open to tight loops. */
final class MomentList {
  int[] moments = new int[0];
  int size;

  /** The array, with room for this many more. */
  int[] room(int more) {
    if (moments.length - size < more) {
      moments = Arrays.copyOf(moments, Math.max(size + more, 2 * moments.length));
    }
    return moments;
  }
}
