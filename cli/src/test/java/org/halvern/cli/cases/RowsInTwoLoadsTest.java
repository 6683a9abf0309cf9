package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A row and another that changes what it gives come in two loads, in either order. The two give
 * what one load of both gives. Each order has a source and a patient of its own.
 */
final class RowsInTwoLoadsTest {

  private static final String PERSON = "person_id,gender_concept_id,year_of_birth";

  private static Hospitals sites;
  private static int patient;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterAll
  static void stop() {
    sites.close();
  }

  @FunctionalInterface
  private interface Format {
    Path of(String... rows) throws IOException, SQLException;
  }

  /** A row is a table, a key, a concept, a start and an end, all in one visit. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          condition_occurrence,1,7,,                   | visit_occurrence,1,9201,2024-01-02,2024-01-09
          condition_occurrence,1,7,2024-01,            | visit_occurrence,1,9201,2024-01-02,2024-01-09
          condition_occurrence,1,7,2024-01-02,         | visit_occurrence,1,9201,,
          condition_occurrence,1,7,1900-01-01,         | person
          visit_detail,1,32037,2024-01-03,2024-01-05   | visit_occurrence,1,32037,2024-01-02,2024-01-09
          visit_detail,1,32037,2024-01-03,2024-01-05   | visit_detail,2,32037,2024-01-02,2024-01-09
          """)
  void ofOmop(String one, String other) throws IOException, SQLException {
    joinInEitherOrder(RowsInTwoLoadsTest::omop, one, other);
  }

  /** A row is a time, a code and a visit. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2024-01-30 10:00:00,HOSPITAL_ADMISSION//EW,7 | 2024-02-03 10:00:00,HOSPITAL_DISCHARGE//HOME,7
          2024-01-30 10:00:00,HOSPITAL_ADMISSION//EW,  | 2024-02-03 10:00:00,HOSPITAL_DISCHARGE//HOME,
          ,GENDER//F,                                  | 1950-01-01 00:00:00,MEDS_BIRTH,
          ,GENDER//F,                                  | 2024-02-20 09:00:00,LOINC/1742-6,
          """)
  void ofMeds(String one, String other) throws IOException, SQLException {
    joinInEitherOrder(RowsInTwoLoadsTest::meds, one, other);
  }

  private static void joinInEitherOrder(Format format, String one, String other)
      throws IOException, SQLException {
    for (String where : List.of("--site=a", "--deal")) {
      for (List<String> rows : List.of(List.of(one, other), List.of(other, one))) {
        patient++;
        load(where, format.of(rows.getFirst())).succeeded();
        load(where, format.of(rows.getLast()), "--add").succeeded();
        assertThatOneLoadGivesTheSame(where, format.of(one, other));
      }
    }
  }

  /** A whole extract sweeps what it lacks, and adds what the source lacks. */
  private static void assertThatOneLoadGivesTheSame(String where, Path whole) {
    List<Event> before = sites.events();
    load(where, whole, "--replace").succeeded();
    assertThat(before).containsExactlyInAnyOrderElementsOf(sites.events());
  }

  @Test
  void aDischargeOfAnotherStayStopsNothing() throws IOException, SQLException {
    patient++;
    load("--site=a", meds("2024-01-03 10:00:00,HOSPITAL_DISCHARGE//HOME,6")).succeeded();
    load(
            "--site=a",
            meds(
                "2024-01-30 10:00:00,HOSPITAL_ADMISSION//EW,7",
                "2024-02-03 10:00:00,HOSPITAL_DISCHARGE//HOME,7"),
            "--add")
        .succeeded();
    load("--site=a", meds("2024-03-03 10:00:00,HOSPITAL_DISCHARGE//HOME,8"), "--add").succeeded();
  }

  @Test
  void anotherBirthSexOrDeathStopsAMedsDelta() throws IOException, SQLException {
    patient++;
    load("--site=a", meds(",GENDER//F,", "1941-04-09,MEDS_BIRTH,")).succeeded();
    load("--site=a", meds(",GENDER//F,", "2024-01-20,MEDS_DEATH,"), "--add").succeeded();
    for (String row : List.of(",GENDER//M,", "1991-04-09,MEDS_BIRTH,", "2024-11-20,MEDS_DEATH,")) {
      assertThat(load("--site=a", meds(row), "--add").expect(2).err()).contains("another birth");
    }
  }

