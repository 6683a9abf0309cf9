package org.halvern.match.wire;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs a job's tasks, on any threads and in any order, and returns once all are done. */
@FunctionalInterface
public interface Workers {
  Workers THIS_THREAD = (count, task) -> IntStream.range(0, count).forEach(task);

  void run(int count, IntConsumer task);

  /** A task has made so many bytes that outlive the job. It throws if there is no room for them. */
  default void keep(long bytes) {}
}
