package org.halvern.site.state;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.ledger.SiteReport;
import org.halvern.ledger.wire.Enrolment;
import org.halvern.ledger.wire.Enrolments;
import org.halvern.ledger.wire.Note;
import org.halvern.ledger.wire.Ties;
import org.halvern.model.SiteVersion;
import org.halvern.replication.Mark;
import org.halvern.site.proto.CorrectionPart;
import org.halvern.site.proto.SiteCheckpoint;
import org.halvern.site.proto.SiteFacts;
import org.halvern.storage.PatientTable;

/**
 * What a site knows of itself and reports to the ledger: its patients, its {@link SiteNotes}, how
 * many rows it has changed, and which ledger it reports to. One thread applies entries to it.
 */
final class Facts implements SiteReport.Facts {
  final SiteNotes notes = new SiteNotes();
  final TextUpgrade text;
  final KeptWithdrawals withdrawals;
  final VerdictHashes verdicts;

  /** The unsettled parts by stamp, while entries of the first format are replayed. */
  final Map<Long, CorrectionPart> oldParts;

  private final PatientTable patients;
  private Enrolment enrolment;
  private volatile long upgradedAt;
  private int inheritedPatients;
  private long rowsChanged;
  private volatile Ties ties = Ties.getDefaultInstance();

  Facts(SiteCheckpoint checkpoint, PatientTable patients) throws IOException {
    this.patients = patients;
    text = new TextUpgrade(checkpoint);
    withdrawals = new KeptWithdrawals(checkpoint.getWithdrawals());
    verdicts = new VerdictHashes(checkpoint);
    SiteFacts saved = checkpoint.getFacts();
    oldParts = new ConcurrentHashMap<>(checkpoint.getUnsettledPartsMap());
    for (ByteString note : saved.getNotesList()) {
      notes.add(Note.parseFrom(note).toBuilder());
    }
    enrolment = Enrolment.parseFrom(saved.getEnrolment());
    upgradedAt = saved.getUpgradedAt();
    inheritedPatients = saved.getInheritedPatients();
    rowsChanged = saved.getRowsChanged();
  }

  boolean isUpgraded() {
    return upgradedAt > 0;
  }

  /** Takes over from the ledger, at the first entry of the present format. */
  void upgrade(long position) {
    // The first format did not keep a part's size.
    new TreeMap<>(oldParts)
        .forEach((stamp, part) -> notes.addArrival(stamp, part, Integer.MAX_VALUE, 0));
    oldParts.clear();
    while (patients.utf8Of(inheritedPatients).length > 0) {
      inheritedPatients++;
    }
    upgradedAt = position;
  }

  void enrol(Enrolment next) {
    enrolment = Enrolments.merge(enrolment, next);
  }

  /** It comes before the entry is published, so that no report of that entry has older ones. */
  void renewTies(Sources sources) {
    ties = SiteTies.of(sources, notes);
  }

  @Override
  public Ties ties() {
    return ties;
  }

  /** Replicas replay different stretches of the first format, so those count for nothing. */
  void countChanged(long rows) {
    rowsChanged += isUpgraded() ? rows : 0;
  }

  /** The correction parts that a version leaves out. */
  List<Long> hiddenIn(SiteVersion version) {
    return isUpgraded() && version.position() >= upgradedAt
        ? notes.hiddenIn(version)
        : version.waitingParts();
  }

  /**
   * Whether the version's ordinals name the same patients here as in the ledger's directory, and
   * always will. Until the upgrade, ordinals arrive in any order, and some never do.
   */
  boolean hasPatientsOf(SiteVersion version, SiteReport progress) {
    boolean numberedByLedger = version.history() == 0 && version.position() < upgradedAt;
    int known = numberedByLedger ? progress.inheritedPatients() : progress.patientCount();
    return version.patientCount()
        <= (isUpgraded() && progress.position() >= upgradedAt ? known : 0);
  }

  SiteVersion versionAt(Mark mark) {
    return new SiteVersion(0, mark.position(), mark.hash(), List.copyOf(oldParts.keySet()), 0);
  }

  /** Up to the upgrade, the totals do not count all changes. */
  boolean wereUpgradedBefore(long stamp) {
    return isUpgraded() && upgradedAt < stamp;
  }

  SiteReport reportAt(Mark mark) {
    return new SiteReport(
        mark.position(),
        mark.hash(),
        enrolment,
        patients.nextNumber(),
        inheritedPatients,
        notes.size(),
        rowsChanged,
        this);
  }

  void saveTo(SiteCheckpoint.Builder checkpoint) {
    text.saveTo(checkpoint);
    verdicts.saveTo(checkpoint);
    checkpoint
        .putAllUnsettledParts(oldParts)
        .setWithdrawals(withdrawals.toSaved())
        .setFacts(
            SiteFacts.newBuilder()
                .addAllNotes(Lists.transform(notes.all(), Note::toByteString))
                .setEnrolment(enrolment.toByteString())
                .setUpgradedAt(upgradedAt)
                .setInheritedPatients(inheritedPatients)
                .setRowsChanged(rowsChanged));
  }

  @Override
  public long verdictsAt(long position) {
    return verdicts.at(position).orElse(0);
  }

  @Override
  public boolean hasNormalTextAt(long position) {
    return text.holdsAt(position);
  }

  @Override
  public long oldPartsBefore() {
    return text.oldPartsBefore();
  }

  @Override
  public byte[] name(int ordinal) {
    return patients.utf8Of(ordinal);
  }

  @Override
  public Optional<Note> note(long number, long position) {
    return notes.forReportAt(number, position);
  }

  @Override
  public long withdrawalsDigest() {
    return withdrawals.list().id().digest();
  }
}
