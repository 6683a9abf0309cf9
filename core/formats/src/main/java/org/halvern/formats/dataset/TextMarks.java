package org.halvern.formats.dataset;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.formats.Notation;
import org.halvern.formats.Notation.DecimalMark;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.WrittenNumbers;
import org.jspecify.annotations.Nullable;

/**
 * Settles the decimal mark of results in text that have two readings, as "1,250 mg/dL" has, by the
 * source's other texts. Any thread may tell it of one.
 */
public final class TextMarks {
  // Among the kept notes.
  private static final String SETTLED = "decimal mark of texts";
  private static final String SEEN = "texts with the decimal mark ";
  private static final String SHOWN = "cells or options with the decimal mark ";
  private static final String COMMA_OR_LIST = "texts with a decimal comma or a list";
  private static final String TWO_READINGS = "texts with two readings";

  private static final Pattern NUMBER = Pattern.compile(TextResults.NUMBER);

  /** A form's answer that boxes 1 and 2 were ticked looks like a number, and so do two codes. */
  private static final Pattern MAY_BE_LIST =
      Pattern.compile("(?!0,|[1-9]\\d{0,2},\\d{3}$)\\d+,\\d+");

  /** Beside a number in one of these, the text gives none. */
  private static final List<String> TYPED_COLUMNS = List.of("value_as_number", "numeric_value");

  private final Map<String, String> earlier;
  private final Set<DecimalMark> seen = ConcurrentHashMap.newKeySet();

  /** Those by which texts with two readings would be read, if no other text shows one. */
  private final Set<DecimalMark> presumed = ConcurrentHashMap.newKeySet();

  /** Those of numeric cells. A spreadsheet respells them and not the texts, so they only object. */
  private final Set<DecimalMark> ofCells = ConcurrentHashMap.newKeySet();

  /** Those of the source's cells and options, which object for a load whose cells show none. */
  private final Set<DecimalMark> shown = ConcurrentHashMap.newKeySet();

  private volatile boolean hasTwoReadings;
  private volatile boolean hasCommaOrList;
  private volatile @Nullable DecimalMark settled;

  TextMarks(Map<String, String> notes) {
    earlier = Map.copyOf(notes);
    settled = settledIn(earlier);
  }

  private static @Nullable DecimalMark settledIn(Map<String, String> notes) {
    return notes.containsKey(SETTLED) ? DecimalMark.valueOf(notes.get(SETTLED)) : null;
  }

  /** Null if nothing has shown it. */
  public @Nullable DecimalMark settled() {
    return settled;
  }

  void note(Row row, List<String> columns) {
    noteStated(row.notation());
    for (String column : columns) {
      if (TYPED_COLUMNS.contains(column) && row.numbers().showMark()) {
        String number = row.literal(column);
        if (number.contains(",")
            || (number.contains(".") && !ofCells.contains(DecimalMark.POINT))) {
          markOf(number).ifPresent(ofCells::add);
        }
      }
      String text = TextResults.FREE_COLUMNS.contains(column) ? row.literal(column) : "";
      if (isMarkedAmount(text)) {
        boolean isRead =
            TYPED_COLUMNS.stream()
                .filter(columns::contains)
                .allMatch(typed -> row.text(typed).isEmpty());
        if (noteNumbers(text, row.notation(), isRead)) {
          presumed.add(row.decimalMarkOf(column));
        }
      }
    }
  }

  /** Prose shows nothing. */
  public void noteResult(String text, Notation notation) {
    if (isMarkedAmount(text)) {
      noteNumbers(text, notation);
    }
  }

  /** Of a text that is known to be an amount or a range. */
  public void noteNumbers(String text, Notation notation) {
    noteStated(notation);
    if (noteNumbers(text, notation, /* isRead= */ true)) {
      presumed.add(DecimalMark.POINT);
    }
  }

  private void noteStated(Notation notation) {
    DecimalMark stated = notation.decimalMark();
    if (stated != null && !shown.contains(stated)) {
      shown.add(stated);
    }
  }

  private static boolean isMarkedAmount(String text) {
    return (text.contains(",") || text.contains("."))
        && TextResults.amount(text, DecimalMark.POINT) != null;
  }

