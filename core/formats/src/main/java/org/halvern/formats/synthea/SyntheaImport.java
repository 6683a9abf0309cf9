package org.halvern.formats.synthea;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Fact;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.SiteChooser;
import org.halvern.formats.dataset.TableFormat;
import org.halvern.formats.dataset.TableFormat.Rules;
import org.halvern.formats.dataset.TableLoad;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.dataset.TextResults;
import org.halvern.formats.dataset.VisitKind;
import org.halvern.formats.dataset.VisitMap;
import org.halvern.formats.table.Mended;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.formats.table.When;
import org.halvern.model.Bound;
import org.halvern.model.Qualifiers;

/** Turns a folder of Synthea's CSV files into events. */
public final class SyntheaImport {
  /**
   * A file whose rows are each one code.
   *
   * @param system that of its codes, unless the file has a column for it
   * @param lasts whether a row with an empty STOP goes on
   */
  private record Clinical(String table, String system, boolean lasts) {}

  private static final List<Clinical> CLINICAL =
      List.of(
          new Clinical("conditions", "SNOMED", true),
          new Clinical("medications", "RXNORM", true),
          new Clinical("procedures", "SNOMED", false),
          new Clinical("immunizations", "CVX", false),
          new Clinical("allergies", "SNOMED", true),
          new Clinical("devices", "SNOMED", true),
          new Clinical("supplies", "SNOMED", false),
          new Clinical("careplans", "SNOMED", true));

  /** Those that give events. */
  public static final List<String> TABLES =
      Stream.concat(
              Stream.of("patients", "encounters", "observations"),
              CLINICAL.stream().map(Clinical::table))
          .toList();

  private static final Pattern LOINC_CODE = Pattern.compile("\\d+-\\d");
  private static final Pattern SNOMED_CODE = Pattern.compile("\\d+");

  private final VisitMap visits;
  private final SiteChooser sites;

  private SyntheaImport(VisitMap visits, SiteChooser sites) {
    this.visits = visits;
    this.sites = sites;
  }

  public static boolean recognizes(Path folder) throws IOException {
    return Table.find(folder, "patients", Notation.DEFAULT).isPresent();
  }

  public static void read(Path folder, Notation notation, Intake intake) throws IOException {
    SiteChooser sites = intake.siteChooser();
    new TableLoad(intake, Table.findAll(folder, TABLES, notation), TABLES)
        .read(
            new SyntheaImport(intake.visitMap(), sites).format(),
            earlier -> new SyntheaImport(earlier, sites).format());
  }

  private TableFormat format() {
    List<Rules> tables = new ArrayList<>();
    tables.add(
        rules(
            "patients",
            List.of("id", "birthdate", "gender"),
            List.of("deathdate"),
            SyntheaImport::patient));
    tables.add(
        rules(
            "encounters",
            List.of("id", "start", "patient", "encounterclass"),
            List.of("stop", "organization", "code", "reasoncode"),
            this::encounter));
    tables.add(
        rules(
            "observations",
            List.of("date", "patient", "code", "value"),
            List.of("encounter", "category", "type", "units"),
            SyntheaImport::observation));
    for (Clinical kind : CLINICAL) {
      tables.add(
          rules(
              kind.table,
              List.of("patient", "code"),
              List.of("encounter", "system", "date", "start", "stop"),
              row -> clinical(kind, row)));
    }
    return new TableFormat(tables, _ -> {});
  }

  private static Rules rules(
      String name,
      List<String> required,
      List<String> optional,
      Table.Conversion<Entry> conversion) {
    List<String> columns = Stream.concat(required.stream(), optional.stream()).toList();
    return new Rules(
        name,
        required,
        columns,
        _ -> "",
        name.equals("patients"),
        !name.equals("encounters"),
        row -> bareEntry(name, row),
        conversion);
  }

  private static Entry bareEntry(String table, Row row) {
    if (table.equals("patients")) {
      return new Entry(table, "", row.patient("id"));
    }
    String encounter = row.reference(table.equals("encounters") ? "id" : "encounter");
    return new Entry(table, encounter, row.patient("patient")).inVisit(encounter);
  }

