package org.halvern.site.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.halvern.formats.source.Records;
import org.halvern.ledger.MergeCalls;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergesAtLoss;
import org.halvern.ledger.wire.Recoveries;
import org.halvern.site.proto.Merge;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.source.LocalIds;
import org.halvern.site.state.Contents;
import org.halvern.site.state.KeptMerges;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/**
 * Gives a site that begins to recover the merges that it had at its loss, in place of its backup's.
 * The repeated loads cannot, since they say nothing of a record that has left its source. See
 * journal/merges-after-a-restore.md.
 */
public record LostMerges(String site, MergeCalls ledger) {

  /** What must change along with this enrolment, if anything. */
  Optional<SourceChange> dueWith(Enrolment next, Contents contents) {
    Enrolment logged = contents.progress().enrolment();
    if (next.getLosses() <= logged.getLosses() || !Recoveries.isUnderWay(next.getRecoverySteps())) {
      return Optional.empty();
    }
    // The ledger does not copy the merges that are new in a recovery, which a backup may have.
    boolean mayPart = logged.getRecoverySteps() < next.getRecoverySteps();
    return ledger
        .mergesAtLoss(next.getLosses())
        .map(atLoss -> changeTo(atLoss, contents, mayPart))
        .filter(change -> change.getMergesCount() + change.getPartedCount() > 0);
  }

  private SourceChange changeTo(MergesAtLoss atLoss, Contents contents, boolean mayPart) {
    Set<List<ByteString>> known =
        atLoss.getKnownList().stream().map(LostMerges::endsOf).collect(Collectors.toSet());
    Set<List<ByteString>> restored = new HashSet<>();
    SourceChange.Builder change = SourceChange.newBuilder();
    for (Merge merge : contents.sources().merges().all()) {
      List<ByteString> ends = List.of(merge.getRecordKey(), merge.getSurvivorKey());
      restored.add(ends);
      // The ledger is never told of a merge with a record that was already erased.
      if (mayPart && !known.contains(ends) && !ends.contains(ByteString.EMPTY)) {
        change.addParted(merge);
      }
    }
    List<MergedPair> lacking =
        atLoss.getDueList().stream().filter(pair -> !restored.contains(endsOf(pair))).toList();
    return change.addAllMerges(regained(lacking, contents)).build();
  }

  /** The ledger has only keys, so a merge is ascribed to the FHIR sources that had its record. */
  private List<Merge> regained(List<MergedPair> pairs, Contents contents) {
    ListMultimap<ByteString, MergedPair> byRecord = Multimaps.index(pairs, MergedPair::getRecord);
    EventStore store = contents.store();
    List<Merge> merges = new ArrayList<>();
    for (String source : pairs.isEmpty() ? List.<String>of() : sourcesOfResources(contents)) {
      for (int number : store.patientsEverIn(Set.of(source)).stream().toArray()) {
        var name = new String(store.patients().utf8Of(number), UTF_8);
        for (MergedPair pair : byRecord.get(KeptMerges.keyOf(name))) {
          String record = Records.digest(new LocalIds(site).idOf(name));
          merges.add(mergeOf(pair).setSource(source).setRecord(record).build());
        }
      }
    }
    Set<ByteString> found = merges.stream().map(Merge::getRecordKey).collect(Collectors.toSet());
    pairs.stream()
        .filter(pair -> !found.contains(pair.getRecord()))
        .forEach(pair -> merges.add(mergeOf(pair).build()));
    return merges;
  }

  private static List<String> sourcesOfResources(Contents contents) {
    try (NewestRows rows = contents.store().newestRows()) {
      return contents.sources().all().keySet().stream()
          .filter(name -> rows.mayHave(MergeKeeper.patientsAmong(SourceRows.named(name))))
          .toList();
    }
  }

  private static Merge.Builder mergeOf(MergedPair pair) {
    return Merge.newBuilder()
        .setRecordKey(pair.getRecord())
        .setSurvivorKey(pair.getSurvivor())
        .setOverruled(pair.getUnsure());
  }

  private static List<ByteString> endsOf(MergedPair pair) {
    return List.of(pair.getRecord(), pair.getSurvivor());
  }
}
