package org.halvern.site.source;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;
import org.halvern.site.state.Suspects;
import org.halvern.storage.NewestRows;
import org.jspecify.annotations.Nullable;

/**
 * Finds which events of a FHIR resource were corrected by id under one name of its source. An id
 * holds the event's place in the version that was corrected, and later versions may have more
 * events or fewer.
 */
final class CorrectedResource {
  /** How many more events an earlier version is taken to have had, at most. */
  private static final int MOST_EVENTS_LOST = 64;

  private static final String VISIT_KINDS = "ADT:";

  record Slot(
      int ordinal, Event correction, @Nullable Original original, boolean isOriginalStored) {
    /** What its row was, or else what it says itself. */
    Optional<Original> known() {
      return original != null || correction.deleted()
          ? Optional.ofNullable(original)
          : Optional.of(Original.of(correction.id(), correction));
    }

    /** Null for a retraction that release 0.2 stored. */
    @Nullable String code() {
      return original != null
          ? original.code()
          : correction.deleted() ? null : Original.codeOf(correction);
    }
  }

  private final List<Event> events;
  private final List<Slot> slots = new ArrayList<>();

  /** The ordinals of the events that are not known to be any stored row or correction. */
  private final NavigableSet<Integer> open = new TreeSet<>();

  private final Map<Integer, Slot> matches = new TreeMap<>();

  /** Those that release 0.2 did not store, so that none of its retractions can mean them. */
  private final Set<Integer> neverStored = new HashSet<>();

  /** The ids of the corrections whose codes the resource no longer gives in that spelling. */
  private final Set<String> respelled = new HashSet<>();

  private boolean hasShifted;
  private boolean knowsStoredRows;
  private int lastStoredOrdinal = -1;

  /**
   * @param events all of the resource's, in order
   */
  CorrectedResource(
      List<Event> events,
      String resource,
      StoredCorrections corrections,
      NewestRows.Finder finder) {
    this.events = events;
    IntStream.range(0, events.size()).forEach(open::add);
    slotsOf(resource, events.size(), corrections, finder).stream()
        .map(this::inTodaysVocabulary)
        .forEach(slots::add);
  }

  /** Since the correction, a load may have given its code's system another vocabulary, or none. */
  private Slot inTodaysVocabulary(Slot slot) {
    Original row = slot.original;
    if (row == null || events.stream().map(Original::codeOf).anyMatch(row.code()::equals)) {
      return slot;
    }
    respelled.add(slot.correction.id());
    if (events.stream().anyMatch(event -> Original.hadCode(event, row.code()))) {
      return slot;
    }
    return open.stream()
        .filter(place -> CodesAsWritten.isSameCode(row, events.get(place)))
        .min(Comparator.comparingInt(place -> Math.abs(place - slot.ordinal)))
        .map(place -> row.withCodeOf(events.get(place)))
        .map(today -> new Slot(slot.ordinal, slot.correction, today, slot.isOriginalStored))
        .orElse(slot);
  }

  /**
   * The corrections of a resource.
   *
   * @param events about how many it has
   */
  static List<Slot> slotsOf(
      String resource, int events, StoredCorrections corrections, NewestRows.Finder finder) {
    List<Slot> slots = new ArrayList<>();
    for (int ordinal = 0; ordinal < events + MOST_EVENTS_LOST; ordinal++) {
      for (Event found : corrections.findInPlace(finder, StoredIds.ofResource(resource, ordinal))) {
        slots.add(
            new Slot(
                ordinal,
                found,
                corrections.lastOriginal(finder, found.id()).orElse(null),
                StoredCorrections.storedOriginal(finder, found.id()).isPresent()));
      }
    }
    return slots;
  }

  /** Whether the site knows what each of the corrected events was. */
  boolean knowsAll() {
    return slots.stream().allMatch(slot -> slot.original != null);
  }

  /** For the corrections of events that other resources now give. */
  void passOverMoved(Set<String> ids) {
    slots.removeIf(slot -> ids.contains(slot.correction.id()));
  }

  /** Rules out the events that are later versions of the resource's stored and uncorrected ones. */
  void passOver(List<Event> stored) {
    knowsStoredRows = true;
    stored.forEach(this::passOver);
  }

  void noteNeverStored(int ordinal) {
    neverStored.add(ordinal);
  }

  /** For an earlier name of the source, which may have been another server's with the same ids. */
  void passOverStrangers(LoadRequest request) {
    slots.removeIf(slot -> slot.known().filter(row -> isStranger(request, row)).isPresent());
  }

