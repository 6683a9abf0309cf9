package org.halvern.site;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.halvern.node.Deadline;
import org.halvern.replication.Replica;
import org.halvern.site.state.Contents;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.StoreFaults;
import org.halvern.storage.CorruptStoreException;

/** A replica's regular checks and clean-up of its own files. */
final class StoreUpkeep {
  private static final Duration CHECKPOINT_SPACING = Duration.ofSeconds(5);

  /** Less waste than both of these is left to the checkpoints that the log's growth brings. */
  private static final long NOTABLE_BYTES = 256 << 10;

  private static final double NOTABLE_SHARE = 0.02;

  private final Replica replica;
  private final SiteState state;
  private final Duration scrubInterval;
  private Deadline nextScrub;
  private Deadline nextCheckpoint = Deadline.after(CHECKPOINT_SPACING);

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
      StoreFaults.report(e, replica);
    }
  }

  private void doWhatIsDue() {
    state.contents().endReplay();
    if (state.contents().takeWishForCheckpoint()) {
      replica.requestCheckpoint();
    }
    if (nextCheckpoint.passed()) {
      nextCheckpoint = Deadline.after(CHECKPOINT_SPACING);
      checkpointIfOutdated();
    }
    if (nextScrub.passed()) {
      nextScrub = Deadline.after(scrubInterval);
      state.contents().store().verify();
    }
  }

  /**
   * A checkpoint holds on to the segments that compaction replaces, and a restart from it prepares
   * its staged loads again. A new one ends both.
   */
  private void checkpointIfOutdated() {
    Contents contents = state.contents();
    double notableBytes =
        Math.max(NOTABLE_BYTES, NOTABLE_SHARE * contents.store().stats().diskBytes());
    if (contents.loads().size() == 0 && contents.outdatedCheckpointBytes() >= notableBytes) {
      replica.requestCheckpoint();
    }
  }
}
