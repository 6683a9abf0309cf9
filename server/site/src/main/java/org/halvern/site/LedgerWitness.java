package org.halvern.site;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.Snapshots;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.Floors;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.node.AddressCheck;
import org.halvern.node.DataFolder;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.Group;
import org.halvern.replication.Mark;
import org.halvern.replication.Witness;

/** The ledger, as the witness of one site. */
record LedgerWitness(
    NodeContext node,
    SiteLedger ledger,
    Snapshots snapshots,
    AddressCheck address,
    Supplier<Enrolment> logged,
    Runnable whenTermBegins)
    implements Witness {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final String SILENT = "the ledger does not answer";

  /** Refused to a copy of a replica, which therefore never leads. */
  @Override
  public Mark floor() {
    return floorOf(standing());
  }

  /** A ledger that has yet to hear the site cannot show that a replica was rolled back. */
  @Override
  public Optional<Witness> thorough() {
    return Optional.of(
        () -> {
          Standing standing = standing();
          if (!Floors.isKnown(standing) && logged.get().getLedgerId() != 0) {
            throw new IOException(
                "the ledger has restarted or was rebuilt, and so has this site; start all of the"
                    + " site's replicas, since one may hold writes that the others lack. Put back"
                    + " any that has left cluster.yaml meanwhile, empty if its disk is gone");
          }
          return floorOf(standing);
        });
  }

  @Override
  public void noteTermBegins() {
    whenTermBegins.run();
  }

  private Standing standing() {
    Deadline deadline = Deadline.after(TIMEOUT);
    Standing standing = deadline.await(ledger.standing(), SILENT);
    address.require(deadline);
    return standing;
  }

  private Mark floorOf(Standing standing) {
    // A ledger that has forgotten an accepted loss names a position that was given up.
    return standing.getLosses() < logged.get().getLosses()
        ? Mark.START
        : new Mark(standing.getFloor().getPosition(), standing.getFloor().getHash());
  }

  /** Names the site whose history it is, if that is another. */
  @Override
  public boolean recognizes(Predicate<Mark> holds) throws IOException {
    Snapshot newest = Deadline.after(TIMEOUT).await(snapshots.newest(TIMEOUT), SILENT);
    newest
        .sites()
        .forEach(
            (site, version) -> {
              if (!site.equals(node.self().site())
                  && version.position() > 0
                  && holds.test(markOf(version))) {
                throw DataFolder.mismatch(
                    node.dataDir(), Group.nameOfSite(site), node.self().group());
              }
            });
    // The floor of a site that the ledger does not know is refused, with advice to add it.
    return newest.sites().containsKey(node.self().requireSite()) && Witness.super.recognizes(holds);
  }

  private static Mark markOf(SiteVersion version) {
    return new Mark(version.position(), version.hash());
  }
}
