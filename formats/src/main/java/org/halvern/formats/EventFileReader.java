package org.halvern.formats;

import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CloseableIterator;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.EnumMap;
import java.util.Map;
import java.util.zip.ZipException;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Reads an event file: UTF-8 CSV, plain or gzipped, with a header that names its columns in any
 * order. A bad row is refused with its file, line and column, where columns count fields from 1.
 */
public final class EventFileReader implements EventSource {
  private static final int MAX_ROW_CHARS = 1 << 20;

  private final InputStream input;
  private final String name;
  private final ZoneId zone;
  private final Map<Field, Integer> columnOfField = new EnumMap<>(Field.class);
  private @Nullable CloseableIterator<CsvRecord> rows;
  private int columnCount;
  private long line;

  /**
   * @param name what errors call the input
   * @param zone the zone of a time of day that has no offset
   */
  public EventFileReader(InputStream input, String name, ZoneId zone) {
    this.input = input;
    this.name = name;
    this.zone = zone;
  }

  public static EventFileReader open(Path file, ZoneId zone) throws IOException {
    return new EventFileReader(Files.newInputStream(file), file.toString(), zone);
  }

  @Override
  public @Nullable Event next() throws IOException {
    try {
      if (rows == null) {
        rows = openRows();
        readHeader(rows);
      }
      return rows.hasNext() ? toEvent(rows.next()) : null;
    } catch (IOException | UncheckedIOException | CsvParseException e) {
      throw unreadable(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (input) {
      if (rows != null) {
        rows.close();
      }
    }
  }

  private CloseableIterator<CsvRecord> openRows() throws IOException {
    Reader text = TextInput.open(input);
    return CsvReader.builder()
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .maxBufferSize(MAX_ROW_CHARS)
        .build(
            CsvRecordHandler.builder()
                .maxFieldSize(MAX_ROW_CHARS)
                .maxRecordSize(MAX_ROW_CHARS)
                .build(),
            text)
        .iterator();
  }

  private void readHeader(CloseableIterator<CsvRecord> records) {
    if (!records.hasNext()) {
      throw refusal(1, 1, "the file is empty; it needs a header like id,patient,code,time");
    }
    CsvRecord header = records.next();
    line = header.getStartingLineNumber();
    columnCount = header.getFieldCount();
    for (int column = 0; column < columnCount; column++) {
      for (Field field : Field.values()) {
        if (header.getField(column).strip().equalsIgnoreCase(field.label())) {
          if (has(field)) {
            throw refusal(line, column + 1, "the header names " + field.label() + " twice");
          }
          columnOfField.put(field, column);
        }
      }
    }
    if (has(Field.ID) && has(Field.DELETED)) {
      return; // A file of retractions needs no more.
    }
    for (Field field : new Field[] {Field.PATIENT, Field.CODE, Field.TIME}) {
      if (!has(field)) {
        throw refusal(
            line, 1, "the header has no " + field.label() + "; it needs patient, code and time");
      }
    }
  }

  private Event toEvent(CsvRecord row) {
    line = row.getStartingLineNumber();
    int fields = row.getFieldCount();
    // A short row may be a file cut off mid-number, and a long one has shifted columns.
    if (fields != columnCount) {
      throw refusal(
          line,
          Math.min(fields, columnCount) + 1,
          "the row has " + fields + " fields but the header has " + columnCount);
    }
    try {
      return EventFields.parse(
          cell(row, Field.ID),
          cell(row, Field.REVISION),
          cell(row, Field.DELETED),
          cell(row, Field.PATIENT),
          cell(row, Field.CODE),
          cell(row, Field.TIME),
          cell(row, Field.VALUE),
          cell(row, Field.UNIT),
          zone);
    } catch (BadField e) {
      int column = columnOfField.getOrDefault(e.field(), 0) + 1;
      throw refusal(line, column, String.valueOf(e.getMessage()));
    }
  }

  private boolean has(Field field) {
    return columnOfField.containsKey(field);
  }

  private String cell(CsvRecord row, Field field) {
    Integer column = columnOfField.get(field);
    return column == null ? "" : row.getField(column);
  }

  /** Refuses a failure that lies in the file, and returns any other for the caller to throw. */
  private IOException unreadable(Exception failure) {
    Throwable cause = Throwables.getRootCause(failure);
    String problem;
    if (cause instanceof CharacterCodingException) {
      problem = "the text from here on is not all UTF-8; save the file as UTF-8";
    } else if (cause instanceof ZipException || cause instanceof EOFException) {
      problem = "the gzip data is damaged or cut short";
    } else if (cause instanceof IOException io) {
      return io;
    } else {
      problem = "the row is not valid CSV: " + cause.getMessage();
    }
    throw refusal(line + 1, 1, problem);
  }

  private Refusal refusal(long badLine, int column, String problem) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        name + ", line " + badLine + ", column " + column + ": " + problem,
        new Refusal.Place(badLine, column));
  }
}
