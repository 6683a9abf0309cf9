package org.halvern.gateway.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.halvern.match.merge.Presence;
import org.halvern.match.merge.Refinement;
import org.halvern.match.merge.Verdicts;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.ShareReply;
import org.halvern.match.wire.ShareRequest;
import org.halvern.node.config.NodeConfig;

/** A run: the presence round here, and then the shares, here and on other gateways. */
public final class QueryRun implements Run<Findings> {
  /** Told the size of a run's work after its first round. It may hold the run back, or refuse. */
  public interface Weighing {
    void weighed(long weightedPatients) throws InterruptedException;
  }

  /**
   * Starts runs.
   *
   * @param sharePatients the fewest patients worth a share, which repeats every call to the sites
   */
  public record Starter(
      Resources resources, Peers peers, int sharePatients, Refinement refinement) {
    public Run<Findings> start(
        Question question, Setting setting, Set<String> missingSites, Weighing weighing) {
      return new QueryRun(this, question, setting, missingSites, weighing);
    }
  }

  private final Starter starter;
  private final Question question;
  private final Setting setting;
  private final Set<String> missingSites;
  private final LocalMerge local;
  private final List<RemoteShare> remoteShares = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Findings> result;
  private volatile boolean cancelled;
  private volatile long ownShareNanos = -1;

  private QueryRun(
      Starter starter,
      Question question,
      Setting setting,
      Set<String> missingSites,
      Weighing weighing) {
    this.starter = starter;
    this.question = question;
    this.setting = setting;
    this.missingSites = missingSites;
    this.local = new LocalMerge(starter.resources, setting, () -> cancelled);
    this.result = Background.compute(() -> find(weighing));
  }

  @Override
  public Set<String> missingSites() {
    return missingSites;
  }

  @Override
  public CompletableFuture<Findings> result() {
    return result;
  }

  @Override
  public Map<String, Long> waits() {
    Map<String, Long> waits = new HashMap<>(local.waits());
    for (RemoteShare share : remoteShares) {
      share.waits().forEach((site, nanos) -> waits.merge(site, nanos, Math::max));
    }
    return waits;
  }

  @Override
  public void cancel() {
    cancelled = true;
  }

  private Findings find(Weighing weighing) throws InterruptedException {
    try (local) {
      Presence presence = local.gather(question.plan(), question.comparedCodes(), missingSites);
      question.query().checkUnits(presence.catalog().units());
      weighing.weighed(presence.feasibleCount());
      List<ShareReply> replies = mergeShares(presence);
      return new Findings(new Verdicts(presence, replies), presence.catalog(), replies.size());

    } finally {
      cancel(); // If one share has failed, the others are of no use.
    }
  }

  private List<ShareReply> mergeShares(Presence presence) {
    Plan plan = question.plan();
    List<NodeConfig> helpers =
        starter.peers.pick(presence.feasibleCount() / starter.sharePatients - 1);
    List<ShareRequest> shares = presence.shares(helpers.size() + 1, starter.refinement);
    List<CompletableFuture<ShareReply>> pending = new ArrayList<>();
    for (int i = 0; i < helpers.size(); i++) {
      RemoteShare share =
          new RemoteShare(starter.resources, starter.peers, setting, helpers.get(i), shares.get(i));
      remoteShares.add(share);
      pending.add(
          Background.compute(() -> share.merge(plan, () -> ownShareNanos, () -> cancelled)));
    }
    long start = System.nanoTime();
    List<ShareReply> replies = new ArrayList<>(List.of(local.merge(plan, shares.getLast())));
    ownShareNanos = System.nanoTime() - start;
    pending.forEach(reply -> replies.add(reply.join()));
    return replies;
  }
}
