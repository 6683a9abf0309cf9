package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.FormerValue;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;

/**
 * Leaves a {@link SupersededId} for each id that a data set's load takes away, so that a correction
 * from an older export is refused, and does not miss.
 */
final class Traces {
  private static final int IDS_PER_FINDER = 2048;

  /** A source keeps so many, or as many as it has events. */
  private static final long ALWAYS_KEPT = 1_000_000;

  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final Consumer<Event> add;
  private final List<Event> due = new ArrayList<>();
  private boolean hasAny;
  private boolean dropsEarlier;

  Traces(BatchComparison.Shared shared, Consumer<Event> add) {
    this.shared = shared;
    this.request = shared.request();
    this.add = add;
  }

  /** A warehouse that renumbers every extract would otherwise fill the site with them. */
  void dropIfTooMany(long events, Consumer<Row> remove) {
    if (request.isDataSet() && !request.isOfSomePatients()) {
      dropsEarlier = dropIfTooMany(SupersededId::isIn, events, remove);
      var _ = dropIfTooMany(FormerValue::isIn, events, remove);
    }
  }

  private boolean dropIfTooMany(Predicate<Details> kind, long events, Consumer<Row> remove) {
    SourceRows earlier = SourceRows.named(request.name()).retractions().where(kind);
    var count = new LongAdder();
    shared.stored().scan(earlier, shared.kept(), _ -> true, _ -> count.increment());
    boolean areTooMany = count.sum() > Math.max(ALWAYS_KEPT, events);
    if (areTooMany) {
      shared.stored().scan(earlier, shared.kept(), _ -> true, remove);
    }
    return areTooMany;
  }

  /** Returns whether any id is taken away. */
  boolean leaveFor(NewestRows.Marks gone, Map<String, String> unloadedIds) {
    if (request.isDataSet()) {
      unloadedIds.forEach(this::leave);
      gone.forEachNotIn(shared.claimed(), this::note);
      String emptied = request.order().insteadOf();
      if (!emptied.isEmpty() && !request.replacesLegacy()) {
        shared.stored().scan(SourceRows.named(emptied), shared.claimed(), _ -> true, this::note);
      }
      flush();
    }
    return hasAny;
  }

  private void note(Row row) {
    Event gone = row.event();
    if (gone.revision() == 1
        && CorrectedIds.mayBeOfDataSet(gone.id())
        && !Differences.tableOf(gone).isEmpty()) {
      hasAny = true;
      String code =
          request.order().kind() == LoadOrder.Kind.RESOURCES && !gone.deleted()
              ? Original.codeOf(gone)
              : SupersededId.NO_CODE;
      leave(gone.id(), code);
    }
  }

  private void leave(String id, String code) {
    due.add(SupersededId.rowFor(id, code, request.name()));
    if (due.size() == IDS_PER_FINDER) {
      flush();
    }
  }

  private void flush() {
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      due.stream()
          .filter(
              trace ->
                  finder
                      .find(trace.id())
                      .filter(old -> !(dropsEarlier && request.owns(old.event())))
                      .isEmpty())
          .forEach(add);
    }
    due.clear();
  }
}
