package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.EventTimes;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.Crosscheck.LeftRow;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Notice;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.PersonMemos;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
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

  /** The ids that release 0.2 retracted, of whose rows nothing is known. */
  private final List<String> unknown = new ArrayList<>();

  /** The keys of the corrected rows that other sites of a dealt load have lost. */
  private final Set<String> leftElsewhere;

  private final boolean hasUnknownElsewhere;
  private volatile boolean hasNewRows;

  ChangedRows(LoadRequest request, NewestRows stored, StoredCorrections corrections) {
    this.request = request;
    leftElsewhere =
        request.order().crosscheck().leftRows().stream()
            .map(LeftRow::key)
            .collect(Collectors.toSet());
    hasUnknownElsewhere = leftElsewhere.contains("");
    if (corrections.isEmpty()
        || request.order().kind() != LoadOrder.Kind.TABLES
        || !(request.holdsRows() || request.removesRows() || request.followsRemoval())) {
      return;
    }
    try (NewestRows.Finder finder = stored.new Finder()) {
      stored.scanCorrections(
          id -> id.length() == RowIds.CONTENT_CHARS && CorrectedIds.mayBeOfDataSet(id),
          row -> consider(row.event(), StoredCorrections.storedOriginal(finder, row.event().id())),
          _ -> {});
    }
  }

  private void consider(Event correction, Optional<Original> known) {
    Original original = known.orElse(null);
    if (original == null && !correction.deleted()) {
      ofAnySource.add(correction.id());
      original = Original.of(correction.id(), request.asOwn(correction));
    } else if (original == null && request.mayRefreshOlderRelease()) {
      unknown.add(correction.id());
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
        : keysOf(form.patient(), form.code(), form.aliases());
  }

  private static List<String> keysOf(String patient, String code, List<String> aliases) {
    return Stream.concat(Stream.of(code), aliases.stream()).map(name -> patient + name).toList();
  }

  /** Whether it is a row of a table that the load lacks, without which a death in person counts. */
  private boolean hidesDeathOfPerson(Original row) {
    List<String> tables = request.order().tables();
    return row.table().equals("death")
        && !tables.contains("death")
        && tables.contains(PersonMemos.TABLE);
  }

  private boolean mayStandBeside(Original row) {
    return request.order().mode() == LoadOrder.Mode.ADD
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
    return !unknown.isEmpty() || hasUnknownElsewhere;
  }

  /** The site has an event of the load under no id. Any thread may call it. */
  void noteNewRow() {
    hasNewRows = true;
  }

  /** Any thread may call it. */
  void noteNew(Event event) {
    if (event.deleted() || (corrected.isEmpty() && leftElsewhere.isEmpty())) {
      return;
    }
    for (String key :
        keysOf(Original.patientOf(event), Original.codeOf(event), Original.aliasesOf(event))) {
      if (corrected.containsKey(key) || leftElsewhere.contains(key)) {
        newcomers.putIfAbsent(key, event);
      }
    }
  }

  /** Returns the rows that have left, and remembers them, so that each stops one load at most. */
  List<LeftRow> check(StoredCorrections corrections) {
    List<LeftRow> left = new ArrayList<>();
    unknown.stream()
        .filter(id -> !corrections.wasMet(id))
        .forEach(id -> left.add(new LeftRow(request.site(), id, "")));
    corrected.forEach(
        (key, original) -> {
          if (corrections.wasMet(original.id())) {
            return;
          }
          left.add(new LeftRow(request.site(), original.id(), key));
          if (hidesDeathOfPerson(original)) {
            return;
          }
          // With no option, the load may be a further part of the table.
          if ((newcomers.containsKey(key) && !mayStandBeside(original))
              || (request.removesRows() && !ofAnySource.contains(original.id()))) {
            corrections.note(original.asLeft());
          }
        });
    if (request.order().confirmed()) {
      return List.of();
    }
    Iterables.concat(left, request.order().crosscheck().leftRows())
        .forEach(this::requireNoNewcomer);
    return left;
  }

  private void requireNoNewcomer(LeftRow row) {
    if (row.key().isEmpty() && hasNewRows) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("at site %s, the event %s was retracted under release 0.2.0, and this extract lacks its"
                  + " row. If that row has changed or was renumbered, the load would bring it back."
                  + " Load the last extract first with --replace, or give --yes if the event was another source's"
                  + " or its row is gone")
              .formatted(row.site(), row.id()));
    }
    Event newcomer = newcomers.get(row.key());
    if (newcomer != null) {
      throw refusal(row, newcomer);
    }
  }

  private Refusal refusal(LeftRow row, Event newcomer) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("at site %s, the event %s was corrected or retracted by id, and its row has left the table"
                + " %s. A new row of the same patient and code has come, which may be the same one,"
                + " changed: the event %s at site %s, %s on %s. Give --yes to save it beside the correction,"
                + " and retract it by that id if it is the same")
            .formatted(
                row.site(),
                row.id(),
                Differences.tableOf(newcomer),
                newcomer.id(),
                request.site(),
                newcomer.code(),
                EventTimes.formatDate(newcomer.localDate())));
  }
}
