package org.halvern.site.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.SourceRows;

/**
 * The corrections of rows that a data set's load removes, which had none when it was compared. Only
 * those that would have changed its outcome hold it up, so that it ends beside a steady feed.
 */
record LateCorrections(SourceChange change, PreparedBulk bulk, EventStore store) {
  boolean bearOnTheLoad() {
    List<Original> listed = new ArrayList<>();
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      stored.scan(
          SourceRows.named(SourceNames.correctionsOf(change.getSource())),
          stored.new Marks(),
          _ -> true,
          row ->
              Original.in(row.event())
                  .filter(original -> bulk.listsForRemoval(original.id()))
                  .filter(original -> isCorrected(original.id(), finder))
                  .ifPresent(listed::add));
    }
    if (!listed.isEmpty()) {
      bulk.registerPatients(store.patients());
    }
    return listed.stream().anyMatch(this::mayComeAsAnother);
  }

  private static boolean isCorrected(String id, NewestRows.Finder finder) {
    return finder.find(id).filter(row -> row.event().revision() > 1).isPresent();
  }

  /** An event that comes again in its place is simply outranked. */
  private boolean mayComeAsAnother(Original row) {
    Optional<Event> again = bulk.liveEvent(row.id(), store.patients());
    if (again.isPresent()) {
      return !row.isOf(again.get().patient()) || !row.code().equals(Original.codeOf(again.get()));
    }
    // A resource may have the event in another place, and a table in another row.
    String first = StoredIds.ofResource(StoredIds.resourceOf(row.id()), 0);
    return change.hasExports()
        ? bulk.liveEvent(first, store.patients()).isPresent()
        : !change.getConfirmed();
  }
}
