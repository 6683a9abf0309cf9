package org.halvern.formats.table;

import com.carrotsearch.hppc.ObjectIntHashMap;
import com.google.common.collect.Iterables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.halvern.formats.Notation;
import org.halvern.formats.Notation.DecimalMark;
import org.halvern.formats.TextInput;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The rows of delimited text, plain or gzipped. It passes over a title above the header, rows with
 * no content, and repeats of the header, which joining files leaves behind.
 */
public final class DelimitedRows extends FileRows {
  static final int MAX_ROW_CHARS = 1 << 20;

  private final String name;

  private final ObjectIntHashMap<String> positions = new ObjectIntHashMap<>();
  private final CsvReader.CsvReaderBuilder parsers = CsvReader.builder();
  private final RowTexts texts;
  private final char separator;
  private final boolean hasBareQuotes;
  private final int linesAbove;
  private final WrittenNumbers numbers;
  private RowTexts.@Nullable Piece first;
  private List<String> header = List.of();
  private List<String> columns = List.of();

  private DelimitedRows(
      String name,
      Notation notation,
      BufferedReader text,
      DelimitedLayout layout,
      boolean bareTabs) {
    super(notation);
    this.name = name;
    separator = layout.separator();
    char quote = bareTabs && separator == '\t' && !layout.hasQuotes() ? '\0' : '"';
    hasBareQuotes = quote != '"';
    boolean padded = layout.isPadded() && separator != '\t';
    parsers
        .fieldSeparator(separator)
        .quoteCharacter(quote)
        .trimWhitespacesAroundQuotes(padded)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false);
    texts = new RowTexts(text, separator, quote, padded, PART_CHARS);
    linesAbove = layout.linesAbove().size();
    numbers =
        new WrittenNumbers(
            notation.decimalMark(), separator == ';' ? DecimalMark.COMMA : DecimalMark.POINT);
  }

  /**
   * Reads up to the header. The caller closes the input.
   *
   * @param expected the names by which to know the header
   * @param bareTabs whether quotes count only around a whole cell between tabs, unless the header
   *     has some
   */
  public static DelimitedRows open(
      InputStream input,
      String name,
      Notation notation,
      Collection<String> expected,
      boolean bareTabs)
      throws IOException {
    try {
      BufferedReader text = TextInput.open(input, notation.encoding());
      DelimitedLayout layout = DelimitedLayout.find(text, expected);
      var rows = new DelimitedRows(name, notation, text, layout, bareTabs);
      rows.readHeader(layout);
      return rows;
    } catch (IOException | UncheckedIOException | CsvParseException e) {
      throw TextInput.refusal(name, 1, 1, problem(e, notation));
    }
  }

  /** The first part has the header too, and passes over it as over any repeat. */
  @Override
  @Nullable Part nextPart() {
    RowTexts.Piece piece = first == null ? texts.next() : first;
    first = null;
    return piece == null ? null : new Part(piece.text().length(), seen -> new Rows(piece, seen));
  }

  @Override
  public Optional<String> remark() {
    return texts.endsInsideLine()
        ? Optional.of(
            name + ": the last row has no line break, so check that the file was not cut short")
        : Optional.empty();
  }

  /** The header's names in lower case; none if the file is empty. */
  public List<String> columns() {
    return columns;
  }

  @Override
  public long line() {
    return linesAbove + 1L;
  }

  @Override
  public int position(String column) {
    int position = positions.getOrDefault(column, -1);
    if (position == REPEATED) {
      throw bad(line(), columns.lastIndexOf(column), "the header names " + column + " twice");
    }
    return position;
  }

  @Override
  public String cell(int position) {
    return header.get(position);
  }

  @Override
  public WrittenNumbers numbers() {
    return numbers;
  }

  private Iterator<CsvRecord> records(RowTexts.Piece piece) {
    return parsers
        .build(
            CsvRecordHandler.builder()
                .maxFieldSize(MAX_ROW_CHARS)
                .maxRecordSize(MAX_ROW_CHARS)
                .build(),
            piece.text())
        .iterator();
  }

  private void readHeader(DelimitedLayout layout) throws IOException {
    RowTexts.Piece piece = Objects.requireNonNull(texts.next());
    first = piece;
    Iterator<CsvRecord> records = records(piece);
    if (records.hasNext()) {
      header = records.next().getFields();
      columns = header.stream().map(CellText::columnName).toList();
    } else if (piece.failure() != null) {
      throw piece.failure();
    }
    for (int position = 0; position < columns.size(); position++) {
      String column = columns.get(position);
      positions.put(column, positions.containsKey(column) ? REPEATED : position);
    }
    int stray = layout.rowAboveHeader(columns);
    if (stray > 0) {
      throw bad(stray, 0, "a row stands above the header, which is on line " + line());
    }
  }

  /**
   * A writer that quotes only where it must leaves the header bare, and writes empty text as "".
   */
  private static String unquoted(String cell) {
    if (cell.length() < 2 || !cell.startsWith("\"") || !cell.endsWith("\"")) {
      return cell;
    }
    String inside = cell.substring(1, cell.length() - 1);
    return inside.replace("\"\"", "").contains("\"") ? cell : inside.replace("\"\"", "\"");
  }

  private static boolean isBlank(CsvRecord cells) {
    for (int position = 0; position < cells.getFieldCount(); position++) {
      if (!CellText.trim(cells.getField(position)).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private boolean repeatsHeader(CsvRecord cells) {
    // One cheap comparison rules out nearly every row.
    return cells.getFieldCount() == columns.size()
        && cells.getField(columns.size() - 1).equals(header.getLast())
        && cells.getFields().stream().map(CellText::columnName).toList().equals(columns);
  }

  private static String problem(Exception failure, Notation notation) throws IOException {
    return failure instanceof RowTexts.TooLong
        ? "the row is longer than %d characters, or has a quote that is not closed"
            .formatted(MAX_ROW_CHARS)
        : TextInput.problem(failure, notation.encoding(), "CSV");
  }

  @Override
  Refusal bad(long badLine, int position, String problem) {
    return TextInput.refusal(name, badLine, position + 1, problem);
  }

  private final class Rows extends Cursor {
    private final RowTexts.Piece piece;
    private final Iterator<CsvRecord> records;
    private @Nullable CsvRecord record;
    private final boolean hasQuotes;
    private long line;

    Rows(RowTexts.Piece piece, WrittenNumbers numbers) {
      super(DelimitedRows.this, numbers);
      this.piece = piece;
      records = records(piece);
      hasQuotes = piece.text().indexOf('"') >= 0;
      line = linesAbove + piece.linesAbove();
    }

    @Override
    boolean next() throws IOException {
      numbers().placeGuess(this::badCellWith);
      try {
        while (records.hasNext()) {
          CsvRecord cells = records.next();
          record = cells;
          line = linesAbove + piece.linesAbove() + cells.getStartingLineNumber();
          if (isBlank(cells) || repeatsHeader(cells)) {
            continue;
          }
          // A short row may be a file cut off mid-number, and a long one has shifted columns.
          if (cells.getFieldCount() != columns.size()) {
            throw bad(
                Math.min(cells.getFieldCount(), columns.size()),
                "the row has %d fields but the header has %d"
                    .formatted(cells.getFieldCount(), columns.size()));
          }
          if (hasQuotes) {
            requireNoRowsIn(cells);
          }
          return true;
        }
        if (piece.failure() != null) {
          throw piece.failure();
        }
        return false;
      } catch (IOException | CsvParseException e) {
        throw DelimitedRows.this.bad(line + 1, 0, problem(e, notation()));
      }
    }

    private Refusal badCellWith(String text, String problem) {
      List<String> cells = Objects.requireNonNull(record).getFields();
      return bad(Math.max(0, Iterables.indexOf(cells, cell -> cell.contains(text))), problem);
    }

    private void requireNoRowsIn(CsvRecord cells) {
      for (int position = 0; position < cells.getFieldCount(); position++) {
        if (StrayQuotes.swallowRows(cells.getFields(), position, separator)) {
          throw bad(position, "a stray quote makes the rows below part of this cell");
        }
      }
    }

    @Override
    public long line() {
      return line;
    }

    @Override
    public String cell(int position) {
      String cell = Objects.requireNonNull(record).getField(position);
      return hasQuotes && hasBareQuotes ? unquoted(cell) : cell;
    }
  }
}
