package org.halvern.storage.read;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * Unites increasing runs of keys as they are appended to a list. Each run that waits is less than
 * half of the one before it, so no key is moved often. Reused by one thread.
 */
final class KeyRuns {
  /** With so many keys for each of the other run's, it pays to move them a stretch at a time. */
  private static final int KEY_RATIO_FOR_STRETCHES = 8;

  private static final int STRIDE = 64;
  private static final int MOST_SPARE_KEPT = 1 << 16;

  private final IntArrayList starts = new IntArrayList();
  private long[] spare = new long[0];

  void clear() {
    starts.elementsCount = 0;
  }

  /** Takes what the list holds from {@code start} on as a run, if there is anything. */
  void add(LongArrayList keys, int start) {
    if (start == keys.size()) {
      return;
    }
    if (starts.isEmpty() || keys.buffer[start - 1] >= keys.buffer[start]) {
      starts.add(start);
    }
    while (starts.size() > 1 && 2L * (keys.size() - startOf(1)) >= startOf(1) - startOf(2)) {
      mergeLastTwo(keys);
    }
  }

  /** The list's size if it were cut after its first run. Their union is no shorter. */
  int leastSize(LongArrayList keys) {
    return starts.size() > 1 ? starts.get(1) : keys.size();
  }

  void finish(LongArrayList keys) {
    while (starts.size() > 1) {
      mergeLastTwo(keys);
    }
    spare = spare.length > MOST_SPARE_KEPT ? new long[0] : spare;
  }

  private int startOf(int fromLast) {
    return starts.get(starts.size() - fromLast);
  }

  /** What overlaps of the first run moves aside, and is merged back in. */
  private void mergeLastTwo(LongArrayList keys) {
    int split = startOf(1);
    int found = Arrays.binarySearch(keys.buffer, startOf(2), split, keys.buffer[split]);
    int first = found < 0 ? ~found : found;
    starts.elementsCount--;
    int left = split - first;
    int right = keys.size() - split;
    if (spare.length < left) {
      spare = new long[2 * left];
    }
    System.arraycopy(keys.buffer, first, spare, 0, left);
    long[] out = keys.buffer;
    int end = keys.size();
    if (left >= KEY_RATIO_FOR_STRETCHES * right) {
      keys.elementsCount = insert(out, split, end, spare, 0, left, out, first);
    } else if (right >= KEY_RATIO_FOR_STRETCHES * left) {
      keys.elementsCount = insert(spare, 0, left, out, split, end, out, first);
    } else {
      keys.elementsCount = interleave(spare, left, out, first, split, end);
    }
  }

  /**
   * Writes the union of a range of few keys and one of many from {@code at}, and returns its end.
   */
  private static int insert(
      long[] few, int from, int to, long[] many, int first, int end, long[] out, int at) {
    int next = first;
    int written = at;
    for (int i = from; i < to; ) {
      long key = few[i];
      int below = firstAtLeast(many, next, end, key);
      long following = below < end ? many[below] : Long.MAX_VALUE;
      System.arraycopy(many, next, out, written, below - next);
      written += below - next;
      next = below;
      for (; i < to && few[i] < following; i++) {
        out[written++] = few[i];
      }
      i += i < to && few[i] == following ? 1 : 0;
    }
    System.arraycopy(many, next, out, written, end - next);
    return written + end - next;
  }

  /** It strides, and then halves the last stride with no branch. */
  private static int firstAtLeast(long[] sorted, int from, int to, long key) {
    int low = from;
    while (low + STRIDE <= to && sorted[low + STRIDE - 1] < key) {
      low += STRIDE;
    }
    for (int left = Math.min(STRIDE - 1, to - low); left > 0; left >>>= 1) {
      int half = left >>> 1;
      low += (left - half) & (int) ((sorted[low + half] - key) >> 63);
    }
    return low;
  }

  /** Merges the first {@code size} of {@code aside} and [from, to) of the keys, with no branch. */
  private static int interleave(long[] aside, int size, long[] keys, int at, int from, int to) {
    int out = at;
    int next = 0;
    int i = from;
    while (next < size && i < to) {
      long mine = aside[next];
      long ahead = keys[i] - mine;
      keys[out++] = mine + (ahead & (ahead >> 63));
      next += (int) (~ahead >>> 63);
      i += (int) ((ahead - 1) >>> 63);
    }
    System.arraycopy(keys, i, keys, out, to - i);
    System.arraycopy(aside, next, keys, out, size - next);
    return out + to - i + size - next;
  }
}
