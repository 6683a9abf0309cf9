package org.halvern.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * The client at the other end of a request: whether it is still there, and how long it is willing
 * to wait for a busy network. Only {@link #awaited} is for other threads than the request's.
 */
final class Waiter {
  /** Before it tries again for something that others hold. */
  static final Duration RETRY_PAUSE = Duration.ofMillis(150);

  private static final long WATCH_MILLIS = 100;

  /** A query whose token is revoked gives up its place, and the cores, within about this. */
  private static final Duration TOKEN_PERIOD = Duration.ofSeconds(2);

  private static final Duration TOKEN_CHECK = Duration.ofMillis(100);

  private final long sinceNanos;
  private final Deadline patience;
  private final BooleanSupplier hasLeft;
  private final Consumer<Deadline> tokenCheck;
  private Deadline nextTokenCheck = Deadline.after(TOKEN_PERIOD);
  private boolean hasWaitedForASite;
  private volatile @Nullable CompletableFuture<?> awaited;

  /**
   * @param sinceNanos when the request arrived
   * @param tokenCheck refuses unless the token is known by then to be still valid
   */
  Waiter(long sinceNanos, Duration wait, BooleanSupplier hasLeft, Consumer<Deadline> tokenCheck) {
    this.sinceNanos = sinceNanos;
    this.patience = new Deadline(sinceNanos + wait.toNanos());
    this.hasLeft = hasLeft;
    this.tokenCheck = tokenCheck;
  }

  long sinceNanos() {
    return sinceNanos;
  }

  /** Until then, load is no reason to refuse. */
  Deadline patience() {
    return patience;
  }

  void noteWaitForASite() {
    hasWaitedForASite = true;
  }

  boolean hasWaitedForASite() {
    return hasWaitedForASite;
  }

  /** Nothing tells a handler that its client has hung up, so it looks. */
  boolean hasLeft() {
    return hasLeft.getAsBoolean();
  }

  void checkToken(Deadline by) {
    tokenCheck.accept(by);
  }

  /** What it is waiting for now, if anything. */
  @Nullable CompletableFuture<?> awaited() {
    return awaited;
  }

  /** The outcome is cancelled if the client leaves first, or loses its right to an answer. */
  <T> T await(CompletableFuture<T> outcome) {
    awaited = outcome;
    try {
      while (true) {
        try {
          return outcome.get(WATCH_MILLIS, MILLISECONDS);
        } catch (TimeoutException _) {
          requireStillWanted();
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this node is stopping");
    } finally {
      awaited = null;
      outcome.cancel(false);
    }
  }

  void pause(Duration time) {
    if (time.isPositive()) {
      var _ = await(new CompletableFuture<>().completeOnTimeout(true, time.toNanos(), NANOSECONDS));
    }
  }

  private void requireStillWanted() {
    if (hasLeft()) {
      throw new CancellationException();
    }
    if (nextTokenCheck.passed()) {
      nextTokenCheck = Deadline.after(TOKEN_PERIOD);
      try {
        checkToken(Deadline.after(TOKEN_CHECK));
      } catch (Refusal refusal) {
        // A doubt is settled before the answer's first byte.
        if (refusal.code().retry() == ErrorCode.Retry.NEVER) {
          throw refusal;
        }
      }
    }
  }
}
