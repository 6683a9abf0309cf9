package org.halvern.node.work;

import java.util.concurrent.Executor;

/**
 * Platform threads for a bounded number of tasks that mostly wait. On a quiet node, a virtual
 * thread's timed wait wakes a carrier, often a second one, and the timer's thread twice, and each
 * wake-up costs more than the work between them (journal/cost-of-a-write.md).
 */
public final class KeptThreads {
  /** It neither queues nor refuses. */
  public static final Executor POOL = NodeThreads.pool("kept-");

  private KeptThreads() {}
}
