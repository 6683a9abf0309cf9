package org.halvern.gateway.run;

import java.time.Duration;
import org.halvern.model.Directory;
import org.halvern.model.Snapshot;

/**
 * Where and when a query runs. Times are readings of {@link System#nanoTime}.
 *
 * @param startNanos when it was submitted
 * @param endNanos when any work that has not been cancelled stops by itself
 */
public record Setting(Snapshot snapshot, Directory directory, long startNanos, long endNanos) {
  long ageNanos() {
    return System.nanoTime() - startNanos;
  }

  Duration timeLeft() {
    return Duration.ofNanos(endNanos - System.nanoTime());
  }
}
