package org.halvern.cli.warmup;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * A limit on a thread's work that waiting for a core does not use up. A clock would cut a warm-up
 * short on just those machines where a cold node can answer nothing in time
 * (journal/bugs/starved-node-serves-cold.md).
 */
final class Allowance {
  private static final int LOOKS = 10;

  private Allowance() {}

  /** Returns once the thread has ended, has used so much of a core, or has hung for so long. */
  static void outwait(Thread thread, Duration limit) throws InterruptedException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long usedNanos = 0;
    // Counted in looks, since a pause of the whole process is no hang.
    for (int idleLooks = 0; idleLooks < LOOKS && usedNanos < limit.toNanos(); ) {
      if (thread.join(limit.dividedBy(LOOKS))) {
        return;
      }
      long now =
          threads.isThreadCpuTimeSupported() ? threads.getThreadCpuTime(thread.threadId()) : 0;
      idleLooks = now > usedNanos ? 0 : idleLooks + 1;
      usedNanos = now;
    }
  }
}
