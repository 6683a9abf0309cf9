package org.halvern.formats.synthea;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.KeyIndex;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;

/** Turns a folder of Synthea's CSV files into events. */
public final class SyntheaImport {
  /**
   * A file whose rows are each one code at one time.
   *
   * @param system that of its codes, unless the file has a column for it
   */
  private record Clinical(String table, String timeColumn, String system) {}

  private static final List<Clinical> CLINICAL =
      List.of(
          new Clinical("conditions", "start", "SNOMED"),
          new Clinical("medications", "start", "RXNORM"),
          new Clinical("procedures", "start", "SNOMED"),
          new Clinical("immunizations", "date", "CVX"),
          new Clinical("allergies", "start", "SNOMED"),
          new Clinical("devices", "start", "SNOMED"),
          new Clinical("careplans", "start", "SNOMED"));
  private static final Pattern LOINC_CODE = Pattern.compile("\\d+-\\d");
  private static final Pattern SNOMED_CODE = Pattern.compile("\\d+");

  private final Path folder;
  private final Notation notation;
  private final Intake intake;
  private final KeyIndex encounterSites;

  private SyntheaImport(Path folder, Notation notation, Intake intake, KeyIndex encounterSites) {
    this.folder = folder;
    this.notation = notation;
    this.intake = intake;
    this.encounterSites = encounterSites;
  }

  public static boolean recognizes(Path folder) throws IOException {
    return Table.find(folder, "patients", Notation.DEFAULT).isPresent();
  }

  public static void read(Path folder, Notation notation, Intake intake) throws IOException {
    try (var encounterSites = new KeyIndex()) {
      new SyntheaImport(folder, notation, intake, encounterSites).readTables();
    }
  }

  private void readTables() throws IOException {
    take("patients", List.of("id", "birthdate", "gender"), this::patient);
    take("encounters", List.of("id", "start", "patient", "encounterclass"), this::encounter);
    take("observations", List.of("date", "patient", "code", "value"), this::observation);
    for (Clinical kind : CLINICAL) {
      take(kind.table, List.of("patient", "code"), row -> clinical(kind, row));
    }
  }

  private void take(String name, List<String> columns, Intake.Conversion conversion)
      throws IOException {
    Table table = Table.find(folder, name, notation).orElse(null);
    if (table != null) {
      intake.take(table, columns, conversion);
    }
  }

  private Entry patient(Row row) {
    var entry = new Entry("patients", "", row.key("id"));
    entry.add(Codes.BIRTH, row.wallTime("birthdate"));
    entry.add(Codes.sex(row.text("gender")), row.wallTime("birthdate"));
    entry.add(Codes.DEATH, row.wallTime("deathdate"));
    return entry;
  }

  private Entry encounter(Row row) throws IOException {
    String id = row.key("id");
    var entry = new Entry("encounters", id, row.key("patient"));
    int site = intake.dealer().siteOf(row.key("organization"));
    entry.placeAt(site);
    if (intake.dealer().hasChoice() && !id.isEmpty()) {
      encounterSites.put(id, site);
    }
    String kind =
        switch (Ascii.toLowerCase(row.text("encounterclass"))) {
          case "inpatient" -> Codes.ADMISSION;
          case "emergency" -> Codes.EMERGENCY;
          case "ambulatory", "outpatient", "wellness", "urgentcare" -> Codes.OUTPATIENT;
          default -> Codes.OTHER_VISIT;
        };
    entry.addVisit(kind, row.time("start"), row.time("stop"));
    entry.add(CodeSystems.code("SNOMED", row.key("code")), row.time("start"));
    return entry;
  }

  private Entry observation(Row row) {
    Entry entry = inEncounter("observations", row);
    String code = row.key("code");
    String system = "SYNTHEA"; // Its own scores, such as QALY.
    if (LOINC_CODE.matcher(code).matches()) {
      system = "LOINC";
    } else if (SNOMED_CODE.matcher(code).matches()) {
      system = "SNOMED";
    }
    boolean text = Ascii.equalsIgnoreCase(row.text("type"), "text");
    if (text) {
      entry.note(Entry.TEXT_VALUE);
    }
    double value = text ? Double.NaN : row.number("value");
    entry.add(CodeSystems.code(system, code), row.time("date"), value, row.text("units"));
    return entry;
  }

  private Entry clinical(Clinical kind, Row row) {
    // Before version 3, procedures had a DATE and no START.
    String timeColumn = row.position("date") >= 0 ? "date" : kind.timeColumn;
    row.require(List.of(timeColumn));
    Entry entry = inEncounter(kind.table, row);
    String system = row.text("system");
    if (system.isEmpty() || Ascii.equalsIgnoreCase(system, "unknown")) {
      system = kind.system;
    }
    entry.add(CodeSystems.code(system, row.key("code")), row.time(timeColumn));
    return entry;
  }

  private Entry inEncounter(String table, Row row) {
    String encounter = row.key("encounter");
    var entry = new Entry(table, encounter, row.key("patient"));
    entry.placeAt(encounterSites.get(encounter));
    return entry;
  }
}