  /**
   * Likewise for the corrections from before the source was unloaded.
   *
   * @param isNew whether the source lacks the resource; if it has it, the user has answered
   */
  void passOverStrangersOfUnloaded(LoadRequest request, NewestRows.Finder finder, boolean isNew) {
    for (Slot slot : List.copyOf(slots)) {
      if (slot.isOriginalStored && slot.original != null && !slot.original.hasLeft()) {
        continue;
      }
      String id = slot.correction.id();
      Optional<Original> sure =
          Optional.ofNullable(slot.original)
              .or(() -> finder.findFirstRevision(id).map(row -> Original.of(id, row)));
      Original known = sure.or(slot::known).orElse(null);
      if (known == null ? !isNew : isStranger(request, known)) {
        slots.remove(slot);
        // The correction itself may have changed the patient.
        if (isNew
            && sure.isEmpty()
            && events.stream().anyMatch(event -> event.code().equals(slot.correction.code()))) {
          request.stop(
              ("at site %s, the event %s was corrected before its source was unloaded, and this"
                      + " export has a %s of that id and code for another patient. Give --yes to"
                      + " save it beside the correction, and retract it if it is the same")
                  .formatted(request.site(), id, Differences.tableOf(events.getFirst())));
        }
      } else if ((known == null || (isNew && hasLostItsPlace(slot, known)))
          && !slot.correction.isErased()) {
        slots.set(slots.indexOf(slot), new Slot(slot.ordinal, slot.correction, known, false));
        request.stop(
            ("at site %s, the event %s was retracted before its source was unloaded and erased,"
                    + " and this export has a %s of that id. If it is the same server, give --yes to"
                    + " keep the retraction; if it is another, give it its own --source")
                .formatted(request.site(), id, Differences.tableOf(events.getFirst())));
      }
    }
  }

  /** Of such a retraction only the row is left, and none of its resource's others. */
  private boolean hasLostItsPlace(Slot slot, Original row) {
    return slot.code() == null
        && (slot.ordinal >= events.size()
            || !Original.hadCode(events.get(slot.ordinal), row.code()));
  }

  private boolean isStranger(LoadRequest request, Original known) {
    return known.forms().noneMatch(form -> keepsPatientOf(form, request) || hasAsItWas(form));
  }

  private boolean hasAsItWas(Original row) {
    return events.stream().anyMatch(event -> CodesAsWritten.saysTheSame(row, event));
  }

  /**
   * An erasure must not cost another patient an event that the server has since filed under them.
   * Returns the ids of the corrections that it passes over.
   *
   * @param stored the resource's live events; if one has the erased code, the user has answered
   */
  List<String> passOverErasedOfOthers(LoadRequest request, List<Event> stored) {
    List<Slot> ofOthers =
        slots.stream()
            .filter(slot -> slot.correction.isErased())
            .filter(
                slot ->
                    slot.original == null
                        ? !request
                            .withdrawals()
                            .erases(request.patient(events.getFirst().patient()))
                        : !(keepsPatientOf(slot.original, request)
                                || hadOtherIds(slot.original, request))
                            || wasParted(slot.original, request))
            .toList();
    for (Slot slot : ofOthers) {
      Original original = slot.original;
      if (original == null) {
        if (stored.size() + slots.size() - ofOthers.size() < events.size()) {
          request.stop(
              ("at site %s, a correction gave the event %s to a patient who is erased, and the site"
                      + " does not know whose it was before. Give --yes to save the event as the"
                      + " export has it, and retract it if it is still wrong")
                  .formatted(request.site(), slot.correction.id()));
        }
      } else if (wasParted(original, request)
          && stored.stream().noneMatch(row -> Original.hadCode(row, original.code()))
          && slots.stream()
              .noneMatch(anew -> !anew.correction.isErased() && original.code().equals(anew.code()))
          && events.stream().anyMatch(event -> Original.hadCode(event, original.code()))) {
        request.stop(
            ("at site %s, the correction of the event %s went with an erasure while its record"
                    + " was merged into another. The two are parted now. Give --yes to save the event as the"
                    + " export has it, and correct it anew")
                .formatted(request.site(), slot.correction.id()));
      }
    }
    slots.removeAll(ofOthers);
    return ofOthers.stream().map(slot -> slot.correction.id()).toList();
  }

  /** Whether the corrected event was this patient's under the other choice of {@code --ids}. */
  private boolean hadOtherIds(Original known, LoadRequest request) {
    String id = events.getFirst().patient();
    String local = new LocalIds(request.site()).nameOf(id);
    return known.isOf(request.patient(id).equals(id) ? local : id);
  }

