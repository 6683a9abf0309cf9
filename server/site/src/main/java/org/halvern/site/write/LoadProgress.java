package org.halvern.site.write;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.halvern.site.source.Difference;

/** How far this replica is with the loads that it has been sent. Thread-safe. */
public final class LoadProgress {
  private final Map<Long, Steps> byChange = new ConcurrentHashMap<>();

  /** An event takes a step when it is read, and one when it is stored. 0 for an unknown load. */
  public long stepsOf(long change) {
    Steps steps = byChange.get(change);
    return steps == null ? 0 : steps.count.sum();
  }

  Steps begin(long change) {
    var steps = new Steps(change);
    byChange.put(change, steps);
    return steps;
  }

  /** Those of one load, until it is closed. */
  final class Steps implements AutoCloseable {
    private final LongAdder count = new LongAdder();
    private final long change;

    private Steps(long change) {
      this.change = change;
    }

    Difference.Events counting(Difference.Events events) {
      return () -> {
        count.increment();
        return events.next();
      };
    }

    @Override
    public void close() {
      byChange.remove(change, this);
    }
  }
}
