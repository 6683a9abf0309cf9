package org.halvern.formats.omop;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.ScratchIndex;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.PersonMemos;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.formats.table.CellText;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** Turns the tables of an OMOP CDM 5.3, 5.4 or 6.0 folder into events. */
public final class OmopImport {
  /** The tables that hold events. */
  public static final List<String> TABLES =
      Stream.concat(
              Stream.of(
                  "person", "observation_period", "death", "visit_occurrence", "visit_detail"),
              ClinicalTables.TABLES.stream().map(ClinicalTables::table))
          .toList();

  private static final String NO_PERSON = "its person_id is not in the person table";

  private interface Filler {
    void fill(Row row, Entry entry) throws IOException;
  }

  private final Path folder;
  private final Notation notation;
  private final Intake intake;
  private final Concepts concepts;
  private final ScratchIndex persons;
  private final ScratchIndex providers;
  private final List<Long> specialties = new ArrayList<>();
  private final Set<String> lackingProviders = ConcurrentHashMap.newKeySet();
  private boolean personsAreKnown;

  private OmopImport(
      Path folder,
      Notation notation,
      Intake intake,
      Concepts concepts,
      ScratchIndex persons,
      ScratchIndex providers) {
    this.folder = folder;
    this.notation = notation;
    this.intake = intake;
    this.concepts = concepts;
    this.persons = persons;
    this.providers = providers;
  }

