package org.halvern.testkit;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Times work by its own thread's clock, which stands still while a busy machine runs others. */
public final class CpuTime {
  private CpuTime() {}

  /** The least of three runs, since the first also loads and compiles the code. */
  public static Duration onceWarm(Runnable work) {
    return Collections.min(List.of(of(work), of(work), of(work)));
  }

  public static Duration of(Runnable work) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long start = threads.getCurrentThreadCpuTime();
    work.run();
    return Duration.ofNanos(threads.getCurrentThreadCpuTime() - start);
  }
}
