package org.halvern.site.source;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.LeftRow;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Event;
import org.halvern.site.state.Suspects;
import org.halvern.storage.NewestRows;

/**
 * Stops a load that may hold a corrected row in a changed form. A table's row gets a new id when it
 * changes, so it would stand beside its correction, or undo its retraction. So does a discharge
 * that moves to another Encounter, if no kept rows tell its former id.
 */
final class ChangedRows {
  private final LoadRequest request;
  private final NewestRows stored;

  /** The corrected rows that the last extract had. */
  private final Map<LeftRow, Original> corrected = new LinkedHashMap<>();

  /** By their ids, those of their keys that are of a code and its date. */
  private final Map<String, List<String>> keysOfDate = new HashMap<>();

  /** The ids of those whose source is not known: release 0.2 corrected them, or it has gone. */
  private final Set<String> ofAnySource = new HashSet<>();

  /** The rows that earlier releases corrected, of which they kept no {@link Original}. */
  private final List<LeftRow> old = new ArrayList<>();

  private final Suspects ofNewEvents;
  private final Suspects ofNewRows;
  private final Suspects ofDelta;

  /** By the sites that have saved other loads than this one, the rows that have left them. */
  private final Map<String, Suspects> ofSitesApart = new HashMap<>();

  private final boolean hasUnknown;

  /** The places in the load of the events that the site has under no id. */
  private final BitSet newRows = new BitSet();

  /** The ids of the corrected rows that a delta has only from the kept ones. */
  private final Set<String> onlyKept = ConcurrentHashMap.newKeySet();

  private boolean suspectsNewRows;

  ChangedRows(LoadRequest request, NewestRows stored, StoredCorrections corrections) {
    this.request = request;
    this.stored = stored;
    try (NewestRows.Finder finder = stored.new Finder()) {
      if (request.isDataSet() && request.replacesLegacy()) {
        stored.scanCorrections(
            id -> id.length() > RowIds.CONTENT_CHARS && !RowIds.ofFirstRelease(id).isEmpty(),
            row -> traceFirstRelease(row.event(), finder),
            _ -> {});
      }
      if (!corrections.isEmpty()
          && (request.holdsRows() || request.removesRows() || request.followsRemoval())) {
        stored.scanCorrections(
            id ->
                CorrectedIds.mayBeOfDataSet(id)
                    && (isOfResources() || id.length() == RowIds.CONTENT_CHARS),
            row -> consider(row.event(), finder),
            _ -> {});
      }
    }
    List<LeftRow> elsewhere = request.order().leftElsewhere();
    List<LeftRow> known = Stream.concat(corrected.keySet().stream(), elsewhere.stream()).toList();
    ofNewEvents = suspectsOf(known);
    ofDelta = suspectsOf(known);
    for (String site : request.order().kept().apartSince().keySet()) {
      ofSitesApart.put(
          site, suspectsOf(elsewhere.stream().filter(row -> row.site().equals(site)).toList()));
    }
    ofNewRows =
        suspectsOf(
            Stream.concat(old.stream(), elsewhere.stream().filter(LeftRow::isOfEarlierRelease))
                .toList());
    hasUnknown = !old.isEmpty() || elsewhere.stream().anyMatch(LeftRow::isOfEarlierRelease);
  }

  private Suspects suspectsOf(List<LeftRow> rows) {
    return new Suspects(request.site(), request.withdrawals(), rows);
  }

  private boolean isOfResources() {
    return request.order().kind() == LoadOrder.Kind.RESOURCES;
  }

  private void traceFirstRelease(Event correction, NewestRows.Finder finder) {
    List<String> keys =
        Stream.concat(finder.findFirstRevision(correction.id()).stream(), Stream.of(correction))
            .filter(form -> !form.deleted())
            .flatMap(form -> LeftRow.keysOf(form).stream())
            .toList();
    if (!keys.isEmpty()) {
      old.add(new LeftRow(request.site(), correction.id(), keys, false));
    }
  }

  private void consider(Event correction, NewestRows.Finder finder) {
    String id = correction.id();
    Original original =
        StoredCorrections.storedOriginal(finder, id)
            .or(() -> beforeUnload(id, finder))
            .orElse(null);
    if (original == null && request.mayReloadUnloaded()) {
      // Not only a retraction hides its row: a correction may change the patient and the code.
      considerUnknown(id, finder);
    }
    if (original == null && isOfResources()) {
      return;
    } else if (original == null && !correction.deleted()) {
      ofAnySource.add(id);
      original = Original.of(id, request.asOwn(correction));
    } else if (original == null && request.mayRefreshOlderRelease()) {
      considerUnknown(id, finder);
    }
    if (original != null
        && !original.hasLeft()
        && request.isOwn(original)
        && (original.table().isEmpty() || request.order().tables().contains(original.table()))) {

      keysOfDate.put(
          id,
          Stream.concat(
                  Stream.of(original),
                  Stream.of(correction)
                      .filter(form -> !form.deleted())
                      .map(form -> Original.of(id, form)))
              .flatMap(form -> form.aliases().stream().limit(1).map(code -> form.patient() + code))
              .toList());
      corrected.put(
          Suspects.leftRow(request.site(), original, correction, isOfResources()), original);
    }
  }

