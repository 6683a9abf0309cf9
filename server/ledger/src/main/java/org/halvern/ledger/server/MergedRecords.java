package org.halvern.ledger.server;

import com.google.common.collect.Iterables;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.halvern.ledger.LedgerAdmin;
import org.halvern.ledger.MergeCalls;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergedPairs;
import org.halvern.ledger.wire.PairsAfter;
import org.halvern.ledger.wire.RecordKeys;
import org.halvern.ledger.wire.WithdrawalsNow;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.model.Withdrawals.Entry;
import org.halvern.model.Withdrawals.Order;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/**
 * Carries a withdrawal over to the records that sites have merged with the patient's. They are
 * hidden under the patient's own ballot, so a later act on any of them wins, and an undo can tell
 * them from those that were withdrawn by themselves. See journal/withdrawing-merged-records.md.
 */
final class MergedRecords {
  /**
   * The further records that an act reaches.
   *
   * @param unasked the sites whose merges are unknown
   * @param linked for an undo, all further records of those people, whether it shows them or not
   */
  record Reached(Set<ByteString> records, Set<String> unasked, Set<ByteString> linked) {}

  private record Heard(List<MergedPair> pairs, Set<String> unasked) {}

  private final NodeContext node;
  private final LedgerMachine machine;
  private final LedgerAdmin admin;
  private volatile Withdrawals latest = Withdrawals.NONE;

  MergedRecords(NodeContext node, LedgerMachine machine, LedgerAdmin admin) {
    this.node = node;
    this.machine = machine;
    this.admin = admin;
  }

  void serveSites() {
    node.rpcServer().handleBlocking(MergeCalls.COMPARE, (pairs, _) -> compare(pairs));
    node.rpcServer()
        .handleBlocking(
            MergeCalls.CARRY,
            (pairs, call) -> {
              carryMissed(call.caller().name(), pairs.getPairsList());
              return RecordKeys.getDefaultInstance();
            });
  }

  /**
   * Once the patients are hidden, so that a load which is staged after the sites were asked finds
   * them hidden.
   *
   * @param before the list without this act
   */
  Reached hideWith(
      String who, List<ByteString> patients, WithdrawalsNow before, WithdrawalsNow act) {
    Heard heard = askSites();
    if (heard.pairs.isEmpty()) {
      return new Reached(Set.of(), heard.unasked, Set.of());
    }
    Withdrawals earlier = listOf(before);
    Withdrawals now = listOf(admin.withdrawals());
    // A late copy of a request may have lost to an undo.
    List<ByteString> hidden = patients.stream().filter(key -> in(now, key).isHidden()).toList();
    Set<ByteString> others =
        companions(
            hidden,
            heard.pairs,
            (named, other) -> !in(now, other).isHidden() || wentTogether(earlier, named, other));
    hide(who, others, act);
    return new Reached(others, heard.unasked, Set.of());
  }

  /** Those whom an undo of these patients shows too. */
  Reached hiddenWith(List<ByteString> patients, WithdrawalsNow now) {
    Heard heard = askSites();
    Withdrawals list = heard.pairs.isEmpty() ? Withdrawals.NONE : listOf(now);
    return new Reached(
        companions(patients, heard.pairs, (named, other) -> wentTogether(list, named, other)),
        heard.unasked,
        companions(patients, heard.pairs, (_, _) -> true));
  }

  private static boolean wentTogether(Withdrawals list, ByteString one, ByteString other) {
    Entry entry = in(list, one);
    return entry.isHidden() && !entry.isErased() && entry.equals(in(list, other));
  }

  private RecordKeys compare(MergedPairs pairs) {
    Withdrawals list = listOf(admin.withdrawals());
    RecordKeys.Builder shown = RecordKeys.newBuilder();
    for (MergedPair pair : pairs.getPairsList()) {
      boolean isHidden = in(list, pair.getRecord()).isHidden();
      if (isHidden != in(list, pair.getSurvivor()).isHidden()) {
        shown.addKeys(isHidden ? pair.getSurvivor() : pair.getRecord());
      }
    }
    return shown.build();
  }

