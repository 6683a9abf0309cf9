package org.halvern.replication.ratis;

import java.time.Duration;
import java.util.Optional;
import org.halvern.node.Deadline;
import org.halvern.node.Problem;

/** Tells the operator of a follower that stays behind its leader, and why if that is known. */
final class Lag {
  private static final Duration WORTH_SAYING = Duration.ofSeconds(5);

  private long targetPosition;
  private long leaderPosition;
  private Deadline overdueAt = Deadline.now();
  private String cause = "";

  synchronized void leaderIsAt(long position, long appliedPosition) {
    leaderPosition = position;
    if (appliedPosition >= targetPosition) {
      targetPosition = position;
      overdueAt = Deadline.after(WORTH_SAYING);
      cause = "";
    }
  }

  synchronized void blame(String what) {
    cause = ": " + what;
  }

  /** Empty unless something that the leader applied a while ago is still not applied here. */
  synchronized Optional<Problem> problem(long appliedPosition) {
    return appliedPosition < Math.min(targetPosition, leaderPosition) && overdueAt.passed()
        ? Optional.of(
            new Problem(
                Problem.Cause.OTHER,
                "lags the leader by %d entries%s"
                    .formatted(leaderPosition - appliedPosition, cause)))
        : Optional.empty();
  }
}
