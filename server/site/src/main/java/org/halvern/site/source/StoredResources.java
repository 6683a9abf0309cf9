package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.StayTimes;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.ResourceVersions;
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
  private String lastResource = "";
  private List<Row> rowsOfLastResource = List.of();

  StoredResources(BatchComparison.Shared shared, BatchComparison batch) {
    this.shared = shared;
    this.request = shared.request();
    this.batch = batch;
  }

  /** Whether the event's version of its resource takes the place of the stored one, if any. */
  boolean overtakes(Event event, StoredIds.Ids ids, String sentId) {
    if (shared.isFresh()) {
      return true;
    }
    List<Row> rows = rowsOf(ids.resource());
    int version = ResourceVersions.of(event);
    int storedVersion = versionOf(rows);
    String subject = ResourceVersions.subjectOf(event);
    String patient = subject.isEmpty() ? event.patient() : request.patient(subject);
    for (Row row : rows) {
      if (version <= storedVersion && !row.event().deleted() && !patient.isEmpty()) {
        requireSamePatient(event, patient, row);
      }
    }
    if (version > 0 && version < storedVersion) {
      return false;
    }
    if (ids.isFirstOfResource()) {
      rows.forEach(shared.overtaken()::add);
    }
    if (Differences.tableOf(event).equals("Encounter")) {
      overtakeVisit(event, ids, RowIds.resourceOf(sentId), rows);
    }
    return true;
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

  private void requireSamePatient(Event event, String patient, Row row) {
    String stored = row.event().patient();
    String successor = request.order().successors().get(request.idOf(stored));
    if (!stored.equals(patient)
        && (successor == null || !request.patient(successor).equals(patient))) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("the source %s already has a %s with the id of one in this export, but of another"
                  + " patient, and this one has no higher versionId. Ids are unique only within a"
                  + " server: if this export is another server's, give it a name of its own with"
                  + " --source NAME. If it is the same server's and whole, give --replace")
              .formatted(request.name(), Differences.tableOf(event)));
    }
  }

  private static int versionOf(List<Row> rows) {
    return rows.stream().mapToInt(row -> ResourceVersions.of(row.event())).reduce(1, Math::max);
  }

  private List<Row> rowsOf(String resource) {
    if (!resource.equals(lastResource)) {
      List<Row> rows = new ArrayList<>();
      for (int ordinal = 0; ; ordinal++) {
        Optional<Row> row = batch.findOwnId(StoredIds.ofResource(resource, ordinal));
        if (row.isEmpty()) {
          break;
        }
        row.filter(own -> request.owns(own.event())).ifPresent(rows::add);
      }
      lastResource = resource;
      rowsOfLastResource = rows;
    }
    return rowsOfLastResource;
  }

  /** The version of a resource that gives no events. One that names none follows the stored one. */
  int versionWithoutEvents(Event event, StoredIds.Ids ids) {
    int version = ResourceVersions.of(event);
    if (version == 0 && !request.replaces()) {
      List<Row> rows = rowsOf(ids.resource());
      int known = rows.stream().mapToInt(row -> ResourceVersions.of(row.event())).max().orElse(0);
      boolean live = rows.stream().anyMatch(row -> !row.event().deleted());
      version = live && known > 0 ? known + 1 : known;
    }
    return version;
  }
}
