package org.halvern.ledger;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;

/**
 * Whether a node is cut off from the ledger, going by the calls that it makes anyway. Such a node
 * refuses its clients at once, since another may serve them. While most ledger nodes answer, even
 * that they do not lead, an election is under way, and that is worth waiting for.
 */
public final class LedgerContact {
  static final Duration LOST_AFTER = Duration.ofSeconds(3);

  /** A node that has not asked for so long knows nothing. Its chores ask more often. */
  static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(2);

  /** What a request still gets, in case the ledger has just come back. */
  private static final Duration LAST_CHANCE = Duration.ofMillis(500);

  static final String CUT_OFF =
      "this node is cut off: the ledger gave no answer for some seconds, and needs a majority of its nodes running and in reach";

  private final LongSupplier clock;
  private int calls;
  private long silentSince;
  private long idleSince;
  private boolean lastCallFailed;

  LedgerContact(LongSupplier clock) {
    this.clock = clock;
  }

  public boolean isLost() {
    return silence().compareTo(LOST_AFTER) > 0;
  }

  /** Has a client's call fail soon if the ledger is lost now, and stays so. Returns that call. */
  public <T> CompletableFuture<T> unlessLost(CompletableFuture<T> call) {
    return unlessLost(call, CUT_OFF);
  }

  <T> CompletableFuture<T> unlessLost(CompletableFuture<T> call, String refusal) {
    if (isLost()) {
      CompletableFuture.delayedExecutor(
              LAST_CHANCE.toNanos(), NANOSECONDS, Thread::startVirtualThread)
          .execute(
              () -> {
                if (isLost()) {
                  call.completeExceptionally(new Refusal(ErrorCode.NO_LEDGER, refusal));
                }
              });
    }
    return call;
  }

  synchronized void callBegan() {
    if (!isAsking()) {
      heard();
    }
    calls++;
  }

  /** The ledger's leader, or most of its nodes, have just said something. */
  synchronized void heard() {
    silentSince = clock.getAsLong();
  }

  synchronized void callEnded(boolean answered) {
    calls--;
    idleSince = clock.getAsLong();
    lastCallFailed = !answered;
    if (answered) {
      heard();
    }
  }

  private synchronized Duration silence() {
    return Duration.ofNanos(isAsking() ? clock.getAsLong() - silentSince : 0);
  }

  private boolean isAsking() {
    return calls > 0
        || (lastCallFailed && clock.getAsLong() - idleSince < FORGOTTEN_AFTER.toNanos());
  }
}
