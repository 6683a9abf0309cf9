package org.halvern.gateway.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The running and the waiting queries of one kind. {@link Admission}'s lock guards it.
 *
 * <p>A free place goes to the token with the fewest queries running, and among its queries to the
 * first by {@link Ticket#precedes}. No token holds more than three quarters of the places or of the
 * queue, so a newcomer need not wait for another's long query to end.
 */
final class Lane {
  final String kind;
  final Admission.Limits limits;
  final List<Ticket> running = new ArrayList<>();
  final List<Ticket> waiting = new ArrayList<>();

  private final Multiset<String> runningTokens = HashMultiset.create();
  private long gapEndNanos = System.nanoTime();

  Lane(String kind, Admission.Limits limits) {
    this.kind = kind;
    this.limits = limits;
  }

  /** Whether the queue, or the token's part of it, is full. */
  boolean isFullFor(String token) {
    long own = waiting.stream().filter(other -> other.token.equals(token)).count();
    return waiting.size() >= limits.queueLength() || own >= share(limits.queueLength());
  }

  /**
   * The running work that a query of that size would have to share the cores with. A larger query
   * counts as its equal, since the rest of that one is done after it.
   */
  double loadBeside(double size) {
    double load = 0;
    for (Ticket other : running) {
      load += other.done ? 0 : Math.min(size, other.cost.size());
    }
    return load;
  }

  int unanswered() {
    return waiting.size() + (int) running.stream().filter(ticket -> !ticket.done).count();
  }

  /** Whether the last start has had time to show in the waits for cores. */
  boolean hasSettled(long now) {
    return now - gapEndNanos >= 0;
  }

  /** Of the eligible queries, the one whose turn it is, unless every place is taken. */
  @Nullable Ticket next(Predicate<Ticket> eligible) {
    if (running.size() >= limits.places()) {
      return null;
    }
    Ticket next = null;
    int fewest = share(limits.places());
    for (Ticket ticket : waiting) {
      int count = runningTokens.count(ticket.token);
      boolean earlier = next != null && count == fewest && ticket.precedes(next);
      if ((count < fewest || earlier) && eligible.test(ticket)) {
        fewest = count;
        next = ticket;
      }
    }
    return next;
  }

  void start(Ticket ticket, long now) {
    waiting.remove(ticket);
    running.add(ticket);
    runningTokens.add(ticket.token);
    gapEndNanos = now + ticket.cost.gapNanos();
  }

  /** Takes it out of the queue, or out of its place. */
  void remove(Ticket ticket) {
    if (running.remove(ticket)) {
      runningTokens.remove(ticket.token);
    } else {
      waiting.remove(ticket);
    }
  }

  private static int share(int total) {
    return Math.max(1, total * 3 / 4);
  }
}
