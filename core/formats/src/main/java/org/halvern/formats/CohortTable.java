package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import org.halvern.formats.table.CellText;
import org.halvern.model.Period;
import org.halvern.model.Refusal;
import org.halvern.model.Times;

/** A layout of a cohort as CSV, with one row for each member or, if it has exits, each period. */
public sealed interface CohortTable {
  /** The two entries of an exported cohort's zip file. */
  String TABLE_ENTRY = "cohort.csv";

  String RECORD_ENTRY = "cohort.json";

  /** The name by which it is asked for. */
  String format();

  List<String> header(boolean hasExits);

  List<String> row(String patient, long indexTime, long indexDate);

  List<String> row(String patient, Period period);

  /** Refuses a member whom this layout cannot hold. */
  default void check(String patient) {}

  /** Any pseudonym, with the index instant and its local date. */
  record Plain() implements CohortTable {
    @Override
    public String format() {
      return "csv";
    }

    @Override
    public List<String> header(boolean hasExits) {
      return hasExits
          ? List.of("patient", "start_date", "end_date", "start_time", "end_time")
          : List.of("patient", "index_date", "index_time");
    }

    @Override
    public List<String> row(String patient, long indexTime, long indexDate) {
      return List.of(
          escapeFormula(patient), EventTimes.formatDate(indexDate), EventTimes.format(indexTime));
    }

    @Override
    public List<String> row(String patient, Period period) {
      return List.of(
          escapeFormula(patient),
          EventTimes.formatDate(period.startDate()),
          period.isOpen() ? "" : EventTimes.formatDate(period.endDate()),
          EventTimes.format(period.start()),
          period.isOpen() ? "" : EventTimes.format(period.end()));
    }

    /** A leading space stops the formula. Pseudonyms are trimmed, so no other has that name. */
    private static String escapeFormula(String patient) {
      return CellText.startsFormula(patient) ? " " + patient : patient;
    }
  }

  /**
   * OMOP's {@code cohort} table. With no exits a row ends on its index date, and an open one in
   * 9999.
   */
  record Omop(int cohortId) implements CohortTable {
    @Override
    public String format() {
      return "omop";
    }

    @Override
    public List<String> header(boolean hasExits) {
      return List.of("cohort_definition_id", "subject_id", "cohort_start_date", "cohort_end_date");
    }

    @Override
    public List<String> row(String patient, long indexTime, long indexDate) {
      return row(patient, new Period(indexTime, indexDate, indexTime, indexDate));
    }

    @Override
    public List<String> row(String patient, Period period) {
      check(patient);
      return List.of(
          Integer.toString(cohortId),
          patient,
          EventTimes.formatDate(period.startDate()),
          EventTimes.formatDate(period.isOpen() ? Times.LATEST : period.endDate()));
    }

    /** "007" is refused too: a database would take it for patient 7, who is someone else. */
    @Override
    public void check(String patient) {
      try {
        if (Long.toString(Long.parseLong(patient)).equals(patient)) {
          return;
        }
      } catch (NumberFormatException _) {
        // Refused below.
      }
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("OMOP's subject_id is a plain 64-bit integer, and the member \"%s\" is not named by"
                  + " one; export this cohort in the format csv")
              .formatted(patient));
    }
  }

  /** Some lines of a table, in UTF-8. */
  static byte[] csv(List<List<String>> rows) throws IOException {
    // Where the list separator is a semicolon or a tab, a bare one would start a new cell.
    QuoteStrategy otherSeparators =
        new QuoteStrategy() {
          @Override
          public boolean quoteValue(int line, int field, String value) {
            return value.indexOf(';') >= 0 || value.indexOf('\t') >= 0;
          }
        };
    var text = new StringWriter();
    try (CsvWriter csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(otherSeparators)
            .build(text)) {
      rows.forEach(csv::writeRecord);
    }
    return text.toString().getBytes(UTF_8);
  }
}
