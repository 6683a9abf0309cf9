package org.halvern.gateway.run;

import java.time.Duration;
import org.halvern.model.Directory;
import org.halvern.model.Snapshot;
import org.halvern.node.work.Priority;

/**
 * Where and when a query runs. Times are readings of {@link System#nanoTime}.
 *
 * @param endNanos when any work that has not been cancelled stops by itself
 */
public record Setting(Snapshot snapshot, Directory directory, Priority priority, long endNanos) {
  long startNanos() {
    return priority.startNanos();
  }

  long ageNanos() {
    return System.nanoTime() - startNanos();
  }

  Duration timeLeft() {
    return Duration.ofNanos(endNanos - System.nanoTime());
  }
}
