package org.halvern.formats.omop;

import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.KeyIndex;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.model.Refusal;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/** Turns the tables of an OMOP CDM 5.3 or 5.4 folder into events. */
public final class OmopImport {
  private static final long MALE = 8507;
  private static final long FEMALE = 8532;
  private static final long OTHER_SEX = 8521;

  /** The operators below, at most, at least and above. */
  private static final Set<Long> BOUNDS = Set.of(4171756L, 4171754L, 4171755L, 4172704L);

  /** A table whose rows are each one concept at one time, and its columns. */
  private record Clinical(
      String table, String concept, String sourceConcept, String sourceValue, When when) {
    Clinical(String table, String domain, String timePrefix) {
      this(
          table,
          domain + "_concept_id",
          domain + "_source_concept_id",
          domain + "_source_value",
          new When(timePrefix));
    }
  }

  /** A required date and the optional datetime beside it. */
  private record When(String date, String datetime) {
    When(String prefix) {
      this(prefix + "_date", prefix + "_datetime");
    }

    /**
     * Midnight is how the CDM writes an unknown time of day, so no zone moves it to another date.
     */
    @Nullable Long of(Row row) {
      Long wall = row.wallTime(datetime);
      if (wall == null) {
        return row.wallTime(date);
      }
      return wall == Times.startOfDay(wall) ? wall : row.time(datetime);
    }
  }

  private static final List<Clinical> CLINICAL =
      List.of(
          new Clinical("condition_occurrence", "condition", "condition_start"),
          new Clinical("drug_exposure", "drug", "drug_exposure_start"),
          new Clinical("drug_era", "drug", "drug_era_start"),
          new Clinical("procedure_occurrence", "procedure", "procedure"),
          new Clinical("device_exposure", "device", "device_exposure_start"),
          new Clinical("measurement", "measurement", "measurement"),
          new Clinical("observation", "observation", "observation"),
          new Clinical("specimen", "specimen", "specimen"));
  private static final When VISIT_START = new When("visit_start");
  private static final When VISIT_END = new When("visit_end");
  private static final When DETAIL_START = new When("visit_detail_start");
  private static final When DEATH = new When("death");

  private interface Filler {
    void fill(Row row, Entry entry) throws IOException;
  }

  private final Path folder;
  private final Notation notation;
  private final Intake intake;
  private final Concepts concepts = new Concepts();
  private final KeyIndex persons;
  private final KeyIndex visitSites;
  private boolean personsAreKnown;

  private OmopImport(
      Path folder, Notation notation, Intake intake, KeyIndex persons, KeyIndex visitSites) {
    this.folder = folder;
    this.notation = notation;
    this.intake = intake;
    this.persons = persons;
    this.visitSites = visitSites;
  }

