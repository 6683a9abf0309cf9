package org.halvern.reference;

import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The rows of a sorted list that lie in a window, whose keys it keeps in a bag. Reading a long
 * window anew for each step would take hours for a chronic patient.
 */
final class Stretch<K> {
  private final List<StepMatch> rows;
  private final List<List<K>> keys;
  private final Multiset<K> bag;
  private int from;
  private int to;

  Stretch(List<StepMatch> rows, Function<StepMatch, List<K>> keysOf, Multiset<K> bag) {
    this.rows = rows;
    this.keys = rows.stream().map(keysOf).toList();
    this.bag = bag;
  }

  /** Moves to the rows that are neither too early nor too late. */
  void moveTo(Predicate<StepMatch> isEarly, Predicate<StepMatch> isLate) {
    int first = leading(from, isEarly);
    int end = Math.max(first, leading(to, isLate.negate()));
    while (to < end) {
      bag.addAll(keys.get(to++));
    }
    while (from > first) {
      bag.addAll(keys.get(--from));
    }
    while (to > end) {
      keys.get(--to).forEach(bag::remove);
    }
    while (from < first) {
      keys.get(from++).forEach(bag::remove);
    }
  }

  /** How many rows pass a test that only the first ones can. */
  private int leading(int guess, Predicate<StepMatch> test) {
    int count = guess;
    while (count > 0 && !test.test(rows.get(count - 1))) {
      count--;
    }
    while (count < rows.size() && test.test(rows.get(count))) {
      count++;
    }
    return count;
  }
}
