package org.halvern.gateway.sites;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.halvern.node.config.NodeConfig;

/**
 * What this gateway has lately seen of one site replica. It steers only timing and choice, never an
 * answer's contents. All times are readings of {@link System#nanoTime}.
 */
final class Replica {
  /**
   * Silence is counted in this gateway's own one-second beats, not by its clock, so that a gateway
   * which was itself paused does not wake to find every site down.
   */
  static final int SILENT_BEATS_WHEN_DOWN = 5;

  /** Every query that misses a site asks after it, and dozens may do so at once. */
  private static final long RECHECK_GAP_NANOS = MILLISECONDS.toNanos(20);

  private static final long FIRST_AVOIDANCE_NANOS = SECONDS.toNanos(1);
  private static final long LONGEST_AVOIDANCE_NANOS = SECONDS.toNanos(16);

  private final NodeConfig node;
  private final Latency latency = new Latency();
  private long lastHeard;
  private int silentBeats;

  private boolean pingOutstanding;
  private long pingSent;
  private long nextRecheck;

  private boolean serving = true;
  private boolean unreachable;
  private long failedCallSent;

  /** A hiccup is forgiven when it is next heard; a lapse, only after a time. */
  private boolean overtaken;

  private long avoidanceNanos;
  private long avoidUntil;
  private int callsInFlight;

  Replica(NodeConfig node, long now) {
    this.node = node;
    this.lastHeard = now;
    this.avoidUntil = now;
    this.nextRecheck = now;
  }

  NodeConfig node() {
    return node;
  }

  synchronized void heard(long now) {
    lastHeard = now;
    silentBeats = 0;
    pingOutstanding = false;
    unreachable = false;
    overtaken = false;
  }

  synchronized void ponged(long sent, long now, boolean nowServing) {
    serving = nowServing;
    latency.pingTook(now - sent);
    heard(now);
  }

  /** A small call or a ping took that long, apart from any work. */
  synchronized void waited(long nanos) {
    latency.callWaited(nanos);
  }

  /** What its machine has lately added to a round trip, by being busy or by pausing. */
  synchronized long lagNanos() {
    return latency.lagNanos();
  }

  /** The round trip of an idle link, or 0 until it is known. */
  synchronized long fastestNanos() {
    return latency.fastestNanos();
  }

  /**
   * A sibling answered first. After a short wait that is held against it only until it is heard.
   */
  synchronized void overtaken(long sent, long now) {
    overtaken = true;
    waited(now - sent);
    if (now - sent - 2 * latency.fastestNanos() > Latency.LONGEST_LAG_NANOS) {
      lapsed(now);
    }
  }

  /** A call that was sent at that time found no connection, or lost it. */
  synchronized void unreachable(long sent) {
    // A call that was doomed before the replica came back says nothing about it now.
    if (sent - lastHeard >= 0 || pingOutstanding) {
      unreachable = true;
      failedCallSent = sent;
      pingOutstanding = false;
    }
  }

  /** It declined a call, or kept one waiting for long. Each lapse in a row costs twice as much. */
  synchronized void lapsed(long now) {
    if (now - avoidUntil >= 0) {
      avoidanceNanos =
          Math.clamp(2 * avoidanceNanos, FIRST_AVOIDANCE_NANOS, LONGEST_AVOIDANCE_NANOS);
      avoidUntil = now + avoidanceNanos;
    }
  }

  synchronized void served(long now) {
    serving = true;
    heard(now);
    avoidanceNanos /= 2;
  }

  synchronized void beat() {
    silentBeats++;
  }

  /** Notes a ping. While several are out, the oldest counts. */
  synchronized void pinged(long now) {
    if (!pingOutstanding) {
      pingOutstanding = true;
      pingSent = now;
    }
  }

  /** Notes a ping, unless one is out already or the replica was heard within {@code quietNanos}. */
  synchronized boolean claimPing(long now, long quietNanos) {
    if (pingOutstanding || now - lastHeard < quietNanos) {
      return false;
    }
    pinged(now);
    return true;
  }

  /** Whether to ping it for a query, which is needless if that was just done for another. */
  synchronized boolean claimRecheck(long now) {
    if (now - nextRecheck < 0) {
      return false;
    }
    nextRecheck = now + RECHECK_GAP_NANOS;
    return true;
  }

  synchronized void addCallsInFlight(int change) {
    callsInFlight += change;
  }

  synchronized int callsInFlight() {
    return callsInFlight;
  }

  synchronized long roundTripNanos() {
    return latency.roundTripNanos();
  }

  synchronized boolean isDown() {
    return unreachable || !serving || silentBeats > SILENT_BEATS_WHEN_DOWN;
  }

  /** Whether it is down, or has said nothing from one beat to the next. */
  synchronized boolean isQuiet() {
    return isDown() || silentBeats > 1;
  }

  /** Whether it has been silent for two seconds or more, but is not yet down. */
  synchronized boolean isAboutToBeGivenUp() {
    return silentBeats > 2 && !isDown();
  }

  synchronized boolean wasUnreachableSince(long since) {
    return unreachable && failedCallSent - since >= 0;
  }

  /** Whether a ping has gone unanswered for longer than that. */
  synchronized boolean isSilent(long now, long patienceNanos) {
    return pingOutstanding && now - pingSent > patienceNanos;
  }

  /** How willingly to use it, beside siblings that answer a ping within {@code patienceNanos}. */
  synchronized Standing standing(long now, long patienceNanos) {
    if (isDown()) {
      return Standing.DOWN;
    }
    if (isSilent(now, patienceNanos)) {
      return Standing.SILENT;
    }
    boolean far = latency.isKnownToExceed(patienceNanos);
    return far || overtaken || now - avoidUntil < 0 ? Standing.AVOIDED : Standing.GOOD;
  }

  /** Best first. */
  enum Standing {
    GOOD,
    AVOIDED,
    SILENT,
    DOWN
  }
}
