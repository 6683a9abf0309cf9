package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After any series of loads, a source holds what a first load of the newest rows would give, less
 * what was corrected by id; or the load stopped, and saved nothing. {@code -Drefresh.seeds=N} and
 * {@code -Drefresh.firstSeed=N} make a longer run.
 */
final class RefreshModelTest {
  /** It stays after a failure, with the inputs that the story names. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path folder;

  static LongStream seeds() {
    long first = Long.getLong("refresh.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("refresh.seeds", 2));
  }

  /** For a story that shares most of its code with others. */
  static LongStream fewerSeeds() {
    return System.getProperty("refresh.seeds") == null ? seeds().skip(1) : seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFhirServer(long seed) throws IOException {
    try (var sites = new Hospitals(folder.resolve("live"), RefreshStory.firstSites(seed));
        var fresh = new Hospitals(folder.resolve("fresh"), List.of("a"))) {
      new FhirStory(seed, sites, fresh).tell();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOmopWarehouse(long seed) throws IOException {
    try (var sites = new Hospitals(folder, RefreshStory.firstSites(seed))) {
      new OmopStory(seed, sites).tell();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void omopRecords(long seed) throws IOException {
    tell(seed, OmopRecords::new);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void fhirRecords(long seed) throws IOException {
    tell(seed, FhirRecords::new);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void medsRecords(long seed) throws IOException {
    tell(seed, MedsRecords::new);
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void syntheaRecords(long seed) throws IOException {
    tell(seed, SyntheaRecords::new);
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void aClinicWithItsOwnCodes(long seed) throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      new ClinicStory(seed, sites).tell();
    }
  }

  @Test
  void anEmptyFileReplacesTheMedications() throws IOException {
    String order = Fhir.lines(List.of(Fhir.order("o", 1, "p", "2024-01-10", "m")));
    String drug = Fhir.lines(List.of(Fhir.medication("m", 1, "7")));
    try (var sites = new Hospitals(folder, List.of("a"))) {
      for (String drugs : List.of(drug, "")) {
        Path whole = sites.folder("MedicationRequest.ndjson", order, "Medication.ndjson", drugs);
        sites.load(whole, "--replace", "--yes").succeeded();
      }
      assertThat(sites.with("RXNORM:7")).as("the codes of a Medication that is gone").isEmpty();
    }
  }

  @Test
  void aSyntheaRowWithNoDateOutlastsOthersOfItsEncounter() throws IOException {
    String conditions = "PATIENT,ENCOUNTER,CODE,START\n";
    List<List<String>> parts =
        List.of(
            List.of("conditions.csv", conditions + "p,v,1,\n"),
            List.of("conditions.csv", conditions + "p,v,2,2024-03-02\n"),
            List.of(
                "encounters.csv", "Id,PATIENT,START,ENCOUNTERCLASS\nv,p,2024-03-01,wellness\n"));
    try (var sites = new Hospitals(folder, List.of("a"))) {
      for (List<String> part : parts) {
        String patients = "Id,BIRTHDATE,GENDER\np,1950-05-05,F\n";
        Path delta = sites.folder("patients.csv", patients, part.getFirst(), part.getLast());
        sites.load(delta, "--add", "--yes").succeeded();
      }
      assertThat(sites.with("SNOMED:1"))
          .as("the row that waited for its encounter")
          .containsExactly("p 2024-03-01");
    }
  }

  private void tell(long seed, Function<Random, InventedRecords> format) throws IOException {
    try (var sites = new Hospitals(folder.resolve("live"), RefreshStory.firstSites(seed));
        var fresh = new Hospitals(folder.resolve("fresh"), List.of("a"))) {
      new RecordsStory(seed, sites, fresh, format).tell();
    }
  }

  private static final class FhirStory extends RefreshStory {
    private final Hospitals fresh;
    private final FhirServerModel server = new FhirServerModel(random);
    private final List<Path> exports = new ArrayList<>();

    /** By the time and code of the corrected event. */
    private final Map<String, Event> corrections = new HashMap<>();

    private int loadedThrough;
    private boolean showsEveryCorrection = true;

    FhirStory(long seed, Hospitals sites, Hospitals fresh) {
      super(seed, sites);
      this.fresh = fresh;
    }

    void tell() throws IOException {
      assertThat(load("first", export(server.whole(), false))).isTrue();
      for (int step = 0; step < STEPS; step++) {
        if (mayAddSite(step)) {
          server.passDay();
          loadDelta(export(server.deltaSince(loadedThrough), true));
          compare();
          assertThat(load("new site", export(server.whole(), false), "--replace", "--yes"))
              .as(story())
              .isTrue();
          loadedThrough = server.day();
        }
        switch (random.nextInt(13)) {
          case 0 ->
              correctOne(-step).ifPresent(it -> corrections.put(keyOf(it.getKey()), it.getValue()));
          case 1, 2 -> load("again", exports.get(random.nextInt(exports.size())));
          case 3 -> {
            server.passDay();
            replaceByWhole();
          }
          case 4 -> loadTwoDeltasInReverse();
          case 5 -> unloadAndLoadAgain();
          case 6, 7, 8 -> loadChangesAlone();
          default -> {
            server.passDay();
            loadDelta(export(server.deltaSince(loadedThrough), true));
          }
        }
        compare();
      }
    }

    /** A delta never stops, nor does its repeat. */
    private void loadDelta(Path delta) {
      assertThat(load("delta", delta) && (random.nextInt(4) > 0 || load("repeat", delta)))
          .as(story())
          .isTrue();
      loadedThrough = server.day();
    }

    private void loadChangesAlone() throws IOException {
      server.passDay();
      loadDelta(export(server.changesSince(loadedThrough), true));
    }

    /** An unload erases what the corrected events were, so here each must show that itself. */
    private void unloadAndLoadAgain() throws IOException {
      if (showsEveryCorrection) {
        unload();
        assertThat(load("after unload", export(server.whole(), false))).as(story()).isTrue();
      }
    }

    private void loadTwoDeltasInReverse() throws IOException {
      server.passDay();
      Path earlier = export(server.deltaSince(loadedThrough), true);
      server.passDay();
      Path later = export(server.deltaSince(server.day() - 1), true);
      if (load("early", later) && load("late", earlier)) {
        loadedThrough = server.day();
      } else {
        replaceByWhole();
      }
    }

    private void replaceByWhole() throws IOException {
      assertThat(replace(export(server.whole(), false), "--yes")).as(story()).isTrue();
      loadedThrough = server.day();
    }

    private Path export(String resources, boolean isDelta) throws IOException {
      exports.add(
          sites.folder(
              "all.ndjson",
              resources,
              // An empty file says that the server has none of that type.
              "Encounter.ndjson",
              "",
              "Condition.ndjson",
              "",
              "manifest.json",
              Fhir.manifest(server.day(), isDelta)));
      return exports.getLast();
    }

    private void compare() throws IOException {
      fresh.load(fresh.folder("all.ndjson", server.whole())).succeeded();
      List<Event> first = fresh.events("a");
      fresh.run("unload", "--site", "a", "--source", "fhir").succeeded();
      Map<Boolean, List<Event>> stored =
          sites.events().stream().collect(Collectors.partitioningBy(event -> event.revision() > 1));
      showsEveryCorrection =
          corrections.values().stream().noneMatch(Event::deleted)
              && first.stream().map(FhirStory::keyOf).toList().containsAll(corrections.keySet());
      List<Event> uncorrected =
          first.stream().filter(event -> !corrections.containsKey(keyOf(event))).toList();
      assertThat(described(stored.get(false)))
          .as(story())
          .containsExactlyInAnyOrderElementsOf(described(uncorrected));
      assertThat(stored.get(true).stream().map(Event::value))
          .as(story())
          .containsExactlyInAnyOrderElementsOf(
              corrections.values().stream().filter(Event::hasValue).map(Event::value).toList());
      // A corrected event is its resource's patient's, through merges too.
      for (Event correction : stored.get(true)) {
        first.stream()
            .filter(event -> keyOf(event).equals(keyOf(correction)))
            .forEach(
                event -> assertThat(correction.patient()).as(story()).isEqualTo(event.patient()));
      }
      for (Event event : stored.get(false)) {
        boolean isDeath = event.code().equals("PERSON:death");
        for (Event other : stored.get(false)) {
          boolean comesFirst =
              isDeath
                  ? other.localDate() == event.localDate()
                  : other.code().equals("ADT:admission")
                      && other.details().visit().equals(event.details().visit());
          if (comesFirst && other.patient().equals(event.patient())) {
            assertThat(event.time())
                .as(event.code() + " in " + story())
                .isGreaterThanOrEqualTo(other.time());
          }
        }
      }
    }

    private static String keyOf(Event event) {
      return event.time() + " " + event.code();
    }

    /** A death stays after a corrected event. */
    private List<String> described(List<Event> events) {
      return events.stream()
          .map(
              event -> {
                boolean mayBeLater = event.code().equals("PERSON:death") && !corrections.isEmpty();
                return String.join(
                    " ",
                    event.patient(),
                    event.code(),
                    Long.toString(mayBeLater ? event.localDate() : event.time()),
                    String.valueOf(event.atEnd().map(Event::time)),
                    event.details().tags().toString());
              })
          .sorted()
          .toList();
    }
  }

  private static final class OmopStory extends RefreshStory {
    private static final int PATIENTS = 40;

    /** Each row's value by its key. No value comes twice. */
    private final NavigableMap<Integer, Integer> rows = new TreeMap<>();

    /** The values of the corrected rows, and those that corrections gave. */
    private final Set<Integer> corrected = new HashSet<>();

    private final List<String> corrections = new ArrayList<>();
    private int lastValue;

    /** Whether an unload has erased that a corrected row had left, which may stop a load again. */
    private boolean hasForgotten;

    OmopStory(long seed, Hospitals sites) {
      super(seed, sites);
    }

    void tell() throws IOException {
      IntStream.range(0, PATIENTS / 2).forEach(key -> rows.put(key, ++lastValue));
      assertThat(load("first", extract(rows))).isTrue();
      for (int step = 0; step < STEPS; step++) {
        if (mayAddSite(step)) {
          assertThat(load("new site", extract(rows), "--replace", "--yes")).as(story()).isTrue();
        }
        switch (random.nextInt(8)) {
          case 0, 1 ->
              correctOne(++lastValue).ifPresent(it -> noteCorrected(it.getKey(), it.getValue()));
          case 2 -> {
            int key = rows.lastKey() + 1;
            rows.put(key, ++lastValue);
            assertThat(load("delta", extract(rows.tailMap(key)), "--add")).as(story()).isTrue();
          }
          case 3 -> assertThat(load("again", extract(rows))).as(story()).isTrue();
          case 4 -> unloadAndLoadAgain();
          case 5 -> {
            int key = rows.ceilingKey(random.nextInt(rows.lastKey()));
            if (!corrected.contains(rows.get(key))) {
              assertThat(load("changed row", extract(Map.of(key, ++lastValue)), "--add"))
                  .as(story())
                  .isFalse();
            }
          }
          default -> refresh();
        }
        List<String> expected = new ArrayList<>(corrections);
        Maps.filterValues(rows, value -> !corrected.contains(value))
            .forEach((key, value) -> expected.add("p" + key % PATIENTS + " " + (double) value));
        assertThat(sites.with(Hospitals.POTASSIUM))
            .as(story())
            .containsExactlyInAnyOrderElementsOf(expected);
      }
    }

    private void noteCorrected(Event event, Event correction) {
      corrected.add((int) event.value());
      if (!correction.deleted()) {
        corrections.add(correction.patient() + " " + correction.value());
      }
    }

    /** It may stop only if a corrected row has changed, and it then must. */
    private void refresh() throws IOException {
      List<Integer> keys = new ArrayList<>(rows.keySet());
      Collections.shuffle(keys, random);
      boolean changesCorrected = corrected.contains(rows.put(keys.getFirst(), ++lastValue));
      if (!corrected.contains(rows.get(keys.getLast()))) {
        rows.remove(keys.getLast());
      }
      Path extract = extract(rows);
      boolean isSaved = replace(extract);
      assertThat(isSaved && changesCorrected && !gaveUpAny).as(story()).isFalse();
      // Another seed may also halve a site's share.
      boolean halves = isDealt && told.getLast().contains("would leave");
      assertThat(isSaved || changesCorrected || hasForgotten || halves).as(story()).isTrue();
      assertThat(isSaved || replace(extract, "--yes")).as(story()).isTrue();
    }

    private void unloadAndLoadAgain() throws IOException {
      unload();
      name += random.nextInt(2);
      hasForgotten |= !rows.values().containsAll(corrected);
      Path extract = extract(rows);
      assertThat(
              load("after unload", extract)
                  || (hasForgotten && load("confirmed", extract, "--yes")))
          .as(story())
          .isTrue();
    }

    private Path extract(Map<Integer, Integer> some) throws IOException {
      return sites.omop(
          some.entrySet().stream()
              .map(row -> row.getKey() + ",p" + row.getKey() % PATIENTS + "," + row.getValue())
              .toList());
    }
  }
}
