package org.halvern.match.plan;

import static org.halvern.model.Times.FOREVER;

import org.halvern.model.query.Guard;
import org.halvern.model.query.Range;

/**
 * Operators for when only each patient's earliest match is wanted. Of two matches of a plain chain,
 * the earlier at each step is a match too. So one match both starts and ends first.
 */
record EarliestMatch(ProgramBuilder ops, Lowering lowering, Chain chain) {
  /** Rows that only members have. Of a plain chain, the first is where that match ends. */
  int members() {
    return earliest(true, lowering.members(chain.pattern()));
  }

  /** Rows of which the first is where it starts. */
  int starts() {
    return earliest(false, lowering.starts(chain.pattern()));
  }

  /** The same with their local dates. */
  int datedStarts(Need need) {
    return isSearched()
        ? ops.shared(
            lowering.starts(chain.step(0).keeping(EarliestMatch::isSwept).pattern(), need),
            starts())
        : lowering.starts(chain.pattern(), need);
  }

  private boolean isSearched() {
    return chain.isSimple()
        && (chain.size() > 1
            || chain.step(0).guards().stream().anyMatch(Guard.Around.class::isInstance));
  }

  /** Such a guard filters its step's instants before the search begins. */
  private static boolean isSwept(Guard guard) {
    return !(guard instanceof Guard.Around || guard instanceof Guard.Between);
  }

  private int earliest(boolean ofEnds, int all) {
    return isSearched() ? ops.add(new Op.Earliest(conditions(), ofEnds, all)) : all;
  }

  private int conditions() {
    int last = Unit.NONE;
    int instants = Unit.NONE;
    for (Chain.Step step : chain.steps()) {
      boolean isFirst = last == Unit.NONE;
      instants = lowering.ends(step.keeping(EarliestMatch::isSwept).pattern());
      last = ops.add(new Op.Condition(last, Op.Rule.STEP, instants, step.gap(), 0));
      for (Guard guard : step.guards()) {
        if (guard instanceof Guard.Around around) {
          Op.Rule rule = Chain.forbids(guard) ? Op.Rule.NOT_NEAR : Op.Rule.NEAR;
          last =
              ops.add(
                  new Op.Condition(
                      last,
                      rule,
                      lowering.term(around),
                      around.offsets(),
                      Lowering.tally(around.count())));
        } else if (guard instanceof Guard.Between between && !isFirst) {
          Op.Rule rule = Chain.forbids(guard) ? Op.Rule.NOT_BETWEEN : Op.Rule.BETWEEN;
          last =
              ops.add(
                  new Op.Condition(
                      last,
                      rule,
                      lowering.term(between),
                      Range.ALWAYS,
                      Lowering.tally(between.count())));
        }
      }
    }
    return chain.maxSeconds() >= FOREVER
        ? last
        : ops.add(
            new Op.Condition(last, Op.Rule.WITHIN, instants, new Range(0, chain.maxSeconds()), 0));
  }
}
