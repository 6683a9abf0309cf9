package org.halvern.storage.segment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Iterator;
import org.halvern.model.Background;
import org.halvern.storage.codec.IdColumn;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.OffHeap;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.PatchedColumn;
import org.halvern.storage.codec.SealedFileWriter;
import org.halvern.storage.codec.SparseColumn;
import org.halvern.storage.codec.ValueColumn;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.files.StoreFiles;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.read.Rollup;
import org.halvern.storage.state.Stamps;
import org.jspecify.annotations.Nullable;

/** Writes a buffer's rows as a {@link Segment}. */
public final class SegmentWriter implements AutoCloseable {
  /** Records are prefetched this many at a time. */
  private static final int GATHER = 256;

  private final RowBuffer rows;
  private final OffHeap order;
  private final OffHeap keys;
  private final PatchedColumn.Writer revisions;
  private final PatchedColumn.Writer births;
  private final SparseColumn.Writer kills = new SparseColumn.Writer();
  private final PackedColumnWriter postings = new PackedColumnWriter();
  private final ValueColumn.Writer values = new ValueColumn.Writer();
  private final VisitColumns.Writer visits;
  private final RowOrder sorter;
  private final @Nullable DetailWriter details;
  private final Iterator<SeriesTable.Draft> series;
  private int endOfSeries;
  private final boolean hasVisits;
  private final BitSet killed = new BitSet();
  private final int[] gathered = new int[2 * GATHER];
  private byte[] id = new byte[0];
  private long oldestStamp = Long.MAX_VALUE;

  private SegmentWriter(RowBuffer rows) {
    this.rows = rows;
    revisions = new PatchedColumn.Writer(rows.hasUnlikeRows);
    births = new PatchedColumn.Writer(rows.hasUnlikeRows);
    order = rows.workingMemory(0);
    keys = rows.workingMemory(1);
    hasVisits = !rows.visitIds.isEmpty();
    visits = new VisitColumns.Writer(rows.visitIds);
    sorter = new RowOrder(rows, visits);
    details = rows.hasDetails ? new DetailWriter(rows.numbers(), rows.size()) : null;
    series = sorter.sortedSeries().iterator();
  }

  /**
   * Writes and syncs a new file. It overwrites the buffer, which must have at least one row, and
   * none newer than the given stamp.
   */
  public static FileRef write(RowBuffer rows, long newestStamp, Path folder) {
    long heapLimit = rows.isOutOfRoom() ? RowBuffer.MAX_DICTIONARY_BYTES : 0;
    return write(rows, newestStamp, Stamps.NONE, heapLimit, folder);
  }

  /**
   * The same, for rows of which none was born in one of these withdrawn parts.
   *
   * @param heapLimit see {@link Segment#heapLimit}
   */
  public static FileRef write(
      RowBuffer rows, long newestStamp, Stamps withdrawn, long heapLimit, Path folder) {
    String name = StoreFiles.newName("segment");
    Path file = folder.resolve(name);
    try (var writer = new SegmentWriter(rows)) {
      return new FileRef(
          name, StoreFiles.on(file, () -> writer.writeTo(file, newestStamp, withdrawn, heapLimit)));
    }
  }

  private int writeTo(Path file, long newestStamp, Stamps withdrawn, long heapLimit)
      throws IOException {
    try (Moments.Writer moments = sorter.sortInto(order, keys);
        var out = new SealedFileWriter(file, StoreFiles.SEGMENT)) {
      out.putSection(
          (rows.hasDetails ? Segment.HAS_DETAILS : 0)
              | (hasVisits ? Segment.HAS_VISITS : 0)
              | (rows.hasUnlikeRows ? Segment.HAS_PATCHES : 0)
              | (rows.hasKills ? Segment.ROLLUPS_OMIT_KILLED : 0),
          withdrawn.countUpTo(newestStamp),
          heapLimit);
      writeIdsAndFillColumns(out);
      KeyIndex.write(keys, rows.size(), rows.giveUpTimes(), out);
      revisions.writeTo(out);
      if (hasVisits) {
        visits.writeTo(out);
      }
      out.putSection(oldestStamp, newestStamp);
      births.writeTo(out);
      kills.writeTo(out, rows.size());
      moments.writeTo(out);
      SeriesTable.write(sorter.sortedSeries(), out);
      postings.writeTo(out);
      values.writeTo(out);
      Rollup.writeAll(
          sorter.sortedSeries(),
          moments.count(),
          row -> killed.get(row) ? Rollup.OMITTED : momentOf(row),
          out);
      if (details != null) {
        try (Arena brief = Arena.ofConfined()) {
          details.finish(brief).writeTo(out);
        }
      }
      return out.seal();
    }
  }

  private int momentOf(int row) {
    return (int) (order.getLong(row) >>> Integer.SIZE);
  }

  private int recordOf(int row) {
    return (int) order.getLong(row);
  }

  private void writeIdsAndFillColumns(SealedFileWriter out) {
    int usualIdLength = Math.round((float) rows.records.idBytes() / rows.size());
    try (var ids = new IdColumn.Writer(out, rows.records.idBytesUsed(), usualIdLength)) {
      for (int from = 0; from < rows.size(); from += GATHER) {
        addRows(from, Math.min(from + GATHER, rows.size()), ids);
        Background.giveWay();
      }
      ids.finish();
    }
  }

  private void addRows(int from, int to, IdColumn.Writer ids) {
    RowRecords records = rows.records;
    for (int row = from; row < to; row++) {
      gathered[row - from] = recordOf(row);
    }
    records.prefetch(gathered, to - from);
    for (int row = from; row < to; row++) {
      int record = gathered[row - from];
      int idLength = records.idLength(record);
      id = idLength <= id.length ? id : new byte[idLength];
      records.copyId(record, id);
      ids.add(id, 0, idLength);
      keys.setLong(row, EventId.keyOf(id, 0, idLength));
      revisions.add(records.revision(record));
      long born = records.born(record);
      births.add(born);
      oldestStamp = Math.min(oldestStamp, born);
      for (int i = 0; i < records.killCount(record); i++) {
        killed.set(row);
        kills.add(row, records.kill(record, i));
      }
      postings.add(momentOf(row));
      values.add(records.value(record));
      if (details != null) {
        if (row == endOfSeries) {
          SeriesTable.Draft next = series.next();
          endOfSeries += next.rows;
          details.startSeries(next.hasEndDistances);
        }
        details.add(records.form(record), records.set(record), records.endDistance(record));
      }
      if (hasVisits) {
        visits.addRow(records.visit(record));
      }
    }
  }

  @Override
  public void close() {
    revisions.close();
    births.close();
    kills.close();
    postings.close();
    values.close();
    visits.close();
    if (details != null) {
      details.close();
    }
  }
}
