package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Lines of CSV in UTF-8, of two cells or more. A library would need a text for every cell, which
 * costs several times as much as the rest of an export.
 */
public final class CsvRows {
  /** Where the list separator is a semicolon or a tab, a bare one would start a new cell. */
  private static final boolean[] NEEDS_QUOTES = new boolean[1 << Byte.SIZE];

  static {
    ",\"\n\r;\t".chars().forEach(letter -> NEEDS_QUOTES[letter] = true);
  }

  private byte[] bytes;
  private int size;
  private int rowStart;
  private DayText day = DayText.EPOCH;

  public CsvRows(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  public CsvRows text(String cell) {
    byte[] utf8 = cell.getBytes(UTF_8);
    // Some readers take such a line for a comment.
    boolean isQuoted = size == rowStart && cell.startsWith("#");
    for (byte letter : utf8) {
      isQuoted |= NEEDS_QUOTES[letter & 0xFF];
    }
    if (isQuoted) {
      utf8 = ('"' + cell.replace("\"", "\"\"") + '"').getBytes(UTF_8);
    }
    startCell(utf8);
    return endCell();
  }

  /** As {@link EventTimes#formatDate}. */
  public CsvRows date(long time) {
    startCell(dateOf(time));
    return endCell();
  }

  /** As {@link EventTimes#format(long)}. */
  public CsvRows time(long time) {
    startCell(dateOf(time));
    EventTimes.putClock((int) (time - day.start), bytes, size);
    size += EventTimes.CLOCK_LENGTH;
    return endCell();
  }

  public void endRow() {
    bytes[size - 1] = '\n';
    rowStart = size;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private byte[] dateOf(long time) {
    day = day.at(time);
    return day.date;
  }

  private void startCell(byte[] start) {
    int mostSize = size + start.length + EventTimes.CLOCK_LENGTH + 1;
    if (mostSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.multiplyExact(mostSize, 2));
    }
    System.arraycopy(start, 0, bytes, size, start.length);
    size += start.length;
  }

  private CsvRows endCell() {
    bytes[size++] = ',';
    return this;
  }
}
