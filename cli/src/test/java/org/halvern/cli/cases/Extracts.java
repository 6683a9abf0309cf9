package org.halvern.cli.cases;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.halvern.cli.cases.Happening.Kind;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Writes a {@link HiddenWorld}'s rows in its present format. */
@NullMarked
record Extracts(HiddenWorld world, Hospitals sites) {
  Path whole() throws IOException {
    return part(_ -> true, "");
  }

  Path delta() throws IOException {
    return part(world::hasChanged, "?_since=2024-01-01");
  }

  /** The query is that of a FHIR export's request. */
  Path part(Predicate<Happening> isIn, String query) throws IOException {
    List<Happening> rows = world.present().stream().filter(isIn).toList();
    return switch (world.format) {
      case FHIR -> fhir(rows, query);
      case OMOP -> omop(rows);
      case EVENTS, EVENTS_WITH_IDS -> eventFile(rows);
    };
  }

  private Path fhir(List<Happening> rows, String query) throws IOException {
    List<String> resources = new ArrayList<>();
    for (Happening row : rows) {
      switch (row.kind) {
        case BIRTH -> resources.add(patient(row));
        case RESULT -> resources.add(observation(row));
        case STAY -> resources.add(encounter(row));
        case DEATH -> {}
      }
    }
    if (query.contains("_since")) {
      for (HiddenWorld.Dropped gone : world.dropped) {
        String type = gone.kind() == Kind.STAY ? "Encounter" : "Observation";
        resources.add(Fhir.deletion(type + "/r" + gone.key()));
      }
    }
    String manifest = Fhir.manifest(world.month, false).replace("$export", "$export" + query);
    return sites.folder("all.ndjson", Fhir.lines(resources), "manifest.json", manifest);
  }

  private String patient(Happening birth) {
    String survivor = world.mergedInto.get(birth.patient);
    String death =
        world
            .deathOf(birth.patient)
            .filter(it -> !it.isDeleted)
            .map(it -> ",'deceasedDateTime':'%s'".formatted(it.timeOn(it.date)))
            .orElse("");
    String link = survivor == null ? "" : Fhir.mergedInto(survivor);
    String fields = ",'gender':'female','birthDate':'%s'%s%s".formatted(birth.date, death, link);
    return Fhir.resource("Patient", birth.patient, birth.version, fields);
  }

  private String observation(Happening it) {
    String codings =
        ExtractFormat.loincsOf(it, world).stream()
            .map("{'system':'http://loinc.org','code':'%s'}"::formatted)
            .collect(joining(","));
    String fields =
        "'code':{'coding':[%s]},'valueQuantity':{'value':%d}".formatted(codings, it.value)
            + (it.visit.isEmpty() ? "" : ",'encounter':{'reference':'Encounter/" + it.visit + "'}");
    return Fhir.observation("r" + it.key, it.version, it.patient, it.timeOn(it.date), fields);
  }

  private static String encounter(Happening it) {
    String end = it.end == null ? "" : it.timeOn(it.end);
    String stay = Fhir.stay("r" + it.key, it.version, it.patient, it.timeOn(it.date), end);
    return it.end == null ? stay.replace(",'end':''", "").replace("finished", "in-progress") : stay;
  }

  private Path omop(List<Happening> rows) throws IOException {
    var concepts = new StringBuilder("concept_id,vocabulary_id,concept_code\n");
    for (int test = 1; test <= HiddenWorld.TESTS; test++) {
      concepts.append("%d1,LOINC,%<d-1\n".formatted(test));
      if (world.testsWithTwoCodes.contains(test)) {
        concepts.append("%d2,LOINC,%<d-2\n".formatted(test));
      }
    }
    return sites.folder(
        "concept.csv",
        concepts.toString(),
        "person.csv",
        table(
            rows,
            Kind.BIRTH,
            "gender_concept_id,year_of_birth,month_of_birth,day_of_birth",
            it -> "8532," + it.date.toString().replace('-', ',')),
        "death.csv",
        table(rows, Kind.DEATH, "death_date,death_datetime", it -> cells(it, it.date)),
        "measurement.csv",
        table(
            rows,
            Kind.RESULT,
            "#_id,#_concept_id,#_source_concept_id,#_date,#_datetime".replace("#", "measurement")
                + ",value_as_number,visit_occurrence_id",
            it ->
                "%d,%d1,%<d2,%s,%d,%s"
                    .formatted(it.key, it.test(), cells(it, it.date), it.value, it.visit)),
        "visit_occurrence.csv",
        table(
            rows,
            Kind.STAY,
            "#_occurrence_id,#_concept_id,#_start_date,#_start_datetime,#_end_date,#_end_datetime"
                    .replace("#", "visit")
                + ",discharged_to_concept_id",
            Extracts::visit));
  }

  private static String visit(Happening it) {
    String stillAPatient = it.end == null ? "32220" : "";
    return "%d,%d,%s,%s,%s"
        .formatted(
            it.key,
            ExtractFormat.visitConceptOf(it),
            cells(it, it.date),
            cells(it, it.end),
            stillAPatient);
  }

  private static String table(
      List<Happening> rows, Kind kind, String header, Function<Happening, String> cells) {
    return rows.stream()
        .filter(it -> it.kind == kind)
        .map(it -> it.patient + "," + cells.apply(it) + "\n")
        .collect(joining("", "person_id," + header + "\n", ""));
  }

  private static String cells(Happening it, @Nullable LocalDate day) {
    return day == null ? "," : day + "," + it.timeOn(day);
  }

  private Path eventFile(List<Happening> rows) throws IOException {
    List<String> lines = new ArrayList<>(List.of("id,patient,code,time,value,end,visit_key"));
    for (Happening row : rows) {
      for (Fact fact : world.format.factsOf(row, world)) {
        String id = world.format.hasOwnIds() ? "row-" + row.key + "-" + fact.code() : "";
        String end = row.end == null ? fact.end() : row.timeOn(row.end);
        String time = row.timeOn(row.date);
        lines.add(
            String.join(",", id, row.patient, fact.code(), time, fact.value(), end, row.visit));
      }
    }
    return sites.file(lines.toArray(String[]::new));
  }
}
