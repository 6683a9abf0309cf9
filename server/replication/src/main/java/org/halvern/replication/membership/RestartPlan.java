package org.halvern.replication.membership;

import java.time.Duration;
import org.halvern.node.Deadline;

/** When to start again after a failure, and when repeated failures suggest damage. */
final class RestartPlan {
  private static final Duration PAUSE_STEP = Duration.ofSeconds(1);
  private static final int MAX_PAUSE_STEPS = 10;

  /** After this many failures at one entry, the fault may lie in this replica's files. */
  private static final int FAILURES_MEANING_DAMAGE = 3;

  private Deadline nextStart = Deadline.now();
  private long failedAtIndex = Long.MIN_VALUE;
  private volatile int failures;

  boolean isDue() {
    return nextStart.passed();
  }

  boolean suggestsDamage() {
    return failures >= FAILURES_MEANING_DAMAGE;
  }

  /**
   * Notes a failure with the log applied up to {@code index}.
   *
   * @return whether this is the one that first suggests damage
   */
  boolean failedAt(long index) {
    failures = index == failedAtIndex ? failures + 1 : 1;
    failedAtIndex = index;
    nextStart = Deadline.after(PAUSE_STEP.multipliedBy(Math.min(failures - 1, MAX_PAUSE_STEPS)));
    return failures == FAILURES_MEANING_DAMAGE;
  }

  /** Notes a failure that only an operator can end, such as a full disk. */
  void waitOut() {
    failures = 0;
    nextStart = Deadline.after(PAUSE_STEP.multipliedBy(2));
  }

  void reached(long index) {
    if (index > failedAtIndex) {
      failures = 0;
    }
  }
}
