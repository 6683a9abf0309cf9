package org.halvern.storage.write;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.halvern.storage.segment.FoldedKills;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Kills;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreState;

/**
 * Says which rows of a state still stand: those that are neither withdrawn nor killed for good.
 * Only these may decide a write, since compaction drops the others at its own pace. For one thread.
 */
public final class StandingRows {
  private final StoreState state;
  private final Map<RowSource, Kills> killsBySource = new HashMap<>();
  private final LongConsumer testKill = this::test;
  private LongPredicate wanted = _ -> false;
  private final LongPredicate settled = this::isSettled;
  private boolean found;

  public StandingRows(StoreState state) {
    this.state = state;
  }

  public boolean stands(RowSource source, int row) {
    return !(source instanceof Segment segment && isLongDead(segment.foldedKills, row))
        && !state.withdrawn().contains(source.born(row))
        && !hasKill(source, row, settled);
  }

  /** One bit tells, unless a kill of the segment may be that of a waiting or withdrawn part. */
  private boolean isLongDead(FoldedKills kills, int row) {
    return kills.oldest <= kills.newest
        && kills.isKilled(row)
        && state.waiting().countUpTo(kills.newest) == state.waiting().countUpTo(kills.oldest - 1)
        && state.withdrawn().countUpTo(kills.newest)
            == state.withdrawn().countUpTo(kills.oldest - 1);
  }

  /** Whether the row stands, and is no part of a correction that still waits. */
  public boolean isStored(RowSource source, int row) {
    return stands(source, row) && !state.waiting().contains(source.born(row));
  }

  public boolean hasKill(RowSource source, int row, LongPredicate ofStamp) {
    if (killsBySource.isEmpty()) {
      state.layers().forEach(layer -> killsBySource.put(layer.source(), layer.kills()));
    }
    wanted = ofStamp;
    found = false;
    Objects.requireNonNull(killsBySource.get(source)).forEachOf(row, testKill);
    if (source instanceof Segment segment) {
      segment.foldedKills.stamps.forEachOf(row, testKill);
    }
    return found;
  }

  public boolean isSettled(long stamp) {
    return !state.waiting().contains(stamp) && !state.withdrawn().contains(stamp);
  }

  private void test(long kill) {
    found |= wanted.test(kill);
  }
}
