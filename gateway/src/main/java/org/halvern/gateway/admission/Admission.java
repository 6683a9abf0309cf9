package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.MemoryBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when queries start, so that under overload as many as possible finish in time. There is a
 * {@link Lane} for light queries and one for heavy ones.
 *
 * <ul>
 *   <li><b>Few at once.</b> More than keep the cores busy only make all late together. A few are
 *       sure of a place, and more start only while there is no {@link Congestion}.
 *   <li><b>The cheapest first.</b> A query's cost is known only after its first round. If others
 *       are waiting then, it queues again. But it gives way only to those that arrive within its
 *       {@linkplain Cost#handicapNanos handicap}, so that a steady stream of cheap ones cannot
 *       starve it.
 *   <li><b>None in vain.</b> A query that could no longer finish is not started.
 * </ul>
 *
 * <p>All that is for a <em>surge</em>. Short of one, places are more likely held by queries that
 * wait for a restarting site, and every estimate is then wrong, so nobody is held back for long.
 */
public final class Admission {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final long SHORTEST_POLL_NANOS = MILLISECONDS.toNanos(10);

  /**
   * It is a surge once the light queries, still without an answer, are this many to a sure place.
   */
  private static final int SURGE_PER_PLACE = 4;

  /** Fewer waiting queries than this are a chance of timing, and no backlog. */
  private static final int LEAST_BACKLOG = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  /**
   * A lane's limits.
   *
   * @param surePlaces how many may run however busy the cores are; in the light lane, how many
   *     usual queries' worth
   * @param places how many may ever run
   */
  public record Limits(int surePlaces, int places, int queueLength) {}

  private final Lane light;
  private final Lane heavy;
  private final MemoryBudget memory;
  private final Congestion congestion;
  private final long calmWaitNanos;
  private long lastSurgeNanos = System.nanoTime() - 1;
  private final Throughput throughput = new Throughput();
  private long lastAdmitNanos = System.nanoTime();

  /**
   * @param calmWait how long after its arrival a query may be held back, unless it meets a surge
   */
  public Admission(
      Limits light, Limits heavy, Duration calmWait, MemoryBudget memory, Congestion congestion) {
    this.calmWaitNanos = calmWait.toNanos();
    this.light = new Lane("light", light);
    this.heavy = new Lane("heavy", heavy);
    this.memory = memory;
    this.congestion = congestion;
  }

  public void reportTo(MeterRegistry metrics) {
    for (Lane lane : List.of(light, heavy)) {
      gauge("running", lane.running::size).tag("lane", lane.kind).register(metrics);
      gauge("waiting", lane.waiting::size).tag("lane", lane.kind).register(metrics);
    }
    congestion.reportTo(metrics);
  }

  /**
   * Waits for a place.
   *
   * @param deadline when the answer is due
   * @param abandoned asked now and then, on this thread
   * @throws Refusal if the queue is full, or no place comes in time
   */
  public Ticket enter(String token, Cost cost, Deadline deadline, BooleanSupplier abandoned)
      throws InterruptedException {
    Ticket ticket = new Ticket(token, cost, deadline);
    boolean entered = false;
    try {
      synchronized (this) {
        if (ticket.lane().isFullFor(token)) {
          throw ticket.overloaded();
        }
        ticket.queue();
      }
      ticket.await(abandoned);
      entered = true;
      return ticket;
    } finally {
      if (!entered) {
        ticket.close();
      }
    }
  }

  private Gauge.Builder<?> gauge(String state, DoubleSupplier value) {
    return Gauge.builder("halvern.gateway.queries." + state, () -> locked(value));
  }

  private synchronized double locked(DoubleSupplier value) {
    return value.getAsDouble();
  }

  /** The time, up to which the throughput is then reckoned. Call it before any query moves. */
  private long now() {
    long now = System.nanoTime();
    throughput.advance(now, !light.running.isEmpty() || !heavy.running.isEmpty());
    return now;
  }

  /** Starts whatever may start. */
  private void admit() {
    long now = now();
    lastAdmitNanos = now;
    if (light.unanswered() > SURGE_PER_PLACE * light.limits.surePlaces()) {
      lastSurgeNanos = now;
    }
    while (startNext(light, now)) {}
    if (light.waiting.size() >= LEAST_BACKLOG) {
      congestion.noteBacklog(now);
    }
    while (startNext(heavy, now)) {}
  }

  private boolean startNext(Lane lane, long now) {
    Ticket overdue = lane.next(ticket -> ticket.isOverdue(now));
    Ticket next = overdue != null ? overdue : lane.next(Ticket::isInTime);
    if (next == null || !hasMemory(lane) || !hasPlace(lane, next, now)) {
      return false;
    }
    next.start(now);
    return true;
  }

  /** An empty lane never waits for memory, or nothing would run. */
  private boolean hasMemory(Lane lane) {
    return lane.running.isEmpty() || !(lane == light ? memory.isNearlySpent() : memory.isTight());
  }

  private boolean hasPlace(Lane lane, Ticket next, long now) {
    int sure = lane.limits.surePlaces();
    boolean isSure;
    if (lane == light) {
      isSure = next.isOverdue(now) || lane.loadBeside(Math.max(1, next.cost.size())) < sure;
    } else if (light.waiting.isEmpty() || next.isOverdue(now)) {
      // After a surge here, other gateways may still be working through theirs.
      isSure = lane.running.size() < sure && !next.hasMetSurge();
    } else {
      return lane.running.isEmpty() && !next.isBehindALightOne();
    }
    return isSure || (lane.hasSettled(now) && congestion.hasRoomFor(lane == heavy));
  }

  /** A place in a queue, and then in its lane. {@link Admission}'s lock guards it. */
  public final class Ticket implements AutoCloseable {
    final String token;
    Cost cost;
    boolean done;
    private final Deadline deadline;
    private final long allowedNanos;
    private final long arrivalNanos = System.nanoTime();
    private long startNanos;
    private boolean hasWaited;
    private boolean closed;
    private volatile CountDownLatch turn = new CountDownLatch(1);

    private Ticket(String token, Cost cost, Deadline deadline) {
      this.cost = cost;
      this.token = token;
      this.deadline = deadline;
      this.allowedNanos = deadline.left().toNanos();
    }

    /**
     * Replaces the estimate of its cost. It waits its turn again if it has proved heavy, or if
     * cheaper queries are waiting and there is memory to keep what it has found meanwhile.
     *
     * @throws Refusal like {@link #enter}
     */
    public void revise(Cost revised) throws InterruptedException {
      synchronized (Admission.this) {
        if (!closed && !done && turn.getCount() == 0) {
          long now = now();
          boolean provedHeavy = revised.isHeavy() && !cost.isHeavy();
          lane().remove(this);
          cost = revised;
          if (provedHeavy || (isBehindALightOne() && mayGiveWay(now))) {
            log("gives way");
            queue();
          } else {
            lane().start(this, now);
            admit();
          }
        }
      }
      await(() -> false);
    }

    /** It has an answer, and is no more load, though it may wait for a site to allow a better. */
    public void finished() {
      synchronized (Admission.this) {
        if (!done && !closed) {
          var _ = now();
          done = true;
          throughput.add(cost.size());
          log("ends");
          admit();
        }
      }
    }

    @Override
    public void close() {
      synchronized (Admission.this) {
        var _ = now();
        closed = true;
        lane().remove(this);
        turn.countDown();
        admit();
      }
    }

    private Lane lane() {
      return cost.isHeavy() ? heavy : light;
    }

    /** Whether its turn comes before the other's. */
    boolean precedes(Ticket other) {
      return arrivalNanos + cost.handicapNanos() - (other.arrivalNanos + other.cost.handicapNanos())
          < 0;
    }

    private boolean isOverdue(long now) {
      return !hasMetSurge() && now - arrivalNanos > calmWaitNanos;
    }

    private boolean hasMetSurge() {
      return lastSurgeNanos - arrivalNanos >= 0;
    }

    /** A first round that took long was held up by a site, and has no time left to give. */
    private boolean mayGiveWay(long now) {
      return !isOverdue(now) && now - startNanos < allowedNanos / 6 && !memory.isTight();
    }

    private boolean isBehindALightOne() {
      return light.waiting.stream().anyMatch(other -> other.precedes(this));
    }

    private void queue() {
      turn = new CountDownLatch(1);
      lane().waiting.add(this);
      admit();
      hasWaited |= turn.getCount() > 0;
    }

    private void start(long now) {
      lane().start(this, now);
      startNanos = now;
      turn.countDown();
      log("starts");
    }

    /**
     * Whether it would finish beside the running queries, which are half done on average. A stalled
     * site makes the throughput look tiny, so half of the time limit is always deemed enough.
     */
    private boolean isInTime() {
      long leftNanos = deadline.left().toNanos();
      return !hasWaited
          || leftNanos > allowedNanos / 2
          || leftNanos > throughput.nanosFor(cost.size() + lane().loadBeside(cost.size()) / 2) / 2;
    }

    /** It is refused once it would not finish even alone, and no other gateway could do better. */
    private long patienceNanos() {
      synchronized (Admission.this) {
        long leastNanos = Math.min(throughput.nanosFor(cost.size()) / 2, allowedNanos / 4);
        return deadline.left().toNanos() - leastNanos;
      }
    }

    private void await(BooleanSupplier abandoned) throws InterruptedException {
      while (!turn.await(Math.min(POLL_NANOS, patienceNanos()), NANOSECONDS)) {
        if (abandoned.getAsBoolean()) {
          throw new CancellationException();
        }
        synchronized (Admission.this) {
          if (turn.getCount() > 0 && patienceNanos() <= 0) {
            throw overloaded();
          }
          if (System.nanoTime() - lastAdmitNanos > SHORTEST_POLL_NANOS) {
            admit(); // Cores or memory may have come free.
          }
        }
      }
    }

    private Refusal overloaded() {
      log("is refused");
      return new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "overloaded: this gateway has no room in time for another %s query; try again shortly"
              .formatted(lane().kind));
    }

    private void log(String event) {
      if (LOG.isDebugEnabled()) {
        LOG.debug(
            "Query %08x of size %.1f %s with %d ms left; %d+%d run, %d+%d wait; %.1f done a second; sites wait %d ms"
                .formatted(
                    hashCode(),
                    cost.size(),
                    event,
                    deadline.left().toMillis(),
                    light.running.size(),
                    heavy.running.size(),
                    light.waiting.size(),
                    heavy.waiting.size(),
                    throughput.perSecond(),
                    NANOSECONDS.toMillis(congestion.siteWaitNanos())));
      }
    }
  }
}
