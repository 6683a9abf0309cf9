package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import org.halvern.node.work.RecentWait;

/**
 * Whether more work would only wait for cores, here or at the sites.
 *
 * <p>The sites say themselves how long each call waited for theirs. The time that a call takes
 * would not do: a far or stalled site makes it long too, and then more queries should run, not
 * fewer.
 */
public final class Congestion {
  /** Several times what a lone query or a collection causes, and enough to keep cores busy. */
  private static final long LONG_SITE_WAIT_NANOS = MILLISECONDS.toNanos(120);

  /** A backlog comes and goes as the last queries of a burst start. */
  private static final long BACKLOG_REMEMBERED_NANOS = SECONDS.toNanos(2);

  /** The least delay of a second call under overload, and then this many waits more. */
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private static final int WAITS_BEFORE_A_HEDGE = 3;

  /** What the gateways' cores are doing. */
  public interface Cores {
    /** Whether such work would get one soon. Light work may run beside heavy work. */
    boolean haveRoomFor(boolean heavyWork);
  }

  private final Cores cores;
  private final RecentWait sites = new RecentWait(LONG_SITE_WAIT_NANOS);
  private volatile long backlogEndNanos = System.nanoTime();

  public Congestion(Cores cores) {
    this.cores = cores;
  }

  /** A light query's round has ended, and its unluckiest call waited that long for cores. */
  public void noteRound(long waitedNanos) {
    sites.note(waitedNanos, System.nanoTime());
  }

  /**
   * Whether light queries are queueing at this gateway. Every core then has work, so a query should
   * use as little as it can, even if it then takes longer.
   */
  public boolean hasBacklog() {
    return System.nanoTime() - backlogEndNanos < 0;
  }

  /** How much longer to wait before repeating a call. When all are late, repeats add only load. */
  public long hedgeDelayNanos() {
    return hasBacklog() ? HEDGE_DELAY_NANOS + WAITS_BEFORE_A_HEDGE * siteWaitNanos() : 0;
  }

  void noteBacklog(long now) {
    backlogEndNanos = now + BACKLOG_REMEMBERED_NANOS;
  }

  boolean hasRoomFor(boolean heavyWork) {
    return !sites.isLong(System.nanoTime()) && cores.haveRoomFor(heavyWork);
  }

  long siteWaitNanos() {
    return sites.nanos(System.nanoTime());
  }

  void reportTo(MeterRegistry metrics) {
    metrics.gauge("halvern.gateway.sites.wait.seconds", this, it -> it.siteWaitNanos() / 1e9);
  }
}
