package org.halvern.replication;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** How any thread gets the supervisor's attention. */
final class Alarms {
  private final Semaphore bell = new Semaphore(0);
  private final AtomicReference<@Nullable String> distrust = new AtomicReference<>();
  private final AtomicBoolean behind = new AtomicBoolean();
  private final AtomicBoolean floorDoubted = new AtomicBoolean();

  /** This replica may have lost something. It stops voting and serving at once. */
  void distrust(String why) {
    distrust.compareAndSet(null, why);
    ring();
  }

  Optional<String> distrusted() {
    return Optional.ofNullable(distrust.get());
  }

  void clearDistrust() {
    distrust.set(null);
  }

  /** The log alone cannot bring this replica up to date. */
  void behind() {
    if (!behind.getAndSet(true)) {
      ring();
    }
  }

  boolean takeBehind() {
    return behind.getAndSet(false);
  }

  void doubtFloor() {
    floorDoubted.set(true);
  }

  boolean takeFloorDoubted() {
    return floorDoubted.getAndSet(false);
  }

  void ring() {
    if (bell.availablePermits() == 0) {
      bell.release();
    }
  }

  void await(Duration time) {
    try {
      var _ = bell.tryAcquire(time.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
