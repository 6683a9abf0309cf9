package org.halvern.site;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Times;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.Probe;
import org.halvern.node.Problem;
import org.halvern.node.ProblemRefusal;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcMethod;
import org.halvern.replication.LeaderCall;
import org.halvern.replication.Replica;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.SiteViews;
import org.halvern.site.state.VerdictCheck;
import org.halvern.storage.StoreView;

/**
 * Whether this replica could take a write and answer a query: it reaches its leader and the ledger,
 * and opens the site's newest version. It logs nothing, which would give the site a new version.
 */
final class SiteProbe {
  private static final Duration LEADER_PAUSE = Duration.ofMillis(100);
  private static final byte[] NOTHING = {};
  private static final RpcMethod<byte[], byte[]> PING =
      RpcMethod.unary("site.v2/Ping", Codec.BYTES, Codec.BYTES, Role.SITE);

  private final NodeContext node;
  private final Replica replica;
  private final SiteLedger ledger;
  private final SiteViews views;
  private final SiteState state;
  private final VerdictCheck check;
  private final Probe probe = new Probe(this::takeSteps);
  private volatile long latestEventTime = -Times.FOREVER;

  SiteProbe(
      NodeContext node,
      Replica replica,
      SiteLedger ledger,
      SiteViews views,
      SiteState state,
      VerdictCheck check) {
    this.check = check;
    this.state = state;
    this.node = node;
    this.replica = replica;
    this.ledger = ledger;
    this.views = views;
    node.rpcServer().handle(PING, (_, _) -> CompletableFuture.completedFuture(NOTHING));
  }

  Optional<Problem> problem() {
    return probe.problem();
  }

  /** As of the last probe that got so far; empty if the site had no events. */
  OptionalLong latestEventTime() {
    long time = latestEventTime;
    return time < Times.EARLIEST ? OptionalLong.empty() : OptionalLong.of(time);
  }

  private void takeSteps(Deadline deadline) {
    Standing standing = Probe.fromLedger(ledger.standing(), deadline);
    check.compare(standing);
    if (replica.standsAside()) {
      return; // The replica says why.
    }
    SiteVersion newest = SiteLedger.floorOf(standing);
    reachLeader(deadline);
    try (StoreView view = views.open(newest, deadline.left())) {
      latestEventTime = view.latestTime();
    }
    if (standing.getMaySpellOtherwise()
        || state.contents().mayHaveOldSpellingsAt(newest.position())) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE, "is normalizing the text that an earlier release stored");
    }
  }

  /** As a write does, it leaves a silent leader as soon as that is replaced. */
  private void reachLeader(Deadline deadline) {
    String leader =
        replica
            .status()
            .leaderNode()
            .orElseThrow(() -> unreachable("knows of no leader of its site"));
    try {
      var _ = replica.callLeader(new Ping(), deadline.left());
    } catch (Refusal _) {
      throw unreachable("cannot call its leader " + leader);
    }
  }

  private final class Ping implements LeaderCall<byte[]> {
    @Override
    public CompletableFuture<byte[]> send(String name, Duration timeout) {
      NodeConfig leader =
          node.cluster().node(name).orElseThrow(() -> unreachable("has no address"));
      return name.equals(node.self().name())
          ? CompletableFuture.completedFuture(NOTHING)
          : node.rpcClient().callDirect(leader, PING, NOTHING, timeout);
    }

    @Override
    public String obstacleIn(byte[] reply) {
      return "";
    }

    @Override
    public Duration pause() {
      return LEADER_PAUSE;
    }
  }

  private static Refusal unreachable(String what) {
    return new ProblemRefusal(
        new Problem(Problem.Cause.UNREACHABLE, what + ", so it refuses writes"));
  }
}
