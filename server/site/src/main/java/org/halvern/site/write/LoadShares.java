package org.halvern.site.write;

import java.time.Duration;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.MemoryBudget;

/**
 * Divides the heap for large work among loads. A load keeps what it holds while it waits for more,
 * so, as in the banker's algorithm, the others always leave room for the largest to finish. It may
 * have half. A quarter is kept for writes and queries, which cannot wait for as long as a load
 * takes, and those that need more go first when the largest ends.
 */
final class LoadShares {
  private final MemoryBudget budget;
  private final long mostBytes;
  private final Set<Share> open = new HashSet<>();
  private final Duration pause;
  private int freeTurns;
  private Deadline othersGoFirst = Deadline.now();

  /**
   * @param mostBytes the most that one load holds
   * @param turns how many loads may {@link Share#takeTurn take a turn} at once
   * @param pause how long the largest load's room is left to requests that were refused
   */
  LoadShares(MemoryBudget budget, long mostBytes, int turns, Duration pause) {
    this.pause = pause;
    this.budget = budget;
    this.mostBytes = mostBytes;
    this.freeTurns = turns;
  }

  /** What one load holds. A step that is refused changes nothing, and may be tried again. */
  final class Share implements AutoCloseable {
    private final MemoryBudget.Account memory = budget.open();
    private boolean hasTurn;

    void growTowards(long bytes) {
      synchronized (LoadShares.this) {
        long room = budget.usualLargeLimit();
        long most = Math.min(mostBytes, room / 2);
        long wanted = Math.min(bytes, most);
        long held = memory.heldBytes();
        if (hasTurn || wanted <= held) {
          return;
        }
        LongSummaryStatistics others = otherLarge();
        long all = others.getSum() + wanted;
        if (budget.isLarge(wanted) && all > room / 4 && !othersGoFirst.passed()) {
          throw shortage("other large requests");
        } else if (held >= others.getMax()) {
          // New patients may have shrunk the room since the others got theirs.
          wanted = Math.min(wanted, room - others.getSum());
        } else if (budget.isLarge(wanted)
            && all - Math.max(others.getMax(), wanted) > room / 4 * 3 - most) {
          throw shortage("other large loads");
        }
        hold(wanted);
      }
    }

    private LongSummaryStatistics otherLarge() {
      return open.stream()
          .filter(other -> other != this)
          .mapToLong(other -> other.memory.heldBytes())
          .filter(budget::isLarge)
          .summaryStatistics();
    }

    /**
     * For what may pass the most that a load usually holds. Others leave no room for that, so its
     * refusal must not be waited out.
     */
    void growTo(long bytes) {
      synchronized (LoadShares.this) {
        long room = budget.usualLargeLimit();
        if (bytes > room) {
          throw new Refusal(
              Refusal.Kind.TOO_LARGE,
              ("comparing this load's visits, deaths and corrections with the site's would take more"
                      + " than %d MiB of this replica's heap; give its replicas a larger heap in"
                      + " cluster.yaml")
                  .formatted(room >> 20));
        }
        hold(bytes);
      }
    }

    private void hold(long bytes) {
      if (bytes > memory.heldBytes()) {
        memory.charge(bytes - memory.heldBytes());
        open.add(this);
      }
    }

    /** It comes with all the memory that a load can need, so that its holder never waits. */
    void takeTurn() {
      synchronized (LoadShares.this) {
        if (freeTurns == 0) {
          throw shortage("other loads with many distinct tags");
        }
        growTowards(mostBytes);
        freeTurns--;
        hasTurn = true;
      }
    }

    @Override
    public void close() {
      synchronized (LoadShares.this) {
        long held = memory.heldBytes();
        if (budget.isAwaited() && budget.isLarge(held) && held >= otherLarge().getMax()) {
          othersGoFirst = Deadline.after(pause);
        }
        memory.close();
        open.remove(this);
        freeTurns += hasTurn ? 1 : 0;
        hasTurn = false;
      }
    }
  }

  private static Refusal shortage(String holders) {
    return new Refusal(ErrorCode.SHORT_OF_MEMORY, holders + " fill this replica's heap; try again");
  }
}