  /** An unload erases the {@link Original}, and the same rows may come again under any name. */
  private Optional<Original> beforeUnload(String id, NewestRows.Finder finder) {
    if (request.mayRefreshOlderRelease()) {
      return Optional.empty(); // Its rows may be spelled otherwise now.
    }
    Optional<Event> row =
        finder.findFirstRevision(id).filter(Original::isDue).filter(request::isOfEmptiedSource);
    row.ifPresent(_ -> ofAnySource.add(id));
    // Another FHIR server may have the same patient's stays.
    return row.map(first -> Original.of(id, isOfResources() ? first : request.asOwn(first)));
  }

  /** The row that was retracted stays on disk until a compaction after its last snapshot. */
  private void considerUnknown(String id, NewestRows.Finder finder) {
    if (finder.find(SupersededId.rowIdOf(id)).isPresent()) {
      return; // A load has had its row, which no longer gives that event.
    }
    Optional<Event> row = finder.findFirstRevision(id);
    if (row.isEmpty() || (Original.isDue(row.get()) && request.isOwn(Original.of(id, row.get())))) {
      // Its code or pseudonym may be spelled otherwise now, so any new row still stops the load.
      old.add(new LeftRow(request.site(), id, row.map(LeftRow::keysOf).orElse(List.of()), true));
    }
  }

  /** Whether it wants to hear of each {@link #noteNewRow new row}. */
  boolean hasUnknown() {
    return hasUnknown;
  }

  /** The site has the event at this place of the load under no id. Any thread may call it. */
  void noteNewRow(long place, Event event) {
    if (request.withdrawals().erases(event.patient())) {
      return;
    }
    ofNewRows.noteNew(event);
    synchronized (newRows) {
      newRows.set(Math.toIntExact(place));
    }
  }

  /** Any thread may call it. */
  void noteNew(Event event, boolean isOnlyKept) {
    if (!event.deleted()) {
      ofNewEvents.noteNew(event);
      ofSitesApart.values().forEach(suspects -> suspects.noteNew(event));
      if (!isOnlyKept) {
        ofDelta.noteNew(event);
      }
    }
  }

  /**
   * The site has this row of the load, which may still be new to another. Any thread may call it.
   */
  void noteStored(NewestRows.Row row) {
    request
        .order()
        .kept()
        .apartSince()
        .forEach(
            (site, generation) -> {
              if (!row.event().deleted() && stored.mayBeBornAfter(generation, row)) {
                Objects.requireNonNull(ofSitesApart.get(site)).noteNew(row.event());
              }
            });
  }

  /** Any thread may call it. */
  void noteOnlyKept(String correctedId) {
    onlyKept.add(correctedId);
  }

  /**
   * A delta may have one of these under another key. A result of another date is just a new one.
   */
  private List<LeftRow> besideDelta() {
    return corrected.entrySet().stream()
        .filter(
            row ->
                request.order().mode() == LoadOrder.Mode.ADD
                    && !isOfResources()
                    && onlyKept.contains(row.getKey().id()))
        .map(
            row ->
                new LeftRow(
                    request.site(),
                    row.getKey().id(),
                    Objects.requireNonNull(keysOfDate.get(row.getKey().id())),
                    /* isUnknown= */ false,
                    /* isKept= */ true))
        .toList();
  }

  /** Returns the rows that have left, and remembers them, so that each stops one load at most. */
  List<LeftRow> check(StoredCorrections corrections, ReplacedPatients replaced) {
    List<LeftRow> besideDelta = besideDelta();
    corrected
        .values()
        .removeIf(
            row ->
                corrections.wasMet(row.id())
                    || (request.isOfSomePatients() && !replaced.hasPatientOf(row)));
    old.removeIf(row -> corrections.wasMet(row.id()));
    corrected.forEach(
        (row, original) -> {
          if (!row.keys().isEmpty()
              && (ofNewEvents.hasAnyFor(row) || !ofAnySource.contains(row.id()))) {
            corrections.note(original.asLeft());
          }
        });
    List<LeftRow> own =
        Streams.concat(corrected.keySet().stream(), besideDelta.stream(), old.stream()).toList();
    List<LeftRow> all =
        Streams.stream(Iterables.concat(own, request.order().leftElsewhere())).distinct().toList();
    Multimaps.index(all, this::suspectsFor)
        .asMap()
        .forEach((suspects, rows) -> suspects.stopsFor(rows).forEach(request::stop));
    List<LeftRow> unknown =
        all.stream().filter(row -> row.isUnknown() && !ofNewRows.hasAnyFor(row)).toList();
    suspectsNewRows = !unknown.isEmpty() && !newRows.isEmpty();
    if (suspectsNewRows) {
      request.stop(Suspects.stopForUnknown(unknown));
    }
    return own;
  }

  private Suspects suspectsFor(LeftRow row) {
    if (row.isOfEarlierRelease()) {
      return ofNewRows;
    }
    return row.isKept() ? ofDelta : ofSitesApart.getOrDefault(row.site(), ofNewEvents);
  }

  /**
   * The places in the load of the events that may be any row which release 0.2 retracted. After an
   * unload that would be all, so none is listed.
   */
  BitSet candidates() {
    return suspectsNewRows && !request.mayReloadUnloaded() ? newRows : new BitSet();
  }
}
