package org.halvern.node.work;

import java.util.concurrent.ThreadFactory;

/** Threads for long work, which the operating system puts after all else on the machine. */
public final class Background {
  private Background() {}

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  public static ThreadFactory threads(String name) {
    return Thread.ofPlatform().name(name + "-", 1).priority(Thread.MIN_PRIORITY).daemon().factory();
  }
}
