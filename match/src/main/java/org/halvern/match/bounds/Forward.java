package org.halvern.match.bounds;

import org.halvern.match.plan.Condition;
import org.halvern.match.plan.Node;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;
import org.halvern.model.Cancellation;
import org.halvern.model.query.Range;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps a pattern from its start to its end over one bound. A node is first <em>entered</em>,
 * which finds where its matches may start, and then <em>run</em>, which finds where they end.
 */
final class Forward {
  private static final int ANY_HEAD = -1;
  private static final int EARLY_STARTS = 8;

  private final Bounds bounds;
  private final Sweeps sweeps;
  private final StepRules rules;
  private final Runs[] entered;

  Forward(int stepCount, Bounds bounds, Sweeps sweeps, StepRules rules) {
    this.bounds = bounds;
    this.sweeps = sweeps;
    this.rules = rules;
    entered = new Runs[stepCount];
  }

  boolean matches(Node pattern, long latestStart) {
    enter(pattern, Runs.ALWAYS, null);
    long from = -Runs.NEVER;
    if (pattern instanceof Node.Chain chain && chain.parts().getFirst() instanceof Node.Step head) {
      long early = Math.min(latestStart, endOfEarlyStarts(entered[head.id()]));
      if (early < latestStart) {
        if (!run(pattern, ANY_HEAD, from, early, Runs.NEVER, true).isEmpty()) {
          return true;
        }
        from = early + 1;
      }
    }
    return !run(pattern, ANY_HEAD, from, latestStart, Runs.NEVER, true).isEmpty();
  }

  /** A member with many starts usually has a match from the first few, so those are tried alone. */
  static long endOfEarlyStarts(Runs starts) {
    return starts.size() > 2 * EARLY_STARTS ? starts.to(EARLY_STARTS - 1) : Runs.NEVER;
  }

  /** Whether a chain surely matches, given also the prefixes and suffixes that sites matched. */
  boolean stitches(Condition.Matches matches, Node.Chain chain) {
    int mark = sweeps.mark();
    Runs ends = Runs.NONE;
    for (int part = 0; part < chain.parts().size(); part++) {
      if (part > 0 && chain.parts().get(part) instanceof Node.Step step) {
        Runs suffix = bounds.chainPiece(matches.suffix(part));
        if (!suffix.isEmpty()
            && !rules.follow(step, suffix, ends, chain.gaps().get(part - 1)).isEmpty()) {
          return true;
        }
      }
      ends = sweeps.union(advance(chain, part, ends), bounds.chainPiece(matches.prefix(part)));
      ends = sweeps.keepOnly(ends, mark);
    }
    return !ends.isEmpty();
  }

  /** Where a top-level chain's parts up to this one end, given where those before it do. */
  Runs advance(Node.Chain chain, int part, Runs previous) {
    if (part > 0 && previous.isEmpty()) {
      return previous;
    }
    enter(chain.parts().get(part), previous, part == 0 ? null : chain.gaps().get(part - 1));
    return ends(chain.parts().get(part), Runs.NEVER);
  }

  /** Over the sure bound, the earliest start of a match, or {@link Runs#NEVER}. */
  long earliestStart(Node pattern) {
    enter(pattern, Runs.ALWAYS, null);
    Runs starts = Runs.NONE;
    for (Node.Step head : Node.headsOf(pattern)) {
      starts = sweeps.union(starts, entered[head.id()]);
    }
    int mark = sweeps.mark();
    int low = 0;
    int high = starts.size();
    while (low < high) {
      int middle = (low + high - 1) >>> 1;
      if (run(pattern, ANY_HEAD, starts.from(low), starts.to(middle), Runs.NEVER, true).isEmpty()) {
        low = middle + 1;
      } else {
        high = middle;
      }
      sweeps.release(mark);
    }
    return low < starts.size() ? starts.from(low) : Runs.NEVER;
  }

