package org.halvern.site.source;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.Crosscheck.Last;
import org.halvern.formats.source.LegacyClaim;
import org.halvern.formats.source.ListedPatient;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.MergeLink;
import org.halvern.formats.source.NeededRows;
import org.halvern.formats.source.Notice;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.PersonMemos;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.SkippedRevisions;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.StoredIds.Ids;
import org.halvern.formats.source.SupersededIds;
import org.halvern.formats.source.Withdrawals;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;
import org.halvern.model.Refusal;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PatientTable;
import org.jspecify.annotations.Nullable;

/** Says what each event, notice and memo in a batch of a data set means. For one thread. */
final class DataSetEvents {
  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final StoredCorrections corrections;
  private final BatchComparison batch;
  private final Differences findings;
  private final StoredResources resources;
  private String lastPatient = "";
  private String lastWithEvents = "";
  private int lastNumber = PatientTable.ABSENT;
  private String lastAskedOfMerge = "";
  private Optional<Row> lastMemoOfMerge = Optional.empty();

  DataSetEvents(BatchComparison.Shared shared, BatchComparison batch) {
    this.shared = shared;
    this.request = shared.request();
    this.corrections = shared.corrections();
    this.batch = batch;
    findings = batch.findings;
    resources = new StoredResources(shared, batch);
  }

