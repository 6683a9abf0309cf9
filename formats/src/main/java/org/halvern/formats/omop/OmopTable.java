package org.halvern.formats.omop;

import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.halvern.formats.TextInput;
import org.halvern.model.Refusal;

/**
 * One table of an OMOP folder: {@code NAME.csv} or {@code NAME.csv.gz}, in any case. It is CSV or,
 * as OHDSI's Athena writes it, separated by tabs and never quoted.
 */
public record OmopTable(Path file) {
  private static final int MAX_HEADER_CHARS = 1 << 16;

  public static Optional<OmopTable> find(Path folder, String name) throws IOException {
    List<String> wanted = List.of(name + ".csv", name + ".csv.gz");
    List<Path> found;
    try (Stream<Path> files = Files.list(folder)) {
      found =
          files
              .filter(
                  f -> wanted.contains(String.valueOf(f.getFileName()).toLowerCase(Locale.ROOT)))
              .sorted()
              .toList();
    }
    if (found.size() > 1) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, found + " are both the table " + name + "; keep one");
    }
    return found.stream().findFirst().map(OmopTable::new);
  }

  /** The cells of a row, numbered like the columns that were asked for. */
  public final class Row {
    private final int[] positions;
    private final CsvRecord cells;

    private Row(int[] positions, CsvRecord cells) {
      this.positions = positions;
      this.cells = cells;
    }

    public String text(int column) {
      return cells.getField(positions[column]).strip();
    }

    public long id(int column) {
      try {
        return Long.parseLong(text(column));
      } catch (NumberFormatException e) {
        throw bad(column, "an id must be a whole number");
      }
    }

    public Refusal bad(int column, String problem) {
      return refusal(cells.getStartingLineNumber(), positions[column] + 1, problem);
    }
  }

  /** Reads every row. A bad one is refused with its line and column. */
  public void read(List<String> columns, Consumer<Row> sink) throws IOException {
    long line = 0;
    try (InputStream bytes = Files.newInputStream(file);
        CsvReader<CsvRecord> reader = open(bytes)) {
      Iterator<CsvRecord> rows = reader.iterator();
      List<String> header = rows.hasNext() ? rows.next().getFields() : List.of();
      int[] positions = columns.stream().mapToInt(column -> position(header, column)).toArray();
      line = 1;
      while (rows.hasNext()) {
        CsvRecord cells = rows.next();
        line = cells.getStartingLineNumber();
        if (cells.getFieldCount() != header.size()) {
          throw refusal(
              line,
              Math.min(cells.getFieldCount(), header.size()) + 1,
              "the row has %d fields but the header has %d"
                  .formatted(cells.getFieldCount(), header.size()));
        }
        sink.accept(new Row(positions, cells));
      }
    } catch (IOException | UncheckedIOException | CsvParseException e) {
      Throwable cause = Throwables.getRootCause(e);
      throw refusal(
          line + 1,
          1,
          cause instanceof CharacterCodingException
              ? "the text from here on is not all UTF-8; save the file as UTF-8"
              : "the file cannot be read from here on: " + cause.getMessage());
    }
  }

  private static CsvReader<CsvRecord> open(InputStream bytes) throws IOException {
    BufferedReader text = TextInput.open(bytes);
    boolean tabs = headerHasTabs(text);
    return CsvReader.builder()
        .fieldSeparator(tabs ? '\t' : ',')
        .quoteCharacter(tabs ? '\0' : '"')
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .ofCsvRecord(text);
  }

  private static boolean headerHasTabs(BufferedReader text) throws IOException {
    text.mark(MAX_HEADER_CHARS + 1);
    int next = 0;
    for (int read = 0;
        read < MAX_HEADER_CHARS && next >= 0 && next != '\t' && next != '\n';
        read++) {
      next = text.read();
    }
    text.reset();
    return next == '\t';
  }

  private int position(List<String> header, String column) {
    for (int position = 0; position < header.size(); position++) {
      if (header.get(position).strip().equalsIgnoreCase(column)) {
        return position;
      }
    }
    throw refusal(1, 1, "the header has no " + column);
  }

  private Refusal refusal(long line, int column, String problem) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        file + ", line " + line + ", column " + column + ": " + problem,
        new Refusal.Place(line, column));
  }
}