  @Test
  void aDeltaWithBothRowsNeedsNoReplace() throws IOException {
    patient++;
    String undated = "condition_occurrence,1,7,,";
    load("--site=a", omop(undated)).succeeded();
    load("--site=a", omop(undated, "visit_occurrence,1,9201,2024-01-02,2024-01-09"), "--add")
        .succeeded();
    assertThat(sites.with("SNOMED:7")).contains("p" + patient + " 2024-01-02");
  }

  @Test
  void aTableAloneNeitherDoublesNorLosesATransfer() throws IOException {
    patient++;
    String bed = "visit_detail,1,32037,2024-01-03,2024-01-05";
    String visit = "visit_occurrence,1,32037,2024-01-02,2024-01-09";
    load("--site=a", omop(visit, bed)).succeeded();
    load("--site=a", omop(bed), "--replace").succeeded();
    assertThatOneLoadGivesTheSame("--site=a", omop(visit, bed));
    String ward = visit.replace("32037", "9201");
    load("--site=a", omop(ward), "--replace").succeeded();
    assertThatOneLoadGivesTheSame("--site=a", omop(ward, bed));
    load("--site=a", omop(visit.replace("01-09", "01-10")), "--replace").succeeded();
    load("--site=a", omop("visit_detail,2,32037,2024-01-20,2024-01-22"), "--add").succeeded();
    assertThat(sites.with("ADT:icu_transfer"))
        .filteredOn(event -> event.startsWith("p" + patient + " "))
        .hasSize(2);
  }

  @Test
  void aTimeInIntensiveCareLastsAsLongAsItsLastRow() throws IOException {
    patient++;
    String[] rows = {
      "visit_detail,1,32037,2024-01-02,2024-01-05", "visit_detail,2,32037,2024-01-03,2024-01-10"
    };
    load("--site=a", omop(rows)).succeeded();
    Path within = omop("visit_detail,3,32037,2024-01-07,2024-01-08");
    load("--site=a", within, "--add").succeeded();
    assertThat(sites.only("p" + patient, "ADT:icu_transfer").time())
        .isEqualTo(Hospitals.time("2024-01-02"));
    load("--site=a", omop(rows[0]), "--add").succeeded();
    load("--site=a", omop("visit_detail,4,32037,2024-01-11,2024-01-12"), "--add").succeeded();
  }

  @Test
  void norBringsBackOneThatWasRetracted() throws IOException {
    String id = "p" + ++patient;
    String bed = "visit_detail,1,32037,2024-01-03,2024-01-05";
    Path whole = omop("visit_occurrence,1,32037,2024-01-02,2024-01-09", bed);
    load("--site=a", whole).succeeded();
    sites.write("a", Hospitals.retraction(sites.only(id, "ADT:icu_transfer")));
    load("--site=a", omop(bed), "--replace").succeeded();
    load("--site=a", whole).succeeded();
    assertThat(sites.with("ADT:icu_transfer")).noneMatch(event -> event.startsWith(id + " "));
  }

  @Test
  void aMonthMovesWithTheVisitThatDatedIt() throws IOException {
    String id = "p" + ++patient;
    String more = ",'encounter':{'reference':'Encounter/v'},'onsetDateTime':'2024-01',";
    String month = Fhir.resource("Condition", "c", 1, Fhir.subject(id) + more + Fhir.loinc("7-7"));
    load("--site=a", fhir(Fhir.stay("v", 1, id, "2024-01-02", "2024-01-09"), month)).succeeded();
    load("--site=a", fhir(Fhir.stay("v", 2, id, "2024-01-02", "2024-01-10"))).succeeded();
    load("--site=a", fhir(Fhir.stay("v", 3, id, "2024-01-05", "2024-01-10"))).succeeded();
    assertThat(sites.with("LOINC:7-7")).containsExactly(id + " 2024-01-05");
    load("--site=a", fhir(Fhir.deletion("Encounter/v"))).succeeded();
    assertThat(sites.with("LOINC:7-7")).containsExactly(id + " 2024-01-01");
  }

  @Test
  void aFhirResourceWaitsOnlyWhileItsVersionDoes() throws IOException {
    String id = "p" + ++patient;
    String visit = Fhir.stay("v", 1, id, "2024-01-02", "2024-01-09");
    String undated =
        Fhir.subject(id) + ",'encounter':{'reference':'Encounter/v'}," + Fhir.loinc("1-1");
    String dated = Fhir.resource("Condition", "d", 2, undated + ",'onsetDateTime':'2024-01-03'");
    String[] conditions = {
      Fhir.resource("Condition", "c", 1, undated), Fhir.resource("Condition", "d", 1, undated)
    };
    load("--site=a", fhir(conditions)).succeeded();
    load("--site=a", fhir(dated)).succeeded();
    load("--site=a", fhir(visit)).succeeded();
    assertThat(sites.with("LOINC:1-1")).containsExactly(id + " 2024-01-02", id + " 2024-01-03");
  }

