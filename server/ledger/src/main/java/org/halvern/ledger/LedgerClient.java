package org.halvern.ledger;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.halvern.ledger.wire.ClockReading;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.ErasureProgress;
import org.halvern.ledger.wire.Floors;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Names;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Recollection;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.ledger.wire.Testimony;
import org.halvern.ledger.wire.TokenName;
import org.halvern.ledger.wire.Turn;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcClient;
import org.halvern.replication.Mark;
import org.halvern.replication.Seating;
import org.jspecify.annotations.Nullable;

/** A node's way to the ledger. Make one for each node, while its role starts. */
public final class LedgerClient implements AutoCloseable {
  private static final String TOKENS_FILE = "issued-tokens";

  private static final String REVOKED_FILE = "revoked-tokens";

  /** What a silent ledger node adds to a gateway's start. */
  private static final Duration PAGES_TIMEOUT = Duration.ofSeconds(4);

  private final NodeContext node;
  private final Witnessing witnessing;
  private final Ledger ledger;
  private final AuditTrail audit;
  private final Snapshots snapshots;
  private final IssuedTokens tokens;
  private final LateAudit lateAudit;
  private final Standby standby;
  private volatile Supplier<Testimony.Builder> testimony =
      () -> Testimony.newBuilder().setCounts(true);
  private @Nullable DirectoryFollower follower;

  /** Makes the node accept the ledger's tokens, and a witness of how far it got. */
  public LedgerClient(NodeContext node) throws IOException {
    this.node = node;
    witnessing = new Witnessing(node);
    ledger =
        new RemoteLedger(
            () -> node.cluster().nodes(Role.LEDGER),
            (to, request, timeout) ->
                node.rpcClient().callDirect(to, LedgerMethods.CALL, request, timeout),
            witnessing);
    audit = new AuditTrail(ledger, node.self().name());
    snapshots = new SnapshotCalls(ledger, audit);
    Revocations revocations = new Revocations(node, node.dataDir().resolve(REVOKED_FILE));
    tokens =
        new IssuedTokens(
            ledger,
            revocations::isRevoked,
            () -> node.self().role() == Role.SITE ? Revocations.witnesses(node.cluster()) : 0,
            node.dataDir().resolve(TOKENS_FILE),
            InstantSource.system());
    lateAudit = new LateAudit(node, ledger, audit);
    node.http().alsoAccept(tokens);
    if (node.self().role() != Role.SITE) {
      new TurnRoute(ledger, this::seen).addTo(node.http());
    }
    node.rpcServer()
        .handleBlocking(LedgerMethods.TESTIFY, (_, _) -> witnessing.testify(testimony.get()));
    node.rpcServer()
        .handleBlocking(
            LedgerMethods.READ_CLOCK,
            (_, _) -> ClockReading.newBuilder().setTimeMillis(System.currentTimeMillis()).build());
    node.rpcServer().handleBlocking(LedgerMethods.CALL_BACK, (_, _) -> callBack());
    node.rpcServer()
        .handleBlocking(
            LedgerMethods.TELL_REVOKED,
            (token, _) -> {
              revocations.remember(token);
              return callBack();
            });
    node.rpcServer()
        .handleBlocking(LedgerMethods.RECALL_TOKEN, (token, _) -> recall(token, revocations));
    node.rpcServer()
        .handleBlocking(
            LedgerMethods.POLL_TOKEN,
            (token, _) ->
                StoredToken.newBuilder().setRevoked(revocations.isRevoked(token)).build());
    standby = new Standby(node);
  }

