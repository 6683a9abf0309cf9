package org.halvern.cli.cases;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.halvern.model.Event;

/** Admissions apart from their discharges, and rows with no time. All are of one table. */
final class MedsRecords extends InventedRecords {
  /** Its rows differ only in their times. */
  private static final String CHARTED = "SPO2";

  MedsRecords(Random random) {
    super(random);
  }

  @Override
  List<Kind> kinds() {
    return List.of(
        new Kind("MEDS_BIRTH", PATIENTS, false),
        new Kind("MEDS_DEATH", PATIENTS, false),
        new Kind("GENDER//F", PATIENTS, false),
        new Kind("HOSPITAL_ADMISSION//EW", VISITS, false),
        new Kind("HOSPITAL_DISCHARGE//HOME", VISITS, false),
        new Kind("ICU_ADMISSION//MICU", VISITS, false),
        new Kind("ED_REGISTRATION", VISITS, false),
        new Kind(CHARTED, 60, false),
        new Kind(CHARTED, 60, false),
        new Kind("LOINC/3-3", 60, false),
        new Kind("LAB//50912//mg/dL", 60, false));
  }

  @Override
  List<String> tablesApart() {
    return List.of();
  }

  /** The subject, time, code, value and visit, in SQL. */
  @Override
  String invent(String code, int key) {
    if (code.equals(CHARTED)) {
      return "(1,'%s:00','%s',88,NULL)".formatted(awkwardMoment(), code);
    }
    String time =
        switch (code) {
          case "MEDS_BIRTH" -> any("'1950-05-05'", "'2024-03-01'");
          case "GENDER//F" -> "NULL";
          default -> oneIn(12) && code.matches("MEDS_DEATH|L.*") ? "NULL" : "'" + moment() + ":00'";
        };
    Object visit =
        code.matches("MEDS.*|GENDER.*") || oneIn(4)
            ? "NULL"
            : code.startsWith("HOSPITAL") ? key : visitOf(key);
    return "(%d,%s,'%s',%s,%s)"
        .formatted(1 + key % PATIENTS, time, code, code.startsWith("L") ? key : "NULL", visit);
  }

  /** A date alone, its 00:00 UTC, the hour that America's clocks skip, or the hour after that. */
  private LocalDateTime awkwardMoment() {
    LocalDateTime midnight = LocalDate.of(2024, 3, 10).atStartOfDay();
    LocalDateTime inUtc = LocalDateTime.ofInstant(midnight.toInstant(ZoneOffset.UTC), zone);
    return any(midnight, inUtc, midnight.withHour(2), midnight.withHour(3));
  }

  @Override
  List<String> faultsOf(List<Event> stored) {
    long rows = live().filter(row -> row.table().equals(CHARTED)).count();
    long events = stored.stream().filter(event -> event.code().equals(CHARTED)).count();
    return rows == events ? List.of() : List.of(rows + " charted rows gave " + events + " events");
  }

  @Override
  void write(Path folder, List<String> tables, List<Row> some, boolean isDelta) throws IOException {
    try (var database = DriverManager.getConnection("jdbc:duckdb:");
        var statement = database.createStatement()) {
      statement.execute(
          """
          COPY (SELECT s::BIGINT AS subject_id, t::TIMESTAMP AS time, code,
                       n::FLOAT AS numeric_value, v::BIGINT AS hadm_id
                FROM (VALUES %s) AS given(s, t, code, n, v)) TO '%s'"""
              .formatted(
                  some.stream().map(Row::text).collect(Collectors.joining(",")),
                  folder.resolve("0.parquet")));
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }
}
