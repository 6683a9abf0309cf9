package org.halvern.site.write;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.LoadOrder;
import org.halvern.ledger.MergeCalls;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergedPairs;
import org.halvern.ledger.wire.PairsAfter;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.site.proto.IdChange;
import org.halvern.site.proto.Merge;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.source.ChangedIds;
import org.halvern.site.source.LoadRequest;
import org.halvern.site.source.LoadedMerges;
import org.halvern.site.state.KeptMerges;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.Sources;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;
import org.jspecify.annotations.Nullable;

/** Sets the site's merged and renamed records against the ledger's withdrawals. */
public final class MergeKeeper {
  private final SiteLog log;
  private final SiteState state;
  private final WithdrawalKeeper withdrawals;
  private final MergeCalls ledger;

  /** What {@link #tidy} last acted on. */
  private Set<Merge> carriedOver = Set.of();

  private long carriedFor;

  /** The ledger finds changes of ids in its copy, so each new copy is carried over too. */
  private @Nullable Copied carriedWith;

  /** A ledger that was rebuilt may have lost its copy, and enrols the site anew. */
  private record Copied(Set<Merge> merges, Set<IdChange> idChanges, Enrolment by) {}

  private @Nullable Copied copied;

  /** Whether the ledger may have the links of a load that was dropped since. */
  private final AtomicBoolean hasListedStaged = new AtomicBoolean();

  /** A site that has some may have stopped just after it had undone its last merge. */
  private final Supplier<Boolean> beganWithoutResources =
      Suppliers.memoize(() -> !mayHaveResources());

  private volatile List<Merge> announcedParted = List.of();

  public MergeKeeper(
      SiteLog log, SiteState state, WithdrawalKeeper withdrawals, MergeCalls ledger) {
    this.log = log;
    this.state = state;
    this.withdrawals = withdrawals;
    this.ledger = ledger;
  }

  LoadedMerges of(LoadRequest request) {
    if (state.contents().isRecovering() && request.order().kind() == LoadOrder.Kind.RESOURCES) {
      // The ledger drops a lost merge that this load parts only if it has seen the site regain it.
      var _ = ledger.haveLinksCopied();
    }
    return new LoadedMerges(request, merges(), this::shownBesideHidden);
  }

  ChangedIds idsOf(LoadRequest request) {
    return new ChangedIds(request, state.contents().store(), idChanges(), this::shownBesideHidden);
  }

  /**
   * For a load that is staged. Any later withdrawal follows its links, even if the site is down.
   */
  void announce(SourceChange change, LoadedMerges merges, ChangedIds ids) {
    if (KeptMerges.linksRecords(change)) {
      requireCopy();
    }
    merges.requireNoneWithdrawnMeanwhile();
    ids.requireNoneWithdrawnMeanwhile(
        () -> log.siblings().cover(log.replica().applied(), Deadline.after(EventWriter.TIMEOUT)));
  }

  /**
   * Before a load is acknowledged. No later withdrawal then follows a merge that it has undone,
   * even if the site is down.
   */
  @SuppressWarnings("ReferenceEquality")
  void announcePartings(Mark load) {
    // This replica may have yet to apply the load.
    if (!merges().isEmpty()) {
      log.replica().await(load, EventWriter.TIMEOUT);
    }
    List<Merge> parted = state.contents().sources().merges().lastParted();
    if (!parted.isEmpty() && parted != announcedParted) {
      requireCopy();
      announcedParted = parted;
    }
  }

