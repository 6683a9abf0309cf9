package org.halvern.ledger.server;

import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import org.halvern.ledger.AuditRoutes;
import org.halvern.ledger.ForgottenEntries;
import org.halvern.ledger.LedgerClient;
import org.halvern.ledger.SnapshotLife;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Testimony;
import org.halvern.node.NodeContext;
import org.halvern.node.Probe;
import org.halvern.replication.DiskSpace;
import org.halvern.replication.Replica;
import org.halvern.replication.Replicas;

/** The ledger's role in a node. */
public final class LedgerNode {
  /** How often the ledger's age advances, and how long a snapshot outlasts being the newest. */
  public record Timing(Duration tick, Duration retention) {
    static final Timing PROMISED = new Timing(Duration.ofSeconds(10), SnapshotLife.USUAL);
  }

  private LedgerNode() {}

  /** A {@link org.halvern.node.NodeRole}. */
  public static AutoCloseable start(NodeContext node) throws IOException {
    return start(node, Timing.PROMISED);
  }

  /** For tests that cannot wait a week. */
  public static AutoCloseable start(NodeContext node, Timing timing) throws IOException {
    return start(node, timing, DiskSpace.of(node.dataDir()));
  }

  /** For tests that fill a disk. */
  public static AutoCloseable start(NodeContext node, DiskSpace space) throws IOException {
    return start(node, Timing.PROMISED, space);
  }

  static AutoCloseable start(NodeContext node, Timing timing, DiskSpace space) throws IOException {
    Path scratch = node.dataDir().resolve("ledger");
    LedgerMachine machine = new LedgerMachine(scratch);
    Continuity continuity = new Continuity(node);
    LedgerClient client = new LedgerClient(node);
    ForgottenEntries forgotten = client.forgottenEntries();
    SiteWitness witness = new SiteWitness(node, machine, continuity, forgotten);
    Replica replica = Replicas.create(node, machine, witness, space.withRoomForUpkeep());
    machine.onReclaimed(replica::requestCheckpoint);
    machine.onDamage(replica::reportDamage);
    NetworkClock clock =
        new NetworkClock(
            node.self(),
            InstantSource.system(),
            () -> node.cluster().nodes(),
            other ->
                node.rpcClient()
                    .callDirect(
                        other,
                        LedgerMethods.READ_CLOCK,
                        Nothing.getDefaultInstance(),
                        NetworkClock.TIMEOUT));
    EntryMaker entries = new EntryMaker(replica::hasSwitched, machine::lastDay, clock::now);
    CommandQueue commands = new CommandQueue(replica::propose, entries);
    CommandQueue relayed = new CommandQueue(replica::propose, entries);
    continuity.watch(() -> replica.status().memberId(), replica::seating, replica::isLeader);
    node.rpcServer()
        .handleBlocking(LedgerMethods.NOTE_BREAK, (_, _) -> continuity.breakForWinner());
    client.testify(
        () -> Testimony.newBuilder().setCounts(continuity.isUnbroken()), replica::seating);
    Reviewer reviewer = new Reviewer(node, replica, machine, commands, continuity, client);
    WitnessQuorum witnesses = new WitnessQuorum(node, machine);
    var calls = new CallHandler(node, replica, machine, reviewer, witnesses, commands, relayed);
    node.rpcServer().handleBlocking(LedgerMethods.CALL, calls);
    node.rpcServer().handleBlocking(LedgerMethods.READ_PAGES, calls::readPages);

    new AdminRoutes(node, client.admin(), witnesses, timing.retention()).addTo(node.http());
    Runnable catchUp =
        () -> {
          var _ = client.admin().withdrawals();
          replica.await(machine.unseal(client.reach()), SiteWitness.LONG_TIMEOUT);
        };
    var links = new SiteLinks(node, machine, client.admin(), catchUp);
    new WithdrawalRoutes(
            node,
            machine,
            client.admin(),
            witnesses,
            new LinkedRecords(node, links, client.admin()),
            client::takeTurn)
        .addTo(node.http());
    new StopWaitingRoute(node, client.admin()).addTo(node.http());
    new TokenRoutes(node, client.admin(), witnesses, client.definitions()).addTo(node.http());
    new RebuildRoutes(node, replica, machine, witness, witnesses, reviewer, client.audit(), scratch)
        .addTo(node.http());
    AuditRoutes.serve(node, client.audit());
    Probe probe =
        new Probe(limit -> Probe.fromLedger(client.snapshots().peek(limit.left()), limit));

    node.reportStatus(new LedgerStatus(replica, machine, reviewer, witness, probe, clock)::get);
    Gauge.builder("halvern.ledger.position", () -> replica.applied().position())
        .register(node.metrics());
    TokenExpiries.addTo(node, machine);
    LogScrubber scrubber = new LogScrubber(replica, machine, reviewer, timing.tick());
    client.showErasure(
        () -> {
          replica.await(machine.unseal(client.reach()), SiteWitness.LONG_TIMEOUT);
          return scrubber.hurry();
        });
    replica.start();
    reviewer.start();
    forgotten.start();
    Timekeeper timekeeper =
        new Timekeeper(replica, machine, commands, () -> node.cluster().sites(), timing);

    return () -> {
      scrubber.close();
      timekeeper.close();
      reviewer.close();
      forgotten.close();
      client.close();
      replica.close();
      machine.close();
    };
  }
}
