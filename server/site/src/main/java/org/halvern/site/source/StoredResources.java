package org.halvern.site.source;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.StayTimes;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.Ward;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.storage.NewestRows.Row;

/** Compares a batch's FHIR resources with their stored versions. For one thread. */
final class StoredResources {
  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final BatchComparison batch;
  private final Map<String, Boolean> lateByType = new HashMap<>();
  private String lastResource = "";
  private List<Row> rowsOfLastResource = List.of();

  StoredResources(BatchComparison.Shared shared, BatchComparison batch) {
    this.shared = shared;
    this.request = shared.request();
    this.batch = batch;
  }

  /** Whether the event's version of its resource takes the place of the stored one, if any. */
  boolean overtakes(Event event, StoredIds.Ids ids, String sentId) {
    if (shared.isFresh() || request.isOfKeptRows()) {
      return true;
    }
    ResourceVersion version = ResourceVersion.of(event);
    if (request.replaces() && !version.isSubsetted()) {
      return true;
    }
    List<Row> rows = rowsOf(ids.resource());
    ResourceVersion stored = storedVersion(ids.resource());
    if (version.isSubsetted() && !stored.isSubsetted() && !stored.isDeletion() && !rows.isEmpty()) {
      passOverSubset(event, ids.resource(), stored);
      return false;
    } else if (request.replaces()) {
      return true;
    }
    requireSamePatient(event, rows);
    if (isOutdated(event, ids.resource(), stored) || hasOutdatedContainer(event)) {
      return false;
    }
    if (ids.isFirstOfResource()) {
      rows.forEach(shared.overtaken()::add);
      shared.contained().get(ids.resource()).forEach(shared.overtaken()::add);
      if (stored.isDeletion() && !version.isDeletion()) {
        Event memo = Memos.ofRestored(ids.resource(), Differences.tableOf(event), stored.time());
        batch.compare(request.asOwn(memo));
      }
    }
    if (Differences.tableOf(event).equals("Encounter")) {
      overtakeVisit(event, ids, RowIds.resourceOf(sentId), rows);
    }
    return true;
  }

  private void passOverSubset(Event event, String resource, ResourceVersion stored) {
    if (ResourceVersion.of(event).orderAgainst(stored) > 0) {
      request.stop(
          ("site %s has a whole %s of which this export has a later version that is marked"
                  + " SUBSETTED, and so replaces nothing. Export it without _elements, or give --yes"
                  + " to pass such copies over")
              .formatted(request.site(), Differences.tableOf(event)));
    }
    if (request.replaces()) {
      rowsOf(resource).forEach(batch::keep);
      shared.contained().get(resource).forEach(batch::keep);
      batch.findOwnId(Memos.idOfJoinedVisit(resource)).ifPresent(batch::keep);
      batch.findOwnId(Ward.memoIdOf(resource)).ifPresent(batch::keep);
    }
  }

  private boolean isOutdated(Event event, String resource, ResourceVersion stored) {
    ResourceVersion version = ResourceVersion.of(event);
    if (version.isDeletion()) {
      return !stored.isDeletion() && isOutdatedDeletion(event, resource, stored);
    } else if (!stored.isDeletion()) {
      return version.orderAgainst(stored) < 0;
    }
    long seenAt = request.order().exportedAt();
    seenAt = seenAt == ResourceVersion.NO_TIME ? version.time() : seenAt;
    return (version.number() > 0 && version.number() <= stored.number())
        || (stored.hasTime() && seenAt != ResourceVersion.NO_TIME && seenAt <= stored.time());
  }

