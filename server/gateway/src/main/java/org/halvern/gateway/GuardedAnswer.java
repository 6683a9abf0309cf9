package org.halvern.gateway;

import com.google.common.collect.Comparators;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.halvern.ledger.Snapshots;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.node.Deadline;
import org.halvern.node.http.LastCheck;

/**
 * An answer with the request that it may be sent to. Everything that replies with an answer takes
 * one, and only {@link #send} makes one. So no answer's first byte leaves before the {@link
 * LastCheck} has seen that nobody has withdrawn since its snapshot was taken.
 */
final class GuardedAnswer {
  /** An answer that has used up its time limit on a slow site must still get its check. */
  private static final Duration LEAST_FOR_A_CHECK = Duration.ofMillis(750);

  /** The withdrawals have changed, and no byte has left. */
  static final class Outdated extends Refusal {
    private static final long serialVersionUID = 1;

    private Outdated() {
      super(ErrorCode.UNAVAILABLE, "the withdrawals changed while the query ran; ask again");
    }
  }

  interface Reply {
    void send(GuardedAnswer answer) throws IOException;
  }

  private final QueryResult result;
  private final Context http;

  private GuardedAnswer(QueryResult result, Context http) {
    this.result = result;
    this.http = http;
  }

  QueryResult result() {
    return result;
  }

  Context http() {
    return http;
  }

  /**
   * @param due gives the deadline of a check that begins now
   * @throws Outdated if the query must run again
   */
  static void send(
      QueryResult result, Context http, Snapshots snapshots, Supplier<Deadline> due, Reply reply)
      throws IOException {
    var premise =
        new LastCheck.Premise(
            by -> requireSameWithdrawals(result.snapshot(), snapshots, by),
            () -> Deadline.after(Comparators.max(due.get().left(), LEAST_FOR_A_CHECK)));
    LastCheck.of(http).sendOn(premise, () -> reply.send(new GuardedAnswer(result, http)));
  }

  /** Without the ledger not even bounds are known to hold, so it refuses. */
  private static void requireSameWithdrawals(Snapshot then, Snapshots snapshots, Deadline by) {
    Snapshot now;
    try {
      now = by.await(snapshots.find(then.id(), by.left()), "the ledger is slow").snapshot();
    } catch (Refusal refusal) {
      throw refusal.code().retry() == ErrorCode.Retry.NEVER
          ? refusal
          : new Refusal(
              refusal.code(), refusal.getMessage() + "; ask again on snapshot " + then.id());
    }
    if (whoIsHidden(now) != whoIsHidden(then)) {
      throw new Outdated();
    }
  }

  private static long whoIsHidden(Snapshot snapshot) {
    return snapshot.directory().withdrawals().whoIsHidden();
  }
}
