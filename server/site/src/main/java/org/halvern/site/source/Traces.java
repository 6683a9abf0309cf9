package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.halvern.formats.EventFields;
import org.halvern.formats.source.ControlRow;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.FormerValue;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SupersededId;
import org.halvern.formats.source.UnloadedId;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.site.proto.LostIds;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;

/**
 * Leaves a {@link SupersededId} for each derived id that a load takes away, so that a correction
 * from an older export is refused, and does not miss.
 */
final class Traces {
  private static final int IDS_PER_FINDER = 2048;

  /** A source keeps so many, or as many as it has events. */
  static final long ALWAYS_KEPT = 1_000_000;

  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final Consumer<Event> add;
  private final List<Event> due = new ArrayList<>();
  private boolean hasAny;
  private final LostIds.Builder lost = LostIds.newBuilder();
  private boolean dropsEarlier;

  Traces(BatchComparison.Shared shared, Consumer<Event> add) {
    this.shared = shared;
    this.request = shared.request();
    this.add = add;
  }

  /** A warehouse that renumbers every extract would otherwise fill the site with them. */
  void dropIfTooMany(long events, Consumer<Row> remove) {
    if (request.replaces() && !request.isOfSomePatients()) {
      dropsEarlier = dropIfTooMany(SupersededId::isIn, events, remove.andThen(this::noteLost));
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

  private void noteLost(Row trace) {
    ControlRow.in(trace.event()).ifPresent(row -> UnloadedIds.noteLost(row.id(), lost));
  }

  /** The kinds of id whose traces the load takes away. */
  LostIds lost() {
    return lost.build();
  }

  static boolean isOne(Event row) {
    return row.deleted() && (isIn(row.details()) || UnloadedId.isIn(row.details()));
  }

  private static boolean isIn(Details details) {
    return SupersededId.isIn(details) || FormerValue.isIn(details);
  }

  /** Returns whether any id is taken away. */
  boolean leaveFor(NewestRows.Marks gone, Differences findings) {
    if (request.removesRows()) {
      findings.unloadedIds.forEach(this::leave);
      gone.forEachNotIn(shared.claimed(), this::note);
      String emptied = request.order().insteadOf();
      if (!emptied.isEmpty() && !request.replacesLegacy()) {
        shared.stored().scan(SourceRows.named(emptied), shared.claimed(), _ -> true, this::note);
        SourceRows traces =
            SourceRows.named(emptied)
                .retractions()
                .where(row -> SupersededId.isIn(row) || UnloadedId.isIn(row));
        shared.stored().scan(traces, shared.claimed(), _ -> true, this::noteLost);
      }
      if (request.replaces()) {
        shared
            .unloaded()
            .lastUnloads()
            .forEach((source, stamp) -> followUnload(source, stamp, findings));
      }
      flush();
    }
    return hasAny;
  }

  /**
   * An unload leaves only bare ids, since it is to be erased. So the load that brings its patients
   * back leaves the traces, and the first load of another source may be that one.
   */
  private void followUnload(String source, long stamp, Differences findings) {
    boolean isOwn = source.equals(request.name());
    if (!isOwn && (request.holdsRows() || request.holdsRows(source))) {
      return;
    }
    SourceRows all = SourceRows.named(source);
    // A later part may bring the other tables under their old ids.
    SourceRows inReach =
        isOwn && request.isDataSet()
            ? all.where(row -> request.replaces(Differences.tableOf(row)))
            : all;
    long most = Math.max(ALWAYS_KEPT, findings.events);
    var count = new LongAdder();
    try (NewestRows.Finder finder = shared.stored().new Finder()) {
      Consumer<Row> trace =
          row -> {
            String id = row.event().id();
            if (count.sum() < most
                && !row.event().deleted()
                && !findings.unloadedIds.containsKey(id)
                && finder.find(id).isEmpty()) {
              count.increment();
              note(row);
            }
          };
      shared
          .stored()
          .scanRemovedAt(stamp, inReach, shared.claimed(), findings.patients::contains, trace);
      if (!request.holdsRows() && (isOwn || count.sum() > 0)) {
        shared
            .stored()
            .scanRemovedAt(
                stamp,
                all.retractions().where(Traces::isIn),
                shared.claimed(),
                _ -> true,
                row -> renew(row.event(), findings, finder));
      }
    }
  }

  /** A trace of an id that had come back since gives way to the one that its row leaves. */
  private void renew(Event trace, Differences findings, NewestRows.Finder finder) {
    if (ControlRow.in(trace, SupersededId.class)
        .map(SupersededId::id)
        .filter(
            id ->
                findings.unloadedIds.containsKey(id)
                    || shared.unloaded().find(finder, id).isPresent())
        .isEmpty()) {
      leave(request.asOwn(trace));
    }
  }

  private void note(Row row) {
    Event gone = row.event();
    if (gone.revision() == 1 && hasDerivedId(gone) && !shared.retold().contains(row)) {
      hasAny = true;
      String code =
          isOfResource(gone) && !gone.deleted() ? Original.codeOf(gone) : SupersededId.NO_CODE;
      leave(gone.id(), code);
    }
  }

  /** Only FHIR's tables have capitals. The load's own format may be another. */
  private static boolean isOfResource(Event row) {
    String table = Differences.tableOf(row);
    return !table.isEmpty() && Character.isUpperCase(table.charAt(0));
  }

  /** The revisions of an id that a feed chose may come in any order. */
  private static boolean hasDerivedId(Event row) {
    return CorrectedIds.mayBeOfDataSet(row.id())
        && (!Differences.tableOf(row).isEmpty()
            || EventFields.hasIdOfItsContent(row)
            || MidnightTwins.hasIdOfTwin(row));
  }

  private void leave(String id, String code) {
    leave(SupersededId.rowFor(id, code, request.name()));
  }

  private void leave(Event trace) {
    due.add(trace);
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
