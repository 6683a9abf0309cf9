package org.halvern.match.merge;

import java.util.function.IntConsumer;

/** The cores that a merge may use. */
public interface Workers {
  /** Runs slices 0 to {@code count - 1}, on any threads, and waits for all. Throws if cancelled. */
  void run(int count, IntConsumer slice);
}
