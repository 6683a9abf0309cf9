package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.halvern.model.Refusal;

/**
 * A lane of running queries with a bounded queue before it. A gateway has one lane for light
 * queries and one for heavy ones, so that neither kind can keep the other out.
 *
 * <p>A free place goes to the token with the fewest queries running, and among its queries to the
 * oldest. No token holds more than three quarters of the places or of the queue, so a newcomer need
 * not wait for another's long query to end.
 */
public final class Admission {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);

  private final String kind;
  private final int places;
  private final int queueLength;
  private final MemoryBudget memory;
  private final Multiset<String> running = HashMultiset.create();
  private final List<Ticket> waiting = new ArrayList<>();

  /**
   * @param kind "light" or "heavy", for refusals
   * @param memory while it is tight, a query starts only in an empty lane
   */
  public Admission(String kind, int places, int queueLength, MemoryBudget memory) {
    this.kind = kind;
    this.places = places;
    this.queueLength = queueLength;
    this.memory = memory;
  }

  /**
   * Waits for a place.
   *
   * @param giveUpNanos the {@link System#nanoTime} after which starting would be pointless
   * @param abandoned asked now and then, on this thread
   * @throws Refusal if the queue is full, or no place comes in time
   */
  public Ticket enter(String token, long giveUpNanos, BooleanSupplier abandoned) {
    Ticket ticket = enqueue(token);
    while (!ticket.admitted) {
      long leftNanos = giveUpNanos - System.nanoTime();
      if (leftNanos <= 0) {
        ticket.close();
        throw overloaded();
      }
      LockSupport.parkNanos(Math.min(leftNanos, POLL_NANOS));
      if (!ticket.admitted && abandoned.getAsBoolean()) {
        ticket.close();
        throw new CancellationException();
      }
      admit(); // Memory may have been freed by another lane.
    }
    return ticket;
  }

  public synchronized int running() {
    return running.size();
  }

  public synchronized int waiting() {
    return waiting.size();
  }

  private synchronized Ticket enqueue(String token) {
    long ownWaiting = waiting.stream().filter(other -> other.token.equals(token)).count();
    if (waiting.size() >= queueLength || ownWaiting >= share(queueLength)) {
      throw overloaded();
    }
    Ticket ticket = new Ticket(token);
    waiting.add(ticket);
    admit();
    return ticket;
  }

  private synchronized void admit() {
    while (running.size() < places && (running.isEmpty() || !memory.isTight())) {
      Ticket next = null;
      int fewest = share(places);
      for (Ticket ticket : waiting) {
        if (running.count(ticket.token) < fewest) {
          fewest = running.count(ticket.token);
          next = ticket;
        }
      }
      if (next == null) {
        return;
      }
      waiting.remove(next);
      running.add(next.token);
      next.admitted = true;
      LockSupport.unpark(next.thread);
    }
  }

  private static int share(int total) {
    return Math.max(1, total * 3 / 4);
  }

  private Refusal overloaded() {
    return new Refusal(
        Refusal.Kind.UNAVAILABLE,
        "overloaded: too many " + kind + " queries are waiting at this gateway; try again shortly");
  }

  /** A place in the queue, and then in the lane. */
  public final class Ticket implements AutoCloseable {
    private final String token;
    private final Thread thread = Thread.currentThread();
    private volatile boolean admitted;

    private Ticket(String token) {
      this.token = token;
    }

    @Override
    public void close() {
      synchronized (Admission.this) {
        if (admitted) {
          admitted = false;
          running.remove(token);
          admit();
        } else {
          waiting.remove(this);
        }
      }
    }
  }
}