  /** Returns whether the text needs the mark. */
  private boolean noteNumbers(String text, Notation notation, boolean isRead) {
    if (notation.decimalMark() != DecimalMark.COMMA && MAY_BE_LIST.matcher(text).matches()) {
      if (notation.decimalMark() == null) {
        hasCommaOrList = true;
      }
      return false;
    }
    // A unit such as mL/min/1.73m2 has a point in every country.
    Matcher number =
        NUMBER.matcher(text).region(0, text.contains("/") ? text.indexOf('/') : text.length());
    boolean isUnclear = false;
    while (number.find()) {
      String digits = number.group().replace('\u2212', '-');
      Optional<DecimalMark> mark = markOf(digits);
      mark.ifPresent(seen::add);
      isUnclear |=
          mark.isEmpty()
              && Double.compare(
                      WrittenNumbers.read(digits, DecimalMark.POINT),
                      WrittenNumbers.read(digits, DecimalMark.COMMA))
                  != 0;
    }
    if (isUnclear && isRead && notation.decimalMark() == null) {
      hasTwoReadings = true;
      return true;
    }
    return false;
  }

  /** The one mark with which this is a number. */
  private static Optional<DecimalMark> markOf(String digits) {
    boolean byPoint = !Double.isNaN(WrittenNumbers.read(digits, DecimalMark.POINT));
    boolean byComma = !Double.isNaN(WrittenNumbers.read(digits, DecimalMark.COMMA));
    return byPoint == byComma
        ? Optional.empty()
        : Optional.of(byPoint ? DecimalMark.POINT : DecimalMark.COMMA);
  }

  /** Comes once all of the load's texts are noted, and before any gives an event. */
  public void settle(Intake intake) {
    if (intake.kept().isAfresh()) {
      settled = null;
    }
    for (DecimalMark mark : DecimalMark.values()) {
      if (!intake.kept().isAfresh() && earlier.containsKey(SEEN + mark)) {
        seen.add(mark);
      }
      if (ofCells.contains(mark)
          || (!intake.kept().isAfresh() && earlier.containsKey(SHOWN + mark))) {
        shown.add(mark);
      }
    }
    Set<DecimalMark> objecting = ofCells.isEmpty() && hasTwoReadings ? shown : ofCells;
    Set<DecimalMark> marks = Sets.union(seen.isEmpty() ? presumed : seen, objecting);
    boolean readsByComma =
        seen.contains(DecimalMark.COMMA)
            || (seen.isEmpty() && presumed.equals(Set.of(DecimalMark.COMMA)));
    boolean hadCommaOrList = !intake.kept().isAfresh() && earlier.containsKey(COMMA_OR_LIST);
    boolean commaObjects = hasCommaOrList || (hadCommaOrList && hasTwoReadings);
    hasCommaOrList |= hadCommaOrList;
    boolean isInDoubt = marks.size() > 1 || (commaObjects && !readsByComma);
    if (isInDoubt
        && (hasTwoReadings
            || (settled == null && seen.isEmpty() && earlier.containsKey(TWO_READINGS)))) {
      intake
          .declared()
          .stop(
              "some results in text have a number like 1,250 or 1.250, and the source's other numbers do not settle its decimal mark."
                  + " Say which it has with --decimal point or --decimal comma");
    }
    hasTwoReadings |= earlier.containsKey(TWO_READINGS);
    if (seen.size() == 1) {
      settled = seen.iterator().next();
    }
    if (settled != settledIn(earlier) && earlier.containsKey(TWO_READINGS)) {
      intake.kept().sendAll();
    }
  }

  void keepIn(Map<String, String> notes) {
    notes.compute(SETTLED, (_, _) -> settled == null ? null : settled.name());
    notes.compute(COMMA_OR_LIST, (_, _) -> hasCommaOrList ? "yes" : null);
    notes.compute(TWO_READINGS, (_, _) -> hasTwoReadings ? "yes" : null);
    for (DecimalMark mark : DecimalMark.values()) {
      notes.compute(SEEN + mark, (_, _) -> seen.contains(mark) ? "yes" : null);
      notes.compute(SHOWN + mark, (_, _) -> shown.contains(mark) ? "yes" : null);
    }
  }
}
