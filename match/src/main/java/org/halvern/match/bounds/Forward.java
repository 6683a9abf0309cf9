package org.halvern.match.bounds;

import org.halvern.match.plan.Condition;
import org.halvern.match.plan.Node;
import org.halvern.match.time.Runs;
import org.halvern.match.time.Sweeps;
import org.halvern.model.query.Range;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps a pattern from its start to its end over one bound. A node is first <em>entered</em>,
 * which finds where its matches may start, and then <em>run</em>, which finds where they end.
 */
final class Forward {
  private static final int ANY_HEAD = -1;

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
    return !run(pattern, ANY_HEAD, -Runs.NEVER, latestStart, Runs.NEVER, true).isEmpty();
  }

  /** Whether a chain surely matches, given also the prefixes and suffixes that sites matched. */
  boolean stitches(Condition.Matches matches, Node.Chain chain) {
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
      Runs instants = rules.instants(step);
      if (gap != null && !instants.isEmpty()) {
        instants = rules.follow(step, instants, previous, gap);
      }
      entered[step.id()] = rules.guard(step, instants);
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
        ends = ends(chain.parts().get(part), deadline);
      }
      return ends;
    }
    if (node instanceof Node.Span span) {
      return runSpan(span, head, from, to, deadline, anyWillDo);
    }
    Runs ends = Runs.NONE;
    for (Node branch : ((Node.Choice) node).branches()) {
      ends = sweeps.union(ends, run(branch, head, from, to, deadline, anyWillDo));
    }
    return ends;
  }

  /** A span ties an end to its own start, so each run of starts is tried by itself. */
  private Runs runSpan(
      Node.Span span, int head, long from, long to, long deadline, boolean anyWillDo) {
    Runs nearAnEnd =
        sweeps.clip(
            sweeps.shift(run(span.inner(), head, from, to, deadline, false), -span.maxSeconds(), 0),
            from,
            to);
    Runs ends = sweeps.fresh();
    for (Node.Step step : span.heads()) {
      Runs starts =
          isHead(step, head) ? sweeps.intersect(entered[step.id()], nearAnEnd) : Runs.NONE;
      int mark = sweeps.mark();
      for (int run = 0; run < starts.size() && (!anyWillDo || ends.isEmpty()); run++) {
        long limit = Math.min(deadline, starts.to(run) + span.maxSeconds());
        sweeps.uniteInto(
            ends, run(span.inner(), step.id(), starts.from(run), starts.to(run), limit, anyWillDo));
        sweeps.release(mark);
      }
    }
    return ends;
  }

  private static boolean isHead(Node.Step step, int head) {
    return head == ANY_HEAD || head == step.id();
  }
}
