package org.halvern.site.query;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.halvern.match.site.SiteMatcher;
import org.halvern.node.Deadline;
import org.halvern.node.work.MemoryBudget;
import org.halvern.site.state.StoreCache;

/**
 * Charges each large plan once, for as long as any call is working on it. The caches then keep the
 * plan and its filters for the next round. Such leftovers refuse no request, but stay only while
 * the budget has room for them (journal/bugs/wide-list-stalls-replica.md).
 */
final class PlansInUse {
  /** A smaller one is covered by what each call is charged. */
  private static final long LARGE_BYTES = 1 << 20;

  private static final class Use {
    final MemoryBudget.Account memory;
    int calls;

    Use(MemoryBudget.Account memory) {
      this.memory = memory;
    }
  }

  private record Leftover(long bytes, Deadline expiry) {}

  private final MemoryBudget budget;
  private final Consumer<Set<String>> forget;
  private final StoreCache reads;
  private final Map<String, Use> uses = new HashMap<>();
  private final Map<String, Leftover> leftovers = new HashMap<>();
  private final ReentrantLock makingRoom = new ReentrantLock();

  /**
   * @param forget drops the plans with these digests from their cache
   */
  PlansInUse(MemoryBudget budget, Consumer<Set<String>> forget, StoreCache reads) {
    this.budget = budget;
    this.forget = forget;
    this.reads = reads;
  }

  <T> T holding(String digest, long heapBytes, Supplier<T> work) {
    if (heapBytes < LARGE_BYTES) {
      return work.get();
    }
    Use use = enter(digest, heapBytes);
    try {
      makeRoom();
      return work.get();
    } finally {
      leave(digest, use);
    }
  }

  synchronized boolean hasLeftovers() {
    return !leftovers.isEmpty();
  }

  /** Fits the caches into what large work leaves. Writes and loads grow, so call it often. */
  void makeRoom() {
    if (!makingRoom.tryLock()) {
      return;
    }
    try {
      long spareBytes = budget.spareLargeBytes();
      Set<String> inTheWay = takeLeftoversBeyond(spareBytes);
      if (!inTheWay.isEmpty()) {
        forget.accept(inTheWay);
        // Its filters are shared between plans, and do not say whose they are.
        reads.clearCache();
      }
      reads.limitCacheTo(spareBytes - leftoverBytes());
    } finally {
      makingRoom.unlock();
    }
  }

  /** All of them, unless they fit. */
  private synchronized Set<String> takeLeftoversBeyond(long spareBytes) {
    leftovers.values().removeIf(leftover -> leftover.expiry.passed());
    if (leftoverBytes() <= spareBytes) {
      return Set.of();
    }
    Set<String> all = Set.copyOf(leftovers.keySet());
    leftovers.clear();
    return all;
  }

  private synchronized long leftoverBytes() {
    return leftovers.values().stream().mapToLong(Leftover::bytes).sum();
  }

  private synchronized Use enter(String digest, long heapBytes) {
    Use use = uses.get(digest);
    if (use == null) {
      use = new Use(budget.open());
      use.memory.growTowards(heapBytes);
      uses.put(digest, use);
      leftovers.remove(digest);
    }
    use.calls++;
    return use;
  }

  private synchronized void leave(String digest, Use use) {
    if (--use.calls == 0) {
      uses.remove(digest);
      leftovers.put(
          digest, new Leftover(use.memory.heldBytes(), Deadline.after(SiteMatcher.PLAN_KEPT_FOR)));
      use.memory.close();
    }
  }
}
