package org.halvern.match.eval;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows that lie in a box, or their distinct keys, up to a limit. It is a k-d tree that
 * is split only where a box cuts through it, so a search costs about the root of the rows at worst.
 */
final class RowTree {
  private static final int LEAF_ROWS = 16;
  private static final int LONGS_PER_NODE = 20;

  /** By dimension, and then by row. */
  private final long[][] coordinates;

  private final long @Nullable [] keys;
  private final int wanted;
  private final Scratch scratch;

  /** The rows, so arranged that each node's lie together. */
  private final int[] order;

  private final LongHashSet counted = new LongHashSet();
  private int found;

  /** Some rows that lie together. */
  static final class Node {
    private final int from;
    private final int to;
    private final int depth;

    /** False if no other row has the key of any of these. */
    private final boolean sharesKeys;

    /** The least and the greatest of each dimension in turn. Null until a search needs them. */
    private long @Nullable [] bounds;

    private long @Nullable [] someKeys;
    private @Nullable Node lower;
    private @Nullable Node upper;

    private Node(int from, int to, int depth, boolean sharesKeys) {
      this.from = from;
      this.to = to;
      this.depth = depth;
      this.sharesKeys = sharesKeys;
    }
  }

  /**
   * @param keys null if every row counts
   * @param order the rows, which it goes on to rearrange within each {@link #root}
   */
  RowTree(long[][] coordinates, long @Nullable [] keys, int wanted, int[] order, Scratch scratch) {
    this.coordinates = coordinates;
    this.keys = keys;
    this.wanted = wanted;
    this.order = order;
    this.scratch = scratch;
  }

  /** Of the rows at these places of the order. No two may overlap. */
  Node root(int from, int to, boolean sharesKeys) {
    return new Node(from, to, 0, sharesKeys);
  }

  void startCount() {
    found = 0;
    if (!counted.isEmpty()) {
      counted.clear();
    }
  }

  boolean hasEnough() {
    return found >= wanted;
  }

  /**
   * @param box the least and the greatest of each dimension in turn
   */
  void count(Node node, long[] box) {
    if (node.to - node.from <= LEAF_ROWS) {
      for (int at = node.from; at < node.to && !hasEnough(); at++) {
        if (holds(box, order[at])
            && (keys == null || !node.sharesKeys || counted.add(keys[order[at]]))) {
          found++;
        }
      }
      return;
    }
    long[] bounds = boundsOf(node);
    boolean isCut = false;
    for (int low = 0; low < box.length; low += 2) {
      if (bounds[low] > box[low + 1] || bounds[low + 1] < box[low] || box[low] > box[low + 1]) {
        return;
      }
      isCut |= bounds[low] < box[low] || bounds[low + 1] > box[low + 1];
    }
    if (!isCut) {
      countAll(node);
      return;
    }
    if (keys != null && node.sharesKeys && addsNoKey(node, keys)) {
      return;
    }
    if (node.lower == null || node.upper == null) {
      int middle = split(node, bounds);
      node.lower = new Node(node.from, middle, node.depth + 1, node.sharesKeys);
      node.upper = new Node(middle, node.to, node.depth + 1, node.sharesKeys);
    }
    Node lower = node.lower;
    count(node.upper, box);
    if (!hasEnough()) {
      count(lower, box);
    }
  }

  private boolean holds(long[] box, int row) {
    for (int dimension = 0; dimension < coordinates.length; dimension++) {
      long value = coordinates[dimension][row];
      if (value < box[2 * dimension] || value > box[2 * dimension + 1]) {
        return false;
      }
    }
    return true;
  }

  private void countAll(Node node) {
    if (keys == null || !node.sharesKeys) {
      found += node.to - node.from;
      return;
    }
    long[] someKeys = someKeysOf(node, keys);
    if (someKeys.length >= wanted) {
      found = wanted;
    }
    for (int at = 0; at < someKeys.length && !hasEnough(); at++) {
      found += counted.add(someKeys[at]) ? 1 : 0;
    }
  }

  /** A count that is never reached would otherwise visit every leaf on the box's edge. */
  private boolean addsNoKey(Node node, long[] keys) {
    for (long key : someKeysOf(node, keys)) {
      if (!counted.contains(key)) {
        return false;
      }
    }
    return true;
  }

  /** All its keys, or as many as are wanted. */
  private long[] someKeysOf(Node node, long[] keys) {
    if (node.someKeys == null) {
      LongHashSet distinct = new LongHashSet();
      for (int at = node.from; at < node.to && distinct.size() < wanted; at++) {
        distinct.add(keys[order[at]]);
      }
      scratch.charge(distinct.size());
      node.someKeys = distinct.toArray();
    }
    return node.someKeys;
  }

  private long[] boundsOf(Node node) {
    if (node.bounds == null) {
      scratch.charge(LONGS_PER_NODE);
      long[] bounds = new long[2 * coordinates.length];
      for (int dimension = 0; dimension < coordinates.length; dimension++) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int at = node.from; at < node.to; at++) {
          least = Math.min(least, coordinates[dimension][order[at]]);
          greatest = Math.max(greatest, coordinates[dimension][order[at]]);
        }
        bounds[2 * dimension] = least;
        bounds[2 * dimension + 1] = greatest;
      }
      node.bounds = bounds;
    }
    return node.bounds;
  }

  /** Sorts by the next dimension in which the rows differ, as they do if a box cuts them. */
  private int split(Node node, long[] bounds) {
    int dimension = node.depth % coordinates.length;
    while (bounds[2 * dimension] == bounds[2 * dimension + 1]) {
      dimension = (dimension + 1) % coordinates.length;
    }
    long[] values = coordinates[dimension];
    int[] sorted =
        IndirectSort.mergesort(
            Arrays.copyOfRange(order, node.from, node.to),
            (a, b) -> Long.compare(values[a], values[b]));
    System.arraycopy(sorted, 0, order, node.from, sorted.length);
    return (node.from + node.to) >>> 1;
  }
}