  /** Whether the source gave the corrected event to another patient, by a merge that is undone. */
  private boolean wasParted(Original known, LoadRequest request) {
    Event event = events.getFirst();
    return Records.of(event).isEmpty()
        && known.record().equals(Records.digest(event.patient()))
        && !known.isOf(request.patient(event.patient()));
  }

  /** Whether the resource is of the person whom the source gave the corrected event to. */
  private boolean keepsPatientOf(Original known, LoadRequest request) {
    String patient = request.patient(events.getFirst().patient());
    String record = Records.of(events.getFirst());
    return known.isOf(patient)
        // A merge of its patient may have been undone since, or have gone to another.
        || known
            .record()
            .equals(record.isEmpty() ? Records.digest(events.getFirst().patient()) : record)
        || request.order().successors().keySet().stream()
            .map(request::patient)
            .anyMatch(merged -> patient.equals(request.successorOf(merged)) && known.isOf(merged));
  }

  /**
   * For an emptied source, whose retractions no longer say whose events they were.
   *
   * @param isNew whether the source lacks the resource; if it has it, the user has answered
   */
  void passOverUnknown(LoadRequest request, String emptied, boolean isNew) {
    boolean hadAny = slots.removeIf(slot -> !slot.isOriginalStored && slot.correction.deleted());
    if (hadAny && isNew) {
      request.stop(
          ("at site %s, the earlier source %s had a retracted event of a %s with the id of one in"
                  + " this export. If that was the same server, give --instead-of %2$s to keep its"
                  + " retractions; if it was another, give --yes")
              .formatted(request.site(), emptied, Differences.tableOf(events.getFirst())));
    }
  }

  /**
   * For a source that stands beside the load's, and may be the same server under its old name.
   *
   * @param isNew whether the load's source lacks the resource; if it has it, the user has answered
   */
  void requireNoTwin(LoadRequest request, String rival, boolean isNew) {
    for (Slot slot : isNew ? slots : List.<Slot>of()) {
      if (slot.original != null
          && slot.original.isOf(request.patient(events.getFirst().patient()))
          && hasAsItWas(slot.original)) {
        request.stop(
            ("at site %s, the event %s of the source %s was corrected or retracted by id, and this"
                    + " export has it as it was. If that is the same server, give --instead-of %3$s to"
                    + " keep its corrections; if it is another, give --yes")
                .formatted(request.site(), slot.correction.id(), rival));
      }
    }
  }

  /**
   * A death that was retracted as a mistake must not hide the one that really comes.
   *
   * @param stored the resource's live events; if a death is among them, the user has answered
   */
  void passOverOtherDeath(LoadRequest request, List<Event> stored) {
    Event death = events.stream().filter(CorrectedResource::isDeath).findAny().orElse(null);
    if (death == null) {
      return;
    }
    boolean isAnswered =
        stored.stream().anyMatch(CorrectedResource::isDeath)
            || (!isUndated(death)
                && slots.stream()
                    .anyMatch(slot -> slot.original != null && slot.original.saysTheSameAs(death)));
    for (Slot slot : List.copyOf(slots)) {
      if (slot.original == null
          || !slot.correction.deleted()
          || !slot.original.code().equals(Original.codeOf(death))
          || (isUndated(death) ? !isAnswered : slot.original.saysTheSameAs(death))) {
        continue;
      } else if (!isAnswered) {
        request.stop(
            ("at site %s, the death %s was retracted by id, and its Patient now has one on another"
                    + " date, %s. Give --yes to save it, and retract it too if it is the same mistake")
                .formatted(
                    request.site(),
                    slot.correction.id(),
                    EventTimes.formatDate(death.localDate())));
      }
      slots.remove(slot);
    }
  }

  /** Until release 0.3, a placeholder for the date of death gave a death. */
  void requireNoLostDeath(LoadRequest request) {
    if (events.stream().anyMatch(CorrectedResource::isDeath)) {
      return;
    }
    for (Slot slot : slots) {
      if (isDeath(slot.correction) && request.replacesEarlierRelease()) {
        request.stop(
            ("at site %s, the death %s was corrected under an earlier release, and its Patient is"
                    + " now read as alive. Retract it, or give --yes to keep it")
                .formatted(request.site(), slot.correction.id()));
      }
    }
  }

  private static boolean isDeath(Event event) {
    return event.code().equals(Codes.DEATH);
  }

