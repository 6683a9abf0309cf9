package org.halvern.site.source;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.earlier.Edit;
import org.halvern.formats.earlier.ResourcesOf03;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SettledCorrection;
import org.halvern.ledger.wire.Outcome;
import org.halvern.model.Event;

/**
 * Carries each correction that was made under an earlier release over to what its row gives today,
 * once. The correction gets its next revision, and each event that is new to the row gets a
 * correction of its own. Where that cannot be decided, the load stops. For one thread.
 */
final class EarlierCorrections {

  private static final String OF_VISITS = "ADT:";

  /** Whether an earlier code and one of today are the same, the surest test first. */
  private static final List<BiPredicate<String, String>> LIKENESSES =
      List.of(
          String::equals,
          (old, now) -> now.endsWith(old) || now.endsWith(CodeSystems.underOtherLevel(old)),
          (_, _) -> true);

  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final StoredCorrections corrections;
  private final BatchComparison batch;
  private final RereadRows rows;

  // By the ids of the corrections.
  private final Map<String, Edit> edits = new TreeMap<>();
  private final Map<String, Event> heirs = new HashMap<>();
  private final Map<String, String> doubts = new HashMap<>();

  private final ListMultimap<Event, Event> correctionsByRow = ArrayListMultimap.create();

  /** The ids of today's events for which some correction stands. */
  private final Set<String> covered = new HashSet<>();

  EarlierCorrections(BatchComparison.Shared shared, BatchComparison batch, RereadRows rows) {
    this.shared = shared;
    this.request = shared.request();
    this.corrections = shared.corrections();
    this.batch = batch;
    this.rows = rows;
  }

  /** A correction across sites that may have brought this row. Compaction forgets which did. */
  static Optional<Outcome> partWith(
      Event correction, BatchComparison.Shared shared, BatchComparison batch) {
    return batch
        .finder
        .find(correction.id())
        .map(shared.stored()::possibleBirths)
        .flatMap(shared.request().notes()::releasedIn);
  }

  void carryOver() {
    edits.putAll(rows.edits);
    rows.ofResources.values().forEach(this::traceInResource);
    edits.values().forEach(edit -> correctionsByRow.put(rowOf(edit), edit.after()));
    LIKENESSES.forEach(this::findHeirs);
    edits.forEach(this::carryOver);
    Set<Event> settled = new LinkedHashSet<>();
    edits.values().forEach(edit -> settled.add(edit.after()));
    rows.ends.stop(request, corrections, settled);
    settled.forEach(this::settle);
    rows.loneDischarges.forEach(
        discharge -> correct(discharge, Event.retraction(discharge.id(), 2)));
  }

  private void settle(Event correction) {
    batch.newEvents.add(SettledCorrection.rowFor(correction));
  }

  private void traceInResource(Event correction) {
    String id = correction.id();
    if (correction.deleted()) {
      edits.put(id, new Edit(rows.leftOut.get(id).getFirst(), correction));
      return;
    }
    Original original = StoredCorrections.storedOriginal(batch.finder, id).orElse(null);
    String code = original == null ? Original.codeOf(correction) : original.code();
    List<Event> events = rows.leftOut.get(id);
    Event today =
        events.stream()
            .filter(event -> Original.hadCode(event, code))
            .findFirst()
            .orElse(events.getFirst());
    Event before = ResourcesOf03.spelling(today, correction, original);
    if (request.replacesEarlierRelease()) {
      var edit = new Edit(ResourcesOf03.dating(before, correction), correction);
      edits.put(id, edit);
      ResourcesOf03.doubt(today, edit.madeIn(today), original)
          .ifPresent(why -> doubts.put(id, why));
    } else if (!before.equals(today)) {
      edits.put(id, new Edit(before, correction));
    }
  }

  private void findHeirs(BiPredicate<String, String> areAlike) {
    edits.forEach(
        (id, edit) -> {
          for (Event today : rows.leftOut.get(id)) {
            if (!heirs.containsKey(id)
                && areAlike.test(edit.before().code(), today.code())
                && covered.add(today.id())) {
              heirs.put(id, today);
            }
          }
        });
  }

