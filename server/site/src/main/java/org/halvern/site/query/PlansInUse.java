package org.halvern.site.query;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.halvern.node.work.MemoryBudget;

/** Charges each large plan once, for as long as any call is working on it. */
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

  private final MemoryBudget budget;
  private final Map<String, Use> uses = new HashMap<>();

  PlansInUse(MemoryBudget budget) {
    this.budget = budget;
  }

  <T> T holding(String digest, long heapBytes, Supplier<T> work) {
    if (heapBytes < LARGE_BYTES) {
      return work.get();
    }
    Use use = enter(digest, heapBytes);
    try {
      return work.get();
    } finally {
      leave(digest, use);
    }
  }

  private synchronized Use enter(String digest, long heapBytes) {
    Use use = uses.get(digest);
    if (use == null) {
      use = new Use(budget.open());
      use.memory.growTowards(heapBytes);
      uses.put(digest, use);
    }
    use.calls++;
    return use;
  }

  private synchronized void leave(String digest, Use use) {
    if (--use.calls == 0) {
      uses.remove(digest);
      use.memory.close();
    }
  }
}