  private void requireCopy() {
    if (!ledger.haveLinksCopied()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "the ledger has restarted or was rebuilt, and cannot keep this site's links yet");
    }
  }

  private Set<ByteString> shownBesideHidden(List<Merge> merges) {
    List<MergedPair> pairs = pairsOf(merges.stream()).toList();
    if (pairs.isEmpty()) {
      return Set.of();
    }
    // While nobody is merely hidden, the ledger has nothing to compare.
    Withdrawals list = withdrawals.atLedger();
    return list.hidden() == list.id().erased() ? Set.of() : ledger.shownBesideHidden(pairs);
  }

  /** Answers {@link MergeCalls#LIST}. */
  public MergedPairs list(PairsAfter after) {
    if (!log.replica().isLeader()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica does not lead");
    }
    // Only an entry of its own shows that it still leads, and has applied every earlier one.
    log.apply(SiteLog.nothing());
    // In this order, a load that is adopted meanwhile is not missed.
    List<SourceChange> staged = state.contents().loads().linking();
    List<Merge> all = new ArrayList<>(merges());
    staged.forEach(change -> all.addAll(change.getMergesList()));
    hasListedStaged.compareAndSet(false, !staged.isEmpty());
    var renamed = new BitSet();
    if (after.getRecord().isEmpty()) {
      Stream.concat(staged.stream().map(SourceChange::getIdChange), idChanges().stream())
          .forEach(change -> renamed.or(BitSet.valueOf(change.getPatients().toByteArray())));
    }
    return MergedPairs.newBuilder()
        .addAllPairs(MergeCalls.pageOf(pairsOf(all.stream()), after))
        .setRenamed(ByteString.copyFrom(renamed.toByteArray()))
        .setMayHaveResources(after.getAsksForResources() && mayHaveResources())
        .build();
  }

  /** Rows that only older versions have count too. */
  private boolean mayHaveResources() {
    try (NewestRows rows = state.contents().store().newestRows()) {
      return rows.mayHave(patientsAmong(SourceRows.ofSources(name -> !name.isEmpty())));
    }
  }

  /** The events that FHIR's Patient resources give. */
  static SourceRows patientsAmong(SourceRows rows) {
    return rows.tagged(Declared.TABLE_TAG)
        .where(row -> "Patient".equals(row.tags().get(Declared.TABLE_TAG)));
  }

  /** Makes up for what withdrawals have missed, and renews the ledger's copy. For one thread. */
  public void tidy() {
    if (!log.replica().isLeader() || !log.replica().isServing()) {
      return;
    }
    Set<Merge> merges = merges();
    long hidden = state.contents().withdrawals().list().id().whoIsHidden();
    if (hidden != 0
        && (hidden != carriedFor
            || !merges.equals(carriedOver)
            || !Objects.equals(copied, carriedWith))) {
      List<MergedPair> sure =
          pairsOf(merges.stream().filter(merge -> !merge.getOverruled())).toList();
      if (!sure.isEmpty() || (copied != null && !copied.idChanges.isEmpty())) {
        ledger.carryWithdrawals(sure);
      }
      carriedWith = copied;
      carriedOver = merges;
    }
    carriedFor = hidden;
    renewCopy();
  }

  private void renewCopy() {
    var now = new Copied(merges(), idChanges(), state.contents().progress().enrolment());
    // After a new enrolment the site may be missing from answers until this is done.
    boolean isEnrolledAnew = copied == null || !copied.by.equals(now.by);
    if (!isEnrolledAnew && !state.contents().loads().linking().isEmpty()) {
      return;
    }
    boolean mayHaveDropped = hasListedStaged.getAndSet(false);
    boolean hasNeverLinked =
        copied == null
            && now.merges.isEmpty()
            && now.idChanges.isEmpty()
            && now.by.getLosses() == 0
            && beganWithoutResources.get();
    if (mayHaveDropped || !(hasNeverLinked || now.equals(copied))) {
      // This equals no state of an enrolled site, so a failure is tried again.
      copied = new Copied(Set.of(), Set.of(), Enrolment.getDefaultInstance());
      if (ledger.haveLinksCopied()) {
        copied = now;
      }
    }
  }

  /** Those that have changed {@code --ids}, or have taken the place of one that has. */
  public Set<String> sourcesWithChangedIds() {
    Sources sources = state.contents().sources();
    Set<String> changed = idChanges().stream().map(IdChange::getSource).collect(Collectors.toSet());
    Set<String> names = new TreeSet<>(changed);
    names.addAll(
        Maps.filterValues(
                sources.all(),
                source -> !Collections.disjoint(source.getFormerNamesList(), changed))
            .keySet());
    return names;
  }

  private Set<IdChange> idChanges() {
    return state.contents().sources().merges().idChanges();
  }

  private Set<Merge> merges() {
    return state.contents().sources().merges().all();
  }

  private static Stream<MergedPair> pairsOf(Stream<Merge> merges) {
    return merges
        .filter(merge -> !merge.getRecordKey().isEmpty() && !merge.getSurvivorKey().isEmpty())
        .map(
            merge ->
                MergedPair.newBuilder()
                    .setRecord(merge.getRecordKey())
                    .setSurvivor(merge.getSurvivorKey())
                    .setUnsure(merge.getOverruled())
                    .build());
  }
}
