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

  boolean matches(Node pattern) {
    enter(pattern, Runs.ALWAYS, null);
    return !run(pattern, -Runs.NEVER, Runs.NEVER, Runs.NEVER, true).isEmpty();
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
    return run(chain.parts().get(part), -Runs.NEVER, Runs.NEVER, Runs.NEVER, false);
  }

  /** The start of the earliest run of starts that holds a match, or {@link Runs#NEVER}. */
  long earliestStart(Node pattern) {
    enter(pattern, Runs.ALWAYS, null);
    Runs starts = starts(pattern);
    int mark = sweeps.mark();
    int low = 0;
    int high = starts.size();
    while (low < high) {
      int middle = (low + high - 1) >>> 1;
      if (run(pattern, starts.from(low), starts.to(middle), Runs.NEVER, true).isEmpty()) {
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

  private Runs starts(Node node) {
    return switch (node) {
      case Node.Step step -> entered[step.id()];
      case Node.Chain chain -> starts(chain.parts().getFirst());
      case Node.Span span -> starts(span.inner());
      case Node.Choice choice -> {
        Runs starts = Runs.NONE;
        for (Node branch : choice.branches()) {
          starts = sweeps.union(starts, starts(branch));
        }
        yield starts;
      }
    };
  }

  /** The ends, up to a deadline, of the matches that start between {@code from} and {@code to}. */
  private Runs run(Node node, long from, long to, long deadline, boolean anyWillDo) {
    if (node instanceof Node.Step step) {
      return sweeps.clip(entered[step.id()], from, Math.min(to, deadline));
    }
    if (node instanceof Node.Chain chain) {
      Runs ends = run(chain.parts().getFirst(), from, to, deadline, false);
      for (int part = 1; part < chain.parts().size() && !ends.isEmpty(); part++) {
        enter(chain.parts().get(part), ends, chain.gaps().get(part - 1));
        ends = run(chain.parts().get(part), -Runs.NEVER, Runs.NEVER, deadline, false);
      }
      return ends;
    }
    if (node instanceof Node.Span span) {
      return runSpan(span, from, to, deadline, anyWillDo);
    }
    Runs ends = Runs.NONE;
    for (Node branch : ((Node.Choice) node).branches()) {
      ends = sweeps.union(ends, run(branch, from, to, deadline, anyWillDo));
    }
    return ends;
  }

  /** A span ties an end to its own start, so starts are tried one at a time. */
  private Runs runSpan(Node.Span span, long from, long to, long deadline, boolean anyWillDo) {
    Runs anyEnds = run(span.inner(), from, to, deadline, false);
    Runs starts =
        sweeps.intersect(
            sweeps.clip(starts(span), from, to), sweeps.shift(anyEnds, -span.maxSeconds(), 0));
    Runs ends = sweeps.fresh();
    int mark = sweeps.mark();
    for (int run = 0; run < starts.size() && (!anyWillDo || ends.isEmpty()); run++) {
      long limit = Math.min(deadline, starts.to(run) + span.maxSeconds());
      sweeps.uniteInto(ends, run(span.inner(), starts.from(run), starts.to(run), limit, anyWillDo));
      sweeps.release(mark);
    }
    return ends;
  }
}
