package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Crosscheck.LeftRow;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Notice;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.PersonMemos;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.SupersededIds;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;

/**
 * Stops a fresh extract that may hold a corrected row in a changed form. A table's row gets a new
 * id when it changes, so it would stand beside its correction, or undo its retraction.
 */
final class ChangedRows {
  private final LoadRequest request;

  /** The corrected rows that the last extract had, by patient and each code. */
  private final ListMultimap<String, Original> corrected = ArrayListMultimap.create();

  /** Those of them that release 0.2 corrected, whose source is not known. */
  private final Set<String> ofAnySource = new HashSet<>();

  /** For each such patient and code, a new event of the load. */
  private final Map<String, Event> newcomers = new ConcurrentHashMap<>();

  /** The ids that release 0.2 retracted, of whose rows it kept no record. */
  private final List<String> unknown = new ArrayList<>();

  /** By patient and each code, the ids that earlier releases corrected, where a row still shows. */
  private final ListMultimap<String, String> traced = ArrayListMultimap.create();

  /** The first of the events that the site has under no id. */
  private final List<Event> newRows = new ArrayList<>();

  /** The keys of the corrected rows that other sites of a dealt load have lost. */
  private final Set<String> leftElsewhere;

  private final boolean hasUnknownElsewhere;
  private long newRowCount;

  ChangedRows(LoadRequest request, NewestRows stored, StoredCorrections corrections) {
    this.request = request;
    leftElsewhere =
        request.order().crosscheck().leftRows().stream()
            .map(LeftRow::key)
            .collect(Collectors.toSet());
    hasUnknownElsewhere = leftElsewhere.contains("");
    if (request.isDataSet() && request.replacesLegacy()) {
      traceFirstRelease(stored);
    }
    if (corrections.isEmpty()
        || request.order().kind() != LoadOrder.Kind.TABLES
        || !(request.holdsRows() || request.removesRows() || request.followsRemoval())) {
      return;
    }
    try (NewestRows.Finder finder = stored.new Finder()) {
      stored.scanCorrections(
          id -> id.length() == RowIds.CONTENT_CHARS && CorrectedIds.mayBeOfDataSet(id),
          row -> consider(row.event(), finder),
          _ -> {});
    }
  }

  private void traceFirstRelease(NewestRows stored) {
    try (NewestRows.Finder finder = stored.new Finder()) {
      stored.scanCorrections(
          id -> id.length() > RowIds.CONTENT_CHARS && !RowIds.ofFirstRelease(id).isEmpty(),
          row ->
              Stream.concat(
                      finder.findFirstRevision(row.event().id()).stream(), Stream.of(row.event()))
                  .filter(form -> !form.deleted())
                  .forEach(this::trace),
          _ -> {});
    }
  }

  private void trace(Event form) {
    keysOf(form).forEach(key -> traced.put(key, form.id()));
  }

  /** The row that was retracted stays on disk until a compaction after its last snapshot. */
  private void considerUnknown(String id, NewestRows.Finder finder) {
    if (finder.find(SupersededIds.rowIdOf(id)).isPresent()) {
      return; // A load has had its row, which no longer gives that event.
    }
    Optional<Event> row = finder.findFirstRevision(id);
    if (row.isEmpty()) {
      unknown.add(id);
    } else if (Original.isDue(row.get()) && request.isOwn(Original.of(id, row.get()))) {
      // Its code or pseudonym may be spelled otherwise now, so any new row still stops the load.
      unknown.add(id);
      trace(row.get());
    }
  }

  private void consider(Event correction, NewestRows.Finder finder) {
    Optional<Original> known = StoredCorrections.storedOriginal(finder, correction.id());
    Original original = known.orElse(null);
    if (original == null && !correction.deleted()) {
      ofAnySource.add(correction.id());
      original = Original.of(correction.id(), request.asOwn(correction));
    } else if (original == null && request.mayRefreshOlderRelease()) {
      considerUnknown(correction.id(), finder);
    }
    if (original != null
        && !original.hasLeft()
        && request.isOwn(original)
        && (original.table().isEmpty()
            || request.order().tables().contains(original.table())
            || hidesDeathOfPerson(original))) {
      for (String key : keysOf(original, original)) {
        corrected.put(key, original);
      }
      if (!correction.deleted() && known.isPresent()) {
        // The extract may come to say what the correction does.
        for (String key : keysOf(original, Original.of(correction.id(), correction))) {
          if (!corrected.containsEntry(key, original)) {
            corrected.put(key, original);
          }
        }
      }
    }
  }

