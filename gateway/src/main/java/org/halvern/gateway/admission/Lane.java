package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The running and the waiting queries of one kind. {@link Admission}'s lock guards it.
 *
 * <p>A free place goes to the token with the fewest queries running, and among its queries to the
 * cheapest, and then the oldest. No token holds more than three quarters of the places or of the
 * queue, so a newcomer need not wait for another's long query to end.
 */
final class Lane {
  /** Time for a query to reach the cores, so that the next decision sees its load. */
  private static final long GROWTH_GAP_NANOS = MILLISECONDS.toNanos(40);

  /**
   * Idle cores here may only mean that the sites are the limit. So where queries are costly, the
   * gap is this part of one's cost, and more start no faster than the network could finish them.
   */
  private static final int GAPS_PER_COST = 3;

  private static final long LONGEST_GROWTH_GAP_NANOS = MILLISECONDS.toNanos(800);

  /** The typical run follows about this many of the latest. */
  private static final int RUNS_AVERAGED = 8;

  final String kind;
  private final Admission.Limits limits;
  private final Multiset<String> running = HashMultiset.create();
  private final List<Admission.Ticket> waiting = new ArrayList<>();
  private long lastStartNanos = System.nanoTime();
  private long typicalRunNanos = SECONDS.toNanos(1);
  private long typicalCostNanos;

  Lane(String kind, Admission.Limits limits) {
    this.kind = kind;
    this.limits = limits;
  }

  int running() {
    return running.size();
  }

  int waiting() {
    return waiting.size();
  }

  long typicalRunNanos() {
    return typicalRunNanos;
  }

  long nanosSinceLastStart(long now) {
    return now - lastStartNanos;
  }

  /** Returns false if the queue, or the token's part of it, is full. */
  boolean enqueue(Admission.Ticket ticket) {
    long own = waiting.stream().filter(other -> other.token.equals(ticket.token)).count();
    return waiting.size() < limits.queueLength()
        && own < share(limits.queueLength())
        && waiting.add(ticket);
  }

  /** Beyond the sure places, queries start one at a time, and only while cores are idle. */
  boolean hasPlace(long now, boolean coresIdle) {
    long gapNanos =
        Math.clamp(typicalCostNanos / GAPS_PER_COST, GROWTH_GAP_NANOS, LONGEST_GROWTH_GAP_NANOS);
    return running() < limits.places()
        && (running() < limits.surePlaces() || (coresIdle && nanosSinceLastStart(now) >= gapNanos));
  }

  /** The query whose turn it is, if any. */
  Admission.@Nullable Ticket next() {
    Admission.Ticket next = null;
    int fewest = share(limits.places());
    for (Admission.Ticket ticket : waiting) {
      int count = running.count(ticket.token);
      if (count < fewest
          || (next != null && count == fewest && ticket.costNanos < next.costNanos)) {
        fewest = count;
        next = ticket;
      }
    }
    return next;
  }

  void start(Admission.Ticket ticket, long now) {
    waiting.remove(ticket);
    running.add(ticket.token);
    lastStartNanos = now;
  }

  /** Takes it out of the queue, or else out of its place. */
  void remove(Admission.Ticket ticket) {
    if (!waiting.remove(ticket)) {
      running.remove(ticket.token);
    }
  }

  void noteRun(long nanos, long costNanos) {
    typicalCostNanos += (costNanos - typicalCostNanos) / RUNS_AVERAGED;
    typicalRunNanos += (nanos - typicalRunNanos) / RUNS_AVERAGED;
  }

  private static int share(int total) {
    return Math.max(1, total * 3 / 4);
  }
}
