package org.halvern.gateway.admission;

/**
 * How much this gateway's queries have lately got done in a second in which any ran, in the unit of
 * {@link Cost#size}. {@link Admission}'s lock guards it.
 */
final class Throughput {
  /** Older work fades over this many busy seconds. */
  private static final double MEMORY_SECONDS = 3;

  // Until there is something to go by, a usual query is taken to need half a second.
  private double done = 1;
  private double seconds = 0.5;
  private long lastNanos = System.nanoTime();

  /** Accounts for the time since the last call, during which queries ran or did not. */
  void advance(long now, boolean wasBusy) {
    if (wasBusy) {
      double kept = Math.exp((lastNanos - now) / 1e9 / MEMORY_SECONDS);
      done *= kept;
      seconds = seconds * kept + MEMORY_SECONDS * (1 - kept);
    }
    lastNanos = now;
  }

  void add(double size) {
    done += size;
  }

  double perSecond() {
    return done / seconds;
  }

  long nanosFor(double size) {
    return (long) (1e9 * size / perSecond());
  }
}
