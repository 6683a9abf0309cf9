package org.halvern.match.plan;

import static org.halvern.model.Times.FOREVER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.Cancellation;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/** Builds a {@link Program}. Equal parts get one number, and so are worked out once. */
final class ProgramBuilder {
  /** No query within the language's limits comes near this, but for ORs in nested ALL WITHINs. */
  private static final int MOST_OPS = 200_000;

  final long asOf;

  private final Table<Selector> selectors = new Table<>();
  private final Table<Leaf> leaves = new Table<>();
  private final Table<Use> uses = new Table<>();
  private final Table<Op> ops = new Table<>();

  /** Spares a list of thousands of codes being hashed at each use. */
  private final IdentityHashMap<Selector, Integer> selectorsSeen = new IdentityHashMap<>();

  private static final class Table<T> {
    final List<T> items = new ArrayList<>();
    final Map<T, Integer> numbers = new HashMap<>();

    int number(T item) {
      Integer known = numbers.putIfAbsent(item, items.size());
      if (known != null) {
        return known;
      }
      items.add(item);
      return items.size() - 1;
    }
  }

  /**
   * @param asOf see {@link org.halvern.model.query.Query#asOf}
   */
  ProgramBuilder(long asOf) {
    this.asOf = asOf;
  }

  boolean hidesEvents() {
    return asOf < FOREVER;
  }

  /** Between them, these selectors have its events of all dates. */
  List<Selector> ofAllDates(Selector selector) {
    return hidesEvents() ? List.of(selector, new Selector.Hidden(selector)) : List.of(selector);
  }

  /** The program so far. It grows with this builder. */
  Program view() {
    return new Program(selectors.items, leaves.items, uses.items, ops.items);
  }

  int selector(Selector selector) {
    return selectorsSeen.computeIfAbsent(selector, selectors::number);
  }

  int add(Op op) {
    Cancellation.check();
    if (ops.items.size() > MOST_OPS) {
      throw new Refusal(
          ErrorCode.TOO_COSTLY,
          "the query has too many ways to match: it has ORs of sequences, and inside one ALL WITHIN another that has such an OR or a third. Split it into several queries");
    }
    return ops.number(op);
  }

  /** A site's own rows. */
  int home(Leaf leaf) {
    return add(new Op.Select(leaves.number(leaf), Op.Select.AT_HOME, false));
  }

  int select(Leaf leaf, Use use) {
    return add(new Op.Select(leaves.number(leaf), uses.number(use), false));
  }

  int union(List<Integer> rows) {
    List<Integer> distinct = rows.stream().distinct().toList();
    return distinct.size() == 1 ? distinct.getFirst() : add(new Op.Union(distinct));
  }

  int keep(int rows, int test) {
    return add(new Op.Keep(rows, test));
  }

  int start() {
    return add(new Op.Own(false));
  }

  int end() {
    return add(new Op.Own(true));
  }

  int edge(Anchor edge) {
    return add(new Op.Own(edge == Anchor.END));
  }

  /** The patient's first start among the rows. */
  int first(int rows) {
    return add(new Op.Find(rows, fixed(-FOREVER), 1));
  }

  int fixed(long time) {
    return add(new Op.Fixed(time, 0));
  }

  /** An offset of plus or minus FOREVER gives an open end. */
  int plus(int time, long seconds) {
    if (Math.abs(seconds) >= FOREVER) {
      return fixed(Long.signum(seconds) * FOREVER);
    }
    return seconds == 0 ? time : add(new Op.Plus(time, seconds));
  }

  /** An offset from an edge of the row at hand, under which an open end stays open. */
  int after(Anchor edge, long seconds) {
    return edge == Anchor.END && seconds != 0 && Math.abs(seconds) < FOREVER
        ? add(new Op.AfterEnd(seconds))
        : plus(edge(edge), seconds);
  }

  int extreme(boolean greatest, List<Integer> times) {
    List<Integer> distinct = times.stream().distinct().toList();
    return distinct.size() == 1 ? distinct.getFirst() : add(new Op.Extreme(greatest, distinct));
  }

  int inOrder(int earlier, int later) {
    return add(new Op.InOrder(earlier, later));
  }

  /** Whether at least so many rows start at these offsets from the row at hand. */
  int count(int among, Range offsets, int atLeast) {
    return add(
        new Op.Count(among, plus(start(), offsets.min()), plus(start(), offsets.max()), atLeast));
  }

  int not(int test) {
    return add(new Op.Not(test));
  }

  int all(List<Integer> tests) {
    return tests.size() == 1
        ? tests.getFirst()
        : add(new Op.Some(tests.size(), List.copyOf(tests)));
  }

  int any(List<Integer> tests) {
    return add(new Op.Some(1, List.copyOf(tests)));
  }

  int cover(int united, int at, boolean end, long orElse, Op.@Nullable Reach reach) {
    return add(new Op.Cover(united, at, end, orElse, reach, /* byOwnDates= */ true));
  }

  int either(int test, int other) {
    return add(new Op.Some(1, List.of(test, other)));
  }

  /** The rows that start where one of {@code others} does. */
  int shared(int rows, int others) {
    return rows == others ? rows : keep(rows, count(others, new Range(0, 0), 1));
  }
}
