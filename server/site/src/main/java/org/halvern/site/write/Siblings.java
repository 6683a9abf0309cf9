package org.halvern.site.write;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcCall;
import org.halvern.node.rpc.RpcException;
import org.halvern.node.rpc.RpcMethod;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.site.proto.CoverRequest;
import org.halvern.site.proto.Covered;
import org.halvern.site.proto.LoadsQuestion;
import org.halvern.site.proto.LoadsUnderWay;
import org.halvern.site.proto.PrepareRequest;
import org.halvern.site.proto.Prepared;
import org.halvern.site.state.SiteState;

/** What the replicas of one site ask of each other outside the log. */
public final class Siblings {
  private static final RpcMethod<CoverRequest, Covered> COVER =
      RpcMethod.unary("site.v2/Cover", CoverRequest.parser(), Covered.parser(), Role.SITE);
  private static final RpcMethod<PrepareRequest, Prepared> PREPARE =
      RpcMethod.unary("site.v2/Prepare", PrepareRequest.parser(), Prepared.parser(), Role.SITE);

  private static final RpcMethod<LoadsQuestion, LoadsUnderWay> LOADS =
      RpcMethod.unary("site.v2/Loads", LoadsQuestion.parser(), LoadsUnderWay.parser(), Role.SITE);

  private static final Duration MOST_WAIT_FOR_LOADS = Duration.ofSeconds(10);

  /** After this long the leader is taken for paused or dead. */
  private static final Duration MOST_WAIT_FOR_LEADER = Duration.ofSeconds(1);

  private static final Duration PREPARE_TIMEOUT = Duration.ofHours(1);
  private static final Duration PREPARE_GRACE = Duration.ofSeconds(2);

  /** The loads that this replica is receiving or building. */
  final AtomicInteger ownLoads = new AtomicInteger();

  private final NodeContext node;
  private final Replica replica;
  private final SiteState state;
  private final Reporter reporter;

  public Siblings(NodeContext node, Replica replica, SiteState state, Reporter reporter) {
    this.node = node;
    this.replica = replica;
    this.state = state;
    this.reporter = reporter;
  }

  /** Starts to answer the other replicas. */
  public void serve() {
    answer(
        COVER,
        (request, deadline) -> {
          requireLedger();
          return coverHere(request, deadline);
        });
    answer(PREPARE, this::prepareHere);
    answer(LOADS, (_, _) -> LoadsUnderWay.newBuilder().setCount(ownLoads.get()).build());
  }

  /** Whether a load is under way at any replica that answers. */
  public boolean anyLoads() {
    return ownLoads.get() > 0
        || node.cluster().replicas(node.self().requireSite()).stream()
            .filter(other -> !isSelf(other.name()))
            .anyMatch(
                other ->
                    call(
                            other.name(),
                            LOADS,
                            LoadsQuestion.getDefaultInstance(),
                            MOST_WAIT_FOR_LOADS)
                        .handle((loads, failure) -> failure == null && loads.getCount() > 0)
                        .join());
  }

  /** Serves a method to the replicas of this site alone. */
  <Q, R> void answer(RpcMethod<Q, R> method, BiFunction<Q, Deadline, R> handler) {
    node.rpcServer().handleBlocking(method, (request, call) -> handler.apply(request, admit(call)));
  }

  /**
   * Waits until the ledger covers the mark. The leader makes the report where it can, since reports
   * from several replicas would keep overtaking each other and each cost a further round trip.
   */
  Covered cover(Mark mark, Deadline deadline) {
    CoverRequest request =
        CoverRequest.newBuilder().setPosition(mark.position()).setHash(mark.hash()).build();

    return askLeader(COVER, request, deadline).orElseGet(() -> coverHere(request, deadline));
  }

  /** A leader that is cut off from the ledger lets the others report for themselves, at once. */
  void requireLedger() {
    if (reporter.isCutOff()) {
      throw new Refusal(ErrorCode.NO_LEDGER, SiteLog.LEDGER_LATE);
    }
  }

  boolean isSelf(String replicaName) {
    return replicaName.equals(node.self().name());
  }

  <Q, R> CompletableFuture<R> call(
      String replicaName, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return node.cluster()
        .node(replicaName)
        .map(sibling -> node.rpcClient().callDirect(sibling, method, request, timeout))
        .orElseThrow(
            () -> new Refusal(Refusal.Kind.UNAVAILABLE, replicaName + " is not configured"));
  }

  /** Empty if this replica leads, knows of no leader, or gets no good answer soon. */
  private <Q, R> Optional<R> askLeader(RpcMethod<Q, R> method, Q request, Deadline deadline) {
    try {
      return replica
          .leaderNode()
          .filter(name -> !isSelf(name))
          .map(leader -> call(leader, method, request, MOST_WAIT_FOR_LEADER))
          .map(reply -> deadline.await(reply, "the site's leader did not answer"));
    } catch (RpcException | Refusal _) {
      // Doing the work here finds out what is wrong, if anything is.
      return Optional.empty();
    }
  }

  /**
   * Waits until this replica has prepared a staged load, and for about as long again for the
   * others. One that is slower still prepares it when it applies the adoption, and lags meanwhile.
   */
  void prepare(Mark staged, long loadId) {
    PrepareRequest request =
        PrepareRequest.newBuilder()
            .setPosition(staged.position())
            .setHash(staged.hash())
            .setLoadId(loadId)
            .build();
    long startNanos = System.nanoTime();
    prepareHere(request, Deadline.after(PREPARE_TIMEOUT));
    Duration mostWait = PREPARE_GRACE.plusNanos(System.nanoTime() - startNanos);
    List<CompletableFuture<Prepared>> others =
        node.cluster().replicas(node.self().requireSite()).stream()
            .filter(other -> !other.name().equals(node.self().name()))
            .map(other -> node.rpcClient().callDirect(other, PREPARE, request, mostWait))
            .toList();
    others.forEach(other -> other.exceptionally(_ -> Prepared.getDefaultInstance()).join());
  }

  private Covered coverHere(CoverRequest request, Deadline deadline) {
    Mark mark = new Mark(request.getPosition(), request.getHash());
    return Covered.newBuilder()
        .setVersion(reporter.cover(mark, deadline).getVersion().getVersion())
        .build();
  }

  private Prepared prepareHere(PrepareRequest request, Deadline deadline) {
    replica.await(new Mark(request.getPosition(), request.getHash()), deadline.left());
    deadline.await(
        state.contents().loads().whenPrepared(request.getLoadId()),
        "checking the load took too long");
    return Prepared.getDefaultInstance();
  }

  private Deadline admit(RpcCall call) {
    if (!node.self().requireSite().equals(call.caller().site())) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "only replicas of the same site may ask this");
    }
    return Deadline.after(call.timeLeft());
  }
}
