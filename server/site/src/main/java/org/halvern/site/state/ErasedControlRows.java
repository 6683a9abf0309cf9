package org.halvern.site.state;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.halvern.formats.source.ControlRow;
import org.halvern.formats.source.FormerValue;
import org.halvern.formats.source.Hold;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.PurgePatients;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.SourceRows;
import org.roaringbitmap.RoaringBitmap;

/**
 * The holders' rows and former values of erased patients' events. They go with those events, or
 * they would speak of the next ones with such ids. No index leads to them, so the leader searches
 * before it logs a purge, and the log only checks what that found and what has come since. For one
 * thread.
 */
public final class ErasedControlRows implements AutoCloseable {
  private static final SourceRows FORMER_VALUES =
      SourceRows.ALL.retractions().tagged(FormerValue.TAG);

  private final NewestRows stored;
  private final NewestRows.Finder finder;
  private final Withdrawals list;

  private final IdSieve theirIds;

  public ErasedControlRows(NewestRows stored, RoaringBitmap patients, Withdrawals list) {
    this.stored = stored;
    this.list = list;
    finder = stored.new Finder();
    theirIds = new IdSieve(ids -> stored.forEachIdOf(patients, ids));
  }

  /**
   * Passes on their ids. A former value whose event left earlier no longer says whose it was, so
   * all of those go too.
   */
  public void search(Consumer<String> found) {
    Consumer<Row> check =
        row -> {
          if (isTheirs(row) || (FormerValue.isIn(row.event().details()) && mayGo(row))) {
            found.accept(row.event().id());
          }
        };
    for (SourceRows kind : List.of(theirHolds(), FORMER_VALUES)) {
      stored.scan(kind, stored.new Marks(), _ -> true, check);
      stored.scanWaiting(kind, check);
    }
  }

  private SourceRows theirHolds() {
    return SourceRows.ALL.retractions().tagged(Hold.TAG).withId(id -> Hold.mayHold(id, theirIds));
  }

  /** Those that go with a purge, before it takes the patients' rows. */
  NewestRows.Marks takenBy(PurgePatients purge, long expiredBefore) {
    NewestRows.Marks taken = stored.new Marks();
    for (String id : purge.getControlRowsList()) {
      finder.find(id).filter(this::mayGo).ifPresent(taken::add);
    }
    if (purge.getPatientsCount() > 0) {
      Consumer<Row> check =
          row -> {
            if (isTheirs(row)) {
              taken.add(row);
            }
          };
      // Rows do not say whether they came after a position that has expired.
      long searchedAt = purge.getSearchedAt() < expiredBefore ? -1 : purge.getSearchedAt();
      for (SourceRows kind : List.of(theirHolds(), FORMER_VALUES)) {
        stored.scanBornAfter(
            searchedAt,
            kind,
            row -> {
              check.accept(row);
              return true;
            });
        stored.scanWaiting(kind, check);
      }
    }
    return taken;
  }

  private boolean isTheirs(Row row) {
    return eventIdOf(row)
        .filter(theirIds)
        .map(finder::findWithWaiting)
        .filter(events -> !events.isEmpty() && leaveNothing(events))
        .isPresent();
  }

  private boolean mayGo(Row row) {
    return eventIdOf(row).map(finder::findWithWaiting).filter(this::leaveNothing).isPresent();
  }

  /** A purge leaves a retraction in the place of a correction. */
  private boolean leaveNothing(List<Event> events) {
    return events.stream()
        .allMatch(
            event -> !event.deleted() && event.revision() == 1 && list.erases(event.patient()));
  }

  static Optional<String> eventIdOf(Row row) {
    return Optional.of(row.event())
        .filter(event -> Hold.mayBeOne(event.details()) || FormerValue.isIn(event.details()))
        .flatMap(ControlRow::in)
        .map(ControlRow::id);
  }

  @Override
  public void close() {
    finder.close();
  }
}
