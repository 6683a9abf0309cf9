package org.halvern.ledger.state;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Recoveries;
import org.halvern.ledger.wire.Report;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.StoredExpiry;
import org.halvern.ledger.wire.StoredLoss;
import org.halvern.ledger.wire.StoredSite;
import org.halvern.ledger.wire.Ties;
import org.halvern.ledger.wire.Version;
import org.halvern.model.SiteVersion;
import org.jspecify.annotations.Nullable;

/** The ledger's mirror of one site. */
final class Site {
  /** Decisions go to a site in pages of about this size. */
  private static final int OUTCOME_BYTES = 12 << 10;

  final String name;
  final SiteParts parts = new SiteParts();

  /** By correction, what was decided before the upgrade, until the site has logged it. */
  final NavigableMap<String, Outcome> untold = new TreeMap<>();

  /** The furthest that the site has reported, if only in part. No replica leads without it. */
  Point point;

  /** See {@code Standing.verdicts}. */
  long verdicts;

  Version version;

  /** How many of the site's names and notes are here. */
  int patientCount;

  long noteCount;

  /** Counts the site's lists of patients. The first ordinals of this one are those of the last. */
  int history;

  int keptPatients;

  /** So many of the first lists have lost the names that a later one lacked. */
  int forgottenHistories;

  /** Those that may hold {@link #point}, whether or not they are still configured. */
  List<String> replicas = List.of();

  /** The version does not cover {@link #point}, or some of the site's notes are not here yet. */
  boolean behind;

  /** It has not reported in full since the ledger was rebuilt. */
  boolean unheard;

  /** False while all that is known of it comes from release 0.1.0. */
  boolean upgraded;

  /**
   * An earlier release ran it, and it has yet to report that its text is normal. That of other
   * sites may have changed, so this one may spell a patient, code or unit otherwise than they do.
   */
  boolean mayHaveOldText;

  /** See {@code Report.old_parts_before}. */
  long oldPartsBefore;

  /** An added site stays out of snapshots until it first reports, or it would count as missing. */
  boolean joining;

  boolean retired;

  /** It is retired, but a site that may know an outcome of its corrections is yet to be heard. */
  boolean abandoning;

  int losses;

  /** See {@code Standing.kept_through}. */
  List<Long> keptThrough = List.of();

  /** A loss was accepted, and the version is still the lost one. */
  boolean lossPending;

  /**
   * What it had given up at each rebuild. A backup may have brought those snapshots back, with
   * events of patients whom the site is free to erase.
   */
  private final List<StoredExpiry> expiries = new ArrayList<>();

  /** The last snapshot from before an erasure blanked names in an earlier history. */
  long lostNamesBlankedThrough;

  /** Oldest first. While {@link #lossPending}, the last also takes every later snapshot. */
  final List<StoredLoss> lossList = new ArrayList<>();

  /** See {@code Standing.recovery_steps}. */
  int recoverySteps;

  /** Some withdrawals may not have been carried over its links yet. */
  boolean linking;

  /** Null until it has told them. */
  @Nullable Ties ties;

  long lossPosition;
  long lossSequence;
  OptionalLong latestLossPosition = OptionalLong.empty();

  Site(String name) {
    this.name = name;
    point = Point.getDefaultInstance();
    version = Version.newBuilder().setSite(name).setPoint(point).build();
  }

  Site(StoredSite stored) {
    Standing standing = stored.getStanding();
    version = standing.getVersion();
    name = version.getSite();
    point = standing.hasFloor() ? standing.getFloor() : version.getPoint();
    verdicts = standing.getVerdicts();
    standing.getOutcomesList().forEach(parts::put);
    stored.getUntoldList().forEach(outcome -> untold.put(outcome.getCorrectionId(), outcome));
    patientCount = standing.getPatientCount();
    noteCount = standing.getNoteCount();
    history = stored.getHistory();
    keptPatients = stored.getKeptPatients();
    forgottenHistories = stored.getForgottenHistories();
    replicas = standing.getReplicasList();
    behind = standing.getBehind();
    unheard = stored.getUnheard();
    upgraded = stored.getUpgraded();
    mayHaveOldText = stored.getMayHaveOldText();
    oldPartsBefore = stored.getOldPartsBefore();
    joining = standing.getJoining();
    retired = standing.getRetired();
    abandoning = stored.getAbandoning();
    expiries.addAll(stored.getExpiriesList());
    losses = standing.getLosses();
    keptThrough = standing.getKeptThroughList();
    lossPending = stored.getLossPending();
    recoverySteps = standing.getRecoverySteps();
    linking = standing.getLinking();
    ties = standing.hasTies() ? standing.getTies() : null;
    lossPosition = stored.getLossPosition();
    lossSequence = stored.getLossSequence();
    lostNamesBlankedThrough = stored.getLostNamesBlankedThrough();
    lossList.addAll(stored.getLossListList());
    if (losses > 0 && lossList.isEmpty()) {
      // Earlier formats do not say how far back the first of several losses went.
      addLoss(losses == 1 ? lossPosition : 0);
    }
    if (stored.hasLatestLossPosition()) {
      latestLossPosition = OptionalLong.of(stored.getLatestLossPosition());
    }
  }

