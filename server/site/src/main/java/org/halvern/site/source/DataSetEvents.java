package org.halvern.site.source;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.EarlierReading;
import org.halvern.formats.source.LegacyClaim;
import org.halvern.formats.source.ListedPatient;
import org.halvern.formats.source.LoadRecord;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.StoredIds.Ids;
import org.halvern.formats.source.SupersededId;
import org.halvern.formats.source.SupersededNotice;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;
import org.halvern.model.Refusal;
import org.halvern.site.state.FormerValues;
import org.halvern.storage.NewestRows.Row;
import org.jspecify.annotations.Nullable;

/**
 * Sets a batch of a data set's events against the corrections that may outrank them. For one
 * thread.
 */
final class DataSetEvents {
  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final StoredCorrections corrections;
  private final BatchComparison batch;
  private final Differences findings;
  private final StoredResources resources;
  private final RereadSearch rereadSearch;

  /** Of the postponed events, by their ids as sent. */
  private final Map<String, Ids> surePlaces = new HashMap<>();

  private String lastPatient = "";

  DataSetEvents(BatchComparison.Shared shared, BatchComparison batch) {
    this.shared = shared;
    this.request = shared.request();
    this.corrections = shared.corrections();
    this.batch = batch;
    findings = batch.findings;
    resources = new StoredResources(shared, batch);
    rereadSearch = new RereadSearch(shared, batch);
  }

  void take(long place, Event sent) {
    switch (LoadRecord.in(sent)) {
      case LoadRecord.OfRow(Event event) -> takeEvent(place, event);
      case ListedPatient(String patient) -> takeListed(patient);
      case SupersededNotice notice -> takeSuperseded(notice);
      case EarlierReading reading -> rereadSearch.take(reading);
      case LegacyClaim claim ->
          Optional.ofNullable(shared.legacy()).ifPresent(rows -> rows.take(claim, batch.finder));
    }
  }