  /** A deletion that names no version may be one that the server has undone since. */
  private boolean isOutdatedDeletion(Event deletion, String resource, ResourceVersion stored) {
    ResourceVersion version = ResourceVersion.of(deletion);
    if (rowsOf(resource).isEmpty() || (version.hasTime() && stored.hasTime())) {
      return version.hasTime() && version.time() < stored.time();
    }
    Optional<ResourceVersion> undone =
        batch.findOwnId(Memos.idOfRestored(resource)).map(memo -> ResourceVersion.of(memo.event()));
    boolean isOrdered = version.hasTime() && undone.map(ResourceVersion::hasTime).orElse(true);
    if (isOrdered && undone.filter(last -> version.time() <= last.time()).isPresent()) {
      return true;
    } else if (undone.isPresent() && !isOrdered) {
      requireConfirmed(
          "deletes a %s that was deleted and restored before, and no manifest says whether this is"
              + " that deletion again",
          deletion);
    } else if (isLate(Differences.tableOf(deletion)) && stored.number() != 1) {
      requireConfirmed(
          "is older than one that was loaded, and deletes a %s that may have been restored since",
          deletion);
    }
    return false;
  }

  /** A contained resource leaves no version behind when its container loses it. */
  private boolean hasOutdatedContainer(Event event) {
    String container = ContainedRows.containerOf(event.details(), shared.ids());
    return !container.isEmpty() && isOutdated(event, container, storedVersion(container));
  }

  /** For an event that would change the site. Only the export's time may show that it is stale. */
  void requireNotStale(Event event, String resource) {
    String type = Differences.tableOf(event);
    boolean isLate = isLate(type);
    boolean precedesWhole = request.exports().precedesWhole(type);
    if (!(isLate || precedesWhole) || request.replaces() || shared.isFresh()) {
      return;
    }
    ResourceVersion version = ResourceVersion.of(event);
    List<Row> rows = rowsOf(resource);
    ResourceVersion stored = versionOf(rows);
    boolean isOrdered =
        (version.number() > 0 && stored.number() > 0) || (version.hasTime() && stored.hasTime());
    if (rows.isEmpty() ? precedesWhole && !event.deleted() : !isOrdered) {
      if (!version.isDeletion() && !stored.isDeletion()) {
        requireConfirmed(
            "is older than one that was loaded, and has a %s that may have changed or gone since",
            event);
      }
    }
  }

  private boolean isLate(String type) {
    return lateByType.computeIfAbsent(type, request.exports()::isLate);
  }

  private void requireConfirmed(String cause, Event event) {
    request.stop(
        ("at site %s, this export %s. Leave it out if it was loaded before; or else send a whole"
                + " export with --replace, or give --yes to take it for the newest")
            .formatted(request.site(), cause.formatted(Differences.tableOf(event))));
  }

  private void overtakeVisit(Event event, StoredIds.Ids ids, String visit, List<Row> rows) {
    boolean isStay = event.code().equals(Codes.STAY);
    if (ids.isFirstOfResource() || isStay) {
      batch
          .findOwnId(Memos.idOfJoinedVisit(ids.resource()))
          .ifPresent(memo -> overtakeJoinedVisit(event, ids.resource(), memo, rows));
    }
    Optional<Event> oldStay =
        rows.stream().map(Row::event).filter(old -> old.code().equals(Codes.STAY)).findAny();
    if (ids.isFirstOfResource()) {
      Optional<Row> asWard = batch.findOwnId(Ward.memoIdOf(ids.resource()));
      asWard.ifPresent(shared.overtaken()::add);
      if (oldStay.isPresent() || asWard.isPresent()) {
        batch.findings.wards.noteOvertaken(visit);
      }
    }
    if (isStay && oldStay.isPresent() && oldStay.get().patient().equals(event.patient())) {
      batch.findings.wards.noteStay(visit, StayTimes.of(event), StayTimes.of(oldStay.get()));
    } else if (isStay) {
      batch.findings.wards.noteNewStay(visit);
    } else if (Ward.isMemo(event.details())) {
      batch.findings.wards.noteStillWard(visit);
    }
  }

