package org.halvern.formats.table;

import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of some of a Parquet file's columns, row by row. The library's rows come in batches of
 * a fixed number, which long texts would make too large, so each column of text is read apart.
 */
final class ParquetCells implements Closeable {
  private static final int BATCH_BYTES = 1 << 20;

  /** A dictionary hides how long its texts are, so even short ones come in small batches. */
  private static final int MAX_BATCH_ROWS = 1024;

  private final List<Cell> cells = new ArrayList<>();
  private final List<Texts> texts = new ArrayList<>();
  private final @Nullable RowReader others;

  private interface Cell {
    @Nullable Object value();
  }

  private static final class Texts implements Cell {
    private final ColumnReader column;
    private @Nullable Object[] batch = {};
    private int current;

    Texts(ColumnReader column) {
      this.column = column;
    }

    boolean next() throws IOException {
      if (++current < batch.length) {
        return true;
      } else if (!column.nextBatch()) {
        return false;
      }
      boolean isString = column.getColumnSchema().logicalType() instanceof LogicalType.StringType;
      batch = isString ? column.getStrings() : column.getBinaries();
      current = 0;
      return true;
    }

    @Override
    public @Nullable Object value() {
      return batch[current];
    }
  }

  /**
   * @param columns flat ones
   */
  ParquetCells(ParquetFileReader file, List<ColumnSchema> columns) throws IOException {
    String[] names =
        columns.stream()
            .filter(column -> !isText(column))
            .map(ColumnSchema::name)
            .distinct()
            .toArray(String[]::new);
    RowReader rows =
        names.length == 0
            ? null
            : file.buildRowReader().projection(ColumnProjection.columns(names)).build();
    others = rows;
    for (ColumnSchema column : columns) {
      if (rows == null || isText(column)) {
        int index = column.columnIndex();
        texts.add(
            new Texts(file.buildColumnReader(index).batchSize(batchRows(file, index)).build()));
        cells.add(texts.getLast());
      } else {
        int field = fieldOf(rows, column.name());
        cells.add(() -> rows.getValue(field));
      }
    }
  }

  private static boolean isText(ColumnSchema column) {
    return column.type() == PhysicalType.BYTE_ARRAY
        && !(column.logicalType() instanceof LogicalType.DecimalType);
  }

  private static int fieldOf(RowReader rows, String name) {
    int field = 0;
    while (!rows.getFieldName(field).equals(name)) {
      field++;
    }
    return field;
  }

  private static int batchRows(ParquetFileReader file, int column) {
    long longest = 1;
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      ColumnMetaData chunk = group.columns().get(column).metaData();
      longest = Math.max(longest, chunk.totalUncompressedSize() / Math.max(1, chunk.numValues()));
    }
    return Math.clamp(BATCH_BYTES / longest, 1, MAX_BATCH_ROWS);
  }

  /** Moves to the next row, if every column has one. */
  boolean next() throws IOException {
    for (Texts column : texts) {
      if (!column.next()) {
        return false;
      }
    }
    if (others == null || !others.hasNext()) {
      return others == null && !texts.isEmpty();
    }
    others.next();
    return true;
  }

  /** Null for none. */
  @Nullable Object value(int position) {
    return cells.get(position).value();
  }

  @Override
  public void close() throws IOException {
    for (Texts column : texts) {
      column.column.close();
    }
    if (others != null) {
      others.close();
    }
  }
}
