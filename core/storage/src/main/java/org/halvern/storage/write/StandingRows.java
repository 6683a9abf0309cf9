package org.halvern.storage.write;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Kills;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.Stamps;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.state.Visibility;
import org.jspecify.annotations.Nullable;

/**
 * Says which rows of a state still stand: those that are neither withdrawn nor killed for good.
 * Only these may decide a write, since compaction drops the others at its own pace. For one thread.
 */
public final class StandingRows {
  private final StoreState state;
  private final Visibility newest;
  private final Map<RowSource, Kills> killsBySource = new HashMap<>();
  private final LongConsumer testKill = this::test;
  private LongPredicate wanted = _ -> false;
  private final LongPredicate settled = this::isSettled;
  private final LongPredicate waits;
  private boolean found;

  public StandingRows(StoreState state) {
    this.state = state;
    waits = state.waiting()::contains;
    newest = new Visibility(Long.MAX_VALUE, state.waiting(), state.withdrawn());
  }

  public boolean stands(RowSource source, int row) {
    return !(source instanceof Segment segment
            && hasOnlyFinalKills(segment)
            && segment.foldedKills.isKilled(row))
        && !state.withdrawn().contains(source.born(row))
        && !hasKill(source, row, settled);
  }

  /** Passes on an id's rows that stand, at a cost that hardly grows with its dead revisions. */
  public void find(RowSource source, int rows, EventId id, IntConsumer action) {
    IntPredicate stands = row -> row < rows && stands(source, row);
    if (source instanceof Segment segment) {
      Segment.find(segment.idIndex, segment.ids, id, entriesThatMayStand(segment), stands, action);
    } else {
      source.find(id, stands, action);
    }
  }

  /** Of a segment's index of ids. Null if any may. */
  public @Nullable Supplier<long[]> entriesThatMayStand(Segment segment) {
    return hasOnlyFinalKills(segment) ? segment.unkilledEntries : null;
  }

  /** It has folded kills, and none is that of a waiting or withdrawn part, so one bit tells. */
  private boolean hasOnlyFinalKills(Segment segment) {
    return segment.hasFoldedKills && newest.seesAllFoldedKillsOf(segment);
  }

  /** Whether the row stands, and is no part of a correction that still waits. */
  public boolean isStored(RowSource source, int row) {
    return stands(source, row) && !state.waiting().contains(source.born(row));
  }

  /** Whether a part that still waits has made the row, or would replace it. */
  public boolean hangsOnAPart(RowSource source, int row) {
    return !state.waiting().equals(Stamps.NONE)
        && (waits.test(source.born(row)) || hasKill(source, row, waits));
  }

  /**
   * Whether the row was removed at a stamp, and no replica can have dropped it yet. A row that a
   * purge took, that was never live, or whose part was withdrawn is on some replicas only.
   */
  public boolean isKeptSince(long stamp, RowSource source, int row) {
    long born = source.born(row);
    long lastForgotten = Math.max(state.horizon(), born);
    return hasKill(source, row, kill -> kill == stamp)
        && !state.withdrawn().contains(born)
        && !hasKill(source, row, kill -> kill <= lastForgotten && isSettled(kill));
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
