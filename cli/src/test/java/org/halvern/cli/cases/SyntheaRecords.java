package org.halvern.cli.cases;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Overlapping encounters, and tables whose rows have no key. */
final class SyntheaRecords extends InventedRecords {
  SyntheaRecords(Random random) {
    super(random);
  }

  @Override
  List<Kind> kinds() {
    return List.of(
        new Kind("patients", PATIENTS, true),
        new Kind("encounters", VISITS, false),
        new Kind("conditions", 60, false),
        new Kind("observations", 60, false));
  }

  @Override
  List<String> tablesApart() {
    return List.of();
  }

  /** Rows have only their encounter for a key, so a late one may be a changed one. */
  @Override
  List<String> ambiguities() {
    return List.of("key");
  }

  @Override
  String invent(String table, int key) {
    String patient = "p" + key % PATIENTS;
    LocalDateTime start = moment();
    String span = inIso(start) + "," + (oneIn(6) ? "" : inIso(momentAfter(start)));
    String inVisit = patient + ",v" + visitOf(key);
    return switch (table) {
      case "patients" ->
          String.join(
              ",", patient, any("1950-05-05", "2024-03-01"), any("", "2024-03-08"), any("F", "M"));
      case "encounters" ->
          String.join(
              ",", "v" + key, patient, span, any("inpatient", "inpatient", "emergency"), "o" + key);
      case "conditions" -> String.join(",", inVisit, any("1", "2"), oneIn(4) ? "," : span);
      default -> String.join(",", inVisit, any("3-3", "4-4"), inIso(start), "" + key);
    };
  }

  /** The folder is known by its table of patients. */
  @Override
  void write(Path folder, List<String> tables, List<Row> some, boolean isDelta) throws IOException {
    for (String table : Stream.concat(Stream.of("patients"), tables.stream()).toList()) {
      String header =
          switch (table) {
            case "patients" -> "Id,BIRTHDATE,DEATHDATE,GENDER";
            case "encounters" -> "Id,PATIENT,START,STOP,ENCOUNTERCLASS,ORGANIZATION";
            case "conditions" -> "PATIENT,ENCOUNTER,CODE,START,STOP";
            default -> "PATIENT,ENCOUNTER,CODE,DATE,VALUE";
          };
      writeCsv(folder, table, header, some);
    }
  }
}
