package org.halvern.cli.cases;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;

/** Overlapping visits, intensive care, rows that their visits date, and changing providers. */
final class OmopRecords extends InventedRecords {
  private static final String CONCEPTS =
      """
      concept_id,vocabulary_id,concept_code
      1,SNOMED,1
      2,SNOMED,2
      3,LOINC,3-3
      4,LOINC,4-4
      7,NUCC,CARD
      8,NUCC,ONC
      """;

  OmopRecords(Random random) {
    super(random);
  }

  @Override
  List<Kind> kinds() {
    return List.of(
        new Kind("person", PATIENTS, true),
        new Kind("death", PATIENTS, true),
        new Kind("provider", 3, true),
        new Kind("observation_period", PATIENTS, false),
        new Kind("visit_occurrence", VISITS, false),
        new Kind("visit_occurrence", VISITS, false),
        new Kind("visit_detail", 30, false),
        new Kind("condition_occurrence", 60, false),
        new Kind("measurement", 60, false),
        new Kind("measurement", 60, false));
  }

  @Override
  List<String> tablesApart() {
    return tables().stream().filter(table -> !isShared(table)).toList();
  }

  @Override
  boolean isShared(String table) {
    return table.equals("provider");
  }

  private static String headerOf(String table) {
    String span = "#_concept_id,#_start_date,#_start_datetime,#_end_date,#_end_datetime";
    return switch (table) {
      case "person" -> "person_id,gender_concept_id,year_of_birth,month_of_birth,day_of_birth";
      case "death" -> "person_id,death_date,death_datetime";
      case "provider" -> "provider_id,specialty_concept_id";
      case "observation_period" ->
          "#_id,person_id,#_start_date,#_end_date".replace("#", "observation_period");
      case "visit_occurrence" ->
          "visit_occurrence_id,person_id," + span.replace("#", "visit") + ",care_site_id";
      case "visit_detail" ->
          "visit_detail_id,person_id," + span.replace("#", table) + ",visit_occurrence_id";
      case "condition_occurrence" ->
          "#_occurrence_id,person_id,#_concept_id,#_start_date,visit_occurrence_id,provider_id"
              .replace("#", "condition");
      default ->
          "#_id,person_id,#_concept_id,#_date,#_datetime,value_as_number,visit_occurrence_id"
              .replace("#", table);
    };
  }

  @Override
  String invent(String table, int key) {
    String patient = "p" + key % PATIENTS;
    String row = key + "," + patient + ",";
    LocalDateTime start = moment();
    String span = cells(start) + "," + (oneIn(6) ? "," : cells(momentAfter(start)));
    return switch (table) {
      case "person" -> patient + "," + any(8507, 8532) + any(",1950,,", ",2024,3,1", ",,,");
      case "death" -> patient + "," + any(",", "2024-03,", cells(start), cells(start));
      case "provider" -> key + "," + any(7, 8);
      case "observation_period" -> row + "2024-03-01," + start.toLocalDate();
      case "visit_occurrence" ->
          "%s%d,%s,%s"
              .formatted(
                  row,
                  any(9201, 9201, 9201, 262, 32037, 9203, 9202),
                  oneIn(12) ? ",,," : span,
                  any("", "1", "2", "3"));
      case "visit_detail" -> row + any(32037, 32037, 9201) + "," + span + "," + visitOf(key);
      case "condition_occurrence" ->
          "%s%d,%s,%d,%s"
              .formatted(
                  row,
                  any(1, 2),
                  any("", "2024-03", "1900-01-01", start.toLocalDate(), start.toLocalDate()),
                  visitOf(key),
                  any("", "0", "1", "2"));
      default ->
          "%s%d,%s,%d,%s"
              .formatted(row, any(3, 4), cells(start), random.nextInt(99), any("", visitOf(key)));
    };
  }

  private static String cells(LocalDateTime moment) {
    return moment.toLocalDate() + "," + (moment.getHour() == 0 ? "" : moment);
  }

  @Override
  void write(Path folder, List<String> tables, List<Row> some, boolean isDelta) throws IOException {
    Files.writeString(folder.resolve("concept.csv"), CONCEPTS);
    for (String table : tables) {
      writeCsv(folder, table, headerOf(table), some);
    }
  }
}
