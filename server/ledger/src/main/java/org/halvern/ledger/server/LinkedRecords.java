package org.halvern.ledger.server;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.halvern.ledger.LedgerAdmin;
import org.halvern.ledger.MergeCalls;
import org.halvern.ledger.wire.ChangeLinks;
import org.halvern.ledger.wire.ChangeWithdrawals;
import org.halvern.ledger.wire.LinksCopied;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergedPairs;
import org.halvern.ledger.wire.RecordKeys;
import org.halvern.ledger.wire.WithdrawalsNow;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.model.Withdrawals.Entry;
import org.halvern.model.Withdrawals.Order;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;

/**
 * Makes withdrawals those of people. A record is hidden while it, or one that is linked with it,
 * has a withdrawal of its own. See journal/withdrawing-merged-records.md.
 */
final class LinkedRecords {
  /**
   * What an act has done beyond its order.
   *
   * @param records the further ones that it has hidden or shown
   * @param held the named ones that an undo leaves hidden
   */
  record Reached(Set<ByteString> records, Set<ByteString> held, SiteLinks.Found links) {}

  private final NodeContext node;
  private final SiteLinks sites;
  private final LedgerAdmin admin;
  private volatile Withdrawals latest = Withdrawals.NONE;

  LinkedRecords(NodeContext node, SiteLinks sites, LedgerAdmin admin) {
    this.node = node;
    this.sites = sites;
    this.admin = admin;
  }

  void serveSites() {
    node.rpcServer()
        .handleBlocking(
            MergeCalls.COPY,
            (_, call) -> LinksCopied.newBuilder().setDone(copyAndCarry(call.caller())).build());
    node.rpcServer()
        .handleBlocking(
            MergeCalls.AT_LOSS, (after, call) -> sites.atLoss(call.caller().requireSite(), after));
    node.rpcServer().handleBlocking(MergeCalls.COMPARE, (pairs, _) -> compare(pairs));
    node.rpcServer()
        .handleBlocking(
            MergeCalls.PARTED,
            (_, call) -> {
              sites.catchUp().run();
              if (sites
                  .machine()
                  .summaryOfLinks()
                  .recovering()
                  .contains(call.caller().requireSite())) {
                throw new Refusal(Refusal.Kind.UNAVAILABLE, "a recovering site erases nothing");
              }
              return RecordKeys.getDefaultInstance();
            });
    node.rpcServer()
        .handleBlocking(
            MergeCalls.CARRY,
            (pairs, call) -> {
              carryMissed(call.caller().name(), call.caller().requireSite(), pairs.getPairsList());
              return RecordKeys.getDefaultInstance();
            });
  }

  /** Those whom no site's names have, unless that is because they were erased. */
  Set<ByteString> unknownAmong(Set<ByteString> named, WithdrawalsNow now) {
    Withdrawals list = listOf(now);
    sites.catchUp().run();
    return new NameSearch(sites.machine(), where(named, list, entry -> !entry.isErased()))
        .unknown();
  }

  /** The names of these records, as far as some site has them. */
  Set<String> namesOf(Set<ByteString> records) {
    return new NameSearch(sites.machine(), records).names();
  }

  /** The names that an act has reached only by a retired site's merge, which may be outdated. */
  Set<String> namesByRetiredMerges(Set<ByteString> named, Reached reached) {
    SiteLinks.Found links = reached.links();
    var others =
        new RecordGraph(Iterables.filter(links.pairs(), pair -> !links.ofRetired().contains(pair)));
    return namesOf(Sets.difference(reached.records(), others.recordsOf(named)));
  }

  /**
   * The visible names that these people would have under other {@code --ids}, at the sites where
   * such a name may be theirs with no link to show it.
   */
  Set<String> mayBeNamesOf(Set<ByteString> named, SiteLinks.Found links, WithdrawalsNow now) {
    Set<String> names = new TreeSet<>();
    if (!links.withOtherIds().isEmpty()) {
      var search = new NameSearch(sites.machine(), new RecordGraph(links.pairs()).recordsOf(named));
      links.withOtherIds().forEach(site -> names.addAll(search.namesUnderOtherIdsAt(site)));
      names.removeIf(listOf(now)::hides);
    }
    return names;
  }

