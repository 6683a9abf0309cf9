package org.halvern.storage.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.halvern.model.query.Selector;
import org.halvern.storage.codec.TextLookup;
import org.halvern.storage.segment.SeriesTable;

/** The codes in [from, to), in the order of their UTF-8 bytes. */
public final class CodeRange {
  /** Above every code, since UTF-8 has no such byte. */
  private static final byte ABOVE_ALL = (byte) 0xFF;

  public static final CodeRange EVERY_CODE = of(new Selector.Prefix(""));

  public final byte[] from;
  public final byte[] to;

  /** Whether {@link #from} is the only code in the range. */
  public final boolean isOneCode;

  public final long hashOfFrom;

  CodeRange(byte[] from, byte[] to) {
    this.from = from;
    this.to = to;
    isOneCode =
        to.length == from.length + 1
            && to[from.length] == 0
            && Arrays.equals(from, 0, from.length, to, 0, from.length);
    hashOfFrom = TextLookup.hash(from);
  }

  /** Passes on its series, which are known to be no lower than one, and returns such a bound. */
  int findIn(SeriesTable table, int lowest, EventFilter filter, CodeFilter.SeriesSink sink) {
    int first = table.firstIn(this, lowest);
    int end = table.endOf(this, first);
    if (first == end) {
      return lowest;
    }
    sink.accept(first, end, filter);
    return end;
  }

  /** It never holds the empty code, which retractions have. */
  static CodeRange of(Selector.Named code) {
    byte[] text = code.text().getBytes(UTF_8);
    byte[] end = Arrays.copyOf(text, text.length + 1);
    end[text.length] = code instanceof Selector.Prefix ? ABOVE_ALL : 0;
    return new CodeRange(text.length == 0 ? new byte[] {0} : text, end);
  }
}
