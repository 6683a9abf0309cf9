package org.halvern.site;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.halvern.ledger.AuditRoutes;
import org.halvern.ledger.HashedListRoutes;
import org.halvern.ledger.LedgerClient;
import org.halvern.ledger.MergeCalls;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.SiteReport;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.Seen;
import org.halvern.ledger.wire.Testimony;
import org.halvern.ledger.wire.Totals;
import org.halvern.model.Refusal;
import org.halvern.node.AddressCheck;
import org.halvern.node.NodeContext;
import org.halvern.node.Problem;
import org.halvern.node.work.MemoryBudget;
import org.halvern.replication.DiskSpace;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.replication.ReplicaStatus;
import org.halvern.replication.Replicas;
import org.halvern.replication.Witness;
import org.halvern.site.http.BackupRoute;
import org.halvern.site.http.ExportRoute;
import org.halvern.site.http.WriteRoutes;
import org.halvern.site.query.SiteQueries;
import org.halvern.site.query.UnclearReads;
import org.halvern.site.sent.Outflow;
import org.halvern.site.state.Contents;
import org.halvern.site.state.Folders;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.SiteViews;
import org.halvern.site.state.StoreFaults;
import org.halvern.site.state.UnclearCorrections;
import org.halvern.site.state.VerdictCheck;
import org.halvern.site.totals.TotalsService;
import org.halvern.site.write.BulkLoader;
import org.halvern.site.write.Eraser;
import org.halvern.site.write.EventWriter;
import org.halvern.site.write.LeaderChores;
import org.halvern.site.write.LostMerges;
import org.halvern.site.write.MergeKeeper;
import org.halvern.site.write.Numbering;
import org.halvern.site.write.OrphanedNames;
import org.halvern.site.write.PatientEraser;
import org.halvern.site.write.Reporter;
import org.halvern.site.write.Siblings;
import org.halvern.site.write.SiteLog;
import org.halvern.site.write.StoreMemory;
import org.halvern.site.write.WithdrawalKeeper;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.StoreOptions;

/** One running replica of a site. */
public final class SiteNode implements AutoCloseable {
  private static final String SCRATCH_FOLDER = "scratch";

  private static final Duration LEADER_CHORE_PAUSE = Duration.ofMillis(500);

  /** Nobody waits for the others, and every turn wakes a thread on every replica. */
  private static final Duration CHORE_PAUSE = Duration.ofSeconds(2);

  private static final Duration RECORD_SYNC_PAUSE = Duration.ofSeconds(1);

  private final LedgerClient ledgerClient;
  private volatile List<Totals> totalsBeforeTerm = List.of();
  private final SiteState state;
  private final Replica replica;
  private final SiteViews views;
  private final SiteQueries queries;
  private final TotalsService totals;
  private final Outflow outflow;
  private final List<Chore> chores = new CopyOnWriteArrayList<>();

  SiteNode(NodeContext node, SiteSettings settings, DiskSpace space) throws IOException {
    ledgerClient = new LedgerClient(node);
    SiteLedger ledger = ledgerClient.site(node.self().requireSite());
    Witness witness =
        new LedgerWitness(
            node,
            ledger,
            ledgerClient.snapshots(),
            new AddressCheck(node),
            this::enrolment,
            this::noteTermBegins);
    Path scratch = node.dataDir().resolve(SCRATCH_FOLDER);
    Folders.discard(scratch);
    MemoryBudget largeWork = StoreMemory.forLargeWork(settings.memory(), this::contents);
    StoreOptions options =
        settings
            .store()
            .withMergeHeap(() -> StoreMemory.forMerge(settings.memory(), largeWork))
            .withMergesPacedBy(node.scheduler().background());
    state = new SiteState(scratch, options, this::reportDamage);
    replica = Replicas.create(node, state, witness, space);

    var lostMerges = new LostMerges(node.self().requireSite(), new MergeCalls(node));
    var check = new VerdictCheck(replica, state);
    Reporter reporter = new Reporter(replica, state, ledger, lostMerges, check);
    Siblings siblings = new Siblings(node, replica, state, reporter);
    SiteLog log = new SiteLog(replica, siblings, ledger);

    StoreMemory memory = new StoreMemory(settings.memory(), state);
    EventWriter writer = new EventWriter(log, state, memory);
    Eraser eraser = new Eraser(log, state, reporter);
    var keeper =
        new WithdrawalKeeper(
            node.self().requireSite(), log, state, reporter, ledgerClient.withdrawals());
    var merges = new MergeKeeper(log, state, keeper, new MergeCalls(node));
    var patientEraser = new PatientEraser(log, state, eraser, keeper);
    BulkLoader loader =
        new BulkLoader(
            log,
            state,
            writer,
            new Numbering(log, state, settings.memory()),
            eraser,
            merges,
            witness,
            scratch,
            settings.store(),
            settings.memory(),
            largeWork);
    views = new ReplicaViews(replica, state, check);

    siblings.serve();
    writer.serve();
    outflow =
        new Outflow(node.hospitalFile(), node.directory().sentDir().resolve(node.self().name()));
    var unclear = new UnclearCorrections();
    queries =
        SiteQueries.serve(
            node,
            views,
            largeWork,
            new UnclearReads(node.self().requireSite(), state, unclear),
            outflow);
    totals = new TotalsService(node, views, outflow);
    new WriteRoutes(
            node,
            writer,
            loader,
            merges::sourcesWithChangedIds,
            ledgerClient.snapshots(),
            replica,
            settings.writeMemoryBytes(),
            largeWork,
            settings.loadsAtOnce())
        .serve();
    new ExportRoute(node, ledgerClient, replica, state, views, outflow).serve();
    new BackupRoute(node, replica, ledgerClient, witness, eraser, outflow, scratch).serve();
    node.rpcServer().handleBlocking(MergeCalls.LIST, (after, _) -> merges.list(after));
    HashedListRoutes.serveErasures(node, keeper::atLedger);
    ledgerClient.witnessWithdrawals(
        () -> progress().map(applied -> applied.facts().withdrawalsDigest()).orElse(0L),
        keeper::keepIfLeading,
        patientEraser::isDone);
    AuditRoutes.serve(node, ledgerClient.audit());
    // Entries that were applied otherwise are as good as lost, so an admin may give them up.
    ledgerClient.showHoldings(
        this::holdings, (position, hash) -> check.holds(position, hash) && !check.objects());
    ledgerClient.testify(this::testimony, replica::seating);
    SiteStatus status =
        new SiteStatus(
            replica,
            state,
            reporter,
            memory,
            new SiteProbe(node, replica, ledger, views, state, check),
            unclear,
            chores);
    node.reportStatus(() -> outflow.addTo(status.get()));
    status.addGaugesTo(node.metrics());
    replica.start();

    LeaderChores leaderChores =
        new LeaderChores(
            log, state, reporter, () -> ledgerClient.seen().getEpoch(), settings.orphanAge());
    StoreUpkeep upkeep = new StoreUpkeep(replica, state, settings.scrubInterval());
    var orphans = new OrphanedNames(log, state, eraser, settings.orphanAge());
    chores.addAll(
        List.of(
            new Chore("leader-chores", LEADER_CHORE_PAUSE, leaderChores::tidy),
            new Chore("floor", LEADER_CHORE_PAUSE, ledgerClient::learnFloor),
            new Chore("verdicts", CHORE_PAUSE, new VerdictWatch(replica, ledger, check)::tidy),
            new Chore("late-audit", CHORE_PAUSE, ledgerClient.lateAudit()::send),
            new Chore("withdrawals", LEADER_CHORE_PAUSE, keeper::tidy),
            new Chore("merges", LEADER_CHORE_PAUSE, merges::tidy),
            new Chore("patient-eraser", CHORE_PAUSE, patientEraser::tidy),
            new Chore("eraser", CHORE_PAUSE, eraser::tidy),
            new Chore("orphaned-names", CHORE_PAUSE, orphans::tidy),
            new Chore("sent-record", RECORD_SYNC_PAUSE, outflow::sync),
            new Chore("upkeep", CHORE_PAUSE, upkeep::tidy)));
  }

