package org.halvern.site.http;

import java.util.concurrent.atomic.AtomicLong;
import org.halvern.model.Refusal;

/** The heap that requests in progress may hold together. One that would pass it is refused. */
final class MemoryBudget {
  private final long totalBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  Share open() {
    return new Share();
  }

  /** One request's part of the budget, which grows as its body is read. */
  final class Share implements AutoCloseable {
    private long heldBytes;

    void add(long bytes) {
      heldBytes += bytes;
      long used = usedBytes.addAndGet(bytes);
      // A request that is alone always fits: its own size has a limit that the heap allows for.
      if (used > totalBytes && used > heldBytes) {
        close();
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE,
            "this replica is overloaded with writes; send the same request again shortly");
      }
    }

    @Override
    public void close() {
      usedBytes.addAndGet(-heldBytes);
      heldBytes = 0;
    }
  }
}