  private static Entry patient(Row row) {
    Entry entry = bareEntry("patients", row);
    entry.birth(row.when("birthdate"));
    entry.sex(Codes.sex(row.text("gender")));
    When death = row.when("deathdate");
    if (Entry.isDeath(death)) {
      entry.death(death).unlessPlaceholder();
    }
    return entry;
  }

  private Entry encounter(Row row) {
    Entry entry = bareEntry("encounters", row);
    entry.placeAt(sites.siteOf(row.place("organization")));
    String written = row.text("encounterclass");
    Set<VisitKind> usual =
        switch (Ascii.toLowerCase(written)) {
          case "inpatient" -> Set.of(VisitKind.INPATIENT);
          case "emergency" -> Set.of(VisitKind.EMERGENCY);
          case "ambulatory", "outpatient", "wellness", "urgentcare" -> Set.of(VisitKind.OUTPATIENT);
          case "home", "hospice", "snf", "virtual" -> Set.of(VisitKind.OTHER);
          default -> Set.of();
        };
    List<String> names = List.of(CodeSystems.code("SNOMED", row.key("code")), written);
    Fact visit = visits.add(entry, names, written, usual, row.when("start"), row.when("stop"));
    visit.formerKind(VisitMap.codeOf(usual));
    addCode(visit, "", "SNOMED", row.key("code"));
    String reason = row.key("reasoncode");
    if (!reason.isEmpty()) {
      visit.code(
          Mended.in04(Qualifiers.REASON + CodeSystems.code("SNOMED", reason), () -> ""), "", "");
    }
    openIfUnstopped(row, visit);
    visit.tag(Tags.TYPE, written).tag(Tags.CARE_SITE, row.reference("organization"));
    return entry;
  }

  private static Entry observation(Row row) {
    Entry entry = bareEntry("observations", row);
    String code = row.key("code");
    String system = "SYNTHEA"; // Its own scores, such as QALY.
    if (LOINC_CODE.matcher(code).matches()) {
      system = "LOINC";
    } else if (SNOMED_CODE.matcher(code).matches()) {
      system = "SNOMED";
    }
    When time = row.when("date");
    Fact result = entry.add(time).tag(Tags.TYPE, row.text("category"));
    addCode(result, "", system, code);
    if (Ascii.equalsIgnoreCase(row.text("type"), "text")) {
      TextResults.add(row.text("value"), row.decimalMarkOf("value"), row.text("units"), result);
      result.formerly(time == null ? null : time.time(), Double.NaN, "");
    } else {
      result.value(row.number("value"), Bound.EXACT, row.text("units"));
    }
    return entry;
  }

  private static Entry clinical(Clinical kind, Row row) {
    // Before version 3, procedures had a DATE and no START.
    String timeColumn = row.position("date") >= 0 ? "date" : "start";
    row.require(List.of(timeColumn));
    Entry entry = bareEntry(kind.table, row);
    String system = row.text("system");
    if (system.isEmpty() || Ascii.equalsIgnoreCase(system, "unknown")) {
      system = kind.system;
    }
    Fact fact = entry.add(row.when(timeColumn)).until(row.when("stop"));
    String code = row.key("code");
    if (kind.table.equals("procedures")) {
      addProcedure(fact, system, code);
    } else {
      addCode(fact, kind.table.equals("allergies") ? Qualifiers.ALLERGY : "", system, code);
    }
    if (kind.lasts) {
      openIfUnstopped(row, fact);
    }
    return entry;
  }

  private static void addCode(Fact fact, String qualifier, String system, String code) {
    if (!code.isEmpty()) {
      fact.code(
          qualifier + CodeSystems.code(system, code), "", CodeSystems.formerCode(system, code));
    }
  }

  private static void addProcedure(Fact fact, String system, String code) {
    fact.code(
        Mended.in05(CodeSystems.procedureCode(system, code), () -> CodeSystems.code(system, code)),
        "",
        CodeSystems.formerCode(system, code));
  }

  private static void openIfUnstopped(Row row, Fact fact) {
    if (row.position("stop") >= 0 && row.when("stop") == null) {
      fact.open();
    }
  }
}