  private Recollection recall(TokenName token, Revocations revocations) {
    boolean mayHaveForgotten = tokens.isFromDisk();
    boolean isWitness = tokens.wasReadAmong(token.getWitnesses());
    boolean revoked =
        seen().getEpoch() > token.getEpoch()
            || revocations.wasTold(token)
            || tokens.listsAsRevoked(token);
    if (!revoked && !isWitness) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica may have missed a revocation");
    }
    return Recollection.newBuilder()
        .setRevoked(revoked)
        .setMayHaveForgotten(mayHaveForgotten)
        .build();
  }

  private Testimony callBack() {
    reach();
    witnessing.sync();
    return witnessing.complete(Testimony.newBuilder());
  }

  /**
   * Makes a site replica a witness of withdrawals.
   *
   * @param keep returns whether the site's log now has all that the ledger had when it was called
   */
  public void witnessWithdrawals(
      LongSupplier digest, BooleanSupplier keep, BooleanSupplier hasErased) {
    witnessing.keepsWithdrawals(digest);
    node.rpcServer()
        .handleBlocking(
            LedgerMethods.KEEP_WITHDRAWALS,
            (_, _) -> {
              boolean kept = keep.getAsBoolean();
              return callBack().toBuilder().setCounts(kept).build();
            });
    showErasure(hasErased);
  }

  /** Lets the ledger ask whether the erased patients have left this node's files. */
  public void showErasure(BooleanSupplier isDone) {
    node.rpcServer()
        .handleBlocking(
            LedgerMethods.ERASURE,
            (_, _) ->
                ErasureProgress.newBuilder()
                    .setDone(isDone.getAsBoolean())
                    .addAllSeats(witnessing.seats())
                    .build());
  }

  public WithdrawalCalls withdrawals() {
    return new WithdrawalCalls(ledger);
  }

  /** Sets what this node tells a ledger that checks itself, besides the marks that it has seen. */
  public void testify(Supplier<Testimony.Builder> testimony, Supplier<Seating> seating) {
    witnessing.countBy(seating);
    this.testimony = testimony;
  }

  /** Has the ledger commit an entry, and returns a mark that includes it. */
  public Seen reach() {
    ledger.call(Command.newBuilder().setNote(Nothing.getDefaultInstance()));
    return seen();
  }

  /** The furthest that the ledger has told this node that it got. */
  public Seen seen() {
    return witnessing.seen();
  }

  /** Asks for the site's standing until this replica can vouch for the floor and for the ledger. */
  public void learnFloor() {
    if (!witnessing.hasHeardFloor() || witnessing.mayHaveForgotten() || witnessing.isRestored()) {
      var _ = admin().standing(node.self().requireSite());
    }
  }

  /**
   * For a site with no ledger: all that it has acknowledged. Refuses if too few replicas can say.
   */
  public Mark acknowledged() {
    return witnessing.covered();
  }

  /** Whether the ledger knows of every write that the site has acknowledged. */
  public boolean isCurrentOn(String site) {
    return Floors.isKnown(admin().standing(site));
  }

  public LateAudit lateAudit() {
    return lateAudit;
  }

  /** Some of a site's names, in order from an ordinal; none past the last. Sites may not ask. */
  public Names names(String site, int firstOrdinal) {
    return ledger.call(Command.newBuilder().setSite(site).setReadNames(firstOrdinal)).getNames();
  }

  /** For a replica of the named site, which should keep the result. */
  public SiteLedger site(String name) {
    return new RemoteSiteLedger(
        ledger, name, () -> witnessing.replicasOf(name), witnessing::mayHaveForgotten);
  }

  /**
   * Lets the ledger ask this site replica what it has applied, which it does before an admin may
   * accept a loss. It asks whether or not the replica leads.
   *
   * @param appliedIfFinal refuses while the replica may yet turn out to hold more, or the given
   *     mark
   */
  public void showHoldings(
      Function<Mark, Optional<SiteReport>> appliedIfFinal, SiteLedger.Lineage lineage) {
    witnessing.holdsBy(lineage);
    node.rpcServer()
        .handleBlocking(
            LedgerMethods.HOLDINGS,
            (point, _) -> {
              Holdings.Builder holdings = Holdings.newBuilder();
              appliedIfFinal
                  .apply(new Mark(point.getPosition(), point.getHash()))
                  .ifPresent(
                      applied ->
                          holdings
                              .setPoint(applied.point())
                              .setLosses(applied.enrolment().getLosses())
                              .setTies(applied.facts().ties())
                              .setRecoverySteps(applied.enrolment().getRecoverySteps())
                              .addAllKeptThrough(applied.enrolment().getKeptThroughList()));
              return holdings
                  .setHoldsAskedPoint(
                      point.getPosition() == 0
                          || lineage.holds(point.getPosition(), point.getHash()))
                  .build();
            });
  }

  public IssuedTokens tokens() {
    return tokens;
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  /**
   * Starts copying the directory and serving its withdrawals, on the first call. Sites may not: it
   * names others' patients.
   */
  public Directories followDirectory() {
    return follower();
  }

  private synchronized DirectoryFollower follower() {
    if (follower == null) {
      follower = new DirectoryFollower(ledger, this::pageSources);
      HashedListRoutes.serveWithdrawals(node, this::newestWithdrawals);
    }
    return follower;
  }

  private List<BulkReading.Source> pageSources() {
    return node.cluster().nodes(Role.LEDGER).stream()
        .<BulkReading.Source>map(
            from ->
                pages ->
                    node.rpcClient()
                        .callWithNotes(
                            from,
                            LedgerMethods.READ_PAGES,
                            pages,
                            PAGES_TIMEOUT,
                            /* bulk= */ true,
                            RpcClient.Notes.IGNORED))
        .toList();
  }

  /** For gateways alone. */
  public Withdrawals newestWithdrawals() {
    return Deadline.after(Ledger.BULK_TIMEOUT)
        .await(
            snapshots.peek(Ledger.TIMEOUT).thenCompose(follower()::withdrawalsOf),
            "the ledger does not answer");
  }

  public AuditTrail audit() {
    return audit;
  }

  /** For gateways alone. */
  public BlurKeys blurKeys() {
    return new RemoteBlurKeys(ledger);
  }

  /** For gateways alone. */
  public SavedDefinitions definitions() {
    return new SavedDefinitions(ledger, audit);
  }

  /** For gateways alone. */
  public KeptRecords records() {
    return new KeptRecords(ledger, audit);
  }

  public Blobs blobs() {
    return new Blobs(ledger);
  }

  /** Later than that of every act which was acknowledged before this call. */
  public Turn takeTurn() {
    return new TurnRoute(ledger, this::seen).take();
  }

  /** For a ledger node, which should keep the result. */
  public ForgottenEntries forgottenEntries() {
    return new ForgottenEntries(node, ledger, audit);
  }

  /** For ledger nodes alone. */
  public LedgerAdmin admin() {
    return new LedgerAdmin(ledger, audit);
  }

  @Override
  public synchronized void close() {
    standby.close();
    tokens.close();
    if (follower != null) {
      follower.close();
    }
  }
}
