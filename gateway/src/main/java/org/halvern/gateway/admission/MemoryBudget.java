package org.halvern.gateway.admission;

import java.util.concurrent.atomic.AtomicLong;
import org.halvern.model.Refusal;

/** A number of heap bytes that requests draw on. One that would overdraw it is refused. */
public final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public Account open() {
    return new Account();
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  /** Whether more than half is in use, so that new work had better wait. */
  boolean isTight() {
    return usedBytes.get() > limitBytes / 2;
  }

  /** What one request holds, all of which closing gives back. */
  public final class Account implements AutoCloseable {
    private long heldBytes;
    private boolean closed;

    private Account() {}

    /**
     * Call it before allocating, or at the latest before keeping what has arrived.
     *
     * @throws Refusal if the budget cannot cover it
     */
    public synchronized void charge(long bytes) {
      if (closed) {
        return;
      }
      if (usedBytes.addAndGet(bytes) > limitBytes) {
        usedBytes.addAndGet(-bytes);
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE,
            heldBytes + bytes > limitBytes
                ? "this query needs more than the %d MiB that the gateway has for queries; narrow it, or give the gateway a larger heap"
                    .formatted(limitBytes >> 20)
                : "the gateway is short of memory; try again shortly");
      }
      heldBytes += bytes;
    }

    @Override
    public synchronized void close() {
      usedBytes.addAndGet(-heldBytes);
      heldBytes = 0;
      closed = true;
    }
  }
}
