package org.halvern.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.halvern.ledger.wire.ChangeWithdrawals;
import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.ReadWithdrawals;
import org.halvern.ledger.wire.Rebuild;
import org.halvern.ledger.wire.Report;
import org.halvern.ledger.wire.Version;
import org.halvern.ledger.wire.WithdrawalRanges;
import org.halvern.ledger.wire.WithdrawalsNow;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;
import org.halvern.model.WithdrawalKey;
import org.halvern.model.Withdrawals;
import org.halvern.model.WrappedKey;

/**
 * The ledger's list of withdrawals, and whether it can be trusted. Sites get it sealed with the
 * operator's key, and gateways plain. See journal/withdrawing-a-patient.md.
 */
final class WithdrawalTable {
  /** How many more sites must hand their lists in, since the last rebuild. */
  private static final byte[] AWAITED = KeySpace.HEAD.key("awaited lists of withdrawals");

  private static final byte[] CHANGES = KeySpace.HEAD.key("sites added or retired in doubt");
  private static final byte[] KEY = KeySpace.HEAD.key("key of withdrawals");
  private static final byte[] LAST_REBUILD = KeySpace.HEAD.key("last rebuild");

  private static final byte[] SKIPPED_BALLOTS = KeySpace.HEAD.key("skipped ballots");

  /** Both are far more than a forgotten history can have used. */
  private static final long BALLOT_JUMP = 1 << 20;

  private static final long BALLOTS_PER_MILLI = 1 << 10;

  private static final String PUT_SECRET_BACK =
      "Put the operator's secrets/cluster.secret on every ledger host, as \"halvern bundle\" does."
          + " If every copy is lost, see \"halvern rebuild-ledger --help\"";

  private static final int RECENT_LISTS = 128;
  private static final int REPLY_BYTES = 512 << 10;

  private record Name(boolean isSealed, long digest) {}

  private final Store store;
  private final KnownSites sites;
  private final Recovery recovery;

  /** For those who were told of a list just before it changed. No entry's result depends on it. */
  private final Cache<Name, Withdrawals> recent =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(RECENT_LISTS).softValues().build();

  private Withdrawals list = Withdrawals.NONE;
  private Withdrawals sealed = Withdrawals.NONE;

  WithdrawalTable(Store store, KnownSites sites, Recovery recovery) {
    this.store = store;
    this.sites = sites;
    this.recovery = recovery;
    store.scan(
        KeySpace.WITHDRAWALS.start(),
        KeySpace.WITHDRAWALS.end(),
        (_, entries) -> {
          Withdrawals range = Withdrawals.decode(ByteBuffer.wrap(entries));
          sealed = sealed.merge(range);
          list = list.merge(key().open(range));
          return true;
        });
  }

  Withdrawals.Id id() {
    return list.id();
  }

  boolean erases(byte[] name) {
    return list.erases(new String(name, UTF_8));
  }

  long sealedDigest() {
    return sealed.id().digest();
  }

  WithdrawalsNow now() {
    return WithdrawalsNow.newBuilder()
        .setDigest(id().digest())
        .setWhoIsHidden(id().whoIsHidden())
        .setErased(id().erased())
        .setHidden(list.hidden())
        .setBallot(list.ballot())
        .setEpoch(recovery.epoch())
        .setInDoubt(isInDoubt() && !recovery.isWaived())
        .build();
  }

  /** A forgotten undo must not beat the withdrawals that are made from now on. */
  void stopWaiting(long timeMillis) {
    recovery.waive();
    long highest = Math.max(list.ballot(), store.getLong(SKIPPED_BALLOTS));
    store.putLong(SKIPPED_BALLOTS, Math.max(highest + BALLOT_JUMP, timeMillis * BALLOTS_PER_MILLI));
  }

  /** Also once an admin has let the ledger go on, which makes it no surer. */
  boolean isInDoubt() {
    // A lost erasure that one site has carried out was never acknowledged, but its ballot was.
    return recovery.isUnwitnessed()
        || recovery.mayLackWithdrawals()
        || (recovery.hasLostEntries() && list.ballot() > 0)
        || (sites.all().stream().anyMatch(site -> site.unheard && !site.retired)
            && store.getLong(AWAITED) > 0);
  }

