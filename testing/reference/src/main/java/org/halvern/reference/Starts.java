package org.halvern.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.halvern.model.query.Guard;

/** The instants of one step from which the rest of the pattern can be matched, and how. */
final class Starts {
  private final List<Guard> guards;
  private final List<StepMatch> tried;
  private final Instants instants;

  /** A segment tree: instant i is at size + i, and node n unites nodes 2n and 2n + 1. */
  private final Endings[] tree;

  private Starts(
      List<Guard> guards, List<StepMatch> tried, Instants instants, List<Endings> endings) {
    this.guards = guards;
    this.tried = tried;
    this.instants = instants;
    int size = instants.size();
    tree = new Endings[2 * size];
    for (int node = tree.length - 1; node > 0; node--) {
      tree[node] = node >= size ? endings.get(node - size) : tree[2 * node].or(tree[2 * node + 1]);
    }
  }

  List<Guard> guards() {
    return guards;
  }

  Instants instants() {
    return instants;
  }

  /** The matches of the step at those instants. */
  Stream<StepMatch> rows(ToLongFunction<StepMatch> instantOf) {
    return tried.stream().filter(row -> instants.has(instantOf.applyAsLong(row)));
  }

  /** The endings of all instants from {@code min} to {@code max}, both included. */
  Endings endings(long min, long max) {
    Endings endings = Endings.NONE;
    int from = instants.size() + instants.countBefore(min);
    int to = instants.size() + instants.countBefore(max + 1);
    for (; from < to && !endings.isDone(); from /= 2, to /= 2) {
      if (from % 2 == 1) {
        endings = endings.or(tree[from++]);
      }
      if (to % 2 == 1) {
        endings = endings.or(tree[--to]);
      }
    }
    return endings;
  }

  /** Applies the innermost ALL WITHIN, which starts at this step. */
  Starts withSpanAtMost(long maxSeconds) {
    Builder kept = new Builder(guards, tried);
    for (int i = 0; i < instants.size(); i++) {
      long start = instants.get(i);
      kept.add(start, tree[instants.size() + i].withSpanEndedBy(start + maxSeconds));
    }
    return kept.build();
  }

  /** Takes instants in increasing order, and drops those that lead nowhere. */
  static final class Builder {
    private final List<Guard> guards;
    private final List<StepMatch> tried;
    private final LongStream.Builder times = LongStream.builder();
    private final List<Endings> endings = new ArrayList<>();

    Builder(List<Guard> guards, List<StepMatch> tried) {
      this.guards = guards;
      this.tried = tried;
    }

    void add(long time, Endings from) {
      if (!from.isNone()) {
        times.add(time);
        endings.add(from);
      }
    }

    Starts build() {
      return new Starts(guards, tried, new Instants(times.build()), endings);
    }
  }
}