  /** Without a gap there is no step before, and {@code previous} is ignored. */
  private void enter(Node node, Runs previous, @Nullable Range gap) {
    if (node instanceof Node.Step step) {
      int mark = sweeps.mark();
      Runs instants = rules.instants(step);
      if (gap != null && !instants.isEmpty()) {
        instants = rules.follow(step, instants, previous, gap);
      }
      entered[step.id()] = sweeps.keepOnly(rules.guard(step, instants), mark);
    } else if (node instanceof Node.Chain chain) {
      enter(chain.parts().getFirst(), previous, gap);
    } else if (node instanceof Node.Span span) {
      enter(span.inner(), previous, gap);
    } else {
      for (Node branch : ((Node.Choice) node).branches()) {
        enter(branch, previous, gap);
      }
    }
  }

  private Runs ends(Node node, long deadline) {
    return run(node, ANY_HEAD, -Runs.NEVER, Runs.NEVER, deadline, false);
  }

  /** The ends, up to a deadline, of matches that start at step {@code head} in a time range. */
  private Runs run(Node node, int head, long from, long to, long deadline, boolean anyWillDo) {
    if (node instanceof Node.Step step) {
      return isHead(step, head)
          ? sweeps.clip(entered[step.id()], from, Math.min(to, deadline))
          : Runs.NONE;
    }
    int mark = sweeps.mark();
    if (node instanceof Node.Chain chain) {
      Runs ends = run(chain.parts().getFirst(), head, from, to, deadline, false);
      for (int part = 1; part < chain.parts().size() && !ends.isEmpty(); part++) {
        Range gap = chain.gaps().get(part - 1);
        if (anyWillDo
            && part == chain.parts().size() - 1
            && chain.parts().get(part) instanceof Node.Step last
            && !last.isGuarded()) {
          return sweeps.clip(
              sweeps.firstNear(rules.instants(last), ends, gap.min(), gap.max()),
              -Runs.NEVER,
              deadline);
        }
        enter(chain.parts().get(part), ends, gap);
        ends = sweeps.keepOnly(ends(chain.parts().get(part), deadline), mark);
      }
      return ends;
    }
    if (node instanceof Node.Span span) {
      return runSpan(span, head, from, to, deadline, anyWillDo);
    }
    Runs ends = Runs.NONE;
    for (Node branch : ((Node.Choice) node).branches()) {
      ends = sweeps.union(ends, run(branch, head, from, to, deadline, anyWillDo));
      ends = sweeps.keepOnly(ends, mark);
    }
    return ends;
  }

  private Runs runSpan(
      Node.Span span, int head, long from, long to, long deadline, boolean anyWillDo) {
    Runs ends = sweeps.fresh();
    for (Node.Step step : span.heads()) {
      Runs starts = isHead(step, head) ? sweeps.clip(entered[step.id()], from, to) : Runs.NONE;
      if (!starts.isEmpty()) {
        new SpanSearch(span, step.id(), starts, deadline, anyWillDo, ends)
            .search(0, starts.size() - 1);
      }
    }
    return ends;
  }

  /**
   * A span ties an end to its own start, but trying each start of a dense patient is quadratic. So
   * starts are tried in blocks, later ones first. An end that even a block's first start may have
   * is taken, and the block is halved only if it reaches others that have not been taken yet.
   */
  private final class SpanSearch {
    private final Node.Span span;
    private final int head;
    private final Runs starts;
    private final long deadline;
    private final boolean anyWillDo;
    private final Runs ends;

    SpanSearch(Node.Span span, int head, Runs starts, long deadline, boolean anyWillDo, Runs ends) {
      this.span = span;
      this.head = head;
      this.starts = starts;
      this.deadline = deadline;
      this.anyWillDo = anyWillDo;
      this.ends = ends;
    }

    void search(int first, int last) {
      if (anyWillDo && !ends.isEmpty()) {
        return;
      }
      Cancellation.check();
      int mark = sweeps.mark();
      long limit = Math.min(deadline, starts.to(last) + span.maxSeconds());
      Runs reached = run(span.inner(), head, starts.from(first), starts.to(last), limit, false);
      sweeps.uniteInto(
          ends, sweeps.clip(reached, -Runs.NEVER, starts.to(first) + span.maxSeconds()));
      boolean settled = first == last || sweeps.subtract(reached, ends).isEmpty();
      sweeps.release(mark);
      if (!settled) {
        int middle = (first + last) >>> 1;
        search(middle + 1, last);
        search(first, middle);
      }
    }
  }

  private static boolean isHead(Node.Step step, int head) {
    return head == ANY_HEAD || head == step.id();
  }
}
