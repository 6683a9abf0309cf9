package org.halvern.gateway.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.gateway.run.Merger.Attempt;

/**
 * The shares of one run that one gateway has in progress, and whether it takes another.
 *
 * <p>A few keep its cores and the sites busy. More would only hold memory, and bind work to a
 * machine that may prove slow. But a share that only waits uses neither, and so does not count.
 */
final class Desk<M extends Merger> {
  /** However busy the gateway is: while one share waits for the sites, another is stitched. */
  static final int SURE_SHARES = 2;

  /** Each holds threads, and perhaps a connection. */
  static final int MOST_SHARES = 16;

  /**
   * How full a desk gets.
   *
   * @param workingShares how many keep a gateway's cores busy
   * @param onlyWaits whether a share that awaits just those sites leaves the network idle
   */
  record Rule(int workingShares, Predicate<Set<String>> onlyWaits) {}

  final M merger;
  private final Rule rule;
  private final List<Attempt> attempts = new ArrayList<>();
  private boolean wasCrowded;
  private boolean isCutBack;

  Desk(M merger, Rule rule) {
    this.merger = merger;
    this.rule = rule;
  }

  boolean takesAnother() {
    int shares = inProgress();
    return shares < SURE_SHARES
        || (shares < MOST_SHARES
            && !isCutBack
            && merger.hasRoom()
            && working() < rule.workingShares);
  }

  void add(Attempt attempt) {
    attempts.add(attempt);
    wasCrowded |= attempts.size() > SURE_SHARES;
  }

  /** After a refusal for want of memory, keeps to the sure shares for the rest of the run. */
  void cutBack() {
    isCutBack = true;
  }

  boolean isCutBack() {
    return isCutBack;
  }

  /** Whether it has ever had more than the sure shares in progress. */
  boolean wasCrowded() {
    return wasCrowded;
  }

  private int inProgress() {
    attempts.removeIf(attempt -> attempt.reply().isDone());
    return attempts.size();
  }

  private long working() {
    return attempts.stream()
        .map(attempt -> attempt.waits().keySet())
        .filter(awaited -> awaited.isEmpty() || !rule.onlyWaits.test(awaited))
        .count();
  }
}
