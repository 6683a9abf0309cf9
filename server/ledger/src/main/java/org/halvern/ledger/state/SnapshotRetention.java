package org.halvern.ledger.state;

import com.google.common.primitives.Longs;
import org.halvern.ledger.wire.Tick;

/**
 * Expires snapshots by the ledger's age, which is the sum of intervals that leaders measured on
 * their monotonic clocks. It never runs ahead of real time, whatever happens to a wall clock, and
 * it stands still while the ledger is down. So snapshots may be kept too long but never too
 * briefly.
 */
final class SnapshotRetention {
  private static final byte[] AGE = KeySpace.HEAD.key("age millis");
  private static final byte[] OLDEST_AGE = KeySpace.HEAD.key("oldest age millis");

  private static final byte[] HELD_FROM = KeySpace.HEAD.key("expiry held from age millis");

  /** Expiry on ticks moves in steps this long at most, so that deleted ranges stay few. */
  private static final long STEP_MILLIS = 3_600_000;

  private final Store store;
  private final SnapshotChain chain;

  SnapshotRetention(Store store, SnapshotChain chain) {
    this.store = store;
    this.chain = chain;
  }

  long ageMillis() {
    return store.getLong(AGE);
  }

  /** Lets every snapshot last as if it were new, so that lost pins can be made again. */
  void hold() {
    store.putLong(HELD_FROM, ageMillis() + 1);
  }

  /** A tick from another age is a duplicate, or measures time that another leader has counted. */
  void tick(Tick tick) {
    if (tick.getFromAgeMillis() != ageMillis() || tick.getElapsedMillis() <= 0) {
      return;
    }
    long age = tick.getFromAgeMillis() + tick.getElapsedMillis();
    store.putLong(AGE, age);
    store.putLong(KeySpace.AGES.key(age), chain.newestSequence());
    long overdueMillis = age - tick.getRetentionMillis() - store.getLong(OLDEST_AGE);
    long heldFrom = store.getLong(HELD_FROM);
    boolean held = heldFrom > 0 && age - heldFrom < tick.getRetentionMillis();
    if (!held && overdueMillis >= Math.min(STEP_MILLIS, tick.getRetentionMillis())) {
      expire(tick.getRetentionMillis(), chain.newestSequence());
    }
  }

  /**
   * Expires the snapshots that stopped being the newest at least this long ago, and counts them.
   *
   * @param firstSpared the sequence from which snapshots stay, however old
   */
  long expire(long olderThanMillis, long firstSpared) {
    long limit = ageMillis() - olderThanMillis;
    long[] newestThen = {olderThanMillis == 0 ? chain.newestSequence() : 0};
    if (limit > store.getLong(OLDEST_AGE)) {
      store.scan(
          KeySpace.AGES.start(),
          KeySpace.AGES.key(limit + 1),
          (age, sequence) -> {
            newestThen[0] = Math.max(newestThen[0], Longs.fromByteArray(sequence));
            return true;
          });
      store.deleteRange(KeySpace.AGES.start(), KeySpace.AGES.key(limit + 1));
      store.putLong(OLDEST_AGE, limit);
    }
    long firstKept = Math.min(newestThen[0], firstSpared);
    long expired = chain.expireBefore(firstKept);
    if (expired > 0) {
      store.reclaim(KeySpace.SNAPSHOTS.start(), KeySpace.SNAPSHOTS.key(firstKept));
    }
    return expired;
  }
}
