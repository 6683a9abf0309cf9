package org.halvern.site.source;

import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.halvern.formats.EventFields;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.NeededRows;
import org.halvern.formats.source.Notice;
import org.halvern.formats.source.ResourceVersions;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.storage.BatchOutcome;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PatientTable;

/** Compares some events of a load with the stored rows of the same ids. For one thread. */
final class BatchComparison {
  /**
   * What all of a load's batches share.
   *
   * @param isFresh whether no id need be looked up, since no stored row is the load's to replace.
   *     Adopting the load settles any repeats and conflicts, and far more cheaply
   * @param kept the source's rows that the load has too
   * @param overtaken the source's rows that go unless they are kept, even with no replace
   */
  record Shared(
      LoadRequest request,
      boolean isFresh,
      StoredIds ids,
      NewestRows stored,
      PatientTable patients,
      NewestRows.Marks kept,
      NewestRows.Marks overtaken,
      TableCheck tables) {}

  final Differences findings = new Differences();
  final List<Event> newEvents = new ArrayList<>();
  private final Shared shared;
  private final LoadRequest request;
  private final NewestRows.Finder finder;
  private final StoredResources resources;
  private String lastId = "";
  private String lastPatient = "";
  private int lastNumber;

  private BatchComparison(Shared shared, NewestRows.Finder finder) {
    this.shared = shared;
    this.request = shared.request;
    this.finder = finder;
    resources = new StoredResources(shared, this);
  }

  static BatchComparison of(List<Event> events, Shared shared) {
    try (NewestRows.Finder finder = shared.stored.new Finder()) {
      var batch = new BatchComparison(shared, finder);
      events.forEach(batch::take);
      return batch;
    }
  }

