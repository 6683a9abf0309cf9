package org.halvern.formats;

import com.google.common.collect.Sets;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.halvern.formats.table.CellText;
import org.halvern.formats.table.DelimitedRows;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.formats.table.WrittenIds;
import org.halvern.formats.table.WrittenTimes;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * Reads an event file: delimited text, plain or gzipped, with a header that names its columns in
 * any order. A bad row is refused with its file, line and column, where columns count fields from
 * 1.
 */
public final class EventFileReader implements Closeable {
  private static final List<String> LABELS =
      Arrays.stream(Field.values()).map(Field::label).toList();

  /** The columns that release 0.1 passed over. */
  private static final Set<Field> NEWER_FIELDS =
      Sets.immutableEnumSet(Field.END, Field.TAGS, Field.VISIT_KEY, Field.ROW_CODES);

  private final InputStream input;
  private final String name;
  private final Notation notation;
  private final SkippedTimes skippedTimes;
  private final int[] positions = new int[LABELS.size()];

  private List<String> columns = List.of();
  private Optional<String> remark = Optional.empty();

  /** Whether the header shows that the file pads its cells, so that a space marks nothing. */
  private boolean padded;

  /**
   * @param name what errors call the input
   */
  public EventFileReader(InputStream input, String name, Notation notation) {
    this.input = input;
    this.name = name;
    this.notation = notation;
    skippedTimes = new SkippedTimes(notation.zone());
  }

  /** Reads rows on several threads. The sink gets their events in order, one at a time. */
  public void transferTo(EventSink sink) throws IOException {
    transferTo(sink, _ -> {});
  }

  /** Likewise, and each event follows the {@link FormerReadings#hint hints} of its other ids. */
  public void transferTo(EventSink sink, EventSink hints) throws IOException {
    var rows = DelimitedRows.open(input, name, notation, LABELS, /* bareTabs= */ false);
    columns = rows.columns();
    readHeader(rows);
    rows.read(
        RowEvents::new,
        (Read row, long _) -> {
          for (Event hint : row.hints) {
            hints.write(hint);
          }
          sink.write(row.mayHaveTwin ? skippedTimes.keptApart(row.event) : row.event);
        });
    remark = rows.remark();
  }

  /** What the user should know of the file, once all of it is read. */
  public Optional<String> remark() {
    return remark;
  }