  boolean isRecovering() {
    return Recoveries.isUnderWay(recoverySteps);
  }

  /** Whether its version may spell some text otherwise than other sites do. */
  boolean maySpellOtherwise() {
    return mayHaveOldText
        || version.getReleasedPartsList().stream().anyMatch(stamp -> stamp < oldPartsBefore);
  }

  /** Gives the site the version of a report, all of whose names and notes are here. */
  void cover(Report report) {
    version =
        Version.newBuilder()
            .setSite(name)
            .setVersion(version.getVersion() + 1)
            .setPoint(point)
            .addAllReleasedParts(releasedStamps().toList())
            .setPatientCount(patientCount)
            .setRowsChanged(report.getRowsChanged())
            .setHistory(history)
            .setVerdicts(verdicts)
            .build();
  }

  /** Gives the site a version that shows the parts which another site's report has released. */
  void showReleased() {
    // An unheard site gets its first version from its own report.
    if (!unheard) {
      long position = version.getPoint().getPosition();
      List<Long> released =
          Stream.concat(version.getReleasedPartsList().stream(), releasedStamps())
              .filter(stamp -> stamp <= position)
              .distinct()
              .sorted()
              .toList();
      version =
          version.toBuilder()
              .setVersion(version.getVersion() + 1)
              .clearReleasedParts()
              .addAllReleasedParts(released)
              .build();
    }
  }

  /**
   * A version of this site, with its patients numbered as the site's replicas now number them.
   * Release 0.1.0 also numbered the patients of refused loads, whom the site never stored, so the
   * first history may not be theirs. A version that may have been lost keeps its own patients, and
   * is unknown once some of those whom answers show are blanked.
   *
   * @param sequence that of the snapshot which names it
   */
  Version renumbered(Version old, long sequence) {
    boolean kept = hasKept(old, sequence);
    if (!kept && sequence <= lostNamesBlankedThrough) {
      // It may have had events of those patients, so nothing says any more whom it knew.
      return old.toBuilder().setUnknown(true).build();
    }
    if (old.getHistory() > 0 || version.getHistory() == 0 || !kept) {
      return old;
    }
    return old.toBuilder()
        .setHistory(version.getHistory())
        .setPatientCount(Math.min(old.getPatientCount(), version.getPatientCount()))
        .setRowsChanged(SiteVersion.UNCOUNTED)
        .build();
  }

  /** Each keeps its own position, since a loss may have taken the site back between two. */
  void noteExpiry(long throughSequence, long beforePosition) {
    expiries.removeIf(earlier -> earlier.getBeforePosition() <= beforePosition);
    expiries.add(
        StoredExpiry.newBuilder()
            .setThroughSequence(throughSequence)
            .setBeforePosition(beforePosition)
            .build());
  }

  boolean hasGivenUp(Version old, long sequence) {
    return expiries.stream()
        .anyMatch(
            expiry ->
                sequence <= expiry.getThroughSequence()
                    && old.getPoint().getPosition() < expiry.getBeforePosition());
  }

  void noteReplica(String replica) {
    if (!replica.isEmpty() && !replicas.contains(replica)) {
      replicas = Stream.concat(replicas.stream(), Stream.of(replica)).toList();
    }
  }

  /** Notes a loss that took what lay past the position, up to {@link #lossSequence}. */
  void addLoss(long position) {
    lossList.add(StoredLoss.newBuilder().setSequence(lossSequence).setPosition(position).build());
  }

  /** Notes that snapshots up to this one named the last loss's versions. */
  void extendLoss(long sequence) {
    lossSequence = sequence;
    lossList.add(lossList.removeLast().toBuilder().setSequence(sequence).build());
  }

  /**
   * Notes how far back the loss that was just accepted goes. A history from before earlier losses
   * parts from the last one where those did. So does one with losses that this ledger never knew.
   *
   * @param logged how far back the restored history's own losses went
   */
  void noteRestored(int knownLosses, int restoredLosses, List<Long> logged) {
    long kept = point.getPosition();
    for (int loss = 0; loss < knownLosses; loss++) {
      long known = keptBy(keptThrough, loss);
      if (loss >= restoredLosses) {
        kept = Math.min(kept, known);
      } else if (loss < logged.size() && logged.get(loss) != known) {
        kept = Math.min(kept, Math.min(known, logged.get(loss)));
      }
    }
    if (losses - 1 > knownLosses) {
      adoptLosses(logged, knownLosses, losses - 1);
    }
    List<Long> all = new ArrayList<>(keptThrough);
    all.addAll(Collections.nCopies(losses - 1 - all.size(), 0L));
    all.add(kept);
    keptThrough = List.copyOf(all);
    deepenLastLoss(kept);
    if (!logged.isEmpty()) {
      trustDepthOfLastLoss();
    }
  }

