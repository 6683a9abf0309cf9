package org.halvern.formats.kept;

import java.io.IOException;
import java.util.concurrent.Semaphore;

/**
 * Bounds the rows that all threads work on at once. An owner's rows are read together, so the
 * longest histories must take turns. Thread-safe.
 */
final class RowsAtOnce {
  interface Work {
    void run() throws IOException;
  }

  /** Most owners have fewer, and need not wait for a long history to be done. */
  private static final int FEW = 1 << 12;

  /** A row takes about 1 KB, and twice that while a load compares it with its earlier reading. */
  private static final int HEAP_BYTES_PER_ROW = 1 << 12;

  private final int most;
  private final Semaphore room;

  RowsAtOnce(long heapBytes) {
    most = Math.clamp(heapBytes / HEAP_BYTES_PER_ROW, 1, Integer.MAX_VALUE);
    room = new Semaphore(most, /* fair= */ true);
  }

  /** Work on more rows than fit is done alone. */
  void admit(long rows, Work work) throws IOException {
    if (rows < FEW) {
      work.run();
      return;
    }
    int taken = (int) Math.min(rows, most);
    room.acquireUninterruptibly(taken);
    try {
      work.run();
    } finally {
      room.release(taken);
    }
  }
}