  /** With a list in doubt, anyone may have withdrawn, so no site may be asked. */
  Cut describe(Cut cut) {
    Cut.Builder described = cut.toBuilder().setWithdrawals(now());
    if (described.getWithdrawals().getInDoubt()) {
      List<String> all = cut.getVersionsList().stream().map(Version::getSite).toList();
      Set<String> absent = Sets.union(Set.copyOf(cut.getGoneSitesList()), recovery.awaitedSites());
      described
          .clearGoneSites()
          .addAllGoneSites(all)
          .addAllWithheldSites(all.stream().filter(site -> !absent.contains(site)).toList());
    }
    return described.build();
  }

  /** The offered key is the one that a ledger would have after losing its disks. */
  WithdrawalsNow takeBallot(ByteString offeredKey, boolean isPaired) {
    requireSure(recovery.epoch(), 0);
    byte[] key = keptKeyOr(offeredKey);
    if (!leadsTo(key, offeredKey) && !lastRebuild().getLostSecret()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "earlier withdrawals were made with another secret than the ledger's leader has. "
              + PUT_SECRET_BACK);
    }
    store.put(KEY, key);
    if (isPaired) {
      wrapKeyUnder(offeredKey);
    }
    long floor = isPaired ? Withdrawals.FIRST_PAIRED_BALLOT : 0;
    Withdrawals next = list.withBallotAbove(Math.max(floor, store.getLong(SKIPPED_BALLOTS)));
    merge(key().seal(next.beyond(list)), Withdrawals.MAX_PATIENTS);
    return now();
  }

  WithdrawalsNow change(ChangeWithdrawals change) {
    requireSure(change.getEpoch(), change.getBallot());
    merge(key().seal(new WithdrawalAct(change, list).entries()), Withdrawals.MAX_PATIENTS);
    return now();
  }

  private void requireSure(int epoch, long ballot) {
    recovery.requireNothingLost("no withdrawal changes", "changes withdrawals");
    if (now().getInDoubt() || epoch != recovery.epoch() || ballot > list.ballot()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "the ledger has restarted or was rebuilt meanwhile; make a new request");
    }
  }

  /**
   * How many sites were added or retired since the list was last sure. The half that vouches for
   * the list must be that of so many more sites, or one that knows could give way to one that does
   * not.
   */
  long changesInDoubt() {
    return isInDoubt() ? store.getLong(CHANGES) : 0;
  }

  void beforeChangeOfSites() {
    store.putLong(CHANGES, isInDoubt() ? changesInDoubt() + 1 : 0);
  }

  /** Before anything that may put the list in doubt. */
  void beforeBreak() {
    if (!isInDoubt() && store.getLong(CHANGES) > 0) {
      store.putLong(CHANGES, 0);
    }
  }

  void noteRebuild(Rebuild rebuild) {
    long unretired = sites.all().stream().filter(site -> !site.retired).count();
    store.putLong(AWAITED, Math.ceilDiv(unretired + store.getLong(CHANGES), 2));
    store.put(LAST_REBUILD, rebuild);
  }

  void noteMissedByRebuild(String site) {
    store.putLong(AWAITED, store.getLong(AWAITED) + 1);
    store.put(LAST_REBUILD, lastRebuild().toBuilder().addForgetfulSites(site).build());
  }

  private Rebuild lastRebuild() {
    return Objects.requireNonNullElse(
        store.get(LAST_REBUILD, Rebuild.parser()), Rebuild.getDefaultInstance());
  }

  /** A site with no patients may be new, or may have lost its disks. */
  void noteHeard(Site site, Report report) {
    if (site.patientCount > 0
        && !report.getMayHaveForgotten()
        && !lastRebuild().getForgetfulSitesList().contains(site.name)
        && store.getLong(AWAITED) > 0) {
      store.putLong(AWAITED, store.getLong(AWAITED) - 1);
    }
  }

  /**
   * Entries with the ledger's seal are welcome at any time. A site that is refused stays out of
   * snapshots, since its list is not the ledger's.
   */
  void takeFrom(Site site, ByteString entries, ByteString offeredKey, boolean readsBothKeys) {
    Withdrawals news = Withdrawals.decode(entries.asReadOnlyByteBuffer()).beyond(sealed);
    if (site.retired || news.id().digest() == 0) {
      return;
    }
    byte[] key = keptKeyOr(unwrapped(news, offeredKey));
    boolean isAsked = site.unheard || site.lossPending;
    if ((isAsked && lastRebuild().getLostSecret()) || new WithdrawalKey(key).hasSealed(news)) {
      store.put(KEY, key);
      // Acts that were never acknowledged may come on top of a full list.
      merge(news, 2 * Withdrawals.MAX_PATIENTS);
      if (readsBothKeys) {
        resealFrom(offeredKey, news);
        resealFrom(unwrapped(sealed, offeredKey), news);
      }
    } else if (isAsked || isInDoubt()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "site %s keeps withdrawals that were not made with the ledger's secret. %s"
              .formatted(site.name, PUT_SECRET_BACK));
    }
  }

  /** After a secret was lost, another ledger may have sealed with another key than this one. */
  private void resealFrom(ByteString otherKey, Withdrawals news) {
    if (!otherKey.isEmpty() && !otherKey.equals(ByteString.copyFrom(keptKeyOr(otherKey)))) {
      var other = new WithdrawalKey(otherKey.toByteArray());
      merge(key().seal(other.open(other.sealedAmong(news))), Integer.MAX_VALUE);
    }
  }

  /** A site that comes into snapshots, or back, must first have the very same list. */
  void requireSameAt(Site site, Report report) {
    if ((site.unheard || site.lossPending || site.joining)
        && report.getWithdrawals() != sealedDigest()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "site " + site.name + " is still comparing its withdrawals with the ledger's");
    }
  }

  WithdrawalRanges read(ReadWithdrawals read) {
    Withdrawals newest = read.getSealed() ? sealed : list;
    Withdrawals wanted =
        read.getDigest() == newest.id().digest()
            ? newest
            : recent.getIfPresent(new Name(read.getSealed(), read.getDigest()));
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

  /**
   * After the secret was lost, it lets a ledger that has only the new one read the sites' lists.
   */
  void wrapKeyUnder(ByteString offeredKey) {
    byte[] key = store.get(KEY);
    if (key != null
        && lastRebuild().getLostSecret()
        && !offeredKey.isEmpty()
        && !leadsTo(key, offeredKey)) {
      merge(WrappedKey.entriesOf(key, offeredKey.toByteArray()), Integer.MAX_VALUE);
    }
  }

  private boolean leadsTo(byte[] key, ByteString offered) {
    ByteString wanted = ByteString.copyFrom(key);
    return offered.equals(wanted) || unwrapped(sealed, offered).equals(wanted);
  }

  /** The offered key itself, unless the entries hold another for it. */
  private static ByteString unwrapped(Withdrawals entries, ByteString offered) {
    return offered.isEmpty()
        ? offered
        : WrappedKey.in(entries, offered.toByteArray()).map(ByteString::copyFrom).orElse(offered);
  }

  private byte[] keptKeyOr(ByteString offered) {
    byte[] key = Objects.requireNonNullElse(store.get(KEY), offered.toByteArray());
    if (key.length == 0) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "the ledger's leader has no secret for withdrawals. " + PUT_SECRET_BACK);
    }
    return key;
  }

  private WithdrawalKey key() {
    return new WithdrawalKey(keptKeyOr(ByteString.EMPTY));
  }

  private void merge(Withdrawals moreSealed, int mostPatients) {
    Withdrawals next = list.merge(key().open(moreSealed));
    if (next.size() > Math.max(list.size(), mostPatients)) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "a network keeps the withdrawals of at most %d patients; nothing was changed"
              .formatted(Withdrawals.MAX_PATIENTS));
    }
    recent.put(new Name(false, id().digest()), list);
    list = next;
    keep(sealed.merge(moreSealed));
  }

  private void keep(Withdrawals next) {
    List<Long> before = sealed.digests();
    List<Long> after = next.digests();
    for (int range = 0; range < Ranges.COUNT; range++) {
      if (!before.get(range).equals(after.get(range))) {
        store.put(KeySpace.WITHDRAWALS.key(range), next.encode(range));
      }
    }
    recent.put(new Name(true, sealedDigest()), sealed);
    sealed = next;
  }
}
