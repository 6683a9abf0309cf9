package org.halvern.formats.table;

import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts delimited text between rows without parsing their cells, so that other threads can. */
final class RowTexts {
  /**
   * Whole rows.
   *
   * @param linesAbove in the text that was cut
   * @param failure why nothing can be read past them
   */
  record Piece(String text, long linesAbove, @Nullable IOException failure) {}

  /** No row ended within the limit. */
  static final class TooLong extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** A reader that fails keeps nothing of that call, so this is how near a fault can be placed. */
  private static final int CHARS_A_READ = 1 << 13;

  private final Reader input;
  private final char separator;
  private final char quote;
  private final boolean padded;
  private final int usualChars;
  private char[] text = new char[0];
  private int length;
  private int scanned;
  private boolean quoted;
  private int closedAt = -2;
  private long lines;
  private long linesAbove;
  private int cut;
  private long linesAtCut;
  private boolean ended;
  private boolean endsInsideLine;

  /**
   * @param padded whether spaces may stand before a cell's quote
   */
  RowTexts(Reader input, char separator, char quote, boolean padded, int usualChars) {
    this.input = input;
    this.separator = separator;
    this.quote = quote;
    this.padded = padded;
    this.usualChars = usualChars;
  }

  /** Null at the end. */
  @Nullable Piece next() {
    if (ended) {
      return null;
    }
    try {
      while (cut < usualChars) {
        if (length - cut > DelimitedRows.MAX_ROW_CHARS) {
          throw new TooLong();
        } else if (!read()) {
          ended = true;
          endsInsideLine = length > 0 && text[length - 1] != '\n' && text[length - 1] != '\r';
          cut = length;
          break;
        }
        scan();
      }
      return take(null);
    } catch (IOException failure) {
      ended = true;
      return take(failure);
    }
  }

  boolean endsInsideLine() {
    return endsInsideLine;
  }

  private boolean read() throws IOException {
    if (text.length < length + CHARS_A_READ) {
      text = Arrays.copyOf(text, 2 * (length + CHARS_A_READ));
    }
    int read = input.read(text, length, Math.min(usualChars, CHARS_A_READ));
    length += Math.max(0, read);
    return read >= 0;
  }

  /** Leaves a last carriage return, since a line feed may belong to it. */
  private void scan() {
    char[] chars = text;
    int end = length > scanned && chars[length - 1] == '\r' ? length - 1 : length;
    for (int at = scanned; at < end; at++) {
      if (chars[at] <= '"') {
        note(at);
      }
    }
    scanned = end;
  }

  private void note(int at) {
    char c = text[at];
    if (c == '\n' || (c == '\r' && text[at + 1] != '\n')) {
      lines++;
      if (!quoted) {
        cut = at + 1;
        linesAtCut = lines;
      }
    } else if (c == quote && quoted) {
      quoted = false;
      closedAt = at;
    } else if (c == quote) {
      quoted = closedAt == at - 1 || startsCell(at);
    }
  }

  /** A quote inside a cell, as in 5" tube, is text. */
  private boolean startsCell(int at) {
    int before = at - 1;
    while (padded && before >= cut && text[before] <= ' ' && text[before] != separator) {
      before--;
    }
    return before < cut || text[before] == separator;
  }

  private Piece take(@Nullable IOException failure) {
    var piece = new Piece(new String(text, 0, cut), linesAbove, failure);
    System.arraycopy(text, cut, text, 0, length - cut);
    length -= cut;
    scanned -= cut;
    closedAt = Math.max(-2, closedAt - cut);
    linesAbove = linesAtCut;
    cut = 0;
    return piece;
  }
}
