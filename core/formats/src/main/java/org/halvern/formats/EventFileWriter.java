package org.halvern.formats;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.halvern.formats.table.CellText;
import org.halvern.formats.table.WrittenIds;
import org.halvern.model.Event;

/** Writes an event file that {@link EventFileReader} reads back as the same events. */
public final class EventFileWriter implements EventSink, Closeable {
  private static final int BUFFER_CHARS = 1 << 16;

  private static final Field[] FIELDS = Field.values();

  private final CsvWriter csv;

  /** Closing the writer closes {@code output}. */
  public EventFileWriter(OutputStream output) {
    csv =
        CsvWriter.builder().lineDelimiter(LineDelimiter.LF).bufferSize(BUFFER_CHARS).build(output);
    csv.writeRecord(Arrays.stream(Field.values()).map(Field::label).toList());
  }

  /** Gzips the file if its name ends in {@code .gz}. */
  public static EventFileWriter create(Path file) throws IOException {
    OutputStream output = Files.newOutputStream(file);
    return new EventFileWriter(file.toString().endsWith(".gz") ? new FastGzip(output) : output);
  }

  @Override
  public void write(Event event) throws IOException {
    try {
      String[] cells = new String[FIELDS.length];
      for (int at = 0; at < cells.length; at++) {
        String text = FIELDS[at].textOf(event);
        cells[at] = FIELDS[at].isText() ? keptLiteral(text) : text;
      }
      csv.writeRecord(cells);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void close() throws IOException {
    csv.close();
  }

  /**
   * A leading space stops a spreadsheet from running the text, and {@link EventFileReader} from
   * taking it for anything but itself. Loading trims it off again.
   */
  private static String keptLiteral(String text) {
    boolean misread =
        !text.isEmpty()
            && (CellText.startsFormula(text)
                || CellText.meansNothing(text)
                || !EventFields.composed(text).equals(text)
                || WrittenIds.isSpoilt(text)
                || WrittenIds.standsForAnother(text)
                || CellText.trim(text).length() != text.length());
    return misread ? " " + text : text;
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream output) throws IOException {
      super(output, BUFFER_CHARS);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
