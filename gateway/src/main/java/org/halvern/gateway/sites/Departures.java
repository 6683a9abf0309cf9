package org.halvern.gateway.sites;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Starts a round's requests: all at once, or as the {@link BulkWindow} allows. For one thread. */
final class Departures implements AutoCloseable {
  /** A round that asks less than this delays nobody. */
  private static final long UNPACED_REQUEST_BYTES = 100_000;

  private final BulkWindow window;
  private final boolean paced;
  private final Deque<HedgedRequest> waiting;
  private final Map<HedgedRequest, BulkWindow.Lease> leases = new HashMap<>();
  private final BulkWindow.Growth growth;

  /**
   * Rounds of the same {@code kind}, such as the first of each of a query's shares, reply alike.
   */
  Departures(List<HedgedRequest> requests, BulkWindow window, boolean heavy, String kind) {
    this.window = window;
    paced =
        heavy
            && requests.stream().mapToLong(HedgedRequest::bodyBytes).sum() > UNPACED_REQUEST_BYTES;
    growth = paced ? window.growthOf(kind) : new BulkWindow.Growth();
    // The largest first: they are the ones that finish last.
    waiting =
        new ArrayDeque<>(
            requests.stream()
                .sorted(Comparator.comparingLong(HedgedRequest::weight).reversed())
                .toList());
  }

  /** Whether each reply may let another request start. */
  boolean isPaced() {
    return paced;
  }

  /** Starts those that may go now, and returns whether any are left. */
  boolean startAllowed(long now) {
    while (!waiting.isEmpty()) {
      if (paced) {
        long bytes = waiting.getFirst().bodyBytes();
        BulkWindow.Lease lease = window.tryTake(this, bytes + growth.expectedReply(bytes), now);
        if (lease == null) {
          return true;
        }
        leases.put(waiting.getFirst(), lease);
        if (waiting.size() == 1) {
          window.leave(this);
        }
      }
      waiting.removeFirst().start();
    }
    return false;
  }

  void answered(HedgedRequest request) {
    BulkWindow.Lease lease = leases.remove(request);
    if (lease != null) {
      lease.end();
      growth.note(request.bodyBytes(), request.reply().size());
    }
  }

  @Override
  public void close() {
    if (paced) {
      window.leave(this);
      leases.values().forEach(BulkWindow.Lease::end);
    }
  }
}