  /** The header's other columns, among which a misspelt one may hide. */
  public List<String> ignoredColumns() {
    return columns.stream().filter(c -> !c.isEmpty() && !LABELS.contains(c)).toList();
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
    if (Arrays.stream(positions).allMatch(at -> at < 0)) {
      throw header.bad(0, "the file has no header; it needs one like id,patient,code,time");
    }
    padded = Arrays.stream(positions).anyMatch(at -> at >= 0 && header.cell(at).startsWith(" "));
    refuseMisnamedColumns(header);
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

  private void refuseMisnamedColumns(DelimitedRows header) {
    for (String column : ignoredColumns()) {
      for (Field field : Field.values()) {
        if (position(field) < 0 && MisnamedColumns.plainlyMeans(column, field)) {
          throw header.bad(
              header.columns().indexOf(column),
              "the column %s would be ignored; name it %s, or remove it if it means something else"
                  .formatted(column, field.label()));
        }
      }
    }
  }

  private record Read(Event event, List<Event> hints, boolean mayHaveTwin) {}

  /** Makes the events of some rows, on one thread. */
  private final class RowEvents implements Table.Conversion<Read> {
    /** A visit's events follow one another, and share their time. */
    private @Nullable String lastTimeText;

    private DatedTime lastTime = new DatedTime(0, 0, false);
    private boolean wasReadOtherwise;

    private String byPresentRule(String cell) {
      wasReadOtherwise |= FormerReadings.differFor(cell);
      return EventFields.normal(cell);
    }

    @Override
    public Read convert(Row row) {
      wasReadOtherwise = false;
      try {
        Event event = read(row, this::byPresentRule);
        boolean mayBeBare = mayHaveBeenBare(row);
        return new Read(
            event,
            wasReadOtherwise || mayBeBare ? hintsOf(row, event, mayBeBare) : List.of(),
            skippedTimes.mayConcern(event) && !hasId(row));
      } catch (BadField e) {
        throw row.bad(Math.max(0, position(e.field())), String.valueOf(e.getMessage()));
      }
    }

    private Event read(Row row, UnaryOperator<String> rule) {
      return EventFields.parse(
          field -> text(row, field, rule), text -> time(text, row), row.numbers()::parse);
    }

    /** A date alone is the same in every zone, even where an export has written it as a time. */
    private DatedTime time(String text, Row row) {
      DatedTime time = time(text);
      return position(Field.TAGS) >= 0
              && text.endsWith("Z")
              && DerivedTags.marksDateAlone(row.cell(position(Field.TAGS)), time.time())
          ? WrittenTimes.parseDated(text, notation.inUtc())
          : time;
    }

    private boolean hasId(Row row) {
      return !text(row, Field.ID, CellText::trim).isBlank();
    }

    private boolean mayHaveBeenBare(Row row) {
      if (hasId(row)) {
        return false;
      }
      for (Field field : NEWER_FIELDS) {
        if (position(field) >= 0 && !row.cell(position(field)).isEmpty()) {
          return true;
        }
      }
      return false;
    }

    private List<Event> hintsOf(Row row, Event event, boolean mayBeBare) {
      List<String> ids =
          wasReadOtherwise
              ? FormerReadings.otherIds(event, FormerReadings.of(rule -> read(row, rule)))
              : List.of();
      List<Event> hints = new ArrayList<>();
      ids.forEach(id -> hints.add(FormerReadings.hint(id)));
      if (mayBeBare) {
        List<Event> bare =
            wasReadOtherwise
                ? FormerReadings.of(rule -> readBare(row, rule))
                : List.of(readBare(row, CellText::trim));
        FormerReadings.otherIds(event, bare).stream()
            .filter(id -> !ids.contains(id))
            .forEach(id -> hints.add(FormerReadings.hintOfBareRow(id)));
      }
      return hints;
    }

    private Event readBare(Row row, UnaryOperator<String> rule) {
      return EventFields.parse(
          field -> NEWER_FIELDS.contains(field) ? "" : text(row, field, rule),
          this::time,
          row.numbers()::parse);
    }

    private DatedTime time(String text) {
      if (!text.equals(lastTimeText)) {
        lastTime = WrittenTimes.parseDated(text, notation);
        lastTimeText = text;
      }
      return lastTime;
    }
  }

  /**
   * Empty for no value. A space before a text keeps it literal; {@link EventFileWriter} uses it.
   */
  private String text(Row row, Field field, UnaryOperator<String> rule) {
    int position = position(field);
    if (position < 0) {
      return "";
    }
    String cell = row.cell(position);
    return isOrdinary(cell) && !isSpoiltId(field, cell) && !isUnclearPatient(field, cell)
        ? cell
        : cleaned(field, cell, rule);
  }

  /** A quick test that most cells pass, and then skip {@link #cleaned}. */
  private static boolean isOrdinary(String cell) {
    boolean ordinary = cell.length() > CellText.LONGEST_WORD;
    for (int i = 0; i < cell.length(); i++) {
      char c = cell.charAt(i);
      ordinary &= c > ' ' && c <= '~' && c != '+';
    }
    return ordinary || cell.isEmpty();
  }

  private static boolean isSpoiltId(Field field, String text) {
    return (field == Field.ID || field == Field.PATIENT || field == Field.VISIT_KEY)
        && WrittenIds.isSpoilt(text);
  }

  private static boolean isUnclearPatient(Field field, String text) {
    return field == Field.PATIENT && WrittenIds.standsForAnother(text);
  }

  private String cleaned(Field field, String cell, UnaryOperator<String> rule) {
    if (cell.charAt(0) == ' ' && !padded && field.isText()) {
      return cell;
    }
    String text = CellText.trim(cell);
    if (isSpoiltId(field, text)) {
      throw new BadField(field, text, WrittenIds.problemOf(text, notation.decimalMark()));
    }
    if (isUnclearPatient(field, text)) {
      throw new BadField(
          field,
          text,
          "seems to have been saved as a number; export the column as text, or put a space before an id that is meant so");
    }
    if (field == Field.PATIENT && !CellText.isNull(text)) {
      EventFields.checkNamesSomeone(text);
    }
    boolean missing =
        switch (field) {
          case PATIENT, CODE -> CellText.isNull(text);
          case END, TAGS, VISIT_KEY, ROW_CODES -> CellText.meansNothing(text);
          default -> CellText.isNullOrNotAvailable(text);
        };
    return missing ? "" : field.isText() ? rule.apply(cell) : text;
  }

  @SuppressWarnings("EnumOrdinal") // Read for every cell, and never stored.
  private int position(Field field) {
    return positions[field.ordinal()];
  }
}
