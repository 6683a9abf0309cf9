package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.Priority;

/**
 * Decides when queries start. There is a {@link Lane} for light queries and one for heavy ones.
 *
 * <p>Running more queries than keep the cores busy only makes all of them late together. So few are
 * sure of a place, and more start only while cores stand idle, as when a slow site holds the others
 * up. The rest wait, using nothing, and are refused once they could no longer finish. Heavy queries
 * also wait while light ones do: one of them costs as much as dozens of the others.
 */
public final class Admission {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  /** However many light queries wait, a heavy one may start this long after the last. */
  private static final long HEAVY_TURN_NANOS = SECONDS.toNanos(10);

  /**
   * A lane's limits.
   *
   * @param surePlaces how many may run however busy the cores are
   * @param places how many may ever run
   */
  public record Limits(int surePlaces, int places, int queueLength) {}

  /** What the gateway's cores are doing at this moment. */
  public interface Cores {
    /** Whether such work would get one at once. Light work may run beside heavy work. */
    boolean areFreeFor(boolean heavyWork);
  }

  private final Lane light;
  private final Lane heavy;
  private final MemoryBudget memory;
  private final Cores cores;

  public Admission(Limits light, Limits heavy, MemoryBudget memory, Cores cores) {
    this.light = new Lane("light", light);
    this.heavy = new Lane("heavy", heavy);
    this.memory = memory;
    this.cores = cores;
  }

  public void reportTo(MeterRegistry metrics) {
    for (Lane lane : List.of(light, heavy)) {
      gauge("halvern.gateway.queries.running", lane, lane::running, metrics);
      gauge("halvern.gateway.queries.waiting", lane, lane::waiting, metrics);
    }
  }

  /**
   * Waits for a place.
   *
   * @param costNanos the core time that it is expected to take
   * @param deadline when the answer is due
   * @param abandoned asked now and then, on this thread
   * @throws Refusal if the queue is full, or no place comes in time
   */
  public Ticket enter(String token, long costNanos, Deadline deadline, BooleanSupplier abandoned)
      throws InterruptedException {
    Ticket ticket = new Ticket(token, costNanos, deadline);
    boolean entered = false;
    try {
      synchronized (this) {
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

  private void gauge(String name, Lane lane, IntSupplier value, MeterRegistry metrics) {
    Gauge.builder(name, () -> locked(value)).tag("lane", lane.kind).register(metrics);
  }

  private synchronized int locked(IntSupplier value) {
    return value.getAsInt();
  }

  /** Starts whatever may start. An empty lane never waits for memory, or nothing would run. */
  private synchronized void admit() {
    long now = System.nanoTime();
    while (light.waiting() > 0
        && (light.running() == 0 || !memory.isNearlySpent())
        && light.hasPlace(now, cores.areFreeFor(/* heavyWork= */ false))
        && startNext(light, now)) {}
    while (heavy.waiting() > 0
        && (light.waiting() == 0 || heavy.nanosSinceLastStart(now) > HEAVY_TURN_NANOS)
        && (heavy.running() == 0 || !memory.isTight())
        && heavy.hasPlace(now, cores.areFreeFor(/* heavyWork= */ true))
        && startNext(heavy, now)) {}
  }

  private static boolean startNext(Lane lane, long now) {
    Ticket next = lane.next();
    if (next != null) {
      next.start(now);
    }
    return next != null;
  }

  /** A place in a queue, and then in its lane. {@link Admission}'s lock guards it. */
  public final class Ticket implements AutoCloseable {
    final String token;
    final long costNanos;
    private final Deadline deadline;
    private final long allowedNanos;
    private Lane lane;
    private boolean inLane;
    private boolean closed;
    private long startNanos;
    private volatile CountDownLatch turn = new CountDownLatch(1);

    private Ticket(String token, long costNanos, Deadline deadline) {
      this.costNanos = costNanos;
      this.token = token;
      this.deadline = deadline;
      this.allowedNanos = deadline.left().toNanos();
      this.lane = costNanos >= Priority.HEAVY_COST_NANOS ? heavy : light;
    }

    /**
     * Moves to the lane that the query has proved to belong in. One that has proved heavy waits its
     * turn there; one that has proved light runs on.
     *
     * @throws Refusal like {@link #enter}
     */
    public void moveTo(boolean isHeavy) throws InterruptedException {
      synchronized (Admission.this) {
        Lane proper = isHeavy ? heavy : light;
        if (!closed && lane != proper) {
          leave();
          lane = proper;
          if (isHeavy) {
            queue();
          } else {
            start(System.nanoTime());
            admit();
          }
        }
      }
      await(() -> false);
    }

    /** Tells the lane what its queries take now, by which it paces and refuses later ones. */
    public void finished(long measuredCostNanos) {
      synchronized (Admission.this) {
        lane.noteRun(System.nanoTime() - startNanos, measuredCostNanos);
      }
    }

    @Override
    public void close() {
      synchronized (Admission.this) {
        closed = true;
        leave();
        turn.countDown();
        admit();
      }
    }

    private void queue() {
      if (!lane.enqueue(this)) {
        throw overloaded();
      }
      inLane = true;
      turn = new CountDownLatch(1);
      admit();
    }

    private void start(long now) {
      lane.start(this, now);
      inLane = true;
      startNanos = now;
      turn.countDown();
    }

    private void leave() {
      if (inLane) {
        inLane = false;
        lane.remove(this);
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
          admit(); // Cores or memory may have come free.
        }
      }
    }

    /** A slow site can make the typical run as long as the time limit, hence the cap. */
    private long patienceNanos() {
      synchronized (Admission.this) {
        return deadline.left().toNanos() - Math.min(lane.typicalRunNanos(), allowedNanos / 4);
      }
    }

    private Refusal overloaded() {
      return new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "overloaded: this gateway has no room in time for another %s query; try again shortly"
              .formatted(lane.kind));
    }
  }
}
