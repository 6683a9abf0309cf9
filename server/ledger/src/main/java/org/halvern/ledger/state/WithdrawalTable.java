package org.halvern.ledger.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.halvern.ledger.wire.ChangeWithdrawals;
import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.ReadWithdrawals;
import org.halvern.ledger.wire.Report;
import org.halvern.ledger.wire.Version;
import org.halvern.ledger.wire.WithdrawalRanges;
import org.halvern.ledger.wire.WithdrawalsNow;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;

/**
 * The ledger's list of withdrawals, and whether it can be trusted. See
 * journal/withdrawing-a-patient.md.
 */
final class WithdrawalTable {
  /** How many more sites must hand their lists in, since the last rebuild. */
  private static final byte[] AWAITED = KeySpace.HEAD.key("awaited lists of withdrawals");

  private static final int RECENT_LISTS = 64;
  private static final int REPLY_BYTES = 512 << 10;

  private final Store store;
  private final KnownSites sites;
  private final Recovery recovery;

  /** For those who were told of a list just before it changed. No entry's result depends on it. */
  private final Cache<Long, Withdrawals> recent =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(RECENT_LISTS).softValues().build();

  private Withdrawals list = Withdrawals.NONE;

  WithdrawalTable(Store store, KnownSites sites, Recovery recovery) {
    this.store = store;
    this.sites = sites;
    this.recovery = recovery;
    store.scan(
        KeySpace.WITHDRAWALS.start(),
        KeySpace.WITHDRAWALS.end(),
        (_, entries) -> {
          list = list.merge(Withdrawals.decode(ByteBuffer.wrap(entries)));
          return true;
        });
  }

  Withdrawals.Id id() {
    return list.id();
  }

  WithdrawalsNow now() {
    return WithdrawalsNow.newBuilder()
        .setDigest(id().digest())
        .setWhoIsHidden(id().whoIsHidden())
        .setErased(id().erased())
        .setHidden(list.hidden())
        .setBallot(list.ballot())
        .setEpoch(recovery.epoch())
        .setInDoubt(isInDoubt())
        .build();
  }

  private boolean isInDoubt() {
    // A lost erasure that one site has carried out was never acknowledged, but its ballot was.
    return recovery.isUnwitnessed()
        || (recovery.hasLostEntries() && list.ballot() > 0)
        || (sites.all().stream().anyMatch(site -> site.unheard && !site.retired)
            && store.getLong(AWAITED) > 0);
  }

  /** With a list in doubt, anyone may have withdrawn, so no site may be asked. */
  Cut describe(Cut cut) {
    Cut.Builder described = cut.toBuilder().setWithdrawals(now());
    if (described.getWithdrawals().getInDoubt()) {
      described
          .clearGoneSites()
          .addAllGoneSites(cut.getVersionsList().stream().map(Version::getSite).toList());
    }
    return described.build();
  }

  WithdrawalsNow takeBallot() {
    requireSure(recovery.epoch());
    moveTo(list.withNextBallot());
    return now();
  }

  WithdrawalsNow change(ChangeWithdrawals change) {
    requireSure(change.getEpoch());
    Withdrawals.Order order = Withdrawals.Order.valueOf(change.getOrder());
    Withdrawals act =
        Withdrawals.of(change.getKeys().asReadOnlyByteBuffer(), order, change.getBallot());
    if (order == Withdrawals.Order.UNDO && list.erasedAmong(act) > 0) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "an erasure cannot be undone, and %d of these patients had one; nothing was changed"
              .formatted(list.erasedAmong(act)));
    }
    merge(act, Withdrawals.MAX_PATIENTS);
    return now();
  }

  private void requireSure(int epoch) {
    recovery.requireNothingLost("no withdrawal changes", "changes withdrawals");
    if (isInDoubt() || epoch != recovery.epoch()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "the ledger has restarted or was rebuilt meanwhile; make a new request");
    }
  }

  void noteRebuild() {
    store.putLong(
        AWAITED, Math.ceilDiv(sites.all().stream().filter(site -> !site.retired).count(), 2));
  }

  /** A site with no patients may be new, or may have lost its disks. */
  void noteHeard(Site site) {
    if (site.patientCount > 0 && store.getLong(AWAITED) > 0) {
      store.putLong(AWAITED, store.getLong(AWAITED) - 1);
    }
  }

  /** Only an admin's act lets a site add to the list, or it could erase other sites' patients. */
  void takeFrom(Site site, ByteString entries) {
    if ((site.unheard || site.lossPending) && !site.retired) {
      // Acts that were never acknowledged may come on top of a full list.
      merge(Withdrawals.decode(entries.asReadOnlyByteBuffer()), 2 * Withdrawals.MAX_PATIENTS);
    }
  }

  /** A site that comes into snapshots, or back, must first have the very same list. */
  void requireSameAt(Site site, Report report) {
    if ((site.unheard || site.lossPending || site.joining)
        && report.getWithdrawals() != id().digest()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "site " + site.name + " is still comparing its withdrawals with the ledger's");
    }
  }

  WithdrawalRanges read(ReadWithdrawals read) {
    Withdrawals wanted =
        read.getDigest() == id().digest() ? list : recent.getIfPresent(read.getDigest());
    if (wanted == null || read.getKnownDigestsCount() != Ranges.COUNT) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "withdrawals have just changed; ask again");
    }
    WithdrawalRanges.Builder reply = WithdrawalRanges.newBuilder();
    List<Long> digests = wanted.digests();
    for (int range = 0; range < Ranges.COUNT && reply.getEntries().size() < REPLY_BYTES; range++) {
      if (digests.get(range) != read.getKnownDigests(range)) {
        reply
            .addRanges(range)
            .setEntries(reply.getEntries().concat(ByteString.copyFrom(wanted.encode(range))));
      }
    }
    return reply.build();
  }

  private void merge(Withdrawals more, int mostPatients) {
    Withdrawals next = list.merge(more);
    if (next.size() > Math.max(list.size(), mostPatients)) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "a network keeps the withdrawals of at most %d patients; nothing was changed"
              .formatted(Withdrawals.MAX_PATIENTS));
    }
    moveTo(next);
  }

  private void moveTo(Withdrawals next) {
    List<Long> before = list.digests();
    List<Long> after = next.digests();
    for (int range = 0; range < Ranges.COUNT; range++) {
      if (!before.get(range).equals(after.get(range))) {
        store.put(KeySpace.WITHDRAWALS.key(range), next.encode(range));
      }
    }
    recent.put(id().digest(), list);
    list = next;
  }
}
