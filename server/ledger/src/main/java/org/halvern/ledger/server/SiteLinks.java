package org.halvern.ledger.server;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.halvern.ledger.LedgerAdmin;
import org.halvern.ledger.MergeCalls;
import org.halvern.ledger.state.LinkCopies;
import org.halvern.ledger.state.LinkStates;
import org.halvern.ledger.wire.ChangeLinks;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergedPairs;
import org.halvern.ledger.wire.MergesAtLoss;
import org.halvern.ledger.wire.PairsAfter;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;

/**
 * Finds the links between records: merges, and the two names of a patient whose source has changed
 * {@code --ids}. A site speaks for its own, and the ledger's copy for a site that cannot.
 *
 * @param catchUp returns once this node has applied all that the ledger had committed
 */
record SiteLinks(NodeContext node, LedgerMachine machine, LedgerAdmin admin, Runnable catchUp) {
  private static final int MAX_ATTEMPTS = 5;

  /**
   * @param unasked the sites that gave no answer, and are not retired
   * @param unknown the sites whose links may not be among these
   * @param withOtherIds the sites at which a change of {@code --ids} may have left no link
   * @param overruled the merges that their own site does not vouch for
   * @param ofRetired the merges of retired sites
   */
  record Found(
      List<MergedPair> pairs,
      Set<String> unasked,
      Set<String> unknown,
      Set<String> withOtherIds,
      Set<MergedPair> overruled,
      Set<MergedPair> ofRetired) {}

  /**
   * The ledger's copy of a site's links, just after it was renewed.
   *
   * @param awaitsCarrying whether the site is missing until the withdrawals have crossed them
   */
  record Copied(MergedPairs links, long generation, boolean awaitsCarrying) {}

  /** All merges, and the other names of these people. */
  Found around(Collection<ByteString> records) {
    catchUp.run();
    Set<String> active =
        node.cluster().sites().stream()
            .filter(site -> !machine.isRetired(site))
            .collect(Collectors.toSet());
    boolean hasOldSnapshots = machine.hasSnapshotsWithoutLinks();
    Map<String, MergedPairs> bySite = askSites(active, hasOldSnapshots);
    Set<String> unasked = new TreeSet<>(Sets.difference(active, bySite.keySet()));
    // The ledger may have come to doubt a site while it answered.
    catchUp.run();
    LinkStates.Summary states = machine.summaryOfLinks();
    Set<String> unknown = new TreeSet<>(states.unknown());
    unknown.addAll(Sets.intersection(states.linking(), unasked));
    Set<String> withOtherIds = new TreeSet<>(states.withOtherIds());
    if (hasOldSnapshots) {
      // Those releases kept no change of ids, and no merge, which only FHIR has.
      withOtherIds.addAll(machine.knownSites());
      unknown.addAll(unasked);
      unknown.addAll(Maps.filterValues(bySite, MergedPairs::getMayHaveResources).keySet());
    }
    // Such a site may have links that only its backup has brought back.
    bySite.keySet().removeAll(states.unknown());
    machine
        .knownSites()
        .forEach(site -> bySite.computeIfAbsent(site, _ -> machine.linksOf(site).links()));

    List<MergedPair> pairs = new ArrayList<>();
    bySite.forEach((site, links) -> pairs.addAll(mergesOf(site, links)));
    machine.knownSites().forEach(site -> pairs.addAll(machine.mergesLostBy(site)));
    Set<MergedPair> overruled =
        bySite.values().stream()
            .flatMap(links -> links.getPairsList().stream())
            .filter(MergedPair::getUnsure)
            .collect(Collectors.toCollection(HashSet::new));
    Set<MergedPair> ofRetired = new HashSet<>();
    Maps.filterKeys(bySite, machine::isRetired)
        .forEach((site, links) -> ofRetired.addAll(mergesOf(site, links)));
    Set<ByteString> formerNames = new HashSet<>();
    Set<ByteString> searched = new HashSet<>();
    while (true) {
      Set<ByteString> fresh =
          Set.copyOf(Sets.difference(new RecordGraph(pairs).recordsOf(records), searched));
      if (!searched.addAll(fresh)) {
        // A site marks the merges under former ids alike, though no admin has overruled them.
        overruled.removeIf(
            pair ->
                formerNames.contains(pair.getRecord()) || formerNames.contains(pair.getSurvivor()));
        return new Found(pairs, unasked, unknown, withOtherIds, overruled, ofRetired);
      }
      var search = new NameSearch(machine, fresh);
      bySite.forEach(
          (site, links) -> {
            for (MergedPair renaming : search.renamings(site, renamedAt(site, links))) {
              pairs.add(renaming);
              formerNames.add(renaming.getRecord());
            }
          });
    }
  }

  /** The ordinals of the patients who have two names, though a restore may have undone that. */
  BitSet renamedAt(String site, MergedPairs links) {
    BitSet renamed = machine.renamedBeforeLoss(site);
    renamed.or(BitSet.valueOf(links.getRenamed().toByteArray()));
    return renamed;
  }

  /** No load can part the records that a retired site has merged by mistake. */
  private List<MergedPair> mergesOf(String site, MergedPairs links) {
    return machine.isRetired(site)
        ? Lists.transform(links.getPairsList(), LinkCopies::unsure)
        : links.getPairsList();
  }

