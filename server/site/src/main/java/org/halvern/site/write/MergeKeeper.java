package org.halvern.site.write;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.ledger.MergeCalls;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergedPairs;
import org.halvern.ledger.wire.PairsAfter;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.Merge;
import org.halvern.site.source.LoadRequest;
import org.halvern.site.source.LoadedMerges;
import org.halvern.site.state.SiteState;

/** Sets the site's merged records against the ledger's withdrawals. */
public final class MergeKeeper {
  private static final Comparator<ByteString> BY_KEY =
      ByteString.unsignedLexicographicalComparator();

  private final SiteLog log;
  private final SiteState state;
  private final WithdrawalKeeper withdrawals;
  private final MergeCalls ledger;

  /** What {@link #tidy} last acted on. */
  private Set<Merge> carriedOver = Set.of();

  private long carriedFor;

  public MergeKeeper(
      SiteLog log, SiteState state, WithdrawalKeeper withdrawals, MergeCalls ledger) {
    this.log = log;
    this.state = state;
    this.withdrawals = withdrawals;
    this.ledger = ledger;
  }

  LoadedMerges of(LoadRequest request) {
    return new LoadedMerges(request, merges(), this::shownBesideHidden);
  }

  private Set<ByteString> shownBesideHidden(List<Merge> merges) {
    List<MergedPair> pairs = pairsOf(merges.stream()).toList();
    if (pairs.isEmpty()) {
      return Set.of();
    }
    // A ledger of release 0.4 cannot compare, so it is not asked without need.
    Withdrawals list = withdrawals.atLedger();
    return list.hidden() == list.id().erased() ? Set.of() : ledger.shownBesideHidden(pairs);
  }

  /** Answers {@link MergeCalls#LIST}. */
  public MergedPairs list(PairsAfter after) {
    if (!log.replica().isLeader()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica does not lead");
    }
    if (log.replica().hasSwitched()) {
      // Only an entry of its own shows that it still leads, and has applied every earlier one.
      log.apply(SiteLog.nothing());
    }
    // In this order, a load that is adopted meanwhile is not missed.
    List<Merge> all = new ArrayList<>(state.contents().loads().merges());
    all.addAll(merges());
    List<MergedPair> rest =
        pairsOf(all.stream())
            .filter(pair -> BY_KEY.compare(pair.getRecord(), after.getRecord()) > 0)
            .sorted(Comparator.comparing(MergedPair::getRecord, BY_KEY))
            .toList();
    int end = Math.min(rest.size(), MergeCalls.PAIRS_PER_CALL);
    while (end < rest.size() && rest.get(end).getRecord().equals(rest.get(end - 1).getRecord())) {
      end++;
    }
    return MergedPairs.newBuilder().addAllPairs(rest.subList(0, end)).build();
  }

  /** Makes up for withdrawals that came while the site could not be asked. For one thread. */
  public void tidy() {
    if (!log.replica().isLeader() || !log.replica().isServing()) {
      return;
    }
    Set<Merge> merges = merges();
    long hidden = state.contents().withdrawals().list().id().whoIsHidden();
    if (hidden != 0 && (hidden != carriedFor || !merges.equals(carriedOver))) {
      ledger.carryWithdrawals(
          pairsOf(merges.stream().filter(merge -> !merge.getOverruled())).toList());
      carriedOver = merges;
    }
    carriedFor = hidden;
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
                    .build());
  }
}
