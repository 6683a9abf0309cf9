package org.halvern.ledger.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.wire.AcceptLoss;
import org.halvern.ledger.wire.Note;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.PackedNames;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Report;
import org.halvern.model.Refusal;

/** Turns what sites report into site versions. */
record Reports(
    DirectoryStore directory,
    Corrections corrections,
    SnapshotChain chain,
    FormerNames formerNames) {
  /**
   * Moves the site forward if the report extends what the ledger holds. A stale, repeated or forked
   * report changes nothing; the site sees which it was from the standing that it gets back.
   */
  void take(Site site, Report report) {
    check(site, report);
    int losses = report.getEnrolment().getLosses();
    if (site.unheard && losses > site.losses) {
      // An admin accepted this loss, and the ledger has forgotten that.
      goBack(site, report.getPoint(), losses);
    } else if (losses != site.losses || !isBasedOn(site, report)) {
      return;
    }
    long gain = report.getPoint().getPosition() - site.point.getPosition();
    if (gain > 0 || (gain == 0 && site.verdicts == 0)) {
      site.verdicts = report.getVerdicts();
    }
    if (gain < 0 || (gain == 0 && !site.behind)) {
      return;
    }
    boolean wasBehind = site.behind || !site.upgraded;
    site.point = report.getPoint();
    site.replicas = report.getReplicasList();
    site.behind = true;
    if (!site.upgraded) {
      startOver(site, Math.min(report.getInheritedPatients(), site.patientCount));
    }
    directory.extend(site, report.getFirstPatient(), report.getNames());
    // A note may erase a name, so it waits until all names are here.
    if (site.patientCount == report.getPatientCount()) {
      takeNotes(site, report, wasBehind);
    }
  }

  /** All sites whose parts are released get their new versions here, so in the same snapshots. */
  private void takeNotes(Site site, Report report, boolean wasBehind) {
    Set<Site> released = new HashSet<>();
    List<Outcome> arrived = new ArrayList<>();
    if (report.getFirstNote() <= site.noteCount) {
      for (Note note : report.getNotesList()) {
        if (note.getNumber() < site.noteCount) {
          continue;
        }
        if (!note.hasOutcome()) {
          formerNames.erase(site, note.getErasedPatientsList());
        } else if (note.getOutcome().getState() == Outcome.State.WAITING) {
          corrections.admit(site, note.getOutcome());
          arrived.add(note.getOutcome());
        } else {
          released.addAll(corrections.noteSettled(site, note.getOutcome()));
        }
      }
      site.noteCount = Math.max(site.noteCount, report.getEndNote());
    }
    if (site.noteCount == report.getNoteCount()) {
      site.behind = false;
      site.unheard = false;
      site.joining = false;
      released.addAll(release(wasBehind ? site.parts.waiting() : arrived));
      released.remove(site);
      site.cover(report);
      if (site.lossPending) {
        site.lossPending = false;
        chain.extendLoss(site);
      }
    }
    released.forEach(Site::showReleased);
  }

  /** Releases what waited only because the site was in doubt. */
  void resume(Site site) {
    release(site.parts.waiting()).forEach(Site::showReleased);
  }

  private Set<Site> release(Collection<Outcome> parts) {
    Set<Site> released = new HashSet<>();
    for (Outcome part : List.copyOf(parts)) {
      released.addAll(corrections.releaseIfWhole(part.getCorrectionId()));
    }
    return released;
  }

  static boolean isBasedOn(Site site, Report report) {
    return report.getBase().equals(site.point) || report.getOtherBasesList().contains(site.point);
  }

  /** Lets a site that was restored from an older backup report again, with what it has left. */
  void acceptLoss(Site site, AcceptLoss loss) {
    requireAt(site, loss);
    int knownLosses = site.losses;
    // A site that holds the floor may still name an earlier place as its last change.
    boolean staysAtFloor =
        loss.getHoldsFloor()
            && loss.getRestoredLosses() <= knownLosses
            && loss.getRestored().getPosition() < site.point.getPosition();
    goBack(
        site,
        staysAtFloor ? site.point : loss.getRestored(),
        Math.max(knownLosses, loss.getHoldsFloor() ? loss.getRestoredLosses() : 0) + 1);
    if (loss.hasRestoredLosses()) {
      site.noteRestored(knownLosses, loss.getRestoredLosses(), loss.getRestoredKeptThroughList());
    }
  }

  static void requireAt(Site site, AcceptLoss loss) {
    if (loss.getLostVersion() != site.version.getVersion()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "site %s is at version %d, not %d, so it has moved on; look at its status again"
              .formatted(site.name, site.version.getVersion(), loss.getLostVersion()));
    }
  }

  private void goBack(Site site, Point point, int losses) {
    site.point = point;
    site.verdicts = 0;
    site.losses = losses;
    chain.noteLoss(site);
    site.lossPending = true;
    startOver(site, 0);
  }

  /** Has the site report its notes again, and its names but for the first. */
  private void startOver(Site site, int keptPatients) {
    site.upgraded = true;
    site.behind = true;
    site.noteCount = 0;
    corrections.forgetParts(site);
    directory.startHistory(site, keptPatients);
  }

  private static void check(Site site, Report report) {
    long position = report.getPoint().getPosition();
    if (position < 0
        || report.getFirstPatient() < 0
        || report.getInheritedPatients() < 0
        || report.getFirstNote() < 0) {
      throw malformed("has a negative number");
    }
    if (!PackedNames.isWellFormed(report.getNames())
        || (long) report.getFirstPatient() + report.getNames().getLengthsCount()
            > report.getPatientCount()
        || report.getEndNote() > report.getNoteCount()) {
      throw malformed("has names or notes that do not add up");
    }
    for (Note note : report.getNotesList()) {
      Outcome part = note.getOutcome();
      if (note.getErasedPatientsList().stream()
          .anyMatch(n -> n < 0 || n >= report.getPatientCount())) {
        throw malformed("erases a patient whom it does not have");
      }
      if (note.hasOutcome()) {
        checkCorrectionId(part.getCorrectionId());
        if (part.getState() == Outcome.State.UNRECOGNIZED
            || part.getStamp() < 0
            || part.getStamp() > position) {
          throw malformed("lists a part outside the log");
        }
        if (part.getState() != Outcome.State.DROPPED
            && (!part.getSitesList().contains(site.name)
                || Set.copyOf(part.getSitesList()).size() != part.getSitesCount())) {
          throw malformed("lists a part whose sites repeat, or leave this one out");
        }
      }
    }
  }

  static void checkCorrectionId(String id) {
    if (id.isEmpty() || id.length() > SiteLedger.MAX_CORRECTION_ID_LENGTH) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a correction id has 1 to " + SiteLedger.MAX_CORRECTION_ID_LENGTH + " characters");
    }
  }

  private static Refusal malformed(String fault) {
    return new Refusal(Refusal.Kind.BAD_INPUT, "the site's report " + fault);
  }
}
