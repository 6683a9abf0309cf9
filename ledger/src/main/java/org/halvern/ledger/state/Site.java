package org.halvern.ledger.state;

import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.StoredSite;
import org.halvern.ledger.wire.Version;

/** What the ledger knows of one site. Whoever changes its contents calls {@link #nextVersion}. */
final class Site {
  final String name;

  /** By stamp, the parts that the site's log had not settled at {@link #point}. */
  final NavigableMap<Long, Outcome> parts = new TreeMap<>();

  Point point;

  /** An added site stays out of snapshots until it first reports, or it would count as missing. */
  boolean joining;

  boolean retired;
  int losses;
  long lossPosition;
  long lossSequence;
  OptionalLong latestLossPosition = OptionalLong.empty();
  private Version version;

  Site(String name) {
    this.name = name;
    point = Point.getDefaultInstance();
    version = Version.newBuilder().setSite(name).setPoint(point).build();
  }

  Site(StoredSite stored) {
    Standing standing = stored.getStanding();
    version = standing.getVersion();
    name = version.getSite();
    point = version.getPoint();
    standing.getOutcomesList().forEach(outcome -> parts.put(outcome.getStamp(), outcome));
    joining = standing.getJoining();
    retired = standing.getRetired();
    losses = standing.getLosses();
    lossPosition = stored.getLossPosition();
    lossSequence = stored.getLossSequence();
    if (stored.hasLatestLossPosition()) {
      latestLossPosition = OptionalLong.of(stored.getLatestLossPosition());
    }
  }

  Version version() {
    return version;
  }

  void nextVersion(int patientCount) {
    List<Long> hidden =
        parts.values().stream()
            .filter(part -> part.getState() != Outcome.State.RELEASED)
            .map(Outcome::getStamp)
            .toList();
    version =
        Version.newBuilder()
            .setSite(name)
            .setVersion(version.getVersion() + 1)
            .setPoint(point)
            .addAllWaitingParts(hidden)
            .setPatientCount(patientCount)
            .build();
  }

  Standing.Builder standing() {
    return Standing.newBuilder()
        .setVersion(version)
        .setLosses(losses)
        .addAllOutcomes(parts.values())
        .setJoining(joining)
        .setRetired(retired);
  }

  StoredSite stored() {
    StoredSite.Builder stored = StoredSite.newBuilder();
    latestLossPosition.ifPresent(stored::setLatestLossPosition);
    return stored
        .setStanding(standing())
        .setLossPosition(lossPosition)
        .setLossSequence(lossSequence)
        .build();
  }
}
