package org.halvern.ledger;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.node.Deadline;

/** The network's secret key for blurring counts. Only gateways get it. */
public interface BlurKeys {
  int DEFAULT_QUERIES_PER_DAY = 500;

  /** The key, and whether the query was free. */
  record Grant(ByteString key, boolean wasUnfinished) {}

  /**
   * Counts a query against the token's day, over all gateways, and gives the key. Fails with {@code
   * DAILY_LIMIT} once that is spent. An empty name counts against none.
   *
   * @param question a hash of the query and its snapshot; one that is unfinished is not counted
   *     again
   * @param weight how many queries it counts as, at least one
   */
  Future<Grant> spendQuery(String token, long question, int weight);

  /** Gives back what was spent on a query that never ran. */
  CompletableFuture<Boolean> refund(String token, int weight);

  /** Notes whether a question that the token has paid for has yet to be finished. */
  CompletableFuture<Boolean> noteOutcome(String token, long question, boolean unfinished);

  static Grant await(Future<Grant> key, Deadline deadline) {
    return deadline.await(key, "the ledger did not give the key for blurred counts in time");
  }

  static int queriesPerDay(StoredToken token) {
    return token.getQueriesPerDay() == 0 ? DEFAULT_QUERIES_PER_DAY : token.getQueriesPerDay();
  }
}
