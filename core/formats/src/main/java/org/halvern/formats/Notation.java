package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * What a file cannot say about itself, and its owner can. Where a null leaves a cell with two
 * readings, the cell is refused.
 *
 * @param zone the zone of a time of day that has no offset
 */
public record Notation(
    ZoneId zone,
    @Nullable DateOrder dateOrder,
    @Nullable DecimalMark decimalMark,
    Charset encoding) {
  public static final Notation DEFAULT = new Notation(ZoneOffset.UTC, null, null, UTF_8);

  public Notation inUtc() {
    return new Notation(ZoneOffset.UTC, dateOrder, decimalMark, encoding);
  }

  /** With that mark, unless the owner has named one. */
  public Notation orDecimalMark(@Nullable DecimalMark mark) {
    return decimalMark == null ? new Notation(zone, dateOrder, mark, encoding) : this;
  }

  /** How to read 01/02/2024. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** How to read 1.234 and 1,234. */
  public enum DecimalMark {
    POINT,
    COMMA
  }
}