  /** A death whose stored date is not the written one had no sound date. */
  private static boolean isUndated(Event death) {
    return death.details().tags().containsKey(Tags.WRITTEN_DATE);
  }

  private void passOver(Event stored) {
    int ordinal = StoredIds.ordinalOf(stored.id());
    lastStoredOrdinal = Math.max(lastStoredOrdinal, ordinal);
    String code = Original.codeOf(stored);
    if (ordinal == 0 && isKindOfVisit(stored) && !stored.code().equals(events.getFirst().code())) {
      // The visit has another kind now, or none since it has joined another's stay.
      if (isKindOfVisit(events.getFirst())) {
        neverStored.add(0);
      } else {
        hasShifted = true;
      }
    }
    // A death that has gone, such as a placeholder, stood before the sex.
    hasShifted |= isDeath(stored) && events.stream().noneMatch(CorrectedResource::isDeath);
    // Release 0.2 stored a corrected event again if its place had changed.
    String now =
        best(code, "", ordinal).map(place -> Original.codeOf(events.get(place))).orElse(code);
    if (open.stream().filter(place -> Original.hadCode(events.get(place), code)).count()
        <= slots.stream().filter(slot -> now.equals(slot.code())).count()) {
      return;
    }
    Optional<Integer> same = best(code, Original.contentOf(stored), ordinal);
    if (same.filter(place -> isItsRetractedDouble(stored, place)).isPresent()) {
      return;
    }
    same.ifPresent(open::remove);
    hasShifted |= same.filter(place -> place != ordinal).isPresent();
  }

  /** Release 0.2 gave some times in intensive care two transfers, of which the first is left. */
  private boolean isItsRetractedDouble(Event stored, int place) {
    return stored.code().equals(Codes.ICU_TRANSFER)
        && events.get(place).time() < stored.time()
        && place < StoredIds.ordinalOf(stored.id())
        && slots.stream().anyMatch(slot -> slot.ordinal == place && slot.code() == null);
  }

  private static boolean isKindOfVisit(Event event) {
    return event.code().startsWith(VISIT_KINDS);
  }

  /** The corrections, by the ordinals of their events. */
  Map<Integer, Event> match(LoadRequest request) {
    List<Slot> unknown = new ArrayList<>();
    List<Slot> recoded = new ArrayList<>();
    for (Slot slot : slots) {
      String code = slot.code();
      String content = slot.original == null ? "" : slot.original.content();
      Optional<Integer> same = code == null ? Optional.empty() : best(code, content, slot.ordinal);
      if (same.isPresent()) {
        requireNoRival(request, slot, events.get(same.get()));
        take(same.get(), slot);
      } else {
        (slot.original == null ? unknown : recoded).add(slot);
      }
    }
    if (isOneHappening()) {
      recoded.stream()
          .filter(
              slot ->
                  !Suspects.isCodeOfStay(Objects.requireNonNull(slot.code()))
                      && !isOfStay(slot.ordinal)
                      && !isReason(slot.ordinal))
          .forEach(slot -> take(slot.ordinal, slot));
    }
    boolean mayBeErased = request.source().getEmptiedAt() > 0 || request.followsUnload();
    // A place is sure only if a stored row after it is where it was.
    boolean mayHaveMoved =
        unknown.stream()
            .anyMatch(
                slot ->
                    hasShifted
                        || (knowsStoredRows
                            ? slot.ordinal > lastStoredOrdinal
                            : mayBeErased && slot.code() == null && !isOneHappening()));
    List<Integer> meant = open.stream().filter(place -> !neverStored.contains(place)).toList();
    if (hasShifted && meant.size() <= unknown.size()) {
      IntStream.range(0, meant.size()).forEach(at -> take(meant.get(at), unknown.get(at)));
    } else {
      if (mayHaveMoved && meant.size() > unknown.size()) {
        request.stop(
            ("at site %s, the event %s was corrected by id, and its %s may have gained events since, so"
                    + " nothing says which of them it was. With --yes the load leaves out the one in"
                    + " the same place; check that resource's events afterwards")
                .formatted(
                    request.site(),
                    unknown.getFirst().correction.id(),
                    Differences.tableOf(events.getFirst())));
      }
      unknown.forEach(slot -> take(slot.ordinal, slot));
    }
    Map.copyOf(matches).forEach(this::takeOtherPieces);
    Map.copyOf(matches).forEach(this::takeNewCodings);
    recoded.stream()
        .filter(slot -> !matches.containsValue(slot))
        .forEach(slot -> requireNotRecoded(request, slot));
    return Maps.transformValues(matches, Slot::correction);
  }