  /**
   * Hides or erases the named records, under the request's key, and hides those linked with them.
   */
  Reached hide(
      String who, Set<ByteString> named, Order order, LedgerAdmin once, WithdrawalsNow act) {
    Set<ByteString> others = new HashSet<>();
    if (order == Order.ERASE) {
      // A name that has been erased no longer leads to the patient's other one.
      others.addAll(carry(who, named, sites.around(named), act));
    }
    once.changeWithdrawals(who, ByteString.copyFrom(named).toByteArray(), order, act);
    // In this order, a load that is staged after the sites were asked finds the patients hidden.
    SiteLinks.Found links = sites.around(named);
    if (!links.pairs().isEmpty()) {
      // A late copy of a request may have lost to an undo.
      others.addAll(
          carry(who, where(named, listOf(admin.withdrawals()), Entry::isHidden), links, act));
    }
    return new Reached(others, Set.of(), links);
  }

  private Set<ByteString> carry(
      String who, Set<ByteString> from, SiteLinks.Found links, WithdrawalsNow act) {
    Set<ByteString> others = Sets.difference(new RecordGraph(links.pairs()).recordsOf(from), from);
    if (others.isEmpty()) {
      return others;
    }
    Withdrawals before = listOf(admin.withdrawals());
    carryTo(who, others, act);
    return where(others, before, entry -> !entry.withdrewByItself());
  }

  /**
   * What an undo of these records would do. By naming a record, the admin says that it is not the
   * person at the other end of an unsure link, nor one whose erasure could never be undone. The
   * undo of a record's own withdrawal denies only a merge that its site has overruled, and so does
   * its repeat, unless the admin says that these are other people.
   */
  Reached planUndo(Set<ByteString> named, boolean areOtherPeople) {
    SiteLinks.Found links = sites.around(named);
    Set<ByteString> others =
        Sets.difference(new RecordGraph(links.pairs()).recordsOf(named), named);
    Withdrawals list = others.isEmpty() ? Withdrawals.NONE : listOf(admin.withdrawals());
    Predicate<MergedPair> isOfOthers =
        pair -> !named.contains(pair.getRecord()) && !named.contains(pair.getSurvivor());
    var sure = new RecordGraph(Iterables.filter(links.pairs(), pair -> !pair.getUnsure()));
    Set<ByteString> surelyNamed = sure.recordsOf(named);
    Set<ByteString> strangers =
        areOtherPeople
            ? surelyNamed
            : sure.recordsOf(
                Sets.difference(
                    where(named, list, entry -> !entry.withdrewByItself()),
                    heldByAnUndo(new RecordGraph(links.pairs()), list)));
    Predicate<MergedPair> isDenied =
        pair -> {
          Set<ByteString> deniers = links.overruled().contains(pair) ? surelyNamed : strangers;
          return pair.getUnsure()
              && (deniers.contains(pair.getRecord()) || deniers.contains(pair.getSurvivor()));
        };
    Set<ByteString> held =
        Sets.union(
            new RecordGraph(Iterables.filter(links.pairs(), isDenied.negate()::test))
                .recordsOf(
                    where(others, list, entry -> entry.withdrewByItself() && !entry.isErased())),
            new RecordGraph(Iterables.filter(links.pairs(), isOfOthers::test))
                .recordsOf(where(others, list, Entry::isErased)));
    return new Reached(
        where(Sets.difference(others, held), list, Entry::isCarried),
        where(Sets.intersection(named, held), list, Entry::isHidden),
        links);
  }

