package org.halvern.site.source;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.halvern.formats.source.ControlRow;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.SupersededId;
import org.halvern.formats.source.UnloadedId;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.site.proto.LostIds;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/**
 * Finds the {@link UnloadedId}s that an unload leaves.
 *
 * @param emptied the stored sources whose rows all go
 */
public record UnloadedIds(NewestRows stored, List<String> emptied) {
  /** An unload must free room, so a source with more keeps none, and its reload stops instead. */
  public static final long MOST = Traces.ALWAYS_KEPT;

  /** An id may count twice. */
  public long count() {
    var count = new LongAdder();
    for (SourceRows rows : rows()) {
      stored.forEachVariant(rows, stored.new Marks(), _ -> count.increment());
      stored.scan(rows.retractions(), stored.new Marks(), _ -> true, _ -> count.increment());
    }
    return count.sum();
  }

  public void leave(String source, Consumer<Event> add) {
    for (SourceRows rows : rows()) {
      stored.scan(
          rows,
          stored.new Marks(),
          _ -> true,
          row -> idIn(row.event()).map(id -> UnloadedId.rowFor(id, source)).ifPresent(add));
    }
  }

  /**
   * The kinds of id that the unload leaves no trace of. That of an event file's row is a hash of
   * its content alone, which would outlast the erasure.
   *
   * @param leaves whether it does {@link #leave} the others
   */
  public LostIds lost(boolean leaves) {
    // A data set's rows are passed over unread, since they name their tables.
    Stream<SourceRows> ofFiles =
        emptied.stream()
            .map(
                name ->
                    SourceRows.named(name)
                        .where(row -> Differences.tableOf(row).isEmpty())
                        .passing(UnloadedIds::namesRowOfFile));
    return LostIds.newBuilder()
        .setOfDataSets(!leaves)
        .setOfFiles(emptied.contains(SourceNames.LEGACY) || ofFiles.anyMatch(stored::mayHave))
        .build();
  }

  private static boolean namesRowOfFile(Event row) {
    return StoredIds.isOfFirstRelease(ControlRow.in(row).map(ControlRow::id).orElse(row.id()));
  }

  static void noteLost(String id, LostIds.Builder lost) {
    var _ = StoredIds.isOfFirstRelease(id) ? lost.setOfFiles(true) : lost.setOfDataSets(true);
  }

  private List<SourceRows> rows() {
    return emptied.stream()
        .map(name -> SourceRows.named(name).where(UnloadedIds::mayNameOne))
        .toList();
  }

  private static boolean mayNameOne(Details row) {
    return !Differences.tableOf(row).isEmpty() || SupersededId.isIn(row) || UnloadedId.isIn(row);
  }

  /** The ids that an event file's content gives may come again at any revision. */
  private static Optional<String> idIn(Event row) {
    return Optional.of(ControlRow.in(row).map(ControlRow::id).orElse(row.id()))
        .filter(id -> CorrectedIds.mayBeOfDataSet(id) && !StoredIds.isOfFirstRelease(id));
  }
}
