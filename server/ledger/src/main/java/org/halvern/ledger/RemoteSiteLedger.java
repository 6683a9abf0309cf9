package org.halvern.ledger;

import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Report;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Refusal;
import org.halvern.node.work.KeptThreads;

/** One site's calls to the ledger. */
final class RemoteSiteLedger implements SiteLedger {
  /** Each try fails only if another replica of the site got a report in first. */
  private static final int MAX_REPORT_TRIES = 10;

  private final Ledger ledger;
  private final String site;
  private final Supplier<Set<String>> replicas;
  private final BooleanSupplier mayHaveForgotten;

  /** The ledger's latest answer, on which the next report is first based. */
  private volatile Standing known = Standing.getDefaultInstance();

  /** The points of the reports in flight, at any of which the ledger may be by now. */
  private final Queue<Point> inFlight = new ConcurrentLinkedQueue<>();

  /**
   * @param replicas gives the nodes that may hold what the site reports
   */
  RemoteSiteLedger(
      Ledger ledger,
      String site,
      Supplier<Set<String>> replicas,
      BooleanSupplier mayHaveForgotten) {
    this.mayHaveForgotten = mayHaveForgotten;
    this.replicas = replicas;
    this.ledger = ledger;
    this.site = site;
  }

  @Override
  public CompletableFuture<Standing> report(SiteReport report, Lineage lineage) {
    Point point = report.point();
    inFlight.add(point);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return cover(report, lineage);
          } finally {
            inFlight.remove(point);
          }
        },
        KeptThreads.POOL);
  }

  @Override
  public CompletableFuture<Standing> standing() {
    return Ledger.inBackground(this::askStanding);
  }

  @Override
  public LedgerContact contact() {
    return ledger.contact();
  }

  @Override
  public CompletableFuture<Standing> findPart(long stamp) {
    return Ledger.inBackground(() -> learn(command().setFindPart(stamp)));
  }

  @Override
  public CompletableFuture<Standing> withdraw(String correctionId) {
    return Ledger.inBackground(() -> learn(command().setWithdraw(correctionId)));
  }

  private Standing askStanding() {
    return learn(command().setFloor(Nothing.getDefaultInstance()));
  }

  /**
   * A compare-and-set: the ledger moves only from a base that this replica has found in its own
   * log, so the site's versions form one history even if two replicas believe that they lead.
   */
  private Standing cover(SiteReport report, Lineage lineage) {
    // Read before the ledger's latest answer, which a report updates before it leaves this list.
    List<Point> otherBases =
        inFlight.stream()
            .filter(other -> other.getPosition() < report.position() && holds(lineage, other))
            .toList();
    Standing standing = known;
    if (!report.isEnrolledAt(standing)
        || !standing.hasFloor()
        || !holds(lineage, standing.getFloor())) {
      standing = requireHeld(askStanding(), report, lineage);
    }
    lineage.requireAgreement(standing);
    for (int tries = 0; tries < MAX_REPORT_TRIES; ) {
      if (!report.isEnrolledAt(standing)) {
        return standing;
      }
      Standing before = standing;
      Report.Builder page =
          report
              .pageAfter(before)
              .addAllOtherBases(otherBases)
              .addAllReplicas(replicas.get())
              .setMayHaveForgotten(mayHaveForgotten.getAsBoolean());
      standing = requireHeld(learn(command().setReport(page)), report, lineage);
      lineage.requireAgreement(standing);
      long ahead = standing.getFloor().getPosition() - report.position();
      if (ahead >= 0 && !standing.getBehind()) {
        return standing;
      } else if (ahead > 0) {
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE, "site " + site + " is sending the ledger a long report");
      }
      if (standing.getPatientCount() == before.getPatientCount()
          && standing.getNoteCount() == before.getNoteCount()) {
        tries++;
      }
    }
    throw new Refusal(Refusal.Kind.UNAVAILABLE, "site " + site + " is changing its leader");
  }

  private Standing requireHeld(Standing standing, SiteReport report, Lineage lineage) {
    // A rebuilt ledger may not know yet that its floor was given up as lost.
    if (standing.getLosses() >= report.enrolment().getLosses()
        && !holds(lineage, standing.getFloor())) {
      throw new LineageRefusal(site, Messages.floor(standing));
    }
    return standing;
  }

  private static boolean holds(Lineage lineage, Point point) {
    return point.getPosition() == 0 || lineage.holds(point.getPosition(), point.getHash());
  }

  private Standing learn(Command.Builder command) {
    Standing before = known;
    Standing standing = ledger.call(command).getStanding();
    synchronized (this) {
      // Answers may overtake each other.
      if (known.equals(before) || versionOf(standing) > versionOf(known)) {
        known = standing;
      }
    }
    return standing;
  }

  private static long versionOf(Standing standing) {
    return standing.getVersion().getVersion();
  }

  private Command.Builder command() {
    return Command.newBuilder().setSite(site);
  }
}
