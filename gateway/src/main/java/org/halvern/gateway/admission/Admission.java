package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.MemoryBudget;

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
  private static final long SHORTEST_POLL_NANOS = MILLISECONDS.toNanos(10);

  /** It is a surge once unanswered light queries outnumber the sure places this many times. */
  private static final int SURGE_PER_PLACE = 4;

  /** Fewer waiting queries than this are a chance of timing, and no backlog. */
  private static final int LEAST_BACKLOG = 3;

  /**
   * A lane's limits.
   *
   * @param surePlaces how many may run however busy the cores are; in the light lane, how many
   *     usual queries' worth
   * @param places how many may ever run
   */
  public record Limits(int surePlaces, int places, int queueLength) {}

  final Lane light;
  final Lane heavy;
  final MemoryBudget memory;
  final Congestion congestion;
  final long calmWaitNanos;
  long lastSurgeNanos = System.nanoTime() - 1;
  final Throughput throughput = new Throughput();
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
    Ticket ticket = new Ticket(this, token, cost, deadline);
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
  long now() {
    long now = System.nanoTime();
    throughput.advance(now, !light.running.isEmpty() || !heavy.running.isEmpty());
    return now;
  }

  /** Starts whatever may start. */
  void admit() {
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

  /** Cores or memory may have come free. Every waiting query asks, so most are passed over. */
  void poll() {
    if (System.nanoTime() - lastAdmitNanos > SHORTEST_POLL_NANOS) {
      admit();
    }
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
}
