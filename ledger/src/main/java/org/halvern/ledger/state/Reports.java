package org.halvern.ledger.state;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.ledger.SiteReport;
import org.halvern.ledger.wire.AcceptLoss;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Part;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Report;
import org.halvern.model.Refusal;

/** Turns what sites report into site versions. */
final class Reports {
  private final PatientDirectory directory;
  private final Corrections corrections;

  Reports(PatientDirectory directory, Corrections corrections) {
    this.directory = directory;
    this.corrections = corrections;
  }

  /**
   * Moves the site forward if the report extends what the ledger holds. A stale, repeated or forked
   * report changes nothing; the site sees which it was from the standing that it gets back.
   */
  void take(Site site, Report report) {
    check(site, report.getPoint(), report.getPartsList());
    site.joining = false;
    if (report.getBaseLosses() != site.losses
        || !(isAt(site, report.getBase())
            || report.getOtherBasesList().stream().anyMatch(base -> isAt(site, base)))
        || report.getPoint().getPosition() <= site.point.getPosition()) {
      return;
    }
    Set<Long> unsettled = report.getPartsList().stream().map(Part::getStamp).collect(toSet());
    for (Outcome part : site.parts.values()) {
      if (part.getState() == Outcome.State.WAITING && !unsettled.contains(part.getStamp())) {
        throw malformed("leaves out a correction part that still waits");
      }
    }
    site.parts.keySet().retainAll(unsettled);
    moveTo(site, report.getPoint(), report.getPartsList());
  }

  private static boolean isAt(Site site, Point point) {
    return point.getPosition() == site.point.getPosition()
        && point.getHash() == site.point.getHash();
  }

  /** Gives a site that was restored from an older backup a new version, with what it has left. */
  void acceptLoss(Site site, AcceptLoss loss) {
    check(site, loss.getRestored(), loss.getPartsList());
    if (loss.getLostVersion() != site.version().getVersion()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "site %s is at version %d, not %d, so it has moved on; look at its status again"
              .formatted(site.name, site.version().getVersion(), loss.getLostVersion()));
    }
    corrections.forgetParts(site);
    site.joining = false;
    site.losses++;
    moveTo(site, loss.getRestored(), loss.getPartsList());
  }

  /** All sites whose parts are released get their new versions here, so in the same snapshots. */
  private void moveTo(Site site, Point point, List<Part> parts) {
    site.point = point;
    Set<Site> changed = new HashSet<>(Set.of(site));
    for (Part part : parts) {
      if (!site.parts.containsKey(part.getStamp())) {
        corrections.admit(site, part, changed);
      }
    }
    for (Site each : changed) {
      // Patients are registered before the entry that first names them, so this count covers all.
      each.nextVersion(directory.patientCount(each.name));
    }
  }

  private static void check(Site site, Point point, List<Part> parts) {
    if (point.getPosition() < 0) {
      throw malformed("has a negative position");
    }
    for (Part part : parts) {
      if (part.getStamp() <= 0 || part.getStamp() > point.getPosition()) {
        throw malformed("lists a part outside the log");
      }
      if (!part.getSitesList().contains(site.name)
          || Set.copyOf(part.getSitesList()).size() != part.getSitesCount()) {
        throw malformed("lists a part whose sites repeat, or leave this one out");
      }
      checkCorrectionId(part.getCorrectionId());
    }
  }

  static void checkCorrectionId(String id) {
    if (id.isEmpty() || id.length() > SiteReport.MAX_CORRECTION_ID_LENGTH) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a correction id has 1 to " + SiteReport.MAX_CORRECTION_ID_LENGTH + " characters");
    }
  }

  private static Refusal malformed(String fault) {
    return new Refusal(Refusal.Kind.BAD_INPUT, "the site's report " + fault);
  }
}
