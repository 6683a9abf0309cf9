package org.halvern.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.halvern.storage.codec.IdColumn;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.OffHeap;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.SealedFileWriter;
import org.halvern.storage.codec.ValueColumn;

/** Writes a buffer's rows as a {@link Segment}. */
final class SegmentWriter implements AutoCloseable {
  /** Rows are fetched this many at a time, by loops so short that their cache misses overlap. */
  private static final int GATHER = 256;

  private final RowBuffer rows;
  private final OffHeap order;
  private final OffHeap keys;
  private final PackedColumnWriter revisions = new PackedColumnWriter();
  private final PackedColumnWriter births = new PackedColumnWriter();
  private final FoldedKills.Writer kills = new FoldedKills.Writer();
  private final PackedColumnWriter postings = new PackedColumnWriter();
  private final ValueColumn.Writer values = new ValueColumn.Writer();
  private final int[] gathered = new int[GATHER];
  private final int[] idStarts = new int[GATHER];
  private final int[] idLengths = new int[GATHER];
  private byte[] idBytes = new byte[0];
  private long oldestStamp = Long.MAX_VALUE;

  private SegmentWriter(RowBuffer rows) {
    this.rows = rows;
    order = OffHeap.confined((long) rows.size() * Long.BYTES);
    keys = OffHeap.confined((long) rows.size() * Long.BYTES);
  }

  /** Writes and syncs a new file. No row, of which there is at least one, is newer than said. */
  static FileRef write(RowBuffer rows, long newestStamp, Path folder) {
    String name = StoreFiles.newName("segment");
    Path file = folder.resolve(name);
    try (var writer = new SegmentWriter(rows)) {
      return new FileRef(name, StoreFiles.on(file, () -> writer.writeTo(file, newestStamp)));
    }
  }

  private int writeTo(Path file, long newestStamp) throws IOException {
    var sorter = new RowOrder(rows);
    try (Moments.Writer moments = sorter.sortInto(order, keys);
        var out = new SealedFileWriter(file, StoreFiles.SEGMENT)) {
      int usualIdLength = Math.round((float) rows.idStart(rows.size()) / rows.size());
      try (var ids = new IdColumn.Writer(out, rows.idBytesUsed(), usualIdLength)) {
        for (int first = 0; first < rows.size(); first += GATHER) {
          int count = Math.min(GATHER, rows.size() - first);
          gather(first, count);
          fillColumns(first, count, ids);
        }
        ids.finish();
      }

      try (OffHeap scratch = OffHeap.confined((long) rows.size() * Long.BYTES)) {
        KeyIndex.write(keys, rows.size(), scratch, out);
      }
      revisions.writeTo(out);
      out.putSection(oldestStamp, newestStamp);
      births.writeTo(out);
      kills.writeTo(out, rows.size());
      moments.writeTo(out);
      SeriesTable.write(sorter.sortedSeries(), out);
      postings.writeTo(out);
      values.writeTo(out);
      Rollup.writeAll(sorter.sortedSeries(), moments.count(), this::momentOf, out);
      return out.seal();
    }
  }

  private int momentOf(int row) {
    return (int) KeyIndex.keyOf(order.getLong(row));
  }

  private void gather(int first, int count) {
    int bytes = 0;
    for (int i = 0; i < count; i++) {
      int row = KeyIndex.rowOf(order.getLong(first + i));
      gathered[i] = row;
      idStarts[i] = rows.idStart(row);
      idLengths[i] = rows.idStart(row + 1) - idStarts[i];
      bytes += idLengths[i];
    }
    idBytes = bytes <= idBytes.length ? idBytes : new byte[bytes];
    for (int i = 0, at = 0; i < count; at += idLengths[i++]) {
      rows.copyIdBytes(idStarts[i], idLengths[i], idBytes, at);
    }
  }

  private void fillColumns(int first, int count, IdColumn.Writer ids) {
    for (int i = 0, at = 0; i < count; at += idLengths[i++]) {
      int row = gathered[i];
      ids.add(idBytes, at, idLengths[i]);
      keys.setLong(first + i, EventId.keyOf(idBytes, at, idLengths[i]));
      revisions.add(rows.revision(row));
      births.add(rows.born(row));
      oldestStamp = Math.min(oldestStamp, rows.born(row));
      for (int kill = rows.killStart(row); kill < rows.killStart(row + 1); kill++) {
        kills.add(first + i, rows.killStamp(kill));
      }
      postings.add(momentOf(first + i));
      values.add(rows.value(row));
    }
  }

  @Override
  public void close() {
    order.close();
    keys.close();
    revisions.close();
    births.close();
    kills.close();
    postings.close();
    values.close();
  }
}
