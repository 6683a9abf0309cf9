package org.halvern.formats;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.halvern.formats.table.CellText;
import org.halvern.formats.table.DelimitedRows;
import org.halvern.formats.table.WrittenTimes;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * Reads an event file: delimited text, plain or gzipped, with a header that names its columns in
 * any order. A bad row is refused with its file, line and column, where columns count fields from
 * 1.
 */
public final class EventFileReader implements EventSource {
  private static final List<String> LABELS =
      Arrays.stream(Field.values()).map(Field::label).toList();

  private final InputStream input;
  private final String name;
  private final Notation notation;
  private final int[] positions = new int[LABELS.size()];
  private final LongSupplier timeOfRow = this::time;
  private final DoubleSupplier valueOfRow = this::value;
  private @Nullable DelimitedRows rows;

  /** A visit's events follow one another, and share their time. */
  private @Nullable String lastTimeText;

  private long lastTime;

  /** Whether the header shows that the file pads its cells, so that a space marks nothing. */
  private boolean padded;

  /**
   * @param name what errors call the input
   */
  public EventFileReader(InputStream input, String name, Notation notation) {
    this.input = input;
    this.name = name;
    this.notation = notation;
  }

  @Override
  public @Nullable Event next() throws IOException {
    if (rows == null) {
      rows = DelimitedRows.open(input, name, notation, LABELS, /* bareTabs= */ false);
      readHeader(rows);
    }
    return rows.next() ? toEvent(rows) : null;
  }

  /** The header's other columns, among which a misspelt one may hide. */
  public List<String> ignoredColumns() {
    return rows == null
        ? List.of()
        : rows.columns().stream().filter(c -> !c.isEmpty() && !LABELS.contains(c)).toList();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void readHeader(DelimitedRows header) {
    if (header.columns().isEmpty()) {
      throw header.bad(0, "the file is empty; it needs a header like id,patient,code,time");
    }
    Arrays.setAll(positions, field -> header.position(LABELS.get(field)));
    padded = Arrays.stream(positions).anyMatch(at -> at >= 0 && header.cell(at).startsWith(" "));
    if (position(Field.ID) >= 0 && position(Field.DELETED) >= 0) {
      return; // A file of retractions needs no more.
    }
    for (Field field : List.of(Field.PATIENT, Field.CODE, Field.TIME)) {
      if (position(field) < 0) {
        throw header.bad(
            0, "the header has no " + field.label() + "; it needs patient, code and time");
      }
    }
  }

  private Event toEvent(DelimitedRows row) {
    try {
      return EventFields.parse(
          text(row, Field.ID),
          text(row, Field.REVISION),
          text(row, Field.DELETED),
          text(row, Field.PATIENT),
          text(row, Field.CODE),
          timeOfRow,
          valueOfRow,
          text(row, Field.UNIT));
    } catch (BadField e) {
      throw row.bad(Math.max(0, position(e.field())), String.valueOf(e.getMessage()));
    }
  }

  private long time() {
    String text = text(requireNonNull(rows), Field.TIME);
    if (!text.equals(lastTimeText)) {
      lastTime = WrittenTimes.parse(text, notation);
      lastTimeText = text;
    }
    return lastTime;
  }

  private double value() {
    DelimitedRows row = requireNonNull(rows);
    return row.numbers().parse(text(row, Field.VALUE));
  }

  /**
   * Empty for no value. A space before a text keeps it literal; {@link EventFileWriter} uses it.
   */
  private String text(DelimitedRows row, Field field) {
    String cell = position(field) < 0 ? "" : row.cell(position(field));
    if (cell.isEmpty()) {
      return cell;
    }
    if (cell.charAt(0) == ' ' && !padded && field.isText()) {
      return cell;
    }
    String text = CellText.trim(cell);
    if ((field == Field.ID || field == Field.PATIENT) && CellText.isRoundedId(text)) {
      throw new BadField(field, text, "was rounded by a spreadsheet; export the column as text");
    }
    boolean required = field == Field.PATIENT || field == Field.CODE;
    return (required ? CellText.isNull(text) : CellText.isNullOrNotAvailable(text)) ? "" : text;
  }

  @SuppressWarnings("EnumOrdinal") // Read for every cell, and never stored.
  private int position(Field field) {
    return positions[field.ordinal()];
  }
}