  /** Answers {@link MergeCalls#AT_LOSS}. */
  MergesAtLoss atLoss(String site, PairsAfter after) {
    catchUp.run();
    MergesAtLoss all = machine.mergesAtLossOf(site);
    List<MergedPair> page = MergeCalls.pageOf(all.getKnownList().stream(), after);
    Set<ByteString> records = page.stream().map(MergedPair::getRecord).collect(Collectors.toSet());
    return MergesAtLoss.newBuilder()
        .setLoss(all.getLoss())
        .addAllKnown(page)
        .addAllDue(Iterables.filter(all.getDueList(), pair -> records.contains(pair.getRecord())))
        .build();
  }

  /** Brings the copy up to date. Empty if the ledger cannot take the site's word yet. */
  Optional<Copied> copy(String site) {
    for (int attempt = 1; ; attempt++) {
      try {
        return copyOnce(site);
      } catch (Refusal refusal) {
        if (refusal.kind() != Refusal.Kind.CONFLICT || attempt == MAX_ATTEMPTS) {
          throw refusal;
        }
      }
    }
  }

  /** The copy is read before the site is asked, so an older answer never replaces a newer one. */
  private Optional<Copied> copyOnce(String site) {
    catchUp.run();
    LinkCopies.Copy copy = machine.linksOf(site);
    LinkStates.Summary states = machine.summaryOfLinks();
    if (states.unready().contains(site)) {
      return Optional.empty();
    }
    MergedPairs now = askSites(Set.of(site), /* asksForResources= */ false).get(site);
    if (now == null) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "site " + site + " has no leader");
    }
    List<MergedPair> lost = machine.mergesLostBy(site);
    boolean isRecovering = states.recovering().contains(site);
    MergedPairs taken = isRecovering ? knownBeforeLoss(now, copy.links(), lost) : now;
    long generation = copy.generation();
    for (ChangeLinks.Builder change : changes(copy.links(), taken, lost)) {
      admin.changeLinks(site, change.setGeneration(generation++).build());
    }
    return Optional.of(
        new Copied(taken, generation, !isRecovering && states.linking().contains(site)));
  }

  /** Any other link of a recovering site may be one that a lost load had undone. */
  private static MergedPairs knownBeforeLoss(
      MergedPairs now, MergedPairs copy, List<MergedPair> lost) {
    Set<MergedPair> known = new HashSet<>(lost);
    copy.getPairsList().forEach(pair -> known.add(LinkCopies.unsure(pair)));
    return MergedPairs.newBuilder()
        .addAllPairs(
            Iterables.filter(now.getPairsList(), pair -> known.contains(LinkCopies.unsure(pair))))
        .setRenamed(copy.getRenamed())
        .build();
  }

  private static List<ChangeLinks.Builder> changes(
      MergedPairs from, MergedPairs to, List<MergedPair> lost) {
    Set<MergedPair> before = Set.copyOf(from.getPairsList());
    Set<MergedPair> after = Set.copyOf(to.getPairsList());
    List<ChangeLinks.Builder> changes = new ArrayList<>();
    Iterables.partition(Sets.difference(after, before), MergeCalls.PAIRS_PER_CALL)
        .forEach(some -> changes.add(ChangeLinks.newBuilder().addAllAdded(some)));
    Iterables.partition(Sets.difference(before, after), MergeCalls.PAIRS_PER_CALL)
        .forEach(some -> changes.add(ChangeLinks.newBuilder().addAllRemoved(some)));
    Set<ByteString> merged = after.stream().map(MergedPair::getRecord).collect(Collectors.toSet());
    Iterables.partition(
            Iterables.filter(lost, pair -> merged.contains(pair.getRecord())),
            MergeCalls.PAIRS_PER_CALL)
        .forEach(some -> changes.add(ChangeLinks.newBuilder().addAllRegained(some)));
    if (!from.getRenamed().equals(to.getRenamed())) {
      changes.add(ChangeLinks.newBuilder().setRenamed(to.getRenamed()));
    }
    return changes;
  }

  /** By site, for those that give a whole answer. */
  private Map<String, MergedPairs> askSites(Set<String> sites, boolean asksForResources) {
    List<NodeConfig> replicas =
        sites.stream().flatMap(site -> node.cluster().replicas(site).stream()).toList();
    Map<String, MergedPairs> heard = new HashMap<>();
    ask(replicas, PairsAfter.newBuilder().setAsksForResources(asksForResources))
        .forEach(
            (leader, first) -> {
              MergedPairs.Builder all = first.toBuilder().clearPairs();
              MergedPairs page = first;
              while (page != null && page.getPairsCount() > 0) {
                all.addAllPairs(page.getPairsList());
                ByteString last = page.getPairsList().getLast().getRecord();
                page = ask(List.of(leader), PairsAfter.newBuilder().setRecord(last)).get(leader);
              }
              if (page != null) {
                heard.put(leader.requireSite(), all.build());
              }
            });
    return heard;
  }

  private Map<NodeConfig, MergedPairs> ask(List<NodeConfig> replicas, PairsAfter.Builder after) {
    return SiteWitness.ask(
        node,
        replicas,
        MergeCalls.LIST,
        after.build(),
        SiteWitness.LONG_TIMEOUT,
        heard -> sitesOf(heard.keySet()).equals(sitesOf(replicas)));
  }

  private static Set<String> sitesOf(Collection<NodeConfig> replicas) {
    return replicas.stream().map(NodeConfig::requireSite).collect(Collectors.toSet());
  }
}