  /** Once the site's own log has told it. Zero stands for a depth that nobody knows. */
  void trustDepthOfLastLoss() {
    if (lossList.getLast().getPosition() > 0) {
      latestLossPosition = OptionalLong.of(lossList.getLast().getPosition());
    }
  }

  /** Takes the site's word for how far back the losses went that the ledger had forgotten. */
  void noteForgottenLosses(int knownLosses, List<Long> logged) {
    adoptLosses(logged, knownLosses, losses);
  }

  private void adoptLosses(List<Long> logged, int knownLosses, int loggedLosses) {
    for (int loss = 0; loss < loggedLosses; loss++) {
      if (loss >= knownLosses || keptBy(logged, loss) != keptBy(keptThrough, loss)) {
        deepenLastLoss(keptBy(logged, loss));
      }
    }
    keptThrough = logged.stream().limit(loggedLosses).toList();
  }

  private static long keptBy(List<Long> keptThrough, int loss) {
    return loss < keptThrough.size() ? keptThrough.get(loss) : 0;
  }

  private void deepenLastLoss(long position) {
    lossPosition = Math.min(lossPosition, position);
    StoredLoss last = lossList.removeLast();
    lossList.add(last.toBuilder().setPosition(Math.min(last.getPosition(), position)).build());
  }

  /** Whether a loss before the last took it. One of which nobody knows the depth does not count. */
  boolean hasLostEarlier(Version old, long sequence) {
    return lossList.stream()
        .limit(Math.max(0, lossList.size() - 1))
        .filter(loss -> loss.getPosition() > 0 && sequence <= loss.getSequence())
        .anyMatch(loss -> old.getPoint().getPosition() > loss.getPosition());
  }

  private boolean hasKept(Version old, long sequence) {
    long position = old.getPoint().getPosition();
    return !(lossPending && position > lossList.getLast().getPosition())
        && lossList.stream()
            .noneMatch(loss -> sequence <= loss.getSequence() && position > loss.getPosition());
  }

  private Stream<Long> releasedStamps() {
    return parts.decided().stream()
        .filter(part -> part.getState() == Outcome.State.RELEASED)
        .map(Outcome::getStamp);
  }

  /** The first of the decisions that the site has yet to log. None overtakes a deal's. */
  List<Outcome> decisions() {
    List<Outcome> page = new ArrayList<>();
    int bytes = 0;
    for (Outcome outcome :
        Iterables.concat(
            Iterables.filter(parts.decided(), SiteLedger::isOfDeal),
            Iterables.filter(parts.decided(), part -> !SiteLedger.isOfDeal(part)),
            untold.values())) {
      page.add(outcome);
      bytes += outcome.getSerializedSize();
      if (bytes >= OUTCOME_BYTES) {
        break;
      }
    }
    return page;
  }

  Standing.Builder standing() {
    Standing.Builder standing = Standing.newBuilder();
    if (ties != null) {
      standing.setTies(ties);
    }
    return standing
        .setVersion(version)
        .setRecoverySteps(recoverySteps)
        .setLinking(linking)
        .setFloor(point)
        .setVerdicts(verdicts)
        .addAllReplicas(replicas)
        .setPatientCount(patientCount)
        .setNoteCount(noteCount)
        .setBehind(behind)
        .setLosses(losses)
        .addAllKeptThrough(keptThrough)
        .setJoining(joining)
        .setRetired(retired)
        .setWaitingParts(parts.waiting().size());
  }

  StoredSite stored() {
    StoredSite.Builder stored = StoredSite.newBuilder();
    latestLossPosition.ifPresent(stored::setLatestLossPosition);
    return stored
        .setStanding(standing().addAllOutcomes(parts.all()))
        .addAllUntold(untold.values())
        .setHistory(history)
        .setKeptPatients(keptPatients)
        .setForgottenHistories(forgottenHistories)
        .setAbandoning(abandoning)
        .addAllExpiries(expiries)
        .setLostNamesBlankedThrough(lostNamesBlankedThrough)
        .addAllLossList(lossList)
        .setUnheard(unheard)
        .setUpgraded(upgraded)
        .setMayHaveOldText(mayHaveOldText)
        .setOldPartsBefore(oldPartsBefore)
        .setLossPending(lossPending)
        .setLossPosition(lossPosition)
        .setLossSequence(lossSequence)
        .build();
  }
}
