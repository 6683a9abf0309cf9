package org.halvern.client;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How late each node has lately answered its health checks. Leaving a node closes a connection, and
 * opening the next costs a busy network more than the request did. So a node that has proved to be
 * only slow gets longer, or the moves would keep the network busy. Thread-safe.
 */
final class SlowNodes {
  private static final long REMEMBERED_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_ALLOWANCE_NANOS = Duration.ofSeconds(10).toNanos();

  private record Answer(long atNanos, long tookNanos) {
    boolean isRecent() {
      return System.nanoTime() - atNanos < REMEMBERED_NANOS;
    }
  }

  private final Map<String, Answer> slowest = new ConcurrentHashMap<>();

  void noteAnswer(URI node, long askedNanos) {
    long now = System.nanoTime();
    slowest.merge(
        node.getAuthority(),
        new Answer(now, now - askedNanos),
        (known, next) -> known.isRecent() && known.tookNanos > next.tookNanos ? known : next);
  }

  /** Whether the node has lately taken at least half as long as it has now been silent. */
  boolean explainSilence(URI node, long sinceNanos) {
    Answer known = slowest.get(node.getAuthority());
    return known != null
        && known.isRecent()
        && System.nanoTime() - sinceNanos < Math.min(2 * known.tookNanos, LONGEST_ALLOWANCE_NANOS);
  }
}