  public static boolean recognizes(Path folder) throws IOException {
    for (String name : TABLES) {
      if (Table.find(folder, name, Notation.DEFAULT).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reads a folder.
   *
   * @param conceptFolder has vocabulary tables that add to the folder's own
   */
  public static void read(
      Path folder, @Nullable Path conceptFolder, Notation notation, Intake intake)
      throws IOException {
    List<Table> conceptTables = new ArrayList<>();
    List<Table> ancestors = new ArrayList<>();
    for (Path from : conceptFolder == null ? List.of(folder) : List.of(conceptFolder, folder)) {
      conceptTables.addAll(Concepts.tables(from, notation));
      if (conceptTables.stream().noneMatch(table -> table.name().equals("concept"))) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            from
                + " has no concept table, which gives events their codes; name a folder that has one with --concepts");
      }
      Table.find(from, "concept_ancestor", notation).ifPresent(ancestors::add);
    }
    Stream.concat(conceptTables.stream(), ancestors.stream()).forEach(intake::consulted);
    try (var persons = new ScratchIndex();
        var providers = new ScratchIndex()) {
      var concepts = new Concepts(conceptTables);
      new OmopImport(folder, notation, intake, concepts, persons, providers)
          .readTables(new VisitKinds(concepts, ancestors, intake.visitMap().hierarchy()));
    }
  }

  private void readTables(VisitKinds kinds) throws IOException {
    readProviders();
    var people = new People(concepts);
    try (var dead = new ScratchIndex()) {
      // Before the persons, where a table of CDM 6.0 may tell of the same deaths.
      take(
          "death",
          "death",
          List.of(),
          (row, entry) -> {
            People.DEATH.require(row);
            dead.put(entry.patient(), 0);
            people.death(row, entry);
          });
      personsAreKnown =
          take(
              "person",
              "person",
              List.of("gender_concept_id", "year_of_birth"),
              (row, entry) -> {
                persons.put(entry.patient(), 0);
                people.person(row, entry);
                if (dead.get(entry.patient()) == ScratchIndex.ABSENT) {
                  people.deathOfPerson(row, entry);
                } else if (!row.text(People.DEATH.datetime()).isEmpty()
                    || !row.text(People.DEATH.date()).isEmpty()) {
                  entry.tells(PersonMemos.HIDDEN_DEATH.of(entry.patient()));
                }
              });
    }
    take(
        "observation_period",
        "period",
        List.of("observation_period_start_date", "observation_period_end_date"),
        (row, entry) -> {
          people.period(row, entry);
          if (isNotInPersonTable(entry.patient())) {
            entry.skipIfAlone(NO_PERSON + ", and has no other row");
          }
        });
    var visits = new Visits(concepts, kinds, intake.visitMap());
    take("visit_occurrence", Visits.VISIT, Visits.START, visits::visit);
    take("visit_detail", Visits.DETAIL, Visits.DETAIL_START, visits::detail);
    for (ClinicalTables kind : ClinicalTables.TABLES) {
      take(
          kind.table(),
          kind.codes(),
          kind.start(),
          (row, entry) -> kind.fill(row, entry, concepts));
    }
    for (String id : lackingProviders) {
      intake.toEverySite(Memos.ofLacking("provider", id));
    }
  }

  private void readProviders() throws IOException {
    Table table = Table.find(folder, "provider", notation).orElse(null);
    if (table == null) {
      return;
    }
    intake.consulted(table);
    intake.declared().table(table.name());
    table.read(
        List.of("provider_id"),
        row -> {
          long specialty = row.whole("specialty_concept_id");
          if (!specialties.contains(specialty)) {
            specialties.add(specialty);
          }
          String id = row.reference("provider_id");
          if (!id.isEmpty()) {
            if (specialty != 0 && providers.get(id) == ScratchIndex.ABSENT) {
              intake.toEverySite(Memos.of("provider", id, ResourceVersion.UNKNOWN, Memos.PRESENT));
            }
            providers.put(id, specialties.indexOf(specialty));
          }
        });
  }

  private void take(String name, RowCodes codes, OmopTimes start, Filler filler)
      throws IOException {
    take(
        name,
        codes.domain(),
        List.of(codes.concept()),
        (row, entry) -> {
          start.require(row);
          String visit = row.reference("visit_occurrence_id");
          // Where a row of another table refers to visit 0, it means none.
          entry.inVisit(visit.equals("0") && !name.equals("visit_occurrence") ? "" : visit);
          String provider = row.reference("provider_id");
          int specialty = providers.get(provider);
          if (specialty == ScratchIndex.ABSENT && !provider.isEmpty()) {
            lackingProviders.add(provider);
          }
          concepts.tag(
              entry::tag,
              Tags.SPECIALTY,
              specialty == ScratchIndex.ABSENT ? 0 : specialties.get(specialty));
          entry.tag(Tags.CARE_SITE, careSite(row.reference("care_site_id")));
          filler.fill(row, entry);
        });
  }

  /** Returns whether the folder has the table. */
  private boolean take(String name, String domain, List<String> columns, Filler filler)
      throws IOException {
    Table table = Table.find(folder, name, notation).orElse(null);
    if (table == null) {
      return false;
    }
    String idColumn = name + "_id";
    String typeColumn = domain + "_type_concept_id";
    intake.take(
        table,
        Stream.concat(Stream.of("person_id"), columns.stream()).toList(),
        row -> {
          var entry = new Entry(name, row.key(idColumn), row.patient("person_id"));
          if (isNotInPersonTable(entry.patient())) {
            entry.note(NO_PERSON);
          }
          entry.placeAt(intake.siteChooser().siteOf(careSite(row.place("care_site_id"))));
          long type = row.whole(typeColumn);
          concepts.tag(entry::tag, Tags.TYPE, type);
          if (type == 0
              && row.position(typeColumn) >= 0
              && CellText.meansNothing(row.literal(typeColumn))) {
            entry.tag(Tags.EMPTY_TYPE, Tags.YES);
          }
          filler.fill(row, entry);
          return entry;
        });
    return true;
  }

  /** The person may be known from an earlier load, so their rows are kept. */
  private boolean isNotInPersonTable(String person) {
    return personsAreKnown && persons.get(person) == ScratchIndex.ABSENT;
  }

  private static String careSite(String id) {
    return id.equals("0") ? "" : id;
  }
}