  /** For a site that was not asked, or had not learnt of a merge yet. */
  private void carryMissed(String who, List<MergedPair> pairs) {
    WithdrawalsNow now = admin.withdrawals();
    Withdrawals list = listOf(now);
    Map<Long, List<ByteString>> missed = new HashMap<>();
    for (Set<ByteString> person : peopleIn(pairs)) {
      long ballot =
          person.stream()
              .map(key -> in(list, key))
              .filter(Entry::isHidden)
              .mapToLong(Entry::ballot)
              .reduce(0, Math::max);
      person.stream()
          .filter(key -> !in(list, key).isHidden() && in(list, key).ballot() < ballot)
          .forEach(key -> missed.computeIfAbsent(ballot, _ -> new ArrayList<>()).add(key));
    }
    missed.forEach((ballot, keys) -> hide(who, keys, now.toBuilder().setBallot(ballot).build()));
  }

  private void hide(String who, Collection<ByteString> keys, WithdrawalsNow ballot) {
    for (List<ByteString> some : Iterables.partition(keys, Withdrawals.MAX_PER_REQUEST)) {
      admin.changeWithdrawals(who, ByteString.copyFrom(some).toByteArray(), Order.HIDE, ballot);
    }
  }

  private static Set<ByteString> companions(
      List<ByteString> patients,
      List<MergedPair> pairs,
      BiPredicate<ByteString, ByteString> follows) {
    Set<ByteString> named = new HashSet<>(patients);
    Set<ByteString> companions = new HashSet<>();
    for (Set<ByteString> person : peopleIn(pairs)) {
      List<ByteString> leads = person.stream().filter(named::contains).toList();
      person.stream()
          .filter(other -> !named.contains(other))
          .filter(other -> leads.stream().anyMatch(lead -> follows.test(lead, other)))
          .forEach(companions::add);
    }
    return companions;
  }

  private static List<Set<ByteString>> peopleIn(List<MergedPair> pairs) {
    MutableGraph<ByteString> links = GraphBuilder.undirected().allowsSelfLoops(true).build();
    pairs.forEach(pair -> links.putEdge(pair.getRecord(), pair.getSurvivor()));
    Set<ByteString> seen = new HashSet<>();
    List<Set<ByteString>> people = new ArrayList<>();
    for (ByteString record : links.nodes()) {
      if (!seen.contains(record)) {
        people.add(Graphs.reachableNodes(links, record));
        seen.addAll(people.getLast());
      }
    }
    return people;
  }

  /** A site that does not answer has its merges {@linkplain #carryMissed carried} on its return. */
  private Heard askSites() {
    List<NodeConfig> replicas =
        node.cluster().nodes(Role.SITE).stream()
            .filter(replica -> !machine.isRetired(replica.requireSite()))
            .toList();
    List<MergedPair> pairs = new ArrayList<>();
    Set<String> unasked = new TreeSet<>(sitesOf(replicas));
    ask(replicas, ByteString.EMPTY)
        .forEach(
            (leader, first) -> {
              MergedPairs page = first;
              while (page != null && page.getPairsCount() > 0) {
                pairs.addAll(page.getPairsList());
                page = ask(List.of(leader), pairs.getLast().getRecord()).get(leader);
              }
              if (page != null) {
                unasked.remove(leader.requireSite());
              }
            });
    return new Heard(pairs, unasked);
  }

  private Map<NodeConfig, MergedPairs> ask(List<NodeConfig> replicas, ByteString after) {
    return SiteWitness.ask(
        node,
        replicas,
        MergeCalls.LIST,
        PairsAfter.newBuilder().setRecord(after).build(),
        SiteWitness.LONG_TIMEOUT,
        heard -> sitesOf(heard.keySet()).equals(sitesOf(replicas)));
  }

  private static Set<String> sitesOf(Collection<NodeConfig> replicas) {
    return replicas.stream().map(NodeConfig::requireSite).collect(Collectors.toSet());
  }

  private Withdrawals listOf(WithdrawalsNow named) {
    if (named.getInDoubt()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "the ledger does not know who has withdrawn yet");
    }
    Withdrawals list = admin.withdrawalList(named, latest);
    latest = list;
    return list;
  }

  private static Entry in(Withdrawals list, ByteString key) {
    return list.entryOf(key.asReadOnlyByteBuffer());
  }
}
