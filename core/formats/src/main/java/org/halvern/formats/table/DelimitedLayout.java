package org.halvern.formats.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * Where a delimited file's header is, and what separates its cells. The header is the first of the
 * opening lines that names the most expected columns, so no separator is guessed from the data.
 *
 * @param linesAbove the title and blank lines above the header
 */
record DelimitedLayout(List<String> linesAbove, char separator, String header) {
  private static final int HEAD_CHARS = 1 << 16;
  private static final int MAX_LINES_ABOVE = 30;
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};

  /** Leaves the reader at the start of the header. */
  static DelimitedLayout find(BufferedReader text, Collection<String> expected) throws IOException {
    List<String> lines = peek(text).lines().limit(MAX_LINES_ABOVE + 1).toList();
    DelimitedLayout best = new DelimitedLayout(List.of(), ',', "");
    long mostNames = 0;
    for (int line = 0; line < lines.size(); line++) {
      for (char separator : SEPARATORS) {
        long names =
            split(lines.get(line), separator).stream()
                .map(CellText::columnName)
                .filter(expected::contains)
                .distinct()
                .count();
        if (names > mostNames) {
          mostNames = names;
          best = new DelimitedLayout(lines.subList(0, line), separator, lines.get(line));
        }
      }
    }
    for (int line = 0; line < best.linesAbove.size(); line++) {
      text.readLine();
    }
    return best;
  }

  boolean hasQuotes() {
    return header.contains("\"");
  }

  /** Whether spaces stand beside the separators, and so perhaps outside a cell's quotes. */
  boolean isPadded() {
    return header.contains(separator + " ") || header.contains(" " + separator);
  }

  /** The number of a line above the header that looks like a row or a narrower header, or 0. */
  int rowAboveHeader(List<String> columns) {
    int columnCount = columns.size();
    for (int line = 0; line < linesAbove.size(); line++) {
      List<String> cells = split(linesAbove.get(line), separator);
      if (cells.size() == columnCount
          && cells.stream().filter(cell -> !cell.isBlank()).count() >= Math.min(3, columnCount)) {
        return line + 1;
      }
      if (line + 1 < linesAbove.size() && isHeader(linesAbove.get(line), columns)) {
        return line + 2;
      }
    }
    return 0;
  }

  /** Joining files whose columns differ leaves several headers. */
  private static boolean isHeader(String line, List<String> columns) {
    for (char separator : SEPARATORS) {
      List<String> cells =
          split(line, separator).stream()
              .map(CellText::columnName)
              .filter(name -> !name.isEmpty())
              .toList();
      long shared = cells.stream().filter(columns::contains).count();
      if (shared >= 2 && 2 * shared >= cells.size()) {
        return true;
      }
    }
    return false;
  }

  private static String peek(BufferedReader text) throws IOException {
    char[] head = new char[HEAD_CHARS];
    int length = 0;
    text.mark(HEAD_CHARS + 1);
    for (int read = 0; read >= 0 && length < HEAD_CHARS; ) {
      read = text.read(head, length, HEAD_CHARS - length);
      length += Math.max(0, read);
    }
    text.reset();
    return new String(head, 0, length);
  }

  private static List<String> split(String line, char separator) {
    try {
      return CsvReader.builder()
          .fieldSeparator(separator)
          .trimWhitespacesAroundQuotes(separator != '\t')
          .ofSingleCsvRecord(line)
          .getFields();
    } catch (CsvParseException notARow) {
      return List.of();
    }
  }
}