  /** A {@link org.halvern.node.NodeRole}. */
  public static AutoCloseable start(NodeContext node) throws IOException {
    return new SiteNode(node, SiteSettings.defaults(), DiskSpace.of(node.dataDir()));
  }

  SiteViews views() {
    return views;
  }

  Contents contents() {
    return state.contents();
  }

  Replica replica() {
    return replica;
  }

  /** What the ledger asks before an admin may give up acknowledged writes as lost. */
  private Optional<SiteReport> holdings(Mark floor) {
    ReplicaStatus.State phase = replica.status().state();
    if (phase == ReplicaStatus.State.STARTING
        || phase == ReplicaStatus.State.CATCHING_UP
        || (!replica.holds(floor) && replica.mayYetApply(floor))) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica is still loading its state");
    } else if (!replica.holds(floor) && replica.awaitsRemovedNodes()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "removed replicas may hold more");
    }
    return progress();
  }

  /**
   * What the log says of the ledger. Until it is replayed, the replica reports only what it has
   * seen itself.
   */
  private Testimony.Builder testimony() {
    boolean serving = replica.isServing();
    boolean leads = replica.isLeader();
    Testimony.Builder said =
        progress()
            .map(
                applied ->
                    Testimony.newBuilder()
                        .setCounts(serving)
                        .setEnrolment(applied.enrolment())
                        .setPartsThrough(
                            state.contents().notes().waitingCount() > 0
                                ? state.contents().reportable().position()
                                : 0)
                        .setHasOldEntries(applied.position() > 0 && !state.contents().isUpgraded()))
            .orElseGet(Testimony::newBuilder);
    if (said.getEnrolment().getLedgerId() == 0) {
      return said;
    }
    if (!leads) {
      return said.setNeedsLeader(!hasLostData());
    }
    SiteReport now = state.contents().reportable();
    return said.setLeadsAt(now.position()).addTotals(now.totals()).addAllTotals(totalsBeforeTerm);
  }

  /** They show a restarted ledger that the writes which follow are new, and none that it forgot. */
  private void noteTermBegins() {
    Seen reached = ledgerClient.seen();
    totalsBeforeTerm =
        progress().map(applied -> applied.totals().setAfter(reached).build()).stream().toList();
  }

  /** Such a group elects nobody until an admin acts. */
  private boolean hasLostData() {
    return replica.status().problems().stream()
        .anyMatch(problem -> problem.cause() == Problem.Cause.DATA_LOST);
  }

  private Optional<SiteReport> progress() {
    try {
      return Optional.of(state.contents().progress());
    } catch (Refusal loading) {
      return Optional.empty();
    }
  }

  private Enrolment enrolment() {
    return progress().map(SiteReport::enrolment).orElse(Enrolment.getDefaultInstance());
  }

  private void reportDamage(CorruptStoreException found) {
    StoreFaults.report(found, replica);
  }

  @Override
  public void close() {
    chores.forEach(Chore::close);
    queries.close();
    totals.close();
    outflow.close();
    replica.close();
    state.close();
    ledgerClient.close();
  }
}
