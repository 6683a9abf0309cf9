package org.halvern.site;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.Snapshots;
import org.halvern.model.SiteVersion;
import org.halvern.node.NodeContext;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.replication.ReplicatedState;
import org.halvern.replication.Witness;
import org.halvern.site.http.ExportRoute;
import org.halvern.site.http.WriteRoutes;
import org.halvern.site.state.Folders;
import org.halvern.site.state.SiteState;
import org.halvern.site.write.BulkLoader;
import org.halvern.site.write.Deadline;
import org.halvern.site.write.DiskSpace;
import org.halvern.site.write.EventWriter;
import org.halvern.site.write.Housekeeper;
import org.halvern.site.write.Registrar;
import org.halvern.site.write.Reporter;
import org.halvern.site.write.Siblings;
import org.halvern.site.write.SiteLog;

/** One running replica of a site. */
public final class SiteServer implements AutoCloseable {
  private static final String SCRATCH_FOLDER = "scratch";
  private static final Duration FLOOR_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CHORE_PAUSE = Duration.ofMillis(500);

  /** Makes the replica that keeps a state. */
  @FunctionalInterface
  interface Replication {
    Replica create(NodeContext node, ReplicatedState state, Witness witness) throws IOException;
  }

  private final SiteState state;
  private final Replica replica;
  private final List<Chore> chores;

  SiteServer(
      NodeContext node,
      SiteLedger ledger,
      Snapshots snapshots,
      Replication replication,
      SiteSettings settings)
      throws IOException {
    Path scratch = node.dataDir().resolve(SCRATCH_FOLDER);
    Folders.discard(scratch);
    state = new SiteState(scratch, settings.store(), this::reportDamage);
    replica = replication.create(node, state, () -> floor(ledger));

    DiskSpace disk = DiskSpace.of(node.dataDir());
    Reporter reporter = new Reporter(replica, state, ledger);
    Siblings siblings = new Siblings(node, replica, state, reporter);
    SiteLog log = new SiteLog(replica, siblings);
    Registrar registrar = new Registrar(state, ledger);
    EventWriter writer = new EventWriter(log, registrar, ledger);
    BulkLoader loader = new BulkLoader(log, writer, registrar, disk, scratch, settings.store());
    SiteViews views = new ReplicaViews(replica, state);

    siblings.serve();
    new WriteRoutes(node, writer, loader, disk, settings.writeMemoryBytes(), settings.loadsAtOnce())
        .serve();
    new ExportRoute(node, snapshots, views).serve();
    SiteStatus status = new SiteStatus(replica, state, reporter, disk);
    node.reportStatus(status::get);
    status.addGaugesTo(node.metrics());
    replica.start();

    Housekeeper housekeeper = new Housekeeper(log, state, reporter, settings.orphanAge());
    StoreUpkeep upkeep = new StoreUpkeep(replica, state, settings.scrubInterval());
    chores =
        List.of(
            new Chore(Thread.ofVirtual().factory(), CHORE_PAUSE, housekeeper::tidy),
            new Chore(
                Thread.ofPlatform().name("upkeep").daemon().factory(), CHORE_PAUSE, upkeep::tidy));
  }

  /** No replica leads unless its log holds what the ledger has acknowledged for the site. */
  private static Mark floor(SiteLedger ledger) {
    SiteVersion floor =
        Deadline.after(FLOOR_TIMEOUT).await(ledger.floor(), "the ledger does not answer");
    return new Mark(floor.position(), floor.hash());
  }

  private void reportDamage(String what) {
    replica.reportDamage(what);
  }

  @Override
  public void close() {
    chores.forEach(Chore::close);
    replica.close();
    state.close();
  }
}
