package org.halvern.site;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.halvern.node.Deadline;
import org.halvern.replication.Replica;
import org.halvern.site.state.SiteState;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.StoreStats;

/** Every replica's chores for its own files. */
final class StoreUpkeep {
  private static final Duration CHECKPOINT_SPACING = Duration.ofSeconds(5);

  /** Changes smaller than this are left to the checkpoints that the log's growth brings. */
  private static final long NOTABLE_BYTES = 1 << 20;

  private final Replica replica;
  private final SiteState state;
  private final Duration scrubInterval;
  private Deadline nextScrub;
  private Deadline nextCheckpoint = Deadline.after(CHECKPOINT_SPACING);
  private long checkpointedBytes;
  private int checkpointedSegments;

  StoreUpkeep(Replica replica, SiteState state, Duration scrubInterval) {
    this.replica = replica;
    this.state = state;
    this.scrubInterval = scrubInterval;
    // Replicas that start together should not all read their disks together.
    long extraNanos = ThreadLocalRandom.current().nextLong(scrubInterval.toNanos());
    this.nextScrub = Deadline.after(scrubInterval.plusNanos(extraNanos));
  }

  /** Does whatever is due. For one thread. */
  void tidy() {
    try {
      if (replica.isServing()) {
        doWhatIsDue();
      }
    } catch (CorruptStoreException e) {
      // From the scrub, or from any call once a compaction has met the damage.
      replica.reportDamage(String.valueOf(e.getMessage()));
    }
  }

  private void doWhatIsDue() {
    if (nextCheckpoint.passed()) {
      nextCheckpoint = Deadline.after(CHECKPOINT_SPACING);
      checkpointIfFilesChanged();
    }
    if (nextScrub.passed()) {
      nextScrub = Deadline.after(scrubInterval);
      state.contents().store().verify();
    }
  }

  /**
   * The last checkpoint and the log hold on to loaded files and to those that compaction replaced.
   * A new checkpoint frees them, and spares a restart from preparing the loads again.
   */
  private void checkpointIfFilesChanged() {
    StoreStats stats = state.contents().store().stats();
    if (Math.abs(stats.diskBytes() - checkpointedBytes) >= NOTABLE_BYTES
        || (stats.segments() < checkpointedSegments && !stats.compacting())) {
      checkpointedBytes = stats.diskBytes();
      checkpointedSegments = stats.segments();
      replica.requestCheckpoint();
    }
  }
}