  /**
   * In a delta, a new result of another date is just that, unless it has the row's key.
   *
   * @param form what the row said, or what its correction says
   */
  private List<String> keysOf(Original row, Original form) {
    boolean needsNoOtherDate =
        ofAnySource.contains(row.id())
            ? !request.hasRowsOfOlderRelease()
            : request.holdsRows() && row.rowContent().isPresent();
    return mayStandBeside(row) && needsNoOtherDate
        ? form.aliases().stream().limit(1).map(code -> form.patient() + code).toList()
        : keysOf(form.patient(), form.code(), form.content(), form.aliases());
  }

  private static List<String> keysOf(Event event) {
    return keysOf(
        Original.patientOf(event),
        Original.codeOf(event),
        Original.contentOf(event),
        Original.aliasesOf(event));
  }

  private static List<String> keysOf(
      String patient, String code, String content, List<String> aliases) {
    return Stream.concat(Stream.of(code, code + content), aliases.stream())
        .map(name -> patient + name)
        .toList();
  }

  /** Whether it is a row of a table that the load lacks, without which a death in person counts. */
  private boolean hidesDeathOfPerson(Original row) {
    List<String> tables = request.order().tables();
    return row.table().equals("death")
        && !tables.contains("death")
        && tables.contains(PersonMemos.TABLE);
  }

  private boolean mayStandBeside(Original row) {
    return !request.replaces()
        && request.order().mode() == LoadOrder.Mode.ADD
        && !Notice.TABLES_OF_PATIENTS.contains(row.table());
  }

  /** The corrected rows that the load does not have as they were. */
  List<Original> unmet(StoredCorrections corrections) {
    return corrected.values().stream()
        .filter(row -> !corrections.wasMet(row.id()))
        .distinct()
        .toList();
  }

  boolean hasUnknown() {
    return !unknown.isEmpty() || !traced.isEmpty() || hasUnknownElsewhere;
  }

  /** The site has an event of the load under no id. Any thread may call it. */
  void noteNewRow(Event event) {
    if (!traced.isEmpty()) {
      keysOf(event).stream()
          .filter(traced::containsKey)
          .forEach(key -> newcomers.putIfAbsent(key, event));
    }
    synchronized (newRows) {
      if (newRowCount++ < Suspects.MOST_NAMED) {
        newRows.add(event);
      }
    }
  }

  /** Any thread may call it. */
  void noteNew(Event event) {
    if (event.deleted() || (corrected.isEmpty() && leftElsewhere.isEmpty())) {
      return;
    }
    for (String key : keysOf(event)) {
      if (corrected.containsKey(key) || leftElsewhere.contains(key)) {
        newcomers.putIfAbsent(key, event);
      }
    }
  }

  /** Returns the rows that have left, and remembers them, so that each stops one load at most. */
  List<LeftRow> check(StoredCorrections corrections, ReplacedPatients replaced) {
    if (request.isOfSomePatients()) {
      corrected.values().removeIf(row -> !replaced.hasPatientOf(row));
    }
    corrected.forEach(
        (key, original) -> {
          // With no option, the load may be a further part of the table.
          if (!corrections.wasMet(original.id())
              && !hidesDeathOfPerson(original)
              && ((newcomers.containsKey(key) && !mayStandBeside(original))
                  || (request.removesRows() && !ofAnySource.contains(original.id())))) {
            corrections.note(original.asLeft());
          }
        });
    String reasons = reasons(corrections);
    if (!reasons.isEmpty()) {
      request.stop(reasons);
    }
    return left(corrections);
  }

  private List<LeftRow> left(StoredCorrections corrections) {
    return Streams.concat(
            unknown.stream().map(id -> new LeftRow(request.site(), id, "")),
            traced.entries().stream()
                .map(row -> new LeftRow(request.site(), row.getValue(), row.getKey())),
            corrected.entries().stream()
                .map(row -> new LeftRow(request.site(), row.getValue().id(), row.getKey())))
        .filter(row -> !corrections.wasMet(row.id()))
        .toList();
  }

  private String reasons(StoredCorrections corrections) {
    return new Suspects(request.site(), newcomers, newRows, newRowCount)
        .of(
            ImmutableSet.copyOf(
                Iterables.concat(left(corrections), request.order().crosscheck().leftRows())));
  }
}
