package org.halvern.match.merge;

import java.util.List;
import java.util.stream.IntStream;
import org.halvern.match.plan.Plan;
import org.halvern.model.Timelines.Extent;
import org.halvern.model.query.Selector;

/**
 * Chooses the selectors that the first summaries cover. A few runs of a dense selector rarely
 * settle anything, so it waits until sparse ones have shown where to look. Any choice is exact.
 */
final class Leaders {
  private static final double DENSE_EVENTS_PER_HOLDER = 4;

  /** A long pattern's rarest selectors are seldom in the right order, so the rest can wait. */
  static final int MOST = 10;

  private static final int MOST_WITH_SHORT_WINDOWS = 2;

  private final Plan plan;
  private final Holders holders;
  private final boolean withClaims;

  private Leaders(Plan plan, Holders holders, boolean withClaims) {
    this.withClaims = withClaims;
    this.plan = plan;
    this.holders = holders;
  }

  static List<Integer> choose(Plan plan, Holders holders, boolean withClaims) {
    return new Leaders(plan, holders, withClaims).choose();
  }

  private List<Integer> choose() {
    List<Integer> sparse =
        plan.positives().stream().filter(selector -> !isDense(selector)).toList();
    long rarest =
        sparse.stream()
            .filter(plan.tracked()::contains)
            .mapToLong(holders::count)
            .min()
            .orElse(Long.MAX_VALUE);
    List<Integer> leading =
        IntStream.range(0, plan.selectors().size())
            .filter(selector -> leads(selector, rarest))
            .boxed()
            .toList();
    List<Integer> surplus =
        leading.stream()
            .filter(selector -> plan.usage(selector).extent() == Extent.ALL)
            .sorted(holders.byRarity())
            .skip(plan.hasOnlyShortWindows() ? MOST_WITH_SHORT_WINDOWS : MOST)
            .toList();
    return leading.stream().filter(selector -> !surplus.contains(selector)).toList();
  }

  /**
   * A negated selector leads only if having it at all is what counts: its sites may then decide.
   */
  private boolean leads(int selector, long rarestHolders) {
    // Claims settle most members, so the first runs of their selectors would go unread.
    boolean waitsForClaims = withClaims && !plan.hasOnlyShortWindows();
    return plan.usage(selector).positive()
        ? !isDense(selector) || (holders.count(selector) <= rarestHolders && !waitsForClaims)
        : plan.usage(selector).extent() == Extent.EXISTENCE;
  }

  private boolean isDense(int selector) {
    return plan.usage(selector).extent() == Extent.ALL
        && !(plan.selectors().get(selector) instanceof Selector.Valued)
        && holders.eventsPerHolder(selector) > DENSE_EVENTS_PER_HOLDER;
  }
}