  private void take(Event sent) {
    NeededRows need = request.isDataSet() ? NeededRows.of(sent) : null;
    if (need != null) {
      takeNeed(need, sent);
      return;
    }
    Notice notice = request.isDataSet() ? Notice.of(sent) : null;
    if (notice != null) {
      takeNotice(notice, sent);
      return;
    }
    findings.events += sent.deleted() && request.isDataSet() ? 0 : 1;
    if (!request.isDataSet()) {
      compare(request.name().isEmpty() ? sent : asStored(sent, sent.id()));
      return;
    }
    if (sent.revision() != 1 || !shared.tables.hasTable(sent.details())) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "a data set's events have revision 1 and a table");
    }
    StoredIds.Ids ids = shared.ids.of(sent.id());
    Event event = asStored(sent, ids.stored());
    if (Memos.isOfLacking(event)) {
      takeLacking(event);
    } else if (!ids.resource().isEmpty()
        && !request.replaces()
        && !resources.overtakes(event, ids, sent.id())) {
      findings.outdated += event.deleted() ? 0 : 1;
    } else if (Memos.isMemo(event)) {
      findOwnId(event.id())
          .map(Row::event)
          .filter(old -> ids.isFirstOfResource() && changesMeaning(old, event))
          .ifPresent(findings.dependents::noteChanged);
      compare(event);
    } else if (event.deleted() && ids.resource().isEmpty()) {
      // Release 0.2 made this event of a row that the load gives under other ids.
      findOwnId(event.id()).filter(this::isOwn).ifPresent(shared.overtaken::add);
    } else if (event.deleted()) {
      takeResourceWithoutEvents(event, ids);
    } else if (ids.former().stream().anyMatch(this::isCorrected)) {
      noteStanding(event);
      findings.outranked++;
      finder.find(event.id()).filter(this::isOwn).ifPresent(shared.overtaken::add);
      if (!ids.resource().isEmpty()) {
        // A resource's rows are found by counting up, so their ids may have no gap.
        compare(placeholder(event, ResourceVersions.of(event)));
      }
    } else {
      noteStanding(event);
      compare(event);
    }
  }

  private void noteStanding(Event event) {
    if (!shared.isFresh) {
      findings.undatedDeaths.noteStanding(lastNumber, event);
      findings.borrowedDates.noteStanding(event);
    }
  }

  private void takeNeed(NeededRows need, Event sent) {
    findings.omissions.note(
        need, shared.patients.numberOf(request.patient(sent.patient())), sent.time());
    // The load lacks this Patient, and so any link to another.
    if (need == NeededRows.BIRTH
        && request.order().kind() == LoadOrder.Kind.RESOURCES
        && !request.replaces("Patient")) {
      String memo = shared.ids.of(Memos.ofMerge(sent.patient()).id()).stored();
      if (finder.find(memo).isPresent()) {
        findings.omissions.noteMergedPatient();
      }
    }
  }

  private void takeNotice(Notice notice, Event sent) {
    int patient = shared.patients.numberOf(request.patient(sent.patient()));
    if (patient == PatientTable.ABSENT) {
      return;
    }
    switch (notice) {
      case LAST_EVENT -> findings.undatedDeaths.noteDealt(patient, sent);
      case DEATH -> {
        findings.undatedDeaths.noteDeath(patient);
        findOwnId(shared.ids.of(Memos.idOfDealtDeath(sent.patient())).stored())
            .ifPresent(shared.overtaken::add);
      }
      case VISIT_ELSEWHERE ->
          findings.dependents.noteVisitElsewhere(patient, sent.details().visit());
      case STAY_ELSEWHERE -> findings.omissions.noteNewStay(patient, sent);
    }
  }

  /** A Medication's lack is stored, since it may come later without what referred to it. */
  private void takeLacking(Event memo) {
    boolean isKnown =
        !request.replaces(Differences.tableOf(memo))
            && findOwnId(memo.id()).filter(row -> !Memos.isOfLacking(row.event())).isPresent();
    if (request.order().kind() == LoadOrder.Kind.TABLES) {
      if (isKnown) {
        findings.omissions.noteEarlierProvider();
      }
    } else if (!isKnown) {
      compare(memo);
    }
  }

  private static boolean changesMeaning(Event old, Event memo) {
    return Memos.isMemo(old)
        && !Memos.meaningOf(old).equals(Memos.meaningOf(memo))
        && !(Memos.gaveNothing(old) && Memos.gaveNothing(memo));
  }

  private void compare(Event event) {
    Optional<Row> found = findOwnId(event.id()).filter(row -> !isEmptied(row.event()));
    if (found.isEmpty()) {
      add(event);
    } else if (!isOwn(found.get())) {
      compareByRevision(event, found.get().event());
    } else if (found.get().event().equals(event) || onlyMoved(event, found.get().event())) {
      keep(found.get());
    } else if (request.replaces() || request.isDataSet()) {
      shared.overtaken.add(found.get());
      add(event);
    } else {
      compareByRevision(event, found.get().event());
    }
  }

  /**
   * A table's row has a new id once it changes, so one with its old id has only had a date moved.
   */
  private boolean onlyMoved(Event event, Event stored) {
    return request.order().kind() == LoadOrder.Kind.TABLES
        && !request.replaces()
        && event.patient().equals(stored.patient())
        && isDatedAlike(event, stored);
  }

  /** Only a date alone moves. An id does not show whether midnight was read as one. */
  private static boolean isDatedAlike(Event event, Event stored) {
    End end = event.details().end();
    End storedEnd = stored.details().end();
    return event.details().dateAlone() == stored.details().dateAlone()
        && (event.details().dateAlone() || event.localDate() == stored.localDate())
        && (end == null
            || storedEnd == null
            || end.equals(storedEnd)
            || (end.dateAlone() && storedEnd.dateAlone()));
  }

  private void compareByRevision(Event event, Event stored) {
    if (event.revision() > stored.revision()) {
      add(event);
      return;
    }
    if (event.revision() < stored.revision()) {
      findings.outranked += event.deleted() && request.isDataSet() ? 0 : 1;
    } else if (!event.sameContent(stored)) {
      // Found now, the conflict leaves none of the load's patients linked to the site.
      throw new Refusal(
          Refusal.Kind.CONFLICT, new BatchOutcome.Conflict(event.id(), event.revision()).message());
    }
    String source = stored.details().source();
    findings.reliedOn.add(source.isEmpty() ? SourceNames.LEGACY : source);
  }

  /** Leaves a row behind only where it has a version, which keeps an older export out. */
  private void takeResourceWithoutEvents(Event event, StoredIds.Ids ids) {
    int version = resources.versionWithoutEvents(event, ids);
    if (version > 1) {
      compare(placeholder(event, version));
    }
  }

  static Event placeholder(Event event, int version) {
    String table = Differences.tableOf(event);
    Map<String, String> tags =
        version == 0
            ? Map.of(Declared.TABLE_TAG, table)
            : Map.of(Declared.TABLE_TAG, table, ResourceVersions.TAG, Integer.toString(version));
    Details details = Details.NONE.withTags(ImmutableSortedMap.copyOf(tags));
    return Event.retraction(event.id(), 1).with(details.withSource(event.details().source()));
  }

  Optional<Row> findOwnId(String id) {
    return shared.isFresh ? Optional.empty() : finder.find(id);
  }

  private boolean isCorrected(String formerId) {
    return !formerId.isEmpty()
        && finder.find(formerId).filter(row -> row.event().revision() > 1).isPresent();
  }

  private boolean isOwn(Row row) {
    return request.owns(row.event());
  }

  private boolean isEmptied(Event stored) {
    String emptied = request.order().insteadOf();
    return emptied.equals(SourceNames.LEGACY)
        ? StoredIds.isLegacy(stored)
        : !emptied.isEmpty() && emptied.equals(stored.details().source());
  }

  void keep(Row row) {
    if (shared.kept.add(row) && !row.event().deleted()) {
      findings.keptByTable.addTo(Differences.tableOf(row.event()), 1);
    }
  }

  private void add(Event event) {
    newEvents.add(event);
    if (request.addsToDataSet() && event.code().equals(Codes.STAY)) {
      findings.omissions.noteNewStay(shared.patients.numberOf(event.patient()), event);
    }
    if (!event.deleted() && request.replaces()) {
      findings.newByTable.addTo(Differences.tableOf(event), 1);
    }
    if (!event.deleted() && request.order().insteadOf().equals(SourceNames.LEGACY)) {
      findings.newBySystem.addTo(LegacyEvents.systemOf(event.code()), 1);
    }
  }

  private Event asStored(Event sent, String id) {
    Details details = sent.details().withSource(request.name());
    String patient = sent.deleted() ? "" : patientOf(sent.patient());
    return new Event(
        id,
        sent.revision(),
        sent.deleted(),
        patient,
        sent.code(),
        sent.time(),
        sent.value(),
        sent.unit(),
        details);
  }

  private String patientOf(String id) {
    if (!id.equals(lastId)) {
      lastId = id;
      lastPatient = request.patient(id);
      if (lastPatient.length() > EventFields.MAX_TEXT_CHARS) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, "a patient's id is too long for --ids local");
      }
      // The first release knew no local ids, so its events are filed under the bare one.
      lastNumber = shared.patients.numberOf(lastPatient);
      for (int number : new int[] {shared.patients.numberOf(id), lastNumber}) {
        if (number != PatientTable.ABSENT) {
          findings.patients.add(number);
        }
      }
    }
    return lastPatient;
  }
}
