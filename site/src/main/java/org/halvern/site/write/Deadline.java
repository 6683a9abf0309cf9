package org.halvern.site.write;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.halvern.model.Refusal;

/** When a request stops waiting, on the monotonic clock. */
public record Deadline(long endNanos) {
  public static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  public Duration left() {
    return Duration.ofNanos(Math.max(0, endNanos - System.nanoTime()));
  }

  public boolean hasPassed() {
    return left().isZero();
  }

  /**
   * The future's value, or its own unchecked failure.
   *
   * @param lateness the refusal's text if time runs out first
   */
  public <T> T await(Future<T> future, String lateness) {
    try {
      return future.get(left().toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica is stopping");
    } catch (TimeoutException e) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, lateness);
    }
  }
}