  void take(long place, Event sent) {
    if (ListedPatient.isOne(sent)) {
      takeListed(sent.patient());
      return;
    } else if (takeMessage(sent) || (request.isOfKeptRows() && isOfDeltas(sent))) {
      return;
    }
    if (request.isOfSomePatients() && !sent.deleted() && !sent.patient().equals(lastWithEvents)) {
      lastWithEvents = sent.patient();
      findings.replaced.noteEventOf(request.patient(lastWithEvents));
    }
    if (sent.revision() != 1 || !shared.tables().hasTable(sent.details())) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "a data set's events have revision 1 and a table");
    }
    findings.events += sent.deleted() ? 0 : 1;
    Ids ids = shared.ids().of(sent.id());
    if (!sent.deleted()
        && shared.changedRows().hasUnknown()
        && corrections.idsOf(sent.id()).allMatch(id -> batch.finder.find(id).isEmpty())) {
      shared.changedRows().noteNewRow(place, batch.asStored(sent, ids.stored()));
    }
    if (sent.deleted() || corrections.isEmpty()) {
      take(sent, ids, null);
    } else if (ids.resource().isEmpty()) {
      take(sent, ids, correctionAmong(corrections.idsOf(sent.id()), ids));
    } else if (corrections.mayConcernResourceOf(sent.id())) {
      findings.ofCorrectedResources.add(sent);
    } else if (MovedJoints.formerIdsOf(sent).stream().anyMatch(corrections::mayConcernResourceOf)) {
      findings.fromCorrectedResources.add(sent);
    } else {
      take(sent, ids, correctionAmong(formerIdsInResource(sent, ids), ids));
    }
  }

  private void takeListed(String id) {
    String patient = request.patient(id);
    findings.replaced.noteListed(patient, shared.patients().numberOf(patient));
  }

  /** A memo or a withdrawal. */
  private static boolean isOfDeltas(Event sent) {
    return sent.deleted() && (Memos.isMemo(sent) || !sent.id().startsWith("c"));
  }

  /** Takes the events that {@link #take} has put off. */
  void takePostponed(Differences earlier) {
    Map<String, List<Event>> byResource =
        Multimaps.asMap(
            Multimaps.index(earlier.ofCorrectedResources, event -> RowIds.resourceOf(event.id())));
    var moved = new MovedJoints(corrections, batch.finder, byResource);
    for (Event sent :
        Iterables.concat(earlier.ofCorrectedResources, earlier.fromCorrectedResources)) {
      if (!MovedJoints.formerIdsOf(sent).isEmpty()) {
        moved.note(sent, isStored(sent));
      }
    }
    byResource.values().forEach(events -> takeResource(events, moved));
    earlier.fromCorrectedResources.forEach(sent -> takeOfResource(sent, moved.correctionOf(sent)));
  }

  private boolean isStored(Event joint) {
    return resources.rowsOf(shared.ids().of(joint.id()).resource()).stream()
        .map(Row::event)
        .anyMatch(
            row ->
                row.code().equals(joint.code())
                    && (!row.code().equals(Codes.ICU_TRANSFER)
                        || row.localDate() == joint.localDate()));
  }

  /** Takes all the events of a resource that may have corrections. */
  private void takeResource(List<Event> sent, MovedJoints moved) {
    Map<Integer, Event> corrected = new HashMap<>();
    List<Event> stored =
        resources.rowsOf(shared.ids().of(sent.getFirst().id()).resource()).stream()
            .map(Row::event)
            .toList();
    List<Event> live = stored.stream().filter(row -> !row.deleted()).toList();
    for (StoredIds naming : corrections.namings()) {
      String resource = naming.of(sent.getFirst().id()).resource();
      var matcher = new CorrectedResource(sent, resource, corrections, batch.finder);
      matcher.passOverMoved(moved.taken());
      Optional<String> rival = corrections.rival(naming);
      if (rival.isPresent()) {
        matcher.requireNoTwin(request, rival.get(), stored.isEmpty());
        continue;
      } else if (!naming.equals(corrections.namings().getFirst())) {
        matcher.passOverStrangers(request);
        corrections
            .presumedName(naming)
            .ifPresent(old -> matcher.passOverUnknown(request, old, stored.isEmpty()));
      } else if (request.holdsRows()) {
        matcher.passOver(live);
      }
      for (int ordinal = 0; ordinal < sent.size(); ordinal++) {
        if (wasNeverStored(naming.of(sent.get(ordinal).id()))) {
          matcher.noteNeverStored(ordinal);
        }
      }
      matcher.passOverOtherDeath(request, live);
      matcher.match(request).forEach(corrected::putIfAbsent);
    }
    for (int ordinal = 0; ordinal < sent.size(); ordinal++) {
      Event event = sent.get(ordinal);
      takeOfResource(
          event, Optional.ofNullable(corrected.get(ordinal)).or(() -> moved.correctionOf(event)));
    }
  }

  private void takeOfResource(Event sent, Optional<Event> matched) {
    Ids ids = shared.ids().of(sent.id());
    List<String> ofOthers =
        MovedJoints.formerIdsOf(sent).stream().map(id -> shared.ids().of(id).stored()).toList();
    take(
        sent,
        ids,
        matched.isPresent()
            ? matched.get()
            : correctionAmong(
                formerIdsInResource(sent, ids).filter(id -> !ofOthers.contains(id)), ids));
  }

  /** Release 0.2 did not give the event, or left it out for a correction of the first release. */
  private boolean wasNeverStored(Ids ids) {
    return ids.former().stream()
        .anyMatch(
            id -> id.startsWith(ids.resource()) || corrections.find(batch.finder, id).isPresent());
  }

  /**
   * An event falls with another of its resource, or a reason with its stay, only until it has been
   * stored itself.
   */
  private Stream<String> formerIdsInResource(Event sent, Ids ids) {
    boolean isReason = sent.code().startsWith(Qualifiers.REASON);
    return ids.former().stream()
        .filter(
            id ->
                !(isReason || id.startsWith(ids.resource()))
                    || batch
                        .findOwnId(ids.stored())
                        .filter(row -> !row.event().deleted())
                        .isEmpty());
  }

  private @Nullable Event correctionAmong(Stream<String> candidates, Ids ids) {
    Event first = null;
    for (String id : candidates.toList()) {
      if (!id.equals(ids.stored())) {
        corrections.requireNoPartFor(id);
      }
      Event found = corrections.find(batch.finder, id).orElse(null);
      if (found != null) {
        corrections.noteMet(id);
        first = first == null ? found : first;
      }
    }
    return first;
  }

  /**
   * @param correction one that outranks the event
   */
  private void take(Event sent, Ids ids, @Nullable Event correction) {
    boolean isOfResource = !ids.resource().isEmpty();
    Event event =
        batch.asStored(
            sent, isOfResource ? corrections.freeSlot(batch.finder, ids.stored()) : ids.stored());
    if (Memos.isOfLacking(event)) {
      takeLacking(event);
    } else if (isOfResource && !resources.overtakes(event, ids, sent.id())) {
      takeOutdated(event, ids);
    } else if (Memos.isMemo(event)) {
      MergeLink.in(event)
          .map(MergeLink::survivor)
          .filter(id -> !id.isEmpty())
          .ifPresent(findings.survivors::add);
      findings.wardEnds.noteGained(event, request);
      Optional<Event> stored = batch.findOwnId(event.id()).map(Row::event);
      stored
          .filter(old -> ids.isFirstOfResource() && changesMeaning(old, event))
          .ifPresent(findings.dependents::noteChanged);
      if (isOfResource
          && !stored.map(Memos::meaningOf).equals(Optional.of(Memos.meaningOf(event)))) {
        findings.joinedDischarges.noteMemo(event, ids.resource(), corrections, batch);
      }
      compare(stored.map(old -> Memos.after(old, event)).orElse(event), ids);
    } else if (event.deleted() && !isOfResource) {
      takeSuperseded(event);
    } else if (event.deleted()) {
      noteIfUnmerged(event, ids);
      takeWithdrawal(event, ids);
    } else if (correction != null) {
      if (RowIds.isOnlyKept(sent.id())) {
        shared.changedRows().noteOnlyKept(correction.id());
      }
      noteIfUnmerged(event, ids);
      leaveOut(event, ids, correction);
    } else {
      noteIfUnmerged(event, ids);
      takeLive(afterOtherSites(withCorrectedEnd(event, ids), ids), ids);
    }
  }

  /** A dealt death follows the events that other sites have stored too. */
  private Event afterOtherSites(Event event, Ids ids) {
    Crosscheck sites = request.order().crosscheck();
    Last last = sites.lastEvents().get(event.patient());
    if (last != null && DatedDeaths.isOne(event)) {
      return DatedDeaths.after(last.time(), event);
    }
    // A site that has the source settles a resource's death with no date last.
    return UndatedDeaths.isOne(event) && !(ids.isUndated() && request.addsToDataSet())
        ? UndatedDeaths.afterAllSites(sites, event, /* isNew= */ true).orElse(event)
        : event;
  }

  private void takeLive(Event event, Ids ids) {
    if (shared.isFresh()) {
      noteStanding(event);
      batch.compare(event);
      return;
    }
    findings.doubledTransfers.noteLive(event, shared);
    Row stored = storedAs(event, ids).orElse(null);
    boolean keepsDates = stored != null && !request.replaces();
    if (DatedDeaths.isOne(event)) {
      postpone(event, ids, stored, findings.datedDeaths);
    } else if (ids.isUndated()
        && request.addsToDataSet()
        && UndatedDeaths.isOne(event)
        && (stored == null || !UndatedDeaths.isAgain(event, stored.event()))) {
      postpone(event, ids, stored, findings.deathsWithoutDate);
    } else if (ids.isUndated() && losesItsBirth(event, ids)) {
      noteChange(event, ids);
      findings.droppedBirths.noteSex(event, /* isDated= */ true);
    } else if (stored == null || !keepsDates || ids.resource().isEmpty()) {
      noteStanding(event);
      compare(event, ids);
    } else if (ids.isUndated()
        && UndatedDeaths.isOne(event)
        && UndatedDeaths.isAgain(event, stored.event())) {
      postpone(
          StoredDates.undatedDeath(event, stored.event()), ids, stored, findings.deathsWithoutDate);
    } else {
      Event dated = StoredDates.keptIn(event, ids.isUndated(), stored.event());
      noteStanding(dated);
      compare(dated, ids);
    }
  }

  /** For an event that its resource gives no date. */
  private boolean losesItsBirth(Event event, Ids ids) {
    return request.addsToDataSet()
        && StoredDates.isSex(event)
        && StoredDates.counterpart(Codes.BIRTH, resources.rowsOf(ids.resource())).isPresent();
  }

  /** The source's row that said the same, if the event's date may depend on it. */
  private Optional<Row> storedAs(Event event, Ids ids) {
    if (ids.resource().isEmpty()) {
      return DatedDeaths.isOne(event)
          ? batch.findOwnId(event.id()).filter(batch::isOwn)
          : Optional.empty();
    }
    return request.replaces() && !DatedDeaths.isOne(event)
        ? Optional.empty()
        : StoredDates.counterpart(event.code(), resources.rowsOf(ids.resource()));
  }

  private void postpone(Event death, Ids ids, @Nullable Row stored, List<PendingDeath> pending) {
    Optional<Row> known = batch.findOwnId(death.id());
    if (known.isPresent() && !batch.isOwn(known.get())) {
      batch.compare(death); // A file of the site's export has brought it.
      return;
    }
    known.ifPresent(shared.overtaken()::add);
    if (stored == null) {
      batch.noteNew(death);
    } else {
      batch.keep(stored);
    }
    if (stored == null || !stored.event().equals(StoredDates.laterOf(death, stored.event()))) {
      noteChange(death, ids);
    }
    pending.add(new PendingDeath(death, stored));
  }

  private void compare(Event event, Ids ids) {
    int before = batch.newEvents.size();
    batch.compare(event);
    if (batch.newEvents.size() > before) {
      noteChange(event, ids);
    }
  }

  private void noteChange(Event event, Ids ids) {
    if (ids.resource().isEmpty() || !request.addsToDataSet()) {
      return;
    }
    // A memo that a resource leaves beside its events has no version of its own.
    if (!Memos.isMemo(event) || ResourceVersion.of(event).hasTime()) {
      resources.requireNotStale(event, ids.resource());
    }
    if (!event.deleted()) {
      findings.dependents.noteNew(event);
      if (batch.wasMerged(event.patient())) {
        findings.merges.noteNamed(event.patient());
      }
    }
  }

  private void leaveOut(Event event, Ids ids, Event correction) {
    noteStanding(event);
    findings.outranked++;
    batch.leftOut.add(event);
    findings.doubledTransfers.noteLeftOut(event, correction, shared);
    Optional<Row> own = batch.findOwnId(event.id()).filter(batch::isOwn);
    own.ifPresent(shared.overtaken()::add);
    if (own.filter(row -> !row.event().deleted()).isPresent()) {
      // The extract has it, so its going is no sign that the extract was cut short.
      findings.keptByTable.addTo(Differences.tableOf(event), 1);
    }
    batch.relyOn(correction);
    Original original = corrections.noteMet(batch.finder, correction, event);
    // Under a superseded id, its notice has the mark.
    String mark = correction.id().equals(event.id()) ? original.mark() : "";
    if (request.isOwn(original)) {
      PatientMerges.move(
              DerivedTags.asCorrectionOf(mark, correction), original, event.patient(), corrections)
          .ifPresentOrElse(batch.newEvents::add, () -> dropStaleTags(correction, mark));
    }
    if (!ids.resource().isEmpty()) {
      findings.joinedDischarges.noteLeftOut(
          event, correction, resources.rowsOf(ids.resource()), batch);
      // A resource's rows are found by counting up, and keep its version.
      batch.compare(request.placeholder(event, ResourceVersion.of(event)));
    }
  }

  /** Release 0.2 made this event of a row that the load gives under other ids. */
  private void takeSuperseded(Event notice) {
    Optional<Row> superseded = batch.findOwnId(notice.id()).filter(batch::isOwn);
    superseded.ifPresent(shared.overtaken()::add);
    findings.changesIds |= superseded.isPresent();
    Event row = SupersededIds.rowFor(notice);
    Optional<Event> correction = corrections.find(batch.finder, notice.id());
    if (superseded.isPresent() || correction.isPresent() || batch.findOwnId(row.id()).isPresent()) {
      batch.compare(row);
    }
    correction.ifPresent(found -> corrections.noteMet(found.id()));
    correction.ifPresent(found -> dropStaleTags(found, SupersededIds.markIn(notice)));
  }

  /**
   * Release 0.2 stored a correction with the tags of the fields that it had changed. A part that
   * waits may have the next revision, so that correction is left to a later load.
   */
  private void dropStaleTags(Event correction, String mark) {
    Event fresh = DerivedTags.asCorrectionOf(mark, correction);
    if (!fresh.equals(correction) && !corrections.hasPartFor(correction.id())) {
      batch.newEvents.add(PatientMerges.ofPatient(fresh, fresh.revision() + 1, fresh.patient()));
      batch.newEvents.add(
          SkippedRevisions.rowFor(
              correction,
              SourceNames.correctionsOf(request.name()),
              id -> batch.finder.find(id).map(Row::event)));
    }
  }

  /** Release 0.1 had no spans, so only the event at this one's end could be corrected. */
  private Event withCorrectedEnd(Event span, Ids ids) {
    Event closing =
        span.details().end() == null
            ? null
            : corrections.find(batch.finder, ids.formerEnd()).orElse(null);
    if (closing == null) {
      return span;
    }
    batch.relyOn(closing);
    End end = span.code().equals(Codes.OBSERVATION_PERIOD) ? End.OPEN : null;
    if (!closing.deleted() && closing.time() >= span.time()) {
      end = End.at(closing);
    }
    return span.with(span.details().withEnd(end));
  }

  private void takeOutdated(Event event, Ids ids) {
    findings.outdated += event.deleted() ? 0 : 1;
    findings.outdatedDates.noteOutdated(event);
    if (!event.deleted()
        && batch
            .findOwnId(
                shared.ids().of(Memos.idOfDealtDeath(request.idOf(event.patient()))).stored())
            .isPresent()) {
      // The command has told every site to put that death after this event.
      request
          .stops()
          .add(
              Omissions.refusal(
                  request,
                  "has an outdated resource of a patient whose death has no date, and was dealt",
                  "current " + Differences.tableOf(event)));
    }
    if (!ids.isFirstOfResource()) {
      return;
    }
    if (Differences.tableOf(event).equals("Patient")) {
      findings.merges.noteOutdated(ids.resource());
    } else if (Memos.isMemo(event)
        && batch
            .findOwnId(event.id())
            .filter(now -> !Memos.isMemo(now.event()) || changesMeaning(now.event(), event))
            .isPresent()) {
      findings.dependents.noteOutdated(event);
    }
  }

  private void takeWithdrawal(Event withdrawal, Ids ids) {
    boolean keepsAny = false;
    List<Row> rows =
        request.replaces() || Withdrawals.undatedOf(withdrawal).isEmpty()
            ? List.of()
            : resources.rowsOf(ids.resource());
    ResourceVersion version = ResourceVersion.of(withdrawal);
    List<Event> placeholders = new ArrayList<>();
    for (Row row : rows) {
      Event stored = row.event();
      Optional<String> code =
          Withdrawals.undatedOf(withdrawal).stream()
              .filter(told -> StoredDates.counterpart(told, List.of(row)).isPresent())
              .findAny();
      keepsAny |= code.isPresent();
      if (code.isEmpty()) {
        placeholders.add(request.placeholder(stored, version));
      } else if (UndatedDeaths.isOne(stored)) {
        postpone(version.onto(stored), ids, row, findings.deathsWithoutDate);
      } else if (losesItsBirth(stored, ids)) {
        noteChange(withdrawal, ids);
        findings.droppedBirths.noteSex(
            version.onto(stored.withCode(code.get())), /* isDated= */ false);
      } else {
        compare(version.onto(stored.withCode(code.get())), ids);
      }
    }
    if (keepsAny) {
      placeholders.forEach(batch::compare);
    } else {
      resources
          .versionToLeave(withdrawal, ids.resource())
          .ifPresentOrElse(
              left -> compare(request.placeholder(withdrawal, left), ids),
              () -> noteChange(withdrawal, ids));
    }
  }

  /** A Patient whose own version has no link files its events under itself. */
  private void noteIfUnmerged(Event event, Ids ids) {
    if (request.holdsRows() && Differences.tableOf(event).equals("Patient")) {
      String patient = request.patientOf(event);
      findings.undatedDeaths.noteRecord(shared.patients().numberOf(patient));
      Optional<Row> memo = memoOfMerge(patient);
      if (memo.isPresent()
          && ids.resource()
              .equals(
                  shared
                      .ids()
                      .of(RowIds.ofResource("Patient", request.idOf(patient), 0))
                      .resource())) {
        findings.merges.noteUnmerged(patient);
        shared.overtaken().add(memo.get());
      }
    }
  }

  Optional<Row> memoOfMerge(String patient) {
    if (!patient.equals(lastAskedOfMerge)) {
      lastAskedOfMerge = patient;
      lastMemoOfMerge =
          batch.findOwnId(shared.ids().of(Memos.idOfMerge(request.idOf(patient))).stored());
    }
    return lastMemoOfMerge;
  }

  private void noteStanding(Event event) {
    findings.dealtDeaths.noteGained(event, request.order().crosscheck());
    findings.movedStays.noteOfLoad(event, request);
    if (shared.isFresh()) {
      return;
    }
    if (!event.patient().equals(lastPatient)) {
      lastPatient = event.patient();
      lastNumber = shared.patients().numberOf(lastPatient);
      findings.personRows.noteDate(
          PersonMemos.UNDATED_DEATH, request.idOf(lastPatient), shared, batch);
    }
    findings.noteGained(lastNumber, event, shared);
    findings.borrowedDates.noteStanding(event);
    findings.waits.noteStanding(event, shared);
  }

  /** Returns whether the event stands for one of those things that are never stored. */
  private boolean takeMessage(Event sent) {
    NeededRows need = NeededRows.of(sent);
    Notice notice = Notice.of(sent);
    LegacyClaim claim = LegacyClaim.of(sent);
    if (request.isOfKeptRows() && claim == null) {
      return need != null || notice != null;
    } else if (need != null) {
      takeNeed(need, sent);
    } else if (notice != null) {
      takeNotice(notice, sent);
    } else if (claim != null) {
      Optional.ofNullable(shared.legacy()).ifPresent(rows -> rows.take(claim, sent, batch.finder));
    }
    return need != null || notice != null || claim != null;
  }

  private void takeNeed(NeededRows need, Event sent) {
    if (need == NeededRows.FIRST_EVENT
        && request.order().kind() == LoadOrder.Kind.RESOURCES
        && !request.replaces("Patient")) {
      return; // The stored sex keeps its date.
    }
    String patient = request.patient(sent.patient());
    findings.omissions.note(need, shared.patients().numberOf(patient), sent.time());
    if ((need == NeededRows.VISITS || need == NeededRows.REPORTS)
        && request.mayMovePatients()
        && (!request.order().successors().isEmpty() || batch.wasMerged(patient))) {
      findings.omissions.noteOfMerging(need, patient);
    } else if (need == NeededRows.BIRTH) {
      findings.personRows.noteDate(PersonMemos.UNDATED_SEX, sent.patient(), shared, batch);
    } else if (need == NeededRows.FIRST_EVENT) {
      PersonRows.overtakeMemo(PersonMemos.UNDATED_SEX, sent.patient(), shared, batch);
    }
    // The load lacks this Patient, and so any link to another.
    if (need == NeededRows.BIRTH
        && request.order().kind() == LoadOrder.Kind.RESOURCES
        && !request.replaces("Patient")
        && batch.wasMerged(patient)) {
      findings.merges.noteLacking(patient);
    }
  }

  private void takeNotice(Notice notice, Event sent) {
    String name = request.patient(sent.patient());
    if (notice == Notice.DEATH) {
      findings.dealtDeaths.noteTold(name, sent);
      findings.personRows.noteDeath(sent, shared);
      PersonRows.overtakeMemo(PersonMemos.UNDATED_DEATH, sent.patient(), shared, batch);
    } else if (notice == Notice.ROW_OF_PATIENT
        && Differences.tableOf(sent).equals(PersonMemos.TABLE)) {
      PersonRows.overtakeMemo(PersonMemos.UNDATED_SEX, sent.patient(), shared, batch);
    } else if (notice == Notice.BIRTH_ELSEWHERE) {
      findings.borrowedDates.noteBirth(name, sent.localDate());
    } else if (notice == Notice.NEW_SITE) {
      findings.omissions.noteNewSite();
    } else if (notice == Notice.ROW_KEY) {
      // The site may have erased a patient whose only row was retracted.
      shared.rowKeys().noteKey(sent);
    } else if (notice == Notice.WAIT_OVER) {
      batch
          .findOwnId(shared.ids().of(sent.details().visit()).stored())
          .ifPresent(shared.overtaken()::add);
    }
    int patient = shared.patients().numberOf(name);
    if (patient == PatientTable.ABSENT) {
      if (notice == Notice.LAST_EVENT && request.mayMovePatients()) {
        findings.undatedDeaths.noteOfNew(name, sent);
      }
      return;
    }
    // A dealt load may have none of this patient's rows for this site any more.
    findings.patients.add(patient);
    switch (notice) {
      case LAST_EVENT -> {
        findings.undatedDeaths.noteDealt(patient, sent);
        shared
            .datedDeaths()
            .storedDate(patient)
            .ifPresent(date -> findings.dealtDeaths.noteStored(name, date));
      }
      case DEATH -> {
        findings.undatedDeaths.noteDeath(patient);
        batch
            .findOwnId(shared.ids().of(Memos.idOfDealtDeath(sent.patient())).stored())
            .ifPresent(shared.overtaken()::add);
      }
      case VISIT_ELSEWHERE ->
          findings.dependents.noteVisitElsewhere(patient, sent.details().visit());
      case ROW_OF_PATIENT -> shared.rowKeys().noteRowOfPatient(patient, sent);
      case ROW_KEY, NEW_SITE, WAIT_OVER -> {}
      case BIRTH_ELSEWHERE -> {
        // A FHIR delta repeats every Patient, so its site reports which births are new.
        if (request.order().kind() == LoadOrder.Kind.TABLES) {
          findings.waits.noteBirth(patient, sent, shared);
        }
      }
      case WAITS -> findings.waits.noteOfLoad(patient, sent, shared);
      case TRANSFER_ELSEWHERE -> findings.waits.noteTransfer(patient, sent, shared);
      case STAY_ELSEWHERE -> findings.omissions.noteNewStay(patient, sent);
    }
  }

  /** A Medication's lack is stored, since it may come later without what referred to it. */
  private void takeLacking(Event memo) {
    boolean isKnown =
        !request.replaces(Differences.tableOf(memo))
            && batch
                .findOwnId(memo.id())
                .filter(row -> !Memos.isOfLacking(row.event()))
                .isPresent();
    if (request.order().kind() == LoadOrder.Kind.TABLES) {
      if (isKnown) {
        findings.omissions.noteEarlierProvider();
      }
    } else if (!isKnown) {
      batch.compare(memo);
    }
  }

  private static boolean changesMeaning(Event old, Event memo) {
    return Memos.isMemo(old)
        && !Differences.tableOf(memo).equals("Patient")
        && !Memos.meaningOf(old).equals(Memos.meaningOf(memo))
        && !(Memos.gaveNothing(old) && Memos.gaveNothing(memo));
  }
}