  private void overtakeJoinedVisit(Event event, String resource, Row memo, List<Row> rows) {
    shared.overtaken().add(memo);
    batch.findings.dependents.noteJoinedVisit(resource, memo.event());
    if (event.code().equals(Codes.STAY)
        && rows.stream()
            .map(Row::event)
            .filter(old -> old.code().equals(Codes.STAY) && old.patient().equals(event.patient()))
            .anyMatch(old -> StayTimes.of(event).covers(StayTimes.of(old)))) {
      batch.keep(memo);
      batch.findings.dependents.noteWholeStay(resource);
    }
  }

  private void requireSamePatient(Event event, List<Row> rows) {
    String patient = request.patientOf(event);
    if (patient.isEmpty()
        || ResourceVersion.of(event).number() > Math.max(1, versionOf(rows).number())) {
      return;
    }
    for (Row row : rows) {
      String stored = row.event().patient();
      if (!row.event().deleted()
          && !stored.equals(patient)
          && !patient.equals(request.successorOf(stored))
          && !batch.wasMerged(patient)
          && (Records.of(event).isEmpty() || !Records.of(event).equals(Records.of(row.event())))) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            ("the source %s already has a %s with the id of one in this export, but of another"
                    + " patient, and this one has no higher versionId. Ids are unique only within a"
                    + " server: if this export is another server's, give it a name of its own with"
                    + " --source NAME. If it is the same server's and whole, give --replace")
                .formatted(request.name(), Differences.tableOf(event)));
      }
    }
  }

  /** A site to which a resource was not dealt may have only the memos that go with it. */
  private ResourceVersion storedVersion(String resource) {
    List<Row> rows = rowsOf(resource);
    return versionOf(rows.isEmpty() ? shared.contained().get(resource) : rows);
  }

  private static ResourceVersion versionOf(List<Row> rows) {
    return rows.stream()
        .map(row -> ResourceVersion.of(row.event()))
        .max(Comparator.comparingLong(ResourceVersion::number))
        .orElse(ResourceVersion.UNKNOWN);
  }

  /** The source's own rows of a resource, which are found by counting up. */
  List<Row> rowsOf(String resource) {
    if (!resource.equals(lastResource)) {
      List<Row> rows = new ArrayList<>();
      int ordinal = 0;
      while (addRowsAt(resource, ordinal, rows) || isGap(resource, ordinal)) {
        ordinal++;
      }
      lastResource = resource;
      rowsOfLastResource = rows;
    }
    return rowsOfLastResource;
  }

  /** Returns whether the site has anything in that place. */
  private boolean addRowsAt(String resource, int ordinal, List<Row> rows) {
    boolean isUsed = false;
    for (String id = StoredIds.ofResource(resource, ordinal); ; id += StoredIds.DISPLACED) {
      Optional<Row> row = batch.findOwnId(id);
      if (row.filter(own -> request.owns(own.event())).isPresent()) {
        rows.add(row.get());
        return true;
      } else if (row.isEmpty()
          && !(shared.mayHaveGaps()
              && (batch.findOwnId(id + StoredIds.DISPLACED).isPresent()
                  || batch.findOwnId(Original.rowIdOf(id)).isPresent()))) {
        return isUsed;
      }
      isUsed = true;
    }
  }

  /** A correction that release 0.2 stored leaves no trace when it is unloaded. */
  private boolean isGap(String resource, int ordinal) {
    return shared.mayHaveGaps()
        && batch.findOwnId(StoredIds.ofResource(resource, ordinal + 1)).isPresent();
  }

  /** What a resource without events leaves behind to keep an older export out, if anything. */
  Optional<ResourceVersion> versionToLeave(Event withdrawal, String resource) {
    ResourceVersion version = ResourceVersion.of(withdrawal);
    if (version.isDeletion() && !request.replaces()) {
      ResourceVersion stored = versionOf(rowsOf(resource));
      version =
          new ResourceVersion(
              stored.number(), Math.max(version.time(), stored.time()), false, true);
    }
    boolean ordersCopies = version.number() > (version.isDeletion() ? 0 : 1) || version.hasTime();
    return ordersCopies ? Optional.of(version) : Optional.empty();
  }
}
