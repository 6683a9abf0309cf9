package org.halvern.ledger.server;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.halvern.ledger.Act;
import org.halvern.ledger.LedgerClient;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Doubts;
import org.halvern.ledger.wire.Mention;
import org.halvern.ledger.wire.Mentions;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Restores;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Review;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.Testimony;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcException;
import org.halvern.node.work.NodeThreads;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the ledger with what other nodes remember of it: after a break in its {@link
 * Continuity}, while a site is unconfirmed, and when a caller has seen what the leader lacks.
 */
final class Reviewer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Reviewer.class);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext node;
  private final Replica replica;
  private final LedgerMachine machine;
  private final CommandQueue commands;
  private final Continuity continuity;
  private final LedgerClient client;
  private final Set<NodeConfig> suspects = ConcurrentHashMap.newKeySet();
  private final Testimonies testimonies;
  private final Thread thread;
  private boolean hasReviewed;
  private volatile Thread follower = Thread.ofVirtual().unstarted(() -> {});

  Reviewer(
      NodeContext node,
      Replica replica,
      LedgerMachine machine,
      CommandQueue commands,
      Continuity continuity,
      LedgerClient client) {
    this.node = node;
    this.replica = replica;
    this.machine = machine;
    this.commands = commands;
    this.continuity = continuity;
    this.client = client;
    testimonies = new Testimonies(node);
    thread = Thread.ofVirtual().unstarted(NodeThreads.vital(this::run));
  }

  void start() {
    thread.start();
  }

  /** Whether this node must not answer yet. */
  boolean isDue() {
    return continuity.openBreaks() > 0;
  }

  void suspect(NodeConfig witness) {
    suspects.add(witness);
  }

  @Override
  public void close() {
    thread.interrupt();
    follower.interrupt();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(isDue() ? PAUSE.dividedBy(10) : PAUSE);
        try {
          step();
        } catch (Refusal | RpcException e) {
          LOG.debug("Could not review the ledger; the next try makes up for it");
          Thread.sleep(PAUSE);
        } catch (RuntimeException e) {
          LOG.warn("A review of the ledger failed, and will be tried again", e);
          Thread.sleep(TIMEOUT);
        }
      }
    } catch (InterruptedException closed) {
      LOG.debug("Stopped reviewing");
    }
  }

  private void step() {
    if (!replica.isServing() || !machine.isFounded()) {
      return;
    }
    boolean leads = replica.isLeader();
    long breaks = continuity.openBreaks();
    if (leads && (continuity.staysUndecided() || breaks != continuity.openBreaks())) {
      return;
    }
    if (!leads || breaks > 0) {
      testimonies.forget();
    }
    if (leads) {
      review(breaks > 0);
      continuity.mend(breaks);
    } else if ((breaks > 0 || !continuity.isUnbroken())
        && replica
            .status()
            .leaderNode()
            .filter(name -> !name.equals(node.self().name()))
            .isPresent()) {
      if (!follower.isAlive()) {
        follower = Thread.startVirtualThread(() -> follow(breaks));
      }
    }
  }

  /**
   * Only a ledger that has been reviewed answers. The wait has its own thread, since this node may
   * be elected meanwhile, and the review is then its own to make.
   */
  private void follow(long breaks) {
    try {
      replica.await(machine.unseal(client.reach()), TIMEOUT);
      continuity.mend(breaks);
    } catch (Refusal | RpcException e) {
      LOG.debug("Could not reach a reviewed ledger; the next try makes up for it");
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  private void review(boolean afterRestart) {
    ClusterConfig cluster = node.cluster();
    Doubts doubts = machine.doubts();
    Set<String> unconfirmed =
        Sets.difference(
            doubts.getDoubtedFromMap().keySet(), Set.copyOf(doubts.getForgottenSitesList()));
    boolean awaitsQuorum = doubts.getUnwitnessed();
    Set<String> expected = Mentions.sites(doubts.getExpectedList());
    List<String> mentioned = doubts.getExpectedList().stream().map(Mention::getNode).toList();
    Set<String> unled = sitesWhoseLeaderIsUnheard(cluster, doubts);
    List<NodeConfig> asked =
        cluster.nodes().stream()
            .filter(
                witness ->
                    suspects.remove(witness)
                        || afterRestart
                        || mentioned.contains(witness.name())
                        || (awaitsQuorum && mayYetVouch(witness, doubts))
                        || (witness.role() == Role.SITE
                            && Sets.union(unconfirmed, unled).contains(witness.requireSite())))
            .toList();
    Map<NodeConfig, Testimony> heard = testimonies.gather(asked, continuity.silentNodes());
    Review review = judge(heard, cluster, doubts, afterRestart);
    if (isNews(review, doubts)) {
      // The marks were heard before this entry, so a leader that was merely deposed now has them.
      commit(Command.newBuilder().setNote(Nothing.getDefaultInstance()));
      review = judge(heard, cluster, doubts, afterRestart);
    }
    if (!isNews(review, doubts)
        && !afterRestart
        && !(awaitsQuorum
            && (review.getWitnessed()
                || !review.getDifferingSitesList().equals(doubts.getDifferingSitesList())
                || review.getVouchingSitesCount() > doubts.getVouchingSitesCount()))
        && !(review.getMayLackWithdrawals() && !doubts.getMayLackWithdrawals())
        && review.getConfirmedSitesList().stream().noneMatch(unconfirmed::contains)
        && unled.stream().noneMatch(review::containsLedThrough)
        && doubts.getExpectedList().equals(review.getExpectedList())
        && unconfirmed.stream().allMatch(site -> counts(site, cluster, expected))) {
      return;
    }
    Command.Builder command = Command.newBuilder().setReview(review);
    if (afterRestart
        && (hasReviewed || isNews(review, doubts) || !machine.wasFoundedByThisProcess())) {
      command.addAudit(
          finding("ledger-restarted", "numbers jump here, so that none is used twice"));
    }
    if (isNews(review, doubts)) {
      LOG.warn(
          "The ledger has forgotten what other nodes remember; run \"halvern rebuild-ledger\"");
      command.addAudit(finding(Act.LEDGER_FORGOT, "entries before this one may be missing"));
    }
    commit(command);
    hasReviewed = true;
    if (machine.epoch() != review.getEpoch()) {
      // It had no effect, so it must mend no break.
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "the ledger was rebuilt during its review");
    }
  }

  /**
   * Sites that were confirmed without a leader, or under release 0.5.0, or added since. Until their
   * leader is heard, each of their corrections may be one that a site in doubt has completed.
   */
  private Set<String> sitesWhoseLeaderIsUnheard(ClusterConfig cluster, Doubts doubts) {
    if (doubts.getDoubtedFromCount() == 0) {
      return Set.of();
    }
    return cluster.sites().stream()
        .filter(site -> !doubts.containsDoubtedFrom(site) && !doubts.containsNewPartsAfter(site))
        .filter(site -> machine.isKnown(site) && !machine.isRetired(site))
        .collect(toSet());
  }

  private AuditEntry finding(String kind, String subject) {
    return client
        .audit()
        .entryFor(new Act("ledger", kind, subject, List.of(), node.cluster().sites()));
  }

  private boolean counts(String site, ClusterConfig cluster, Collection<String> expected) {
    return machine.isKnown(site) || cluster.sites().contains(site) || expected.contains(site);
  }

  private static boolean mayYetVouch(NodeConfig witness, Doubts doubts) {
    String site = witness.site();
    return site == null
        ? witness.role() == Role.GATEWAY
        : (!doubts.getVouchingSitesList().contains(site)
                || doubts.getDifferingSitesList().contains(site))
            && !doubts.getForgottenSitesList().contains(site);
  }

  private static boolean isNews(Review review, Doubts doubts) {
    return (review.getLostEntries() && !doubts.getLostEntries())
        || !doubts.getForgottenSitesList().containsAll(review.getForgottenSitesList());
  }

  private Review judge(
      Map<NodeConfig, Testimony> heard,
      ClusterConfig cluster,
      Doubts doubts,
      boolean afterRestart) {
    Review.Builder review =
        Review.newBuilder().setEpoch(doubts.getEpoch()).addAllConfiguredSites(cluster.sites());
    Set<String> forgotten = new TreeSet<>();
    Set<String> vouching = new HashSet<>();
    Restores.in(heard).stream().filter(machine::needsAcceptance).forEach(review::addRestores);
    Set<String> restored =
        Restores.waitingSites(doubts.toBuilder().addAllRestores(review.getRestoresList()).build());
    heard.forEach(
        (witness, testimony) -> {
          String site = witness.site();
          boolean lost = !replica.holds(machine.unseal(testimony.getSeen()));
          review.setLostEntries(review.getLostEntries() || lost);
          if (site == null || machine.isRetired(site)) {
            return;
          }
          if (lost
              || machine.isForeign(testimony.getSeen())
              || machine.isContradictedBy(site, testimony)) {
            forgotten.add(site);
          } else if (testimony.getCounts() && !restored.contains(site)) {
            vouching.add(witness.name());
            if (testimony.getPartsThrough() > review.getPartsThroughOrDefault(site, 0)) {
              review.putPartsThrough(site, testimony.getPartsThrough());
            }
          }
        });
    HeardReplicas replicas = new HeardReplicas(cluster, heard, machine::replicasOf);
    Set<String> fresh = replicas.sitesThatSay(vouching, this::isOfNewNetwork);
    List<String> confirmed =
        cluster.sites().stream()
            .filter(site -> fresh.contains(site) || replicas.confirm(site, vouching))
            .sorted()
            .toList();
    for (String site : confirmed) {
      replicas.ledThrough(site).ifPresent(position -> review.putLedThrough(site, position));
      if (doubts.containsDueThrough(site) || !replicas.mostKnowFloor(site, vouching)) {
        replicas.leadersPosition(site).ifPresent(position -> review.putDueThrough(site, position));
        replicas.leadersTotals(site).stream()
            .filter(totals -> !totals.hasAfter() || isOfThisHistory(totals.getAfter()))
            .forEach(totals -> review.addTotals(totals.toBuilder().setSite(site)));
      }
    }
    Set<String> witnessing =
        new TreeSet<>(afterRestart ? List.of() : doubts.getVouchingSitesList());
    witnessing.addAll(replicas.sitesThatSay(vouching, this::remembersAll));
    WitnessQuorum quorum = new WitnessQuorum(node, machine);
    Set<Mention> mentions =
        afterRestart
                || doubts.getUnwitnessed()
                || doubts.getLostEntries()
                || review.getLostEntries()
            ? quorum.expectedAfter(heard)
            : Set.of();
    Set<String> expected = Mentions.sites(mentions);
    // A site that was restored from a backup has its withdrawals, but no mark that proves them.
    Set<String> differing = new TreeSet<>(confirmed);
    if (!afterRestart) {
      differing.retainAll(doubts.getDoubtedFromMap().keySet());
      differing.addAll(doubts.getDifferingSitesList());
    }
    long list = machine.sealedWithdrawals();
    Set<String> agreeing =
        replicas.sitesThatSay(
            vouching, said -> said.getWithdrawals() == 0 || said.getWithdrawals() == list);
    differing.removeIf(site -> agreeing.contains(site) && replicas.areAllUp(site));
    differing.removeIf(site -> machine.isRetired(site) || !counts(site, cluster, expected));

    return review
        .setAfterRestart(afterRestart)
        .addAllForgottenSites(forgotten)
        .addAllConfirmedSites(confirmed)
        .addAllVouchingSites(witnessing)
        .addAllDifferingSites(differing)
        .addAllExpected(mentions)
        .setMayLackWithdrawals(
            (review.getLostEntries() || doubts.getLostEntries())
                && heard.values().stream().anyMatch(said -> said.getWithdrawals() != 0))
        .setWitnessed(quorum.sufficesToTrust(witnessing, expected))
        .build();
  }

  private boolean isOfThisHistory(Seen seen) {
    Mark mark = machine.unseal(seen);
    return mark.position() > 0 && seen.getEpoch() == machine.epoch() && replica.holds(mark);
  }

  private boolean remembersAll(Testimony said) {
    return !said.getMayHaveForgotten() || isOfNewNetwork(said);
  }

  /** A new network has only sites that have never reported, and nothing to forget. */
  private boolean isOfNewNetwork(Testimony said) {
    return said.getEnrolment().getLedgerId() == 0
        && !said.getHasOldEntries()
        && machine.wasFoundedByThisProcess();
  }

  /** Returns once this replica has applied the command. */
  Result commit(Command.Builder command) {
    CommandQueue.Committed committed =
        Deadline.after(TIMEOUT)
            .await(commands.submit(command.build()), "the ledger could not commit in time");
    replica.await(committed.mark(), TIMEOUT);
    return committed.result();
  }
}
