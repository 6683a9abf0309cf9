import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** This thread's CPU time, which other work on the machine disturbs less than the wall's. */
class Clock {
  static long nanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** Prints the best of several runs, and what the work returned. */
  static void time(String name, long rows, LongSupplier work) {
    long best = Long.MAX_VALUE;
    long result = 0;
    for (long end = nanos() + 1_500_000_000L, runs = 0; runs < 3 || nanos() < end; runs++) {
      long start = nanos();
      result = work.getAsLong();
      best = Math.min(best, nanos() - start);
    }
    System.out.printf(
        "  %-58s %9.3f ms %8.3f ns a row (%d)%n", name, best / 1e6, (double) best / rows, result);
  }
}