  /** The delta's only change takes back a date alone that lay a second from another. */
  @Test
  void aDateAloneStaysAfterARetractedEventThatTheLoadHas() throws IOException {
    String id = "p" + ++patient;
    String evening = Fhir.observation("e", 1, id, "2024-01-01T22:00:00-05:00", Fhir.loinc("2-2"));
    String next = Fhir.observation("n", 1, id, "2024-01-02", Fhir.loinc("3-3"));
    String gone = Fhir.observation("g", 1, id, "2024-01-02", Fhir.loinc("4-4"));
    load("--site=a", fhir(evening, next, gone)).succeeded();
    Event placed = sites.only(id, "LOINC:3-3");
    sites.write("a", Hospitals.retraction(sites.only(id, "LOINC:2-2")));
    load("--site=a", fhir(evening, next, Fhir.deletion("Observation/g"))).succeeded();
    assertThat(sites.only(id, "LOINC:3-3").time())
        .isEqualTo(placed.time())
        .isGreaterThan(placed.localDate());
  }

  /**
   * @param date of the stored dates alone, which follow the delta's events only on the second
   */
  @ParameterizedTest
  @CsvSource({"2024-01-02,true", "2024-01-05,false"})
  void theRepeatOfADealtDeltaMovesDatesForWhatOthersHaveSaved(String date, boolean move)
      throws IOException {
    String prefix = "r" + ++patient + "-";
    String[] evenings = results("e", prefix, "2024-01-01T22:00:00-05:00");
    String[] dates = results("n", prefix, date);
    load("--deal", fhir(dates)).succeeded();
    try (var between = new Middleman()) {
      between.halveDeal();
      assertThat(load("--deal", fhir(evenings)).err()).contains("Not acknowledged by");
    }
    load("--deal", fhir(evenings)).succeeded();

    assertThat(sites.events())
        .filteredOn(event -> event.patient().startsWith(prefix) && event.details().dateAlone())
        .hasSize(16)
        .as("the dates alone after the repeat")
        .allMatch(event -> (event.time() > event.localDate()) == move);
  }

  private static String[] results(String id, String prefix, String time) {
    return IntStream.range(0, 16)
        .mapToObj(i -> Fhir.observation(id + i, 1, prefix + i, time, Fhir.loinc("5-5")))
        .toArray(String[]::new);
  }

  private static Run load(String where, Path data, String... options) {
    return sites.run(
        Stream.concat(Stream.of("load", where, data, "--source", "s" + patient), Stream.of(options))
            .toArray());
  }

  private static Path fhir(String... resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(List.of(resources)));
  }

  private static Path omop(String... rows) throws IOException {
    Path data = sites.folder("concept.csv", "concept_id,vocabulary_id,concept_code\n7,SNOMED,7\n");
    for (String row : rows) {
      String table = row.split(",", -1)[0];
      Path file = data.resolve(table + ".csv");
      List<String> lines = new ArrayList<>();
      lines.addAll(Files.exists(file) ? Files.readAllLines(file) : List.of(headerOf(table)));
      String visit = table.equals("visit_occurrence") ? "" : ",1";
      lines.add(
          "p"
              + patient
              + (table.equals("person") ? ",8507,1950" : row.substring(table.length()) + visit));
      Files.write(file, lines);
    }
    return data;
  }

  private static String headerOf(String table) {
    String columns =
        "person_id,%s_id,#_concept_id,#_start_date,#_end_date"
            .formatted(table)
            .replace("#", table.replace("_occurrence", ""));
    return switch (table) {
      case "person" -> PERSON;
      case "visit_occurrence" -> columns;
      default -> columns + ",visit_occurrence_id";
    };
  }

  private static Path meds(String... rows) throws IOException, SQLException {
    Path data = sites.folder();
    String values =
        Stream.of(rows)
            .map(row -> "('" + row.replace(",", "','") + "')")
            .collect(Collectors.joining(","))
            .replace("''", "NULL");
    try (var database = DriverManager.getConnection("jdbc:duckdb:");
        var statement = database.createStatement()) {
      statement.execute(
          """
          COPY (SELECT %d::BIGINT AS subject_id, t::TIMESTAMP AS time, code, v::BIGINT AS hadm_id
                FROM (VALUES %s) AS given(t, code, v)) TO '%s'"""
              .formatted(patient, values, data.resolve("0.parquet")));
    }
    return data;
  }
}
