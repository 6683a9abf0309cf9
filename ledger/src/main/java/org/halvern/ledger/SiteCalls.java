package org.halvern.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Numbers;
import org.halvern.ledger.wire.PackedNames;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Report;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;

/** One site's calls to the ledger. */
final class SiteCalls implements SiteLedger {
  /** A slice takes the ledger a few milliseconds, which is all that it can delay a report by. */
  private static final int SLICE_NAMES = 8192;

  private static final int SLICE_BYTES = 256 << 10;

  /** Each try fails only if another replica of the site got a report in first. */
  private static final int MAX_REPORT_TRIES = 10;

  private final Ledger ledger;
  private final String site;

  /** The ledger's last word, a guess at the base of the next report. */
  private volatile Standing known = Standing.getDefaultInstance();

  /** The points of the reports in flight, at any of which the ledger may be by now. */
  private final Queue<Point> inFlight = new ConcurrentLinkedQueue<>();

  SiteCalls(Ledger ledger, String site) {
    this.ledger = ledger;
    this.site = site;
  }

  @Override
  public CompletableFuture<int[]> register(List<String> patients) {
    return Ledger.inBackground(() -> registerInSlices(patients));
  }

  @Override
  public CompletableFuture<Coverage> report(SiteReport report, Lineage lineage) {
    Point point = Messages.point(report);
    inFlight.add(point);
    return Ledger.inBackground(
        () -> {
          try {
            return cover(report, lineage);
          } finally {
            inFlight.remove(point);
          }
        });
  }

  @Override
  public CompletableFuture<SiteVersion> floor() {
    return Ledger.inBackground(
        () ->
            Messages.version(learn(command().setFloor(Nothing.getDefaultInstance())).getVersion()));
  }

  @Override
  public CompletableFuture<Void> withdraw(String correctionId) {
    return Ledger.inBackground(() -> ledger.call(command().setWithdraw(correctionId)))
        .thenAccept(_ -> {});
  }

  private int[] registerInSlices(List<String> patients) {
    int[] localNumbers = new int[patients.size()];
    int done = 0;
    for (Iterator<String> rest = patients.iterator(); rest.hasNext(); ) {
      PackedNames slice = new PackedNames();
      while (rest.hasNext() && slice.count() < SLICE_NAMES && slice.byteCount() < SLICE_BYTES) {
        slice.add(rest.next().getBytes(UTF_8));
      }
      Duration timeout = done > 0 || rest.hasNext() ? Ledger.BULK_TIMEOUT : Ledger.TIMEOUT;
      Numbers numbers = ledger.call(command().setRegister(slice.build()), timeout).getNumbers();
      for (int i = 0; i < slice.count(); i++) {
        localNumbers[done++] = numbers.getNumbers(i);
      }
    }
    return localNumbers;
  }

  /**
   * A compare-and-set: the ledger moves only from a base that this replica has found in its own
   * log, so the site's versions form one history even if two replicas believe that they lead.
   */
  private Coverage cover(SiteReport report, Lineage lineage) {
    Report.Builder message =
        Report.newBuilder().setPoint(Messages.point(report)).addAllParts(Messages.parts(report));
    // Read before the last word, which a report updates before it leaves this list.
    inFlight.stream()
        .filter(other -> other.getPosition() < report.position() && holds(lineage, other))
        .forEach(message::addOtherBases);
    Standing standing = known;
    if (!holds(lineage, standing)) {
      standing = Standing.getDefaultInstance();
    }
    for (int tries = 0; tries < MAX_REPORT_TRIES; tries++) {
      message.setBase(standing.getVersion().getPoint()).setBaseLosses(standing.getLosses());
      standing = learn(command().setReport(message));
      if (!holds(lineage, standing)) {
        throw new LineageRefusal(site, Messages.version(standing.getVersion()));
      }
      if (standing.getVersion().getPoint().getPosition() >= report.position()) {
        return Messages.coverage(standing);
      }
    }
    throw new Refusal(Refusal.Kind.UNAVAILABLE, "site " + site + " is changing its leader");
  }

  private static boolean holds(Lineage lineage, Standing standing) {
    return holds(lineage, standing.getVersion().getPoint());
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
