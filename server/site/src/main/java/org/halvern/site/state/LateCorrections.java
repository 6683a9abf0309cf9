package org.halvern.site.state;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.SourceRows;

/**
 * The corrections of rows that a data set's load removes, which had none when it was compared. Only
 * those that would have changed its outcome hold it up, so that it ends beside a steady feed.
 */
record LateCorrections(SourceChange change, PreparedBulk bulk, EventStore store) {
  boolean bearOnTheLoad() {
    Map<Original, Event> listed = new HashMap<>();
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      stored.scan(
          SourceRows.named(SourceNames.correctionsOf(change.getSource())).where(Original::isIn),
          stored.new Marks(),
          _ -> true,
          row ->
              Original.in(row.event())
                  .filter(original -> bulk.listsForRemoval(original.id()))
                  .ifPresent(
                      original ->
                          correctionOf(original.id(), finder)
                              .ifPresent(correction -> listed.put(original, correction))));
    }
    if (listed.isEmpty()) {
      return false;
    }
    bulk.registerPatients(store.patients());
    return change.hasExports()
        ? listed.keySet().stream().anyMatch(this::mayMoveInItsResource)
        : !change.getConfirmed() && mayComeAsOtherRows(listed);
  }

  private static Optional<Event> correctionOf(String id, NewestRows.Finder finder) {
    return finder.find(id).map(Row::event).filter(row -> row.revision() > 1);
  }

  /** An event that comes again in its place, with its patient and codings, is simply outranked. */
  private boolean mayMoveInItsResource(Original row) {
    String first = StoredIds.ofResource(StoredIds.resourceOf(row.id()), 0);
    return bulk.liveEvent(row.id(), store.patients())
        .map(again -> !row.isOf(again.patient()) || !codesOf(row).equals(codesOf(again)))
        .orElseGet(() -> bulk.liveEvent(first, store.patients()).isPresent());
  }

  /** If so, the next comparison stops the load and names both. */
  private boolean mayComeAsOtherRows(Map<Original, Event> listed) {
    SetMultimap<String, String> gone = HashMultimap.create();
    listed.forEach(
        (row, correction) -> {
          if (bulk.liveEvent(row.id(), store.patients()).isEmpty()) {
            gone.putAll(row.patient(), codesOf(row));
            if (!correction.deleted()) {
              gone.putAll(Original.patientOf(correction), codesOf(correction));
            }
          }
        });
    return !gone.isEmpty()
        && bulk.anyLiveEvent(
            store.patients(),
            name -> gone.containsKey(Original.digestOf(name)),
            event -> !Collections.disjoint(gone.get(Original.patientOf(event)), codesOf(event)));
  }

  private static Set<String> codesOf(Event event) {
    return codesOf(Original.codeOf(event), Original.aliasesOf(event));
  }

  private static Set<String> codesOf(Original row) {
    return codesOf(row.code(), row.aliases());
  }

  /** The first alias has the date too. */
  private static Set<String> codesOf(String code, List<String> aliases) {
    return Stream.concat(Stream.of(code), aliases.stream().skip(1)).collect(Collectors.toSet());
  }
}
