package org.halvern.client;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;

/**
 * Keeps a refused query within its time limit. A fresh limit at each gateway would multiply both
 * the wait and the load. A gateway that fails without a word costs the query none of its time.
 */
final class QueryAttempts {
  private final QueryRequest query;
  private final Deadline deadline;
  private boolean refused;
  private boolean overloaded;

  QueryAttempts(QueryRequest query) {
    this.query = query;
    this.deadline = Deadline.after(query.timeout());
  }

  void refusedWith(Refusal refusal) {
    refused = true;
    overloaded = refusal.code() == ErrorCode.OVERLOADED;
  }

  /**
   * Whether enough time is left to ask again. All gateways share the sites, so an overload is worth
   * a try elsewhere only if it was told at once, which means that one gateway's queue is full.
   */
  boolean retriesRefusal() {
    Duration needed = query.timeout().multipliedBy(overloaded ? 19 : 5).dividedBy(20);
    return deadline.left().compareTo(needed) > 0;
  }

  QueryRequest next() {
    Duration least = query.timeout().dividedBy(8).plusMillis(1);
    return refused ? query.withTimeout(Comparators.max(deadline.left(), least)) : query;
  }
}