  /** Where a corrected event has changed beside a new one of its code, either may be it. */
  private void requireNoRival(LoadRequest request, Slot slot, Event likeliest) {
    Original row = slot.original;
    if (row != null
        && !row.content().equals(Original.contentOf(likeliest))
        && open.stream().filter(place -> Original.hadCode(events.get(place), row.code())).count()
            > slots.stream()
                .filter(other -> row.code().equals(other.code()) && !matches.containsValue(other))
                .count()) {
      request.stop(
          ("at site %s, the event %s was corrected or retracted by id, and its %s now has"
                  + " several changed events of the code %s. With --yes the load leaves out the one"
                  + " on %s; check that resource's events afterwards")
              .formatted(
                  request.site(),
                  slot.correction.id(),
                  Differences.tableOf(likeliest),
                  likeliest.code(),
                  EventTimes.formatDate(likeliest.localDate())));
    }
  }

  /** A correction of a code that is now spelled as several stands for them all. */
  private void takeOtherPieces(int ordinal, Slot slot) {
    for (int place :
        respelled.contains(slot.correction.id()) ? List.copyOf(open) : List.<Integer>of()) {
      if (CodesAsWritten.arePiecesOfOneCode(events.get(ordinal), events.get(place))) {
        take(place, slot);
      }
    }
  }

  /** A further code for a happening that was corrected under all its codes is no new happening. */
  private void takeNewCodings(int ordinal, Slot slot) {
    Event corrected = events.get(ordinal);
    List<Integer> others =
        IntStream.range(0, events.size())
            .filter(
                place ->
                    !matches.containsKey(place) && areOneHappening(corrected, events.get(place)))
            .boxed()
            .toList();
    Original original = slot.original;
    if (original != null
        && wasCorrectedUnderAllCodes(original)
        && open.containsAll(others)
        && others.stream()
            .noneMatch(place -> original.aliases().contains(Original.codeOf(events.get(place))))) {
      others.stream().filter(place -> !isOfStay(place)).forEach(place -> take(place, slot));
    }
  }

  /** A retraction of release 0.2 may have been of any. */
  private boolean wasCorrectedUnderAllCodes(Original row) {
    return row.aliases().stream()
        .skip(1)
        .allMatch(
            code ->
                slots.stream().anyMatch(slot -> slot.code() == null || code.equals(slot.code())));
  }

  private boolean isOfStay(int place) {
    return place < events.size() && Suspects.isCodeOfStay(Original.codeOf(events.get(place)));
  }

  private static boolean areOneHappening(Event one, Event other) {
    return one.details().rowCodes().contains(other.code())
        && one.details().rowCodes().equals(other.details().rowCodes())
        && Original.contentOf(one).equals(Original.contentOf(other));
  }

  /** For a corrected event whose code the resource no longer has. */
  private void requireNotRecoded(LoadRequest request, Slot slot) {
    for (int place : open) {
      Event event = events.get(place);
      if (slot.original != null
          && event.hasValue()
          && Original.contentOf(event).equals(slot.original.content())) {
        request.stop(
            ("at site %s, the event %s was corrected or retracted by id, and its %s now has that value under"
                    + " the code %s, on %s. Give --yes to save it beside the correction, and retract it if it is the same")
                .formatted(
                    request.site(),
                    slot.correction.id(),
                    Differences.tableOf(event),
                    event.code(),
                    EventTimes.formatDate(event.localDate())));
      }
    }
  }

  /** Such a resource stays the same happening when the server gives it another code. */
  private boolean isOneHappening() {
    Event first = events.getFirst();
    return !Differences.tableOf(first).equals("Patient")
        && Math.max(1, first.details().rowCodes().size())
            == IntStream.range(0, events.size()).filter(place -> !isReason(place)).count();
  }

  private boolean isReason(int place) {
    return place < events.size() && events.get(place).code().startsWith(Qualifiers.REASON);
  }

  private Optional<Integer> best(String code, String content, int ordinal) {
    return open.stream()
        .filter(place -> Original.hadCode(events.get(place), code))
        .min(
            Comparator.comparing(
                    (Integer place) -> !Original.contentOf(events.get(place)).equals(content))
                .thenComparingInt(place -> Math.abs(place - ordinal)));
  }

  private void take(int ordinal, Slot slot) {
    if (open.remove(ordinal)) {
      matches.put(ordinal, slot);
    }
  }
}
