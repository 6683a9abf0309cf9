package org.halvern.replication;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A request that only the leader can serve, and that may be made twice without harm. */
public interface LeaderCall<R> {
  /** Makes one attempt. If {@code leader} is this node, it may block. A refusal is final. */
  CompletableFuture<R> send(String leader, Duration timeout);

  /** Empty unless the reply says to try again. */
  String obstacleIn(R reply);

  /** How long to wait before trying again, and between looks at who leads. */
  Duration pause();
}
