package org.halvern.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.ObjectIntHashMap;
import com.google.common.base.Throwables;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.halvern.formats.EventTimes;
import org.halvern.formats.Notation;
import org.halvern.formats.Notation.DecimalMark;
import org.halvern.model.Refusal;

/** The rows of a Parquet file. Cells are spelled as text, so that one set of rules reads them. */
final class ParquetRows extends Row {
  /** The library remarks on its codecs at level INFO. A logger keeps its level only while held. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  private final Path file;
  private final RowReader rows;
  private final ObjectIntHashMap<String> positions = new ObjectIntHashMap<>();
  private final WrittenNumbers numbers = new WrittenNumbers(DecimalMark.POINT, DecimalMark.POINT);
  private long number;

  private ParquetRows(Path file, Notation notation, RowReader rows, List<ColumnSchema> columns) {
    super(notation);
    this.file = file;
    this.rows = rows;
    columns.forEach(
        column -> positions.put(CellText.columnName(column.name()), column.columnIndex()));
  }

  static void read(Path file, Notation notation, List<String> required, Table.RowSink sink)
      throws IOException {
    try (ParquetFileReader reader = decode(file, () -> ParquetFileReader.open(InputFile.of(file)));
        RowReader rows = decode(file, reader::rowReader)) {
      if (!reader.getFileSchema().isFlatSchema()) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, file + " has nested columns, so it is no table");
      }
      var row = new ParquetRows(file, notation, rows, reader.getFileSchema().getColumns());
      row.require(required);
      while (decode(file, row::advance)) {
        sink.accept(row);
      }
      if (row.number != reader.getFileMetaData().numRows()) {
        throw row.bad(0, "the file ends before the last of the rows that it claims");
      }
    }
  }

  @Override
  public long line() {
    return number;
  }

  @Override
  public int position(String column) {
    return positions.getOrDefault(column, -1);
  }

  @Override
  public String cell(int position) {
    return switch (decode(file, () -> rows.isNull(position) ? "" : rows.getValue(position))) {
      case Instant time -> EventTimes.format(time.getEpochSecond());
      case LocalDateTime time -> withoutZone(EventTimes.format(time.toEpochSecond(ZoneOffset.UTC)));
      case BigDecimal decimal -> decimal.toPlainString();
      case Double real when Double.isFinite(real) -> BigDecimal.valueOf(real).toPlainString();
      case byte[] bytes -> new String(bytes, UTF_8);
      case Object other -> other.toString();
    };
  }

  @Override
  public WrittenNumbers numbers() {
    return numbers;
  }

  @Override
  public Refusal bad(int position, String problem) {
    String place = number == 0 ? "" : ", row " + number + ", column " + (position + 1);
    return new Refusal(Refusal.Kind.BAD_INPUT, file + place + ": " + problem);
  }

  private static String withoutZone(String utcTime) {
    return utcTime.substring(0, utcTime.length() - "Z".length());
  }

  private boolean advance() {
    if (!rows.hasNext()) {
      return false;
    }
    rows.next();
    number++;
    return true;
  }

  private interface Step<T> {
    T run() throws IOException;
  }

  /** The library reports damage with all kinds of exceptions, and a missing codec with an error. */
  private static <T> T decode(Path file, Step<T> step) {
    try {
      return step.run();
    } catch (IOException | RuntimeException | NoClassDefFoundError e) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          file + " cannot be read as Parquet: " + Throwables.getRootCause(e).getMessage());
    }
  }
}
