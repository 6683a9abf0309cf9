package org.halvern.ledger;

import java.util.Optional;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.Note;
import org.halvern.ledger.wire.PackedNames;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Report;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.Ties;
import org.halvern.ledger.wire.Totals;

/**
 * A committed position of a site's log, and the site's totals there.
 *
 * @param inheritedPatients how many of the first ordinals the last release's ledger named alike
 * @param rowsChanged how many rows were stored or removed so far
 * @param expiredBefore the site has given up its versions before this position
 */
public record SiteReport(
    long position,
    long hash,
    Enrolment enrolment,
    int patientCount,
    int inheritedPatients,
    long noteCount,
    long rowsChanged,
    Facts facts,
    long expiredBefore) {
  /** A page takes the ledger a few milliseconds, which is all that it can delay a report by. */
  private static final int PAGE_BYTES = 256 << 10;

  /** What the totals count. Any thread may read it. */
  public interface Facts {
    /** In UTF-8. It may be {@code Ranges.erased}, or empty for an ordinal that was never used. */
    byte[] name(int ordinal);

    /** Empty for the arrival of a part that was settled by the position. */
    Optional<Note> note(long number, long position);

    /** False while the version there may spell its text as an earlier release did. */
    default boolean hasNormalTextAt(long position) {
      return true;
    }

    /** The digest of the site's list as it is now. */
    default long withdrawalsDigest() {
      return 0;
    }

    /** The running hash of the verdicts up to an applied position; 0 if it is not known. */
    default long verdictsAt(long position) {
      return 0;
    }

    /** As they are now. */
    default Ties ties() {
      return Ties.getDefaultInstance();
    }

    /** Parts with a lower stamp may do so too, until the site has logged their release. */
    default long oldPartsBefore() {
      return 0;
    }
  }

  public Totals.Builder totals() {
    return Totals.newBuilder()
        .setPatientCount(patientCount)
        .setNoteCount(noteCount)
        .setRowsChanged(rowsChanged);
  }

  public SiteReport(
      long position,
      long hash,
      Enrolment enrolment,
      int patientCount,
      int inheritedPatients,
      long noteCount,
      long rowsChanged,
      Facts facts) {
    this(
        position,
        hash,
        enrolment,
        patientCount,
        inheritedPatients,
        noteCount,
        rowsChanged,
        facts,
        0);
  }

  /** Expiry may have gone on past the report's position. */
  public SiteReport withExpiredBefore(long expired) {
    return new SiteReport(
        position,
        hash,
        enrolment,
        patientCount,
        inheritedPatients,
        noteCount,
        rowsChanged,
        facts,
        expired);
  }

  public boolean hasTotalsOf(SiteReport other) {
    return patientCount == other.patientCount
        && noteCount == other.noteCount
        && rowsChanged == other.rowsChanged;
  }

  Point point() {
    return Point.newBuilder().setPosition(position).setHash(hash).build();
  }

  /** Whether the site has logged that it reports to this ledger, as that now stands. */
  public boolean isEnrolledAt(Standing standing) {
    return enrolment.getLedgerId() == standing.getLedgerId()
        && enrolment.getEpoch() == standing.getEpoch()
        && enrolment.getLosses() >= standing.getLosses()
        && enrolment.getRecoverySteps() >= standing.getRecoverySteps();
  }

  /** The first of the names and notes that the ledger lacks. */
  Report.Builder pageAfter(Standing standing) {
    int firstPatient = Math.min(standing.getPatientCount(), patientCount);
    PackedNames names = new PackedNames();
    while (firstPatient + names.count() < patientCount
        && names.byteCount() + names.count() < PAGE_BYTES) {
      names.add(facts.name(firstPatient + names.count()));
    }
    Report.Builder page =
        Report.newBuilder()
            .setBase(standing.getFloor())
            .setPoint(point())
            .setEnrolment(enrolment)
            .setPatientCount(patientCount)
            .setInheritedPatients(inheritedPatients)
            .setNoteCount(noteCount)
            .setRowsChanged(rowsChanged)
            .setExpiredBefore(expiredBefore)
            .setHasNormalText(facts.hasNormalTextAt(position))
            .setOldPartsBefore(facts.oldPartsBefore())
            .setWithdrawals(facts.withdrawalsDigest())
            .setTies(facts.ties())
            .setVerdicts(facts.verdictsAt(position))
            .setFirstPatient(firstPatient)
            .setNames(names.build())
            .setFirstNote(Math.min(standing.getNoteCount(), noteCount));
    long next = page.getFirstNote();
    for (int bytes = names.byteCount() + names.count();
        next < noteCount && bytes < PAGE_BYTES;
        next++) {
      Optional<Note> note = facts.note(next, position);
      note.ifPresent(page::addNotes);
      bytes += note.map(Note::getSerializedSize).orElse(0);
    }
    return page.setEndNote(next);
  }
}
