package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.formats.EventTimes;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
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

  /** The corrected rows that the last extract had, by patient and code. */
  private final ListMultimap<String, Original> corrected = ArrayListMultimap.create();

  /** Those of them that release 0.2 corrected, whose source is not known. */
  private final Set<String> ofAnySource = new HashSet<>();

  /** For each such patient and code, a new event of the load. */
  private final Map<String, Event> newcomers = new ConcurrentHashMap<>();

  /** The ids that release 0.2 retracted, of whose rows nothing is known. */
  private final List<String> unknown = new ArrayList<>();

  private volatile boolean hasNewRows;

  ChangedRows(LoadRequest request, NewestRows stored, StoredCorrections corrections) {
    this.request = request;
    if (corrections.isEmpty()
        || request.order().kind() != LoadOrder.Kind.TABLES
        || request.order().mode() == LoadOrder.Mode.ADD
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
    } else if (original == null && request.replaces() && request.hasRowsOfOlderRelease()) {
      unknown.add(correction.id());
    }
    if (original != null
        && !original.hasLeft()
        && request.isOwn(original)
        && (original.table().isEmpty() || request.order().tables().contains(original.table()))) {
      corrected.put(original.patient() + original.code(), original);
    }
  }

  /** Any thread may call it. */
  void noteNew(Event event) {
    if (!unknown.isEmpty() && !event.deleted()) {
      hasNewRows = true;
    }
    if (!corrected.isEmpty() && !event.deleted()) {
      String key = Original.patientOf(event) + Original.codeOf(event);
      if (corrected.containsKey(key)) {
        newcomers.putIfAbsent(key, event);
      }
    }
  }

  /** Remembers the rows that have left, so that each stops one load at most. */
  void check(StoredCorrections corrections) {
    for (String id : unknown) {
      if (hasNewRows && !corrections.wasMet(id) && !request.order().confirmed()) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            ("at site %s, the event %s was retracted under release 0.2.0, and this extract lacks its"
                    + " row. If that row has changed or was renumbered, the load would bring it back."
                    + " Load the last extract first with --replace, or give --yes if the event was another source's"
                    + " or its row is gone")
                .formatted(request.site(), id));
      }
    }
    corrected.forEach(
        (key, original) -> {
          if (corrections.wasMet(original.id())) {
            return;
          }
          Event newcomer = newcomers.get(key);
          if (newcomer != null && !request.order().confirmed()) {
            throw refusal(original, newcomer);
          }
          // With no option, the load may be a further part of the table.
          if (newcomer != null || (request.replaces() && !ofAnySource.contains(original.id()))) {
            corrections.note(original.asLeft());
          }
        });
  }

  private Refusal refusal(Original original, Event newcomer) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("at site %s, the event %s was corrected or retracted by id, and its row has left the table"
                + " %s. A new row of the same patient and code has come, which may be the same one,"
                + " changed: the event %s, %s on %s. Give --yes to save it beside the correction,"
                + " and retract it by that id if it is the same")
            .formatted(
                request.site(),
                original.id(),
                Differences.tableOf(newcomer),
                newcomer.id(),
                newcomer.code(),
                EventTimes.formatDate(newcomer.localDate())));
  }
}
