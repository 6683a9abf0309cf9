package org.halvern.language;

import java.util.ArrayList;
import java.util.List;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Exit;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** Which flaws of the data could change a cohort. */
final class Sensitivity implements Guard.Parts {
  private boolean toTimes;
  private boolean toAbsence;

  private final List<Selector> spans = new ArrayList<>();

  Sensitivity(Cohort cohort) {
    visit(cohort);
    for (Selector root : Selectors.of(cohort)) {
      if (!(root instanceof Selector.Written)
          && Selectors.has(root, Selector.EndOf.class::isInstance)) {
        for (Selector part : Selectors.partsOf(List.of(root))) {
          if (part instanceof Selector.EndOf(Selector of)) {
            spans.add(of);
          }
        }
      }
    }
  }

  /** The selectors whose events are read as spans, less those AS WRITTEN, which are given ends. */
  List<Selector> readAsSpans() {
    return spans;
  }

  /** Whether it compares the times of two events. */
  boolean toTimes() {
    return toTimes;
  }

  /** Whether it has a negation or a LAST, so that an event which is lacking can add a member. */
  boolean toAbsence() {
    return toAbsence;
  }

  private void visit(Cohort cohort) {
    switch (cohort) {
      case Cohort.Matching(Pattern pattern) -> visit(pattern);
      case Cohort.Union(List<Cohort> branches) -> branches.forEach(this::visit);
      case Cohort.Intersection(List<Cohort> included, List<Cohort> excluded) -> {
        included.forEach(this::visit);
        excluded.forEach(this::visit);
        toAbsence |= !excluded.isEmpty();
      }
    }
  }

  private void visit(Pattern pattern) {
    switch (pattern) {
      case Pattern.Each _, Pattern.Births _ -> {}
      case Pattern.Picked picked -> {
        toAbsence |= !picked.first();
        visit(picked.of());
      }
      case Pattern.Periods periods -> {
        visit(periods.entries());
        periods.exits().forEach(this::visit);
      }
      case Pattern.Edge edge -> toAbsence |= !edge.first();
      case Pattern.Guarded(Pattern operand, List<Guard> guards) -> {
        visit(operand);
        guards.forEach(guard -> guard.map(this));
      }
      case Pattern.Sequence sequence -> {
        toTimes = true;
        sequence.parts().forEach(this::visit);
      }
      case Pattern.Alternatives(List<Pattern> branches) -> branches.forEach(this::visit);
      case Pattern.Spanned spanned -> visit(spanned.pattern());
    }
  }

  private void visit(Exit exit) {
    switch (exit) {
      case Exit.Offset _ -> {}
      case Exit.SpanEnd(Pattern of) -> visitSpans(of);
      case Exit.Next(Pattern term) -> visit(term);
    }
  }

  private void visitSpans(Pattern pattern) {
    toTimes = true;
    switch (pattern) {
      case Pattern.Each(Selector selector) when !(selector instanceof Selector.Written) ->
          spans.add(selector);
      case Pattern.Alternatives any -> any.branches().forEach(this::visitSpans);
      default -> visit(pattern);
    }
  }

  @Override
  public Selector selector(Selector term) {
    toTimes = true;
    return term;
  }

  @Override
  public Pattern term(Pattern term) {
    toTimes = true;
    visit(term);
    return term;
  }

  @Override
  public Pattern spans(Pattern spans) {
    visitSpans(spans);
    return spans;
  }

  @Override
  public Guard.Count count(Guard.Count count) {
    toAbsence |= !count.atLeast();
    return count;
  }
}