  private void carryOver(String id, Edit stored) {
    Event correction = stored.after();
    var edit = new Edit(stored.before(), corrections.asRevised(correction));
    List<Event> further =
        rows.leftOut.get(id).stream().filter(event -> covered.add(event.id())).toList();
    if (mayBeOfThisRelease(edit)) {
      return;
    }
    Optional<String> doubt = doubtAbout(edit, further);
    Event heir = heirs.get(id);
    if (doubt.isPresent()) {
      stop(edit, doubt.get());
    } else if (heir != null && !correction.deleted()) {
      Event carried = edit.madeIn(heir);
      if (!carried.equals(edit.after())) {
        corrections.requireNoPartFor(id);
        corrections.revise(correction, _ -> carried);
      }
      further.forEach(event -> correct(event, edit.sharedBy(event, heir).madeIn(event)));
    }
  }

  /**
   * Once rows are kept, an earlier release's id may be this one's too, from before a delta brought
   * the end of a span or a stay.
   */
  private boolean mayBeOfThisRelease(Edit edit) {
    List<String> codes = rows.leftOut.get(edit.after().id()).stream().map(Event::code).toList();
    return request.followsKeptRowsOf(Differences.tableOf(edit.before()))
        && (codes.stream().allMatch(edit.before().code()::equals)
            || codes.stream().anyMatch(code -> code.startsWith(OF_VISITS)));
  }

  private Optional<String> doubtAbout(Edit edit, List<Event> further) {
    String id = edit.after().id();
    Event heir = heirs.get(id);
    boolean hasNewCode =
        further.stream().anyMatch(event -> !event.code().equals(edit.before().code()));
    if (hasNewCode && !rows.ofResources.containsKey(id) && !isOfWholeRow(edit)) {
      return Optional.of("the other events of that row were not corrected alike");
    } else if (edit.after().deleted()) {
      return partWith(edit.after(), shared, batch)
          .map(
              part ->
                  ("a correction that spans sites, such as %s (%s), may have moved it to another"
                          + " site, where it keeps the earlier reading")
                      .formatted(part.getCorrectionId(), String.join(", ", part.getSitesList())));
    } else if (heir == null) {
      return Optional.of("it stands for an event that the row has lost");
    } else if (edit.changesCode() && !further.isEmpty()) {
      return Optional.of("it changed the code, so the row's new codes may be wrong too");
    }
    List<Optional<String>> reasons = new ArrayList<>();
    reasons.add(Optional.ofNullable(doubts.get(id)));
    reasons.add(edit.conflictWith(heir));
    for (Event event : further) {
      reasons.add(edit.sharedBy(event, heir).conflictWith(event));
    }
    return reasons.stream().flatMap(Optional::stream).findFirst();
  }

  private boolean isOfWholeRow(Edit edit) {
    Event own = edit.after();
    return correctionsByRow.get(rowOf(edit)).stream()
            .filter(
                other ->
                    other.patient().equals(own.patient())
                        && other.time() == own.time()
                        && Double.compare(other.value(), own.value()) == 0
                        && other.unit().equals(own.unit()))
            .count()
        >= edit.before().details().rowCodes().size();
  }

  private static Event rowOf(Edit edit) {
    return edit.before().storedRow().withPatient(edit.before().patient());
  }

  private void correct(Event event, Event correction) {
    batch.newEvents.add(correction);
    corrections.noteMet(event.id());
    corrections.note(Original.of(event.id(), event));
  }

  private void stop(Edit edit, String doubt) {
    String id = edit.after().id();
    Stream<String> today =
        rows.leftOut.get(id).stream()
            .map(event -> event.code() + " on " + EventTimes.formatDate(event.localDate()));
    request.stop(
        ("at site %s, the event %s (%s) was %s under an earlier release, and its row now gives %s."
                + " That cannot be carried over, since %s. Give --yes to keep it as it is, with"
                + " nothing beside it, and then write or retract by id what is still wrong")
            .formatted(
                request.site(),
                id,
                edit.before().code(),
                edit.after().deleted() ? "retracted" : "corrected",
                rows.leftOut.containsKey(id) ? today.collect(joining(", ")) : "nothing for it",
                doubt));
  }
}