  private Ids idsOf(Event sent) {
    if (sent.revision() != 1 || Differences.tableOf(sent).isEmpty()) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "a data set's events have revision 1 and a table");
    }
    return shared.ids().of(sent.id());
  }

  private void takeEvent(long place, Event sent) {
    Ids ids = idsOf(sent);
    findings.events++;
    notePatient(sent.patient());
    shared.judge().joinedStays().note(sent);
    if (shared.judge().hasUnknown()
        && corrections.idsOf(sent.id()).allMatch(id -> batch.finder.find(id).isEmpty())) {
      shared.judge().noteNewRow(place, batch.asStored(sent, ids.stored()));
    }
    if (corrections.isEmpty() && ids.resource().isEmpty()) {
      take(sent, ids, null);
    } else if (ids.resource().isEmpty()) {
      take(sent, ids, correctionAmong(corrections.idsOf(sent.id()), ids));
    } else if (corrections.mayConcernResourceOf(sent.id())) {
      findings.ofCorrectedResources.add(sent);
    } else if (MovedJoints.formerIdsOf(sent).stream().anyMatch(corrections::mayConcernResourceOf)) {
      findings.fromCorrectedResources.add(sent);
    } else {
      resources
          .placeIfSure(sent, ids)
          .ifPresentOrElse(
              placed -> takePlaced(sent, placed, Optional.empty()), () -> batch.unplaced.add(sent));
    }
  }

  void takeUnplaced(Event sent) {
    takeOfResource(sent, Optional.empty());
  }

  private void notePatient(String id) {
    if (!id.equals(lastPatient)) {
      lastPatient = id;
      shared.merged().notePatient(id);
      if (request.isOfSomePatients()) {
        findings.replaced.noteEventOf(request.patient(id));
      }
    }
  }

  private void takeListed(String id) {
    shared.merged().notePatient(id);
    String patient = batch.patientOf(id);
    if (request.isOfSomePatients()) {
      findings.replaced.noteListed(patient, shared.patients().numberOf(patient));
    }
  }

  /** Takes the events that {@link #take} has put off. */
  void takePostponed(Differences earlier) {
    Map<String, List<Event>> byResource =
        Multimaps.asMap(
            Multimaps.index(earlier.ofCorrectedResources, event -> RowIds.resourceOf(event.id())));
    var moved =
        new MovedJoints(
            request,
            corrections,
            batch.finder,
            byResource,
            id -> resources.rowsOf(shared.ids().of(id).resource()));
    for (Event sent :
        Iterables.concat(earlier.ofCorrectedResources, earlier.fromCorrectedResources)) {
      resources
          .placeIfSure(sent, shared.ids().of(sent.id()))
          .ifPresent(placed -> surePlaces.put(sent.id(), placed));
      if (!MovedJoints.formerIdsOf(sent).isEmpty()) {
        moved.note(sent);
      }
    }
    byResource.values().forEach(events -> takeResource(events, moved));
    earlier.fromCorrectedResources.forEach(sent -> takeOfResource(sent, moved.correctionOf(sent)));
    var reread = new RereadRows();
    reread.add(earlier.reread);
    reread.add(findings.reread);
    new EarlierCorrections(shared, batch, reread).carryOver();
    for (RereadRows.Span span : reread.spans) {
      batch.compare(
          withEnd(
              span.event(), correctedEndOf(span.event(), span.ids()).map(corrections::asRevised)),
          span.isOnlyKept());
    }
  }

  /** Takes all the events of a resource that may have corrections. */
  private void takeResource(List<Event> sent, MovedJoints moved) {
    Map<Integer, Event> corrected = new HashMap<>();
    List<Event> stored =
        resources.rowsOf(shared.ids().of(sent.getFirst().id()).resource()).stream()
            .map(Row::event)
            .toList();
    List<Event> live = stored.stream().filter(row -> !row.deleted()).toList();
    List<Event> last = stored.isEmpty() ? lastEventsOfResource(sent.getFirst()) : live;
    for (StoredIds naming : corrections.namings()) {
      String resource = naming.of(sent.getFirst().id()).resource();
      shared
          .judge()
          .noteResource(resource, sent.getFirst(), naming.equals(corrections.namings().getFirst()));
      var matcher = new CorrectedResource(sent, resource, corrections, batch.finder);
      matcher.passOverMoved(moved.taken());
      List<Event> uncorrected = matcher.knowsAll() ? last : live;
      matcher.passOverErasedOfOthers(request, uncorrected).forEach(corrections::noteMet);
      Optional<String> rival = corrections.rival(naming);
      if (rival.isPresent()) {
        matcher.requireNoTwin(request, rival.get(), stored.isEmpty());
        continue;
      } else if (!naming.equals(corrections.namings().getFirst())) {
        // A placeholder shows that a load under this name has taken the correction for its own.
        if (live.size() == stored.size()) {
          matcher.passOverStrangers(request);
        }
        corrections
            .presumedName(naming)
            .ifPresent(old -> matcher.passOverUnknown(request, old, stored.isEmpty()));
      } else {
        if (request.source().getEmptiedAt() > 0 && live.size() == stored.size()) {
          matcher.passOverStrangersOfUnloaded(request, batch.finder, stored.isEmpty());
        }
        if (request.holdsRows()) {
          matcher.passOver(live);
        }
      }
      if (stored.isEmpty() && !uncorrected.isEmpty()) {
        matcher.passOver(uncorrected);
      }
      for (int ordinal = 0; ordinal < sent.size(); ordinal++) {
        if (wasNeverStored(naming.of(sent.get(ordinal).id()))) {
          matcher.noteNeverStored(ordinal);
        }
      }
      matcher.requireNoLostDeath(request);
      matcher.passOverOtherDeath(request, uncorrected);
      matcher.match(request).forEach(corrected::putIfAbsent);
    }
    // A person outlives the retraction of all that was said of them.
    boolean isDisowned =
        last.isEmpty()
            && !request.replacesEarlierRelease()
            && !Differences.tableOf(sent.getFirst()).equals("Patient")
            && !corrected.isEmpty()
            && corrected.values().stream()
                .allMatch(one -> takesFromItsPatient(one, sent.getFirst()));
    boolean isVisitRetracted =
        isDisowned
            && corrected.values().stream().allMatch(this::retractsRowThatNeverLeft)
            && corrected.containsKey(0)
            && !hadUnretracted(sent.getFirst())
            && Differences.tableOf(sent.getFirst()).equals("Encounter");
    for (int ordinal = 0; ordinal < sent.size(); ordinal++) {
      Event event = sent.get(ordinal);
      if (isDisowned
          && !corrected.containsKey(ordinal)
          && moved.correctionOf(event).isEmpty()
          && corrections.namingsButRivals().stream()
              .allMatch(naming -> resources.isOfNewCode(event, naming.of(event.id())))) {
        Event retraction = corrected.values().iterator().next();
        // What another Encounter gave before is not this one's alone.
        if (isVisitRetracted && MovedJoints.formerIdsOf(event).isEmpty()) {
          corrected.put(ordinal, retraction);
        } else {
          shared
              .judge()
              .noteGained(resources.placeAnew(shared.ids().of(event.id())).stored(), retraction);
        }
      }
      takeOfResource(
          event, Optional.ofNullable(corrected.get(ordinal)).or(() -> moved.correctionOf(event)));
    }
  }

  /** For a resource that the source lacks: those from before an unload, or under another name. */
  private List<Event> lastEventsOfResource(Event sent) {
    return corrections.namingsButRivals().stream()
        .filter(_ -> !request.replacesEarlierRelease())
        .map(naming -> resources.lastEventsOf(naming.of(sent.id()).resource()))
        .filter(events -> !events.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** While a resource is away, the site may forget which other events it had. */
  private boolean retractsRowThatNeverLeft(Event correction) {
    return correction.deleted()
        && corrections
            .lastOriginal(batch.finder, correction.id())
            .filter(Original::hasLeft)
            .isEmpty();
  }

  /** Whether it retracts its event, or gives it to another patient than the source did and does. */
  private boolean takesFromItsPatient(Event correction, Event sent) {
    Optional<Original> original = corrections.lastOriginal(batch.finder, correction.id());
    return correction.deleted()
        ? !correction.isErased() && original.isPresent()
        : original
            .filter(row -> !row.isOf(correction.patient()))
            .filter(_ -> !correction.patient().equals(request.patient(sent.patient())))
            .isPresent();
  }

  private void takeOfResource(Event sent, Optional<Event> matched) {
    Ids placed = surePlaces.get(sent.id());
    if (placed == null) {
      Ids ids = shared.ids().of(sent.id());
      placed = matched.isPresent() ? resources.placeAnew(ids) : resources.placeChanged(sent, ids);
    }
    takePlaced(sent, placed, matched);
  }

  private void takePlaced(Event sent, Ids ids, Optional<Event> matched) {
    if (corrections.isEmpty()) {
      take(sent, ids, null);
      return;
    }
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
   * An event falls with another of its resource only until it has been stored itself. So does a
   * reason, and only with all the events of its visit.
   */
  private Stream<String> formerIdsInResource(Event sent, Ids ids) {
    Predicate<String> isLive =
        id -> batch.findOwnId(id).filter(row -> !row.event().deleted()).isPresent();
    if (isReason(sent)) {
      // The first reload after an early release gives the reason its visit's corrections.
      boolean falls =
          request.replacesEarlierRelease()
              ? ids.former().stream().allMatch(id -> corrections.find(batch.finder, id).isPresent())
                  && !isLive.test(ids.stored())
              : !ids.former().isEmpty()
                  && ids.former().stream().allMatch(id -> isDisowned(id, sent))
                  && !hadUnretracted(sent);
      return falls ? ids.former().stream() : Stream.empty();
    }
    return ids.former().stream()
        .filter(id -> !id.startsWith(ids.resource()) || !isLive.test(ids.stored()));
  }

  /** A visit whose time was merely corrected keeps its reasons. */
  private boolean isDisowned(String id, Event reason) {
    return corrections
        .find(batch.finder, id)
        .filter(
            found ->
                found.deleted()
                    || corrections.lastOriginal(batch.finder, id).isEmpty()
                    || takesFromItsPatient(found, reason))
        .isPresent();
  }

  /** Of the event's resource, under any name that its source has had. */
  private boolean hadUnretracted(Event sent) {
    return corrections.namingsButRivals().stream()
        .anyMatch(naming -> resources.hadUnretracted(naming.of(sent.id()).resource()));
  }

  private static boolean isReason(Event event) {
    return event.code().startsWith(Qualifiers.REASON);
  }

  private @Nullable Event correctionAmong(Stream<String> candidates, Ids ids) {
    Event first = null;
    for (String id : candidates.toList()) {
      Event found = corrections.find(batch.finder, id).orElse(null);
      if (!id.equals(ids.stored()) && !isCarried(found)) {
        corrections.requireNoPartFor(id);
      }
      if (found != null) {
        corrections.noteMet(id);
        first = first == null ? found : first;
      }
    }
    return first;
  }

  /**
   * Such a correction stands for its event, so a part under its id cannot miss. A {@link
   * CarriedCorrection} refuses the load if that would change it.
   */
  private boolean isCarried(@Nullable Event correction) {
    return correction != null
        && !correction.deleted()
        && !request.replacesEarlierRelease()
        && !request.replacesLegacy();
  }

  /**
   * @param correction one that outranks the event
   */
  private void take(Event sent, Ids ids, @Nullable Event correction) {
    Event event = batch.asStored(sent, ids.stored());
    if (correction == null && rereadSearch.endsRetractedStay(sent, event)) {
      findings.outranked++;
      findings.reread.noteLoneDischarge(event);
      return;
    } else if (correction == null) {
      findings.doubledTransfers.noteLive(event, shared);
      if (correctedEndOf(event, ids).isPresent()) {
        findings.reread.noteSpan(new RereadRows.Span(event, ids, RowIds.isOnlyKept(sent.id())));
      } else {
        batch.compare(event, RowIds.isOnlyKept(sent.id()));
      }
      return;
    } else if (RowIds.isOnlyKept(sent.id())) {
      shared.judge().noteOnlyKept(correction.id());
    }
    leaveOut(event, ids, correction);
    rereadSearch.noteLeftOut(sent, withEnd(event, correctedEndOf(event, ids)), ids, correction);
  }

  private void leaveOut(Event event, Ids ids, Event correction) {
    findings.outranked++;
    findings.doubledTransfers.noteLeftOut(event, correction, shared);
    Optional<Row> own = batch.findOwnId(event.id()).filter(batch::isOwn);
    own.ifPresent(shared.overtaken()::add);
    if (own.filter(row -> !row.event().deleted()).isPresent()) {
      // The extract has it, so its going is no sign that the extract was cut short.
      findings.keptByTable.addTo(Differences.tableOf(event), 1);
    }
    batch.relyOn(correction);
    if (isReason(event) && !ids.resource().isEmpty() && ids.former().contains(correction.id())) {
      // A retraction of release 0.2 does not say what it was, and must not be taken for a reason.
      batch.compare(request.placeholder(event));
      return;
    }
    stopIfUnderFormerName(correction, event);
    Original original = corrections.noteMet(batch.finder, correction, event);
    shared.judge().noteLeftOut(correction, event, batch.finder);
    // Under a superseded id, its notice has the mark.
    String mark = correction.id().equals(event.id()) ? original.mark() : "";
    if (request.isOwn(original)) {
      MergedCorrections.move(correction, original, event.patient(), corrections);
      dropStaleTags(correction, mark);
    }
    if (!ids.resource().isEmpty()) {
      // A resource's rows are found by counting up.
      batch.compare(request.placeholder(event));
    }
  }

  /** Without its {@link Original}, nothing says whether a correction chose its patient's name. */
  private void stopIfUnderFormerName(Event correction, Event event) {
    if (FormerValues.differByIdsAlone(correction, event)
        && !request.replacesEarlierRelease()
        && !request.replacesLegacy()
        && corrections.lastOriginal(batch.finder, correction.id()).isEmpty()) {
      request.stop(
          ("at site %s, the event %s was corrected before its source was unloaded, and names its"
                  + " patient as under other --ids. Correct it to %s and load again, or give --yes to"
                  + " keep it as it is")
              .formatted(request.site(), correction.id(), event.patient()));
    }
  }

  private void takeSuperseded(SupersededNotice told) {
    Ids ids = idsOf(told.sent());
    Event notice = batch.asStored(told.sent(), ids.stored());
    Optional<Event> correction = corrections.find(batch.finder, notice.id());
    Event row = SupersededId.rowFor(notice.id(), SupersededId.NO_CODE, request.name());
    boolean isKnown = batch.findOwnId(row.id()).isPresent();
    // A resource's notice names a place, whose id may have stayed with its event.
    boolean isOfRow = ids.resource().isEmpty();
    Optional<Row> superseded =
        batch.findOwnId(notice.id()).filter(stored -> isOfRow && batch.isOwn(stored));
    superseded.ifPresent(shared.overtaken()::add);
    superseded.ifPresent(shared.claimed()::add);
    findings.changesIds |= superseded.isPresent();
    if (superseded.isPresent() || correction.isPresent() || (isOfRow && isKnown)) {
      batch.compare(row);
    }
    // The ids of an earlier release always travel with their successors. Others do only if the
    // command knew of the correction, so their notice proves nothing.
    correction
        .filter(
            found ->
                !request.followsKeptRowsOf(Differences.tableOf(notice))
                    || StoredCorrections.storedOriginal(batch.finder, found.id())
                        .map(original -> isKnown && original.fields().isEmpty())
                        .orElse(true))
        .ifPresent(found -> corrections.noteMet(found.id()));
    correction.ifPresent(found -> dropStaleTags(found, told.mark()));
  }

  /**
   * Release 0.2 stored a correction with the tags of the fields that it had changed. A part that
   * waits may have the next revision, so that correction is left to a later load.
   */
  private void dropStaleTags(Event correction, String mark) {
    Event fresh = DerivedTags.asCorrectionOf(mark, correction);
    if (!fresh.equals(correction) && !corrections.hasPartFor(correction.id())) {
      corrections.revise(correction, event -> DerivedTags.asCorrectionOf(mark, event));
    }
  }

  /** Release 0.1 had no spans, so only the event at this one's end could be corrected. */
  private Optional<Event> correctedEndOf(Event span, Ids ids) {
    return span.details().end() == null
        ? Optional.empty()
        : corrections.find(batch.finder, ids.formerEnd());
  }

  private Event withEnd(Event span, Optional<Event> corrected) {
    Event closing = corrected.orElse(null);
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
}