  public static boolean recognizes(Path folder) throws IOException {
    Stream<String> others = Stream.of("person", "visit_occurrence", "observation_period", "death");
    for (String name : Stream.concat(others, CLINICAL.stream().map(Clinical::table)).toList()) {
      if (Table.find(folder, name, Notation.DEFAULT).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reads a folder.
   *
   * @param conceptFolder has a {@code concept} table that adds to the folder's own
   */
  public static void read(
      Path folder, @Nullable Path conceptFolder, Notation notation, Intake intake)
      throws IOException {
    try (var persons = new KeyIndex();
        var visitSites = new KeyIndex()) {
      var importer = new OmopImport(folder, notation, intake, persons, visitSites);
      if (conceptFolder != null) {
        importer.readConcepts(conceptFolder, /* required= */ true);
      }
      importer.readConcepts(folder, /* required= */ conceptFolder == null);
      importer.readTables();
    }
  }

  private void readConcepts(Path from, boolean required) throws IOException {
    Table table = Table.find(from, "concept", notation).orElse(null);
    if (table != null) {
      concepts.read(table);
      intake.consulted(table.path());
    } else if (required) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          from
              + " has no concept table, which gives events their codes; name a folder that has one with --concepts");
    }
  }

  /** Persons and visits come first, because other rows refer to them. */
  private void readTables() throws IOException {
    personsAreKnown = take("person", this::person, "gender_concept_id", "year_of_birth");
    take(
        "observation_period",
        OmopImport::observationPeriod,
        "observation_period_start_date",
        "observation_period_end_date");
    take("death", (row, entry) -> entry.add(Codes.DEATH, DEATH.of(row)), DEATH.date);
    take("visit_occurrence", this::visit, "visit_concept_id", VISIT_START.date);
    take("visit_detail", this::visitDetail, "visit_detail_concept_id", DETAIL_START.date);
    for (Clinical kind : CLINICAL) {
      take(kind.table, (row, entry) -> clinical(kind, row, entry), kind.concept, kind.when.date);
    }
  }

  /** Returns whether the folder has the table. */
  private boolean take(String name, Filler filler, String... columns) throws IOException {
    Table table = Table.find(folder, name, notation).orElse(null);
    if (table == null) {
      return false;
    }
    String idColumn = name + "_id";
    intake.take(
        table,
        Stream.concat(Stream.of("person_id"), Stream.of(columns)).toList(),
        row -> {
          String person = row.key("person_id");
          var entry = new Entry(name, row.key(idColumn), person);
          if (personsAreKnown && persons.get(person) == KeyIndex.ABSENT) {
            entry.skip("its person_id is not in the person table");
          }
          entry.placeAt(careSite(row));
          if (intake.dealer().hasChoice()) {
            entry.placeAt(visitSites.get(row.key("visit_occurrence_id")));
          }
          filler.fill(row, entry);
          return entry;
        });
    return true;
  }

  private int careSite(Row row) {
    String id = row.key("care_site_id");
    return intake.dealer().siteOf(id.equals("0") ? "" : id);
  }

  private void person(Row row, Entry entry) throws IOException {
    persons.put(row.key("person_id"), 0);
    Long birth = birth(row, entry);
    entry.add(Codes.BIRTH, birth);
    long sex = row.whole("gender_concept_id");
    if (sex == MALE || sex == FEMALE) {
      entry.add(sex == MALE ? Codes.MALE : Codes.FEMALE, birth);
    } else {
      entry.add(sex == OTHER_SEX ? Codes.OTHER_SEX : Codes.UNKNOWN_SEX, birth);
    }
  }

  /** A date alone, as in the other formats, so that no zone changes an age. */
  private static @Nullable Long birth(Row row, Entry entry) {
    long year = row.whole("year_of_birth");
    long month = row.whole("month_of_birth");
    long day = row.whole("day_of_birth");
    if (year == 0 || month == 0 || day == 0) {
      Long datetime = row.wallTime("birth_datetime");
      if (datetime != null) {
        return Times.startOfDay(datetime);
      } else if (year == 0) {
        return null;
      }
      entry.note(Entry.PARTIAL_BIRTH);
    }
    try {
      LocalDate date =
          LocalDate.of(
              Math.toIntExact(year),
              Math.toIntExact(Math.max(1, month)),
              Math.toIntExact(Math.max(1, day)));
      return date.toEpochDay() * Times.SECONDS_PER_DAY;
    } catch (DateTimeException | ArithmeticException e) {
      throw row.bad("year_of_birth", "the year, month and day of birth are no date");
    }
  }

  /** A period includes its last day, so it ends in that day's last second. */
  private static void observationPeriod(Row row, Entry entry) {
    entry.add(Codes.OBSERVATION_START, row.wallTime("observation_period_start_date"));
    Long lastDay = row.wallTime("observation_period_end_date");
    if (lastDay == null) {
      entry.note("the period has no end");
    } else {
      entry.add(Codes.OBSERVATION_END, Times.startOfDay(lastDay) + Times.SECONDS_PER_DAY - 1);
    }
  }

  private void visit(Row row, Entry entry) throws IOException {
    String id = row.key("visit_occurrence_id");
    if (intake.dealer().hasChoice() && !id.isEmpty() && careSite(row) != Entry.NOWHERE) {
      visitSites.put(id, careSite(row));
    }
    long concept = row.whole("visit_concept_id");
    Long start = VISIT_START.of(row);
    entry.addVisit(VisitKinds.of(concept), start, VISIT_END.of(row));
    if (VisitKinds.isEmergency(concept)) {
      entry.add(Codes.EMERGENCY, start);
    }
    addPlaceOfCare(concept, start, entry);
  }

  private void visitDetail(Row row, Entry entry) {
    addPlaceOfCare(row.whole("visit_detail_concept_id"), DETAIL_START.of(row), entry);
  }

  private void addPlaceOfCare(long concept, @Nullable Long start, Entry entry) {
    entry.add(concepts.code(concept, entry), start);
    if (VisitKinds.isIntensiveCare(concept)) {
      entry.add(Codes.ICU_TRANSFER, start);
    }
  }

  /** The source's concept is an event too, since that is the code which FHIR would have given. */
  private void clinical(Clinical kind, Row row, Entry entry) {
    Long time = kind.when.of(row);
    double value = row.number("value_as_number");
    String unit = Double.isNaN(value) ? "" : concepts.unit(row);
    if (!Double.isNaN(value) && BOUNDS.contains(row.whole("operator_concept_id"))) {
      entry.note(Entry.BOUND_AS_VALUE);
    } else if (Double.isNaN(value)
        && (row.whole("value_as_concept_id") != 0 || !row.text("value_as_string").isEmpty())) {
      entry.note(Entry.TEXT_VALUE);
    }
    long standard = row.whole(kind.concept);
    long source = row.whole(kind.sourceConcept);
    entry.add(concepts.code(standard, entry), time, value, unit);
    if (source != standard && (standard == 0 || concepts.listed(source) != null)) {
      entry.add(concepts.code(source, entry), time, value, unit);
    }
    if (standard == 0 && source == 0 && !row.text(kind.sourceValue).isEmpty()) {
      entry.note("it has no concept, so the code is SOURCE:<source value>");
      entry.add("SOURCE:" + row.text(kind.sourceValue), time, value, unit);
    }
  }
}
