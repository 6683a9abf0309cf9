package org.halvern.replication.membership;

import java.util.Optional;
import org.halvern.model.Refusal;
import org.halvern.node.Problem;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What kept the {@link GroupSupervisor}'s last step from getting further, for the operator. */
final class Obstacle {
  private static final Logger LOG = LoggerFactory.getLogger(Obstacle.class);

  private final String node;
  private volatile Optional<Problem> current = Optional.empty();
  private volatile @Nullable Problem noLeader;

  Obstacle(String node) {
    this.node = node;
  }

  /** Why a survey found no leader stops being true with the election, not at the next step. */
  Optional<Problem> get(boolean knowsLeader) {
    return current.filter(problem -> !knowsLeader || !problem.equals(noLeader));
  }

  void setNoLeader(Problem why) {
    noLeader = why;
    set(why);
  }

  void set(Problem problem) {
    current = Optional.of(problem);
  }

  void set(String text) {
    set(new Problem(Problem.Cause.OTHER, text));
  }

  /** Logs the failure too, unless it is the same as the last. */
  void setFailure(Throwable failure) {
    boolean expected = failure instanceof Refusal;
    String text = expected ? String.valueOf(failure.getMessage()) : failure.toString();
    Problem problem = Problem.behind(failure).orElse(new Problem(Problem.Cause.OTHER, text));
    if (!current.equals(Optional.of(problem))) {
      LOG.warn("{} will try again: {}", node, problem.text(), expected ? null : failure);
    }
    set(problem);
  }

  void clear() {
    current = Optional.empty();
  }
}
