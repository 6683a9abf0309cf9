package org.halvern.gateway.sites;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a replica takes to answer, apart from any work. Its {@link Replica}'s lock guards it.
 *
 * <p>There are three measures, since they must move at different speeds. The round trip sets how
 * long to wait for a pong, and follows a changed link within seconds. The fastest one is the link's
 * own part, which load must not move. The lag is the machine's part, and ranks siblings, so it is
 * averaged over many calls.
 */
final class Latency {
  static final long LONGEST_LAG_NANOS = MILLISECONDS.toNanos(250);

  private static final long UNMEASURED_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(100);

  /** The lag is an average over about this many samples, each of which is capped. */
  private static final int LAG_SAMPLES = 32;

  private boolean measured;
  private long roundTripNanos = UNMEASURED_ROUND_TRIP_NANOS;
  private long fastestNanos;
  private long lagNanos;

  void pingTook(long nanos) {
    // It falls at once and rises slowly, so one hiccup does not pass for a slow link.
    roundTripNanos = !measured || nanos < roundTripNanos ? nanos : (roundTripNanos + nanos) / 2;
    // It creeps up, so that a route which has grown longer is learnt in the end.
    fastestNanos = measured ? Math.min(nanos, fastestNanos + fastestNanos / 64) : nanos;
    measured = true;
    callWaited(nanos);
  }

  void callWaited(long nanos) {
    if (measured) {
      lagNanos += (Math.clamp(nanos - fastestNanos, 0, LONGEST_LAG_NANOS) - lagNanos) / LAG_SAMPLES;
    }
  }

  boolean isKnownToExceed(long nanos) {
    return measured && roundTripNanos > nanos;
  }

  long roundTripNanos() {
    return roundTripNanos;
  }

  long fastestNanos() {
    return fastestNanos;
  }

  long lagNanos() {
    return lagNanos;
  }
}