  /** A withdrawal gives all linked records its ballot, so only an undo leaves a higher one. */
  private static Set<ByteString> heldByAnUndo(RecordGraph links, Withdrawals list) {
    Set<ByteString> held = new HashSet<>();
    for (Set<ByteString> person : links.all()) {
      where(person, list, entry -> entry.withdrewByItself() && !entry.isErased()).stream()
          .mapToLong(key -> in(list, key).ballot())
          .max()
          .ifPresent(
              own ->
                  held.addAll(
                      where(person, list, entry -> entry.isCarried() && entry.ballot() > own)));
    }
    return held;
  }

  static void undo(
      String who, Set<ByteString> named, Reached plan, LedgerAdmin once, WithdrawalsNow act) {
    ChangeWithdrawals.Builder change =
        ChangeWithdrawals.newBuilder()
            .setKeys(ByteString.copyFrom(Sets.difference(named, plan.held)));
    if (isPaired(act)) {
      change.setLinked(ByteString.copyFrom(plan.records)).setHeld(ByteString.copyFrom(plan.held));
    }
    once.changeWithdrawals(who, change, Order.UNDO, act);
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

  /** Returns whether the site has nothing more to ask for. */
  private boolean copyAndCarry(NodeConfig caller) {
    String site = caller.requireSite();
    SiteLinks.Copied copy = sites.copy(site).orElse(null);
    if (copy == null || (copy.awaitsCarrying() && admin.withdrawals().getInDoubt())) {
      return false;
    }
    if (copy.awaitsCarrying()) {
      carryMissed(
          caller.name(),
          site,
          copy.links().getPairsList().stream().filter(pair -> !pair.getUnsure()).toList());
      admin.changeLinks(
          site, ChangeLinks.newBuilder().setGeneration(copy.generation()).setCarried(true).build());
    }
    return true;
  }

  /** For the links that a withdrawal found neither at their site nor in the copy. */
  private void carryMissed(String who, String site, List<MergedPair> merges) {
    WithdrawalsNow now = admin.withdrawals();
    Withdrawals list = listOf(now);
    sites.catchUp().run();
    if (sites.machine().summaryOfLinks().unknown().contains(site)) {
      // The site passes through the state of linking before it answers again.
      return;
    }
    BitSet renamed = sites.renamedAt(site, sites.machine().linksOf(site).links());
    List<MergedPair> pairs = new ArrayList<>(merges);
    pairs.addAll(NameSearch.renamings(sites.machine(), site, renamed, list::hides));
    Map<Long, List<ByteString>> missed = new HashMap<>();
    for (Set<ByteString> person : new RecordGraph(pairs).all()) {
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
    missed.forEach((ballot, keys) -> carryTo(who, keys, now.toBuilder().setBallot(ballot).build()));
  }

  private void carryTo(String who, Collection<ByteString> records, WithdrawalsNow act) {
    for (List<ByteString> some : Iterables.partition(records, Withdrawals.MAX_PER_REQUEST)) {
      ByteString keys = ByteString.copyFrom(some);
      ChangeWithdrawals.Builder change = ChangeWithdrawals.newBuilder();
      admin.changeWithdrawals(
          who, isPaired(act) ? change.setLinked(keys) : change.setKeys(keys), Order.HIDE, act);
    }
  }

  /** Under a ballot of release 0.4, every hidden record counts as named. */
  private static boolean isPaired(WithdrawalsNow act) {
    return act.getBallot() > Withdrawals.FIRST_PAIRED_BALLOT;
  }

  private Withdrawals listOf(WithdrawalsNow named) {
    if (named.getInDoubt()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "the ledger does not know who has withdrawn yet");
    }
    Withdrawals list = admin.withdrawalList(named, latest);
    latest = list;
    return list;
  }

  private static Set<ByteString> where(
      Set<ByteString> keys, Withdrawals list, Predicate<Entry> isWanted) {
    return Set.copyOf(Sets.filter(keys, key -> isWanted.test(in(list, key))));
  }

  private static Entry in(Withdrawals list, ByteString key) {
    return list.entryOf(key.asReadOnlyByteBuffer());
  }
}
