package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.cli.cases.Fhir.deletion;
import static org.halvern.cli.cases.Fhir.mergedInto;
import static org.halvern.cli.cases.Fhir.patient;
import static org.halvern.cli.cases.Fhir.potassium;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;
import static org.halvern.cli.cases.Hospitals.corrected;
import static org.halvern.cli.cases.Hospitals.retraction;
import static org.halvern.cli.cases.Hospitals.time;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A series of FHIR exports ends with the events of the newest versions, or stops. */
final class FhirRefreshTest {
  private static final String MORNING = "2021-03-01T08:00:00Z";

  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeltaLeavesTheDatesOfUnchangedPatients(boolean hasManifest) throws IOException {
    List<String> people =
        List.of(
            patient("dated", 1, ",'deceasedDateTime':'2021-03-01'"),
            patient("undated", 1, ",'deceasedBoolean':true"),
            Fhir.resource("Patient", "unborn", 1, ",'gender':'male','deceasedBoolean':true"));
    List<String> whole = new ArrayList<>(people);
    for (String who : List.of("dated", "undated", "unborn")) {
      whole.add(Fhir.observation(who, 1, who, MORNING, Fhir.result("2823-3", 5)));
    }
    String[] unchanged = people.toArray(String[]::new);
    load(whole.toArray(String[]::new)).succeeded();
    List<Event> before = sites.events();
    sites.load(hasManifest ? delta(60, unchanged) : export(unchanged)).succeeded();
    assertThat(sites.events()).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void aDeathFollowsTheEventsOfItsDateFromOtherLoads() throws IOException {
    String dead = ",'deceasedDateTime':'2021-03-01'";
    String result = Fhir.result("2823-3", 5);
    load(
            patient("p1", 1, ""),
            patient("p2", 1, dead),
            Fhir.observation("1", 1, "p1", MORNING, result))
        .succeeded();
    load(patient("p1", 2, dead), Fhir.observation("2", 1, "p2", MORNING, result)).succeeded();
    assertThat(sites.only("p1", "PERSON:death").time()).isEqualTo(time(MORNING) + 1);
    assertThat(sites.only("p2", "PERSON:death").time()).isEqualTo(time(MORNING) + 1);
  }

  @Test
  void aDealtDeathFollowsTheEventsOfItsDateAtOtherSites() throws IOException {
    List<String> results = new ArrayList<>();
    List<String> deaths = new ArrayList<>();
    for (int number = 0; number < 8; number++) {
      results.add(Fhir.observation("r" + number, 1, "p" + number, MORNING, Fhir.loinc("2823-3")));
      deaths.add(patient("p" + number, 2, ",'deceasedDateTime':'2021-03-01'"));
    }
    for (List<String> export : List.of(results, deaths)) {
      sites.run("load", "--deal", export(export.toArray(String[]::new))).succeeded();
    }
    assertThat(sites.events())
        .as("the death comes first")
        .noneMatch(event -> event.code().equals("PERSON:death") && event.time() < time(MORNING));
  }

  @Test
  void aDealtDeathWithNoDateFollowsTheLastEventAtAnySite() throws IOException {
    deal(export(forEight(who -> patient(who, 1, ""), who -> result("a" + who, who, MORNING))));
    Function<String, String> dead = who -> patient(who, 2, ",'deceasedBoolean':true");
    deal(delta(100, forEight(dead)));
    assertThat(deathTimes()).containsOnly(time(MORNING) + 1);
    deal(delta(101, forEight(dead, who -> result("b" + who, who, "2021-04-01T08:00:00Z"))));
    assertThat(deathTimes()).containsOnly(time("2021-04-01T08:00:01Z"));
    deal(delta(102, forEight(dead, who -> deletion("Observation/b" + who))));
    assertThat(deathTimes()).containsOnly(time(MORNING) + 1);
  }

  @Test
  void aStoredDeathFollowsWhatIsDealtElsewhereOnItsDate() throws IOException {
    deal(export(forEight(who -> patient(who, 1, ",'deceasedDateTime':'2021-03-01'"))));
    deal(
        export(
            forEight(
                who -> result("a" + who, who, MORNING),
                who -> result("b" + who, who, "2021-03-03T08:00:00Z"))));
    assertThat(deathTimes()).containsOnly(time(MORNING) + 1);
  }

  @Test
  void datesAloneEndAsInOneLoadWhicheverPartComesFirst() throws IOException {
    String visit = ",'encounter':{'reference':'Encounter/%s'}," + Fhir.loinc("2823-3");
    String[] alone = {
      Fhir.observation("1", 1, "p1", "2024-01-05", visit.formatted("v1").substring(1)),
      Fhir.stay("v2", 1, "p2", "2024-01-05", "2024-01-09"),
      patient("p2", 1, "")
    };
    String[] timed = {
      Fhir.stay("v1", 1, "p1", "2024-01-05T14:30:00Z", "2024-01-09T10:00:00Z"),
      Fhir.observation(
          "2", 1, "p2", "2024-01-05T06:00:00+10:00", visit.formatted("v2").substring(1)),
      Fhir.observation(
          "3", 1, "p2", "2024-01-09T18:00:00+10:00", visit.formatted("v2").substring(1))
    };
    load(ObjectArrays.concat(alone, timed, String.class)).succeeded();
    List<Event> whole = sites.events();
    assertThat(sites.only("p1", POTASSIUM).time()).isEqualTo(time("2024-01-05T14:30:00Z"));
    for (List<String[]> parts : List.of(List.of(alone, timed), List.of(timed, alone))) {
      sites.run("unload", "--site", "a", "--source", "fhir").succeeded();
      load(parts.getFirst()).succeeded();
      load(parts.getLast()).succeeded();
      assertThat(sites.events()).containsExactlyInAnyOrderElementsOf(whole);
    }
  }

  @Test
  void aDeathWithNoDateFollowsAStoredEventOfItsOwnLastDate() throws IOException {
    load(patient("p1", 1, ""), result("late", "p1", "2021-03-01T20:00:00Z")).succeeded();
    load(patient("p1", 2, ",'deceasedBoolean':true"), result("early", "p1", MORNING)).succeeded();
    assertThat(deathTimes()).containsExactly(time("2021-03-01T20:00:01Z"));
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aDeathMovesBackWithTheEventThatItFollowed(boolean isDealt, boolean comesAgain)
      throws IOException {
    Function<String, String> dead = who -> patient(who, 1, ",'deceasedDateTime':'2021-03-01'");
    Function<String, String> earlier =
        who -> Fhir.observation("b" + who, 2, who, "2021-03-01T07:00:00Z", Fhir.loinc("2823-3"));
    Path first =
        export(
            forEight(
                dead,
                who -> result("a" + who, who, MORNING),
                who -> result("b" + who, who, "2021-03-01T20:00:00Z")));
    Path later = export(comesAgain ? forEight(dead, earlier) : forEight(earlier));
    (isDealt ? sites.run("load", "--deal", first, later) : sites.load(first, later)).succeeded();
    assertThat(deathTimes()).hasSize(8).containsOnly(time(MORNING) + 1);
  }

  @Test
  void soDoesADealtOneWhoseLoadHasOnlyTheDeletion() throws IOException {
    deal(
        export(
            forEight(
                who -> patient(who, 1, ",'deceasedDateTime':'2021-03-01'"),
                who -> result("a" + who, who, MORNING),
                who -> result("b" + who, who, "2021-03-01T20:00:00Z"))));
    deal(export(forEight(who -> deletion("Observation/b" + who))));
    assertThat(deathTimes()).hasSize(8).containsOnly(time(MORNING) + 1);
  }

  @Test
  void afterAnUnloadARetractionIsNotMatchedByItsPlaceAlone() throws IOException {
    load(panel(1, "", "8480-6")).succeeded();
    sites.write("a", retraction(sites.only("p1", "LOINC:8480-6")));
    sites.run("unload", "--site", "a", "--source", "fhir").succeeded();
    load(panel(2, "", "8867-4", "8480-6")).succeeded();
    assertThat(sites.events("a"))
        .map(Event::code)
        .containsExactlyInAnyOrder("LOINC:85354-9", "LOINC:8867-4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"+10:00", "Z", "-08:00"})
  void dealtDatesAloneEndAsInOneLoadWhicheverPartComesFirst(String zone) throws IOException {
    var random = new Random(zone.hashCode());
    List<List<String>> parts = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int number = 0; number < 60; number++) {
      String who = "p" + number;
      for (int result = 0; result < 4; result++) {
        String time =
            random.nextInt(3) == 0 ? "" : "T%02d:30:00%s".formatted(random.nextInt(24), zone);
        String date = "2024-01-0" + (4 + random.nextInt(3));
        parts.get(random.nextInt(3)).add(result(who + "r" + result, who, date + time));
      }
      parts.get(random.nextInt(3)).add(Fhir.stay("v" + who, 1, who, "2024-01-05", "2024-01-06"));
    }
    deal(export(parts.stream().flatMap(List::stream).toArray(String[]::new)));
    List<Event> whole = sites.events();
    for (List<List<String>> order : List.of(parts, parts.reversed())) {
      unloadEverywhere();
      for (List<String> part : order) {
        deal(export(part.toArray(String[]::new)));
      }
      assertThat(sites.events()).containsExactlyInAnyOrderElementsOf(whole);
    }

    deal(
        export(
            parts.getFirst().stream().map(FhirRefreshTest::enteredInError).toArray(String[]::new)));
    List<Event> left = sites.events();
    unloadEverywhere();
    deal(export(parts.stream().skip(1).flatMap(List::stream).toArray(String[]::new)));
    assertThat(left).containsExactlyInAnyOrderElementsOf(sites.events());
  }

  private static String enteredInError(String resource) {
    return resource
        .replace("'status':'finished',", "")
        .replace("'1'}", "'2'},'status':'entered-in-error'");
  }

  private void unloadEverywhere() {
    for (String site : Hospitals.SITES) {
      sites.run("unload", "--site", site, "--source", "fhir").succeeded();
    }
  }

  @Test
  void aDealtAdmissionPrecedesOtherSitesEventsOfItsDate() throws IOException {
    String morning = "2024-01-05T06:00:00+10:00";
    deal(export(forEight(who -> result("a" + who, who, morning))));
    Path stays = export(forEight(who -> Fhir.stay("v" + who, 1, who, "2024-01-05", "2024-01-09")));
    sites.run("load", "--deal", "--replace", stays).succeeded();
    assertThat(sites.events())
        .filteredOn(event -> event.code().equals("ADT:admission"))
        .extracting(Event::time)
        .hasSize(8)
        .containsOnly(time(morning) - 1);
  }

  @Test
  void aCorrectionStaysWithItsEventWhenTheResourceGainsOthers() throws IOException {
    load(patient("p1", 1, ""), panel(1, "", "8480-6", "8462-4")).succeeded();
    sites.write(
        "a",
        corrected(sites.only("p1", "PERSON:birth"), time("1960-05-05"), Double.NaN),
        retraction(sites.only("p1", "LOINC:8480-6")));
    Path later =
        export(
            patient("p1", 2, ",'deceasedDateTime':'2024-03-10'"),
            panel(2, "", "8867-4", "8480-6", "8462-4"));
    sites.load(later).succeeded();
    assertThat(sites.load(later).succeeded().out()).contains("0 new events");
    sites.load(later, "--source", "renamed", "--instead-of", "fhir").succeeded();

    assertThat(sites.with("PERSON:birth")).containsExactly("p1 1960-05-05");
    assertThat(sites.events())
        .extracting(Event::code)
        .containsExactlyInAnyOrder(
            "PERSON:birth",
            "PERSON:sex:female",
            "PERSON:death",
            "LOINC:85354-9",
            "LOINC:8867-4",
            "LOINC:8462-4");
  }

  @Test
  void anotherServersCorrectionDoesNotCount() throws IOException {
    load(potassium("k", 1, "p1", 7.1)).succeeded();
    sites.write("a", retraction(sites.only("p1", POTASSIUM)));
    sites.load(export(potassium("k", 1, "p2", 4.1)), "--source", "clinics").succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p2 4.1");
  }

  @Test
  void norDoesThatOfAServerWhosePlaceIsTaken() throws IOException {
    load(potassium("k", 1, "p1", 7.1)).succeeded();
    Event wrong = sites.only("p1", POTASSIUM);
    sites.write("a", corrected(wrong, wrong.time(), 6));
    Path other = export(potassium("k", 1, "p2", 4.1));
    sites.load(other, "--source", "clinics", "--instead-of", "fhir").succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 6.0", "p2 4.1");
  }

  @Test
  void theUserSaysWhetherAnUnloadedExportWasTheSameServers() throws IOException {
    Path export = export(potassium("k", 1, "p1", 7.1));
    sites.load(export).succeeded();
    sites.write("a", retraction(sites.only("p1", POTASSIUM)));
    sites.run("unload", "--site", "a", "--source", "fhir").succeeded();
    sites.load(sites.file("patient,code,time", "p1,X,2024-01-01"), "--source", "lab").succeeded();
    sites.load(export(patient("p1", 1, "")), "--source", "renamed").succeeded();
    assertThat(sites.load(export, "--source", "renamed").expect(2).err())
        .contains("--instead-of fhir");
    Path other = export(potassium("k", 1, "p2", 4.1));
    sites.load(other, "--source", "clinics", "--yes").succeeded();
    sites.load(other, "--source", "clinics").succeeded();
    sites.load(export, "--source", "renamed", "--instead-of", "fhir").succeeded();
    sites.load(export, "--source", "renamed").succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p2 4.1");
  }

  @Test
  void aMergeLeavesAFeedsEventsAlone() throws IOException {
    load(patient("old", 1, "")).succeeded();
    sites.write("a", new Event("lab00000000001", 2, false, "old", POTASSIUM, 0, 5, ""));
    load(patient("old", 2, mergedInto("new"))).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("old 5.0");
  }

  @Test
  void aRetractionThatSaysNothingOfItsEventStopsAResourceThatHasGainedOne() throws IOException {
    // With no event stored, the site learns as little of it as release 0.2 did.
    String first = new StoredIds("fhir").of(RowIds.ofResource("Observation", "bp", 0)).stored();
    load(patient("p1", 1, "")).succeeded();
    sites.write("a", Event.retraction(first, 2));
    assertThat(load(panel(2, "", "8480-6")).expect(2).err()).contains(first, "--yes");
  }

  @Test
  void anEventThatWasStoredAgainBesideItsCorrectionGoes() throws IOException {
    // Release 0.2 left a corrected birth in the death's place, and the wrong birth beside it.
    Path dead = export(patient("p1", 2, ",'deceasedDateTime':'2024-03-10'"));
    sites.load(dead).succeeded();
    String place = sites.only("p1", "PERSON:death").id();
    var birth =
        new Event(place, 2, false, "p1", "PERSON:birth", time("1960-05-05"), Double.NaN, "");
    sites.write("a", birth, Event.retraction(Original.rowIdOf(place), 2));
    sites.load(dead, "--replace").succeeded();
    assertThat(sites.with("PERSON:birth")).containsExactly("p1 1960-05-05");
    assertThat(sites.with("PERSON:death")).containsExactly("p1 2024-03-10");
  }

  @Test
  void aSubsettedCopyReplacesNothing() throws IOException {
    String subset = ",'meta':{'versionId':'%d','tag':[{'code':'SUBSETTED'}]}";
    load(patient("p1", 4, "")).succeeded();
    Path roster = export(Fhir.resource("Patient", "p1", 0, subset.formatted(4)));
    sites.load(roster).succeeded();
    sites.load(roster, "--replace", "--yes").succeeded();
    assertThat(load(Fhir.resource("Patient", "p1", 0, subset.formatted(5))).expect(2).err())
        .contains("SUBSETTED");
    assertThat(sites.with("PERSON:birth")).containsExactly("p1 1950-05-05");
  }

  @Test
  void longVersionsAndTimesOrderCopies() throws IOException {
    String updated = ",'meta':{'versionId':'x','lastUpdated':'2024-0%d-01T00:00:00Z'}}";
    Path january =
        export(
            potassium("k1", 10005, "p1", 7.1),
            potassium("k2", 0, "p2", 7.1).replaceAll("}$", updated.formatted(1)));
    sites.load(january).succeeded();
    load(
            potassium("k1", 10012, "p1", 4.1),
            potassium("k2", 0, "p2", 4.1).replaceAll("}$", updated.formatted(2)))
        .succeeded();
    sites.load(january).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 4.1", "p2 4.1");
  }

  @Test
  void manifestsOrderWhatNoVersionDoes() throws IOException {
    sites.load(delta(2, potassium("k", 0, "p1", 4.1))).succeeded();
    Path older = delta(1, potassium("k", 0, "p1", 7.1));
    sites.load(older).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 4.1");

    load(potassium("k", 0, "p1", 5.1)).succeeded();
    assertThat(sites.load(older).expect(2).err()).contains("is older than one");
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 5.1");
  }

  @Test
  void anOlderExportBringsNothingBackAfterAnUnload() throws IOException {
    Path old = delta(1, potassium("k1", 1, "p1", 7.1));
    sites.load(old).succeeded();
    sites.run("unload", "--site", "a", "--source", "fhir").succeeded();
    sites.load(delta(2, potassium("k2", 1, "p2", 4))).succeeded();
    assertThat(sites.load(old).expect(2).err()).contains("is older than one");
  }

  @Test
  void anOlderExportBringsNothingBackUnderANewName() throws IOException {
    Path old = delta(1, potassium("k1", 1, "p1", 7.1));
    sites.load(old).succeeded();
    sites
        .load(
            delta(2, potassium("k2", 1, "p2", 4)),
            "--source",
            "new",
            "--instead-of",
            "fhir",
            "--yes")
        .succeeded();
    assertThat(sites.load(old, "--source", "new").expect(2).err()).contains("older");
  }

  @Test
  void aDealtDeathThatWasTakenBackStopsNoDelta() throws IOException {
    deal(
        export(
            forEight(
                who -> patient(who, 1, ",'deceasedBoolean':true"),
                who -> result("a" + who, who, MORNING))));
    deal(delta(100, forEight(who -> patient(who, 2, ""), who -> deletion("Observation/a" + who))));
    assertThat(deathTimes()).isEmpty();
  }

  @Test
  void aRestoredResourceOutlivesItsDeletionSentAgain() throws IOException {
    Object[] undated = {
      export(potassium("k1", 1, "p1", 7.1)),
      export(deletion("Observation/k1")),
      export(potassium("k1", 3, "p1", 7.1))
    };
    sites.load(undated).succeeded();
    assertThat(sites.load(undated).expect(2).err()).contains("restored");
    Object[] dated = {
      delta(1, potassium("k2", 1, "p2", 7.1)),
      delta(2, deletion("Observation/k2")),
      delta(3, potassium("k2", 3, "p2", 7.1))
    };
    sites.load(dated).succeeded();
    sites.load(dated).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 7.1", "p2 7.1");

    sites.load(delta(4, deletion("Observation/k2"))).succeeded();
    sites.load(dated).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 7.1");
  }

  @Test
  void anOlderExportBringsBackNothingThatAWholeOneLacked() throws IOException {
    String kept = potassium("k1", 1, "p1", 4);
    Path old = whole(1, patient("p1", 1, ""), kept, potassium("k2", 1, "p1", 9));
    sites.load(whole(5, patient("p1", 1, ""), kept)).succeeded();
    assertThat(sites.load(old).expect(2).err()).contains("is older than one");

    sites.load(export(patient("p1", 1, "")), "--replace").succeeded();
    sites.load(whole(0, patient("p1", 1, "")), "--replace").succeeded();
    sites.load(old).expect(2);
    sites
        .load(export(patient("p1", 1, ""), kept), "--source", "new", "--instead-of", "fhir")
        .succeeded();
    sites.load(old, "--source", "new").expect(2);
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 4.0");
  }

  @Test
  void norDoesOneThatLiesInAFolderWithANewerOne() throws IOException {
    Path folder =
        sites.folder(
            "1/manifest.json", Fhir.manifest(1, false),
            "1/all.ndjson", Fhir.lines(List.of(potassium("k1", 0, "p1", 9))),
            "3/manifest.json", Fhir.manifest(3, true),
            "3/all.ndjson", Fhir.lines(List.of(potassium("k3", 0, "p3", 3))));
    Path second = delta(2, potassium("k1", 0, "p1", 4));
    sites.load(second).succeeded();
    sites.load(folder).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 4.0", "p3 3.0");
    Files.move(second, folder.resolve("2"));
    sites.load(folder).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 4.0", "p3 3.0");
  }

  @Test
  void norDoesAFolderThatHasTheNewestAndLacksOneInBetween() throws IOException {
    Path folder = sites.folder();
    Path second = delta(2, potassium("k1", 0, "p1", 4));
    Files.move(delta(1, potassium("k1", 0, "p1", 9)), folder.resolve("1"));
    Files.move(delta(3, potassium("k3", 0, "p3", 3)), folder.resolve("3"));
    for (Path export : List.of(folder.resolve("1"), second, folder.resolve("3"))) {
      sites.load(export).succeeded();
    }
    sites.load(folder).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 4.0", "p3 3.0");

    // The fourth has the bytes of the first.
    Files.move(second, folder.resolve("2"));
    Files.move(delta(4, potassium("k1", 0, "p1", 9)), folder.resolve("4"));
    sites.load(folder).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 9.0", "p3 3.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--site=a", "--deal"})
  void anOutdatedResourceMovesNoDeath(String where) throws IOException {
    for (int i = 0; i < 4; i++) {
      String id = "p" + i;
      String dead =
          patient(id, 1, i == 0 ? ",'deceasedBoolean':true" : ",'deceasedDateTime':'2024-03-31'");
      String code = Fhir.loinc("2823-3");
      Path newer = export(dead, Fhir.observation("k" + i, 2, id, "2024-03-01", code));
      Path older = export(dead, Fhir.observation("k" + i, 1, id, "2024-03-31T10:00:00Z", code));
      sites.run("load", where, newer).succeeded();
      List<Event> before = sites.events();
      sites.run("load", where, older).succeeded();
      assertThat(sites.events()).containsExactlyInAnyOrderElementsOf(before);
    }
  }

  @Test
  void aDeathThatGainsItsDateNoLongerFollowsThatDaysDatesAlone() throws IOException {
    String last = Fhir.observation("k", 1, "p1", "2024-03-31", Fhir.loinc("2823-3"));
    load(patient("p1", 1, ",'deceasedBoolean':true"), last).succeeded();
    load(patient("p1", 2, ",'deceasedDateTime':'2024-03-31'")).succeeded();
    assertThat(deathTimes()).containsExactly(time("2024-03-31"));
  }

  @Test
  void aDealtReplaceLeavesADeathWithNoDateAfterTheLastEnd() throws IOException {
    String dead = patient("p1", 1, ",'deceasedBoolean':true");
    String visit =
        Fhir.stay("v", 1, "p1", "2024-03-05T09:00:00Z", "2024-03-05T17:00:00Z")
            .replace("IMP", "AMB");
    for (int version = 1; version <= 2; version++) {
      Path whole = export(dead, visit, potassium("k", version, "p1", version));
      sites.run("load", "--deal", "--replace", whole).succeeded();
      assertThat(deathTimes()).containsExactly(time("2024-03-05T17:00:01Z"));
    }
  }

  /** After a first load, only one site has the survivor's Patient. */
  @Test
  void anOutdatedSurvivorUndoesNoDealtMerge() throws IOException {
    String[] results =
        IntStream.range(0, 8).mapToObj(i -> potassium("k" + i, 1, "old", i)).toArray(String[]::new);
    String survivor = patient("new", 2, Fhir.replacing("old"));
    Path whole =
        export(Stream.concat(Stream.of(results), Stream.of(survivor)).toArray(String[]::new));
    sites.run("load", "--deal", whole).succeeded();
    sites.run("load", "--deal", export(patient("new", 1, ""))).succeeded();
    assertThat(sites.with(POTASSIUM)).hasSize(8).allMatch(result -> result.startsWith("new "));
  }

  @Test
  void exportsOfOtherTypesOrGroupsComeInAnyOrder() throws IOException {
    sites.load(whole(9, patient("p1", 1, ""))).succeeded();
    for (int day : new int[] {5, 4}) {
      Path group = whole(day, potassium("k" + day, 1, "p1", day));
      Files.writeString(
          group.resolve("manifest.json"),
          Fhir.manifest(day, false).replace("$export", "Group/g" + day + "/$export"));
      sites.load(group).succeeded();
    }
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 4.0", "p1 5.0");
  }

  @Test
  void aNewSiteNeedsAWholeExportToKnowTheVersions() throws IOException {
    String[] newer = forEight(who -> potassium(who, 2, who, 4));
    load(newer).succeeded();
    Path older = export(forEight(who -> potassium(who, 1, who, 9)));
    for (Path part : List.of(older, export(patient("p1", 1, "")))) {
      assertThat(sites.run("load", "--deal", part).expect(2).err()).contains("one whole extract");
    }
    sites.run("load", "--deal", "--replace", "--yes", export(newer)).succeeded();
    deal(older);
    assertThat(sites.with(POTASSIUM)).containsExactly(forEight(who -> who + " 4.0"));
  }

  @Test
  void aSecondNameForOneServerMustTakeTheFirstsPlace() throws IOException {
    Path export = export(potassium("k1", 1, "p1", 7), potassium("k2", 1, "p2", 4));
    sites.load(export).succeeded();
    sites.write("a", retraction(sites.only("p1", POTASSIUM)));
    assertThat(sites.load(export, "--source", "new").expect(2).err()).contains("--instead-of fhir");
    sites.load(export, "--source", "new", "--instead-of", "fhir").succeeded();
    assertThat(sites.load(export, "--source", "third").expect(2).err())
        .contains("--instead-of new");
    sites.load(export(potassium("k1", 1, "p1", 5)), "--source", "other").succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 5.0", "p2 4.0");
  }

  @Test
  void aRetractedDeathHidesNoLaterOne() throws IOException {
    String mistake = ",'deceasedDateTime':'2021-03-01'";
    load(patient("p1", 1, mistake)).succeeded();
    sites.write("a", retraction(sites.only("p1", "PERSON:death")));
    load(patient("p1", 2, mistake)).succeeded();
    assertThat(sites.with("PERSON:death")).isEmpty();
    String death = ",'deceasedDateTime':'2023-06-01'";
    assertThat(load(patient("p1", 3, death)).expect(2).err()).contains("2023-06-01", "--yes");
    sites.load(export(patient("p1", 3, death)), "--yes").succeeded();
    load(patient("p1", 4, death)).succeeded();
    assertThat(sites.with("PERSON:death")).containsExactly("p1 2023-06-01");
    sites.write("a", retraction(sites.only("p1", "PERSON:death")));
    load(patient("p1", 5, death)).succeeded();
    assertThat(sites.with("PERSON:death")).isEmpty();
  }

  @Test
  void manifestsOrderADeletionWithinOneFolder() throws IOException {
    Path exports =
        sites.folder(
            "2/manifest.json", Fhir.manifest(2, true),
            "2/deleted/gone.ndjson",
                Fhir.lines(List.of(deletion("Observation/k1"), deletion("Observation/k2"))),
            "1/manifest.json", Fhir.manifest(1, false),
            "1/all.ndjson",
                Fhir.lines(List.of(potassium("k1", 1, "p1", 7), potassium("k2", 1, "p2", 7))),
            "3/manifest.json", Fhir.manifest(3, true),
            "3/all.ndjson", Fhir.lines(List.of(potassium("k1", 3, "p1", 4))));
    sites.load(exports).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 4.0");
  }

  @Test
  void anUndoneMergeGivesTheEventsBack() throws IOException {
    String other = patient("p2", 1, "");
    load(patient("p1", 1, ""), other, potassium("k1", 1, "p1", 7.1), potassium("k2", 1, "p2", 4))
        .succeeded();
    Event wrong = sites.only("p1", POTASSIUM);
    sites.write("a", corrected(wrong, wrong.time(), 6));
    load(patient("p1", 2, mergedInto("p2")), other, potassium("k3", 1, "p1", 5)).succeeded();
    load(patient("p1", 3, mergedInto("p3")), other, potassium("k3", 1, "p1", 5)).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p2 4.0", "p3 5.0", "p3 6.0");
    load(patient("p1", 4, ""), other).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 5.0", "p1 6.0", "p2 4.0");

    // The three moves have used up the hospital's next revision, but not its last.
    sites.write("a", corrected(wrong, wrong.time(), 6));
    assertThatThrownBy(() -> sites.write("a", Event.retraction(wrong.id(), 3)))
        .hasMessageContaining("already has revision 5");
    Path fix = sites.file("id,revision,deleted", wrong.id() + ",3,true");
    assertThat(sites.load(fix, "--source", "fixes").err()).contains("already has revision 5");
  }

  @Test
  void aMergeIsUndoneWhenTheSurvivorsLinkGoes() throws IOException {
    Path merged =
        export(
            forEight(
                who -> patient("new" + who, 1, Fhir.replacing(who)),
                who -> potassium(who, 1, who, 7)));
    deal(merged);
    deal(export(forEight(who -> patient("new" + who, 2, ""))));
    assertThat(sites.with(POTASSIUM)).containsExactly(forEight(who -> who + " 7.0"));
    deal(merged);
    assertThat(sites.with(POTASSIUM)).containsExactly(forEight(who -> who + " 7.0"));
  }

  @Test
  void aMergeLastsWhileEitherRecordHasItsLink() throws IOException {
    String survivor = patient("new", 1, Fhir.replacing("old"));
    load(survivor, patient("old", 1, mergedInto("new")), potassium("k", 1, "old", 7)).succeeded();
    load(patient("old", 2, "")).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("new 7.0");
    load(patient("new", 2, "")).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("old 7.0");
    load(patient("new", 2, ""), patient("old", 3, mergedInto("new"))).succeeded();
    load(patient("new", 3, "")).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("new 7.0");
    assertThat(load(deletion("Patient/old")).expect(2).err()).contains("deletes Patients");
    sites.load(export(deletion("Patient/old")), "--yes").succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("old 7.0");
  }

  @Test
  void aMergeIsReadWithThePatientsOfEarlierLoads() throws IOException {
    String dead = patient("dead", 1, ",'deceasedDateTime':'2024-05-01'");
    load(dead, patient("p1", 1, mergedInto("p2")), potassium("k", 1, "p0", 7)).succeeded();
    sites.load(delta(1, patient("p0", 1, mergedInto("p1")))).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p2 7.0");
    load(patient("new", 1, Fhir.replacing("dead"))).succeeded();
    assertThat(sites.with("PERSON:death")).containsExactly("new 2024-05-01");
    String later = patient("new", 2, Fhir.replacing("dead") + ",'deceasedDateTime':'2024-06-01'");
    load(later).succeeded();
    String other = patient("other", 1, mergedInto("new") + ",'deceasedBoolean':true");
    sites.load(delta(2, other)).succeeded();
    assertThat(sites.with("PERSON:death")).containsExactly("new 2024-06-01");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewSurvivorsDeathFollowsTheEventsThatItGains(boolean isDealt) throws IOException {
    Path first =
        export(forEight(who -> patient(who, 1, ""), who -> result("a" + who, who, MORNING)));
    String later = "2021-04-01T08:00:00Z";
    Path merged =
        delta(
            1,
            ObjectArrays.concat(
                forEight(
                    who -> patient(who, 2, mergedInto("new" + who)),
                    who -> patient("new" + who, 1, ",'deceasedBoolean':true")),
                IntStream.range(0, 4)
                    .mapToObj(i -> result("b" + i, "p" + i, later))
                    .toArray(String[]::new),
                String.class));
    (isDealt ? sites.run("load", "--deal", first, merged) : sites.load(first, merged)).succeeded();
    assertThat(sites.with("PERSON:death"))
        .containsExactly(
            forEight(
                who -> "new" + who + (who.compareTo("p4") < 0 ? " 2021-04-01" : " 2021-03-01")));
    assertThat(deathTimes()).containsOnly(time(MORNING) + 1, time(later) + 1);
  }

  @Test
  void aCorrectionFollowsAChainOfMergesThatIsUndoneInPart() throws IOException {
    String first = patient("x", 1, mergedInto("y"));
    load(first, patient("y", 1, mergedInto("z")), patient("z", 1, ""), potassium("k", 1, "x", 7))
        .succeeded();
    Event wrong = sites.only("z", POTASSIUM);
    sites.write("a", corrected(wrong, wrong.time(), 8));
    load(patient("y", 2, "")).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("y 8.0");
  }

  @Test
  void aCorrectionGoesWithItsEventToAnErasedPatient() throws IOException {
    load(
            patient("gone", 1, ""),
            patient("parted", 1, mergedInto("stays")),
            patient("stays", 1, ""),
            potassium("k1", 1, "joins", 7),
            potassium("k2", 1, "parted", 5))
        .succeeded();
    for (String who : List.of("joins", "stays")) {
      Event wrong = sites.only(who, POTASSIUM);
      sites.write("a", corrected(wrong, wrong.time(), wrong.value() + 1));
    }
    sites.run("withdraw", "--erase", "gone", "parted").succeeded();
    load(patient("stays", 2, "")).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("joins 8.0");
    sites.load(export(patient("joins", 1, mergedInto("gone"))), "--yes").succeeded();
    assertThat(sites.with(POTASSIUM)).isEmpty();
  }

  @Test
  void anErasedRecordsCorrectionGoesThoughTheNextLoadUndoesItsMerge() throws IOException {
    load(patient("left", 1, mergedInto("new")), patient("new", 1, ""), potassium("k", 1, "left", 7))
        .succeeded();
    Event wrong = sites.only("new", POTASSIUM);
    sites.write("a", corrected(wrong, wrong.time(), 8));
    sites.run("withdraw", "--erase", "left").succeeded();
    load(patient("left", 2, "")).succeeded();
    assertThat(sites.with(POTASSIUM)).isEmpty();
  }

  @Test
  void aDateAloneMovesBackThoughItsPatientIsMergedMeanwhile() throws IOException {
    String inVisit = "'encounter':{'reference':'Encounter/v'}," + Fhir.loinc("2823-3");
    load(
            Fhir.stay("v", 1, "old", "2024-01-05T14:00:00Z", "2024-01-09"),
            Fhir.observation("k", 1, "old", "2024-01-05", inVisit))
        .succeeded();
    load(patient("old", 1, mergedInto("new")), deletion("Encounter/v")).succeeded();
    assertThat(sites.only("new", POTASSIUM).time()).isEqualTo(time("2024-01-05"));
  }

  @Test
  void anOutdatedResourceMovesNoDealtDeath() throws IOException {
    deal(
        export(
            patient("p1", 1, ",'deceasedBoolean':true"),
            Fhir.stay("v", 2, "p1", "2024-01-05", "2024-01-06")));
    Path older = export(Fhir.stay("v", 1, "p1", "2024-01-05", "2024-01-09"));
    deal(older);
    assertThat(sites.with("PERSON:death")).containsExactly("p1 2024-01-06");
  }

  @Test
  void aLinkByAnIdentifierFindsAPatientOfAnEarlierLoad() throws IOException {
    String link = ",'link':[{'type':'replaced-by','other':{'identifier':{'value':'17'}}}]";
    String survivor = patient("new", 1, ",'identifier':[{'value':'17'}]");
    load(patient("old", 1, link), survivor, potassium("k", 1, "old", 7)).succeeded();
    load(patient("old", 2, link)).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("new 7.0");
  }

  @Test
  void anUndoneMergeIsSeenAtEverySite() throws IOException {
    deal(
        export(
            forEight(who -> patient(who, 2, mergedInto("one")), who -> potassium(who, 1, who, 7))));
    deal(export(forEight(who -> patient(who, 3, ""))));
    assertThat(sites.with(POTASSIUM)).containsExactly(forEight(who -> who + " 7.0"));
  }

  @Test
  void aMergeJoinsStaysAndItsUndoingPartsThem() throws IOException {
    for (int seed = 1; seed <= 3; seed++) {
      String[] stays = {
        Fhir.stay("v1", 1, "p1", "2020-01-01", "2020-01-10"),
        Fhir.stay("v2", 1, "p2", "2020-01-05", "2020-01-15")
      };
      Object[] deal = {"load", "--deal", "--seed", seed, "--source", "s" + seed, export(stays)};
      sites.run(deal).succeeded();
      deal[6] = export(patient("p1", 2, mergedInto("p2")));
      sites.run(deal).succeeded();
      assertThat(sites.with("ADT:admission")).containsExactly("p2 2020-01-01");
      deal[6] = export(patient("p1", 3, ""));
      sites.run(deal).succeeded();
      assertThat(sites.with("ADT:admission")).containsExactly("p1 2020-01-01", "p2 2020-01-05");
      deal[6] = export(deletion("Encounter/v1"), deletion("Encounter/v2"));
      sites.run(deal).succeeded();
    }
  }

  @Test
  void aRowFindsItsVisitWhenTheDeltaMergesItsPatient() throws IOException {
    load(Fhir.stay("v", 1, "old", "2024-01-05", "2024-01-09")).succeeded();
    String undated =
        Fhir.resource(
            "Condition",
            "c",
            1,
            Fhir.subject("old") + ",'encounter':{'reference':'Encounter/v'}," + Fhir.loinc("1-1"));
    load(patient("old", 1, mergedInto("new")), undated).succeeded();
    assertThat(sites.with("LOINC:1-1")).containsExactly("new 2024-01-05");
    load(patient("old", 2, "")).succeeded();
    assertThat(sites.with("LOINC:1-1")).containsExactly("old 2024-01-05");
  }

  @Test
  void aVisitThatBecomesAStayTakesInItsWards() throws IOException {
    String whole = Fhir.stay("v", 2, "p1", "2024-01-01", "2024-01-02");
    String ward = wardOfV(Fhir.stay("w", 1, "p1", "2024-01-04", "2024-01-09"));
    load(whole.replace("IMP", "AMB").replace("'2'", "'1'"), ward).succeeded();
    load(whole).succeeded();
    assertThat(sites.with("ADT:admission")).containsExactly("p1 2024-01-01");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDateAloneFollowsTheStartOfAWardWithNoCode(boolean comesFirst) throws IOException {
    String[] visits = {
      Fhir.stay("v", 1, "p1", "2024-01-05T08:00:00Z", "2024-01-09"),
      wardOfV(Fhir.stay("w", 1, "p1", "2024-01-05T14:00:00Z", "2024-01-07"))
    };
    Path result =
        export(
            Fhir.observation(
                "k",
                1,
                "p1",
                "2024-01-05",
                "'encounter':{'reference':'Encounter/w'}," + Fhir.loinc("2823-3")));
    (comesFirst ? sites.load(result, export(visits)) : sites.load(export(visits), result))
        .succeeded();
    assertThat(sites.only("p1", POTASSIUM).time()).isEqualTo(time("2024-01-05T14:00:00Z"));
  }

  @Test
  void aDeathWithNoDateFollowsTheEndOfAWardWithNoCode() throws IOException {
    String open =
        Fhir.stay("v", 1, "p1", "2024-01-05", "")
            .replace(",'end':''", "")
            .replace("finished", "in-progress");
    load(patient("p1", 1, ""), open, wardOfV(Fhir.stay("w", 1, "p1", "2024-01-06", "2024-01-09")))
        .succeeded();
    load(patient("p1", 2, ",'deceasedBoolean':true")).succeeded();
    assertThat(sites.with("PERSON:death"))
        .as("the death lies before the ward's end")
        .containsExactly("p1 2024-01-09");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--site=a", "--deal"})
  void andMovesWithThatWard(String where) throws IOException {
    String open =
        Fhir.stay("v", 1, "p1", "2024-01-05", "")
            .replace(",'end':''", "")
            .replace("finished", "in-progress");
    String dead = patient("p1", 2, ",'deceasedBoolean':true");
    String ward = wardOfV(Fhir.stay("w", 1, "p1", "2024-01-06", "2024-01-09T12:00:00Z"));
    sites.run("load", where, export(patient("p1", 1, ""), open, ward)).succeeded();
    sites.run("load", where, export(dead)).succeeded();
    assertThat(deathTimes()).containsExactly(time("2024-01-09T12:00:01Z"));

    int version = 1;
    for (String day : List.of("2024-01-20", "2024-01-07")) {
      ward = wardOfV(Fhir.stay("w", ++version, "p1", "2024-01-06", day));
      sites.run("load", where, export(dead, open, ward)).succeeded();
      assertThat(sites.with("PERSON:death")).containsExactly("p1 " + day);
    }
    sites.run("load", where, export(dead, Fhir.deletion("Encounter/w"))).succeeded();
    assertThat(sites.with("PERSON:death")).containsExactly("p1 2024-01-05");
  }

  @Test
  void alsoIfTheWardComesAloneInADelta() throws IOException {
    String open =
        Fhir.stay("v", 1, "p1", "2024-01-05", "")
            .replace(",'end':''", "")
            .replace("finished", "in-progress");
    String result = "'encounter':{'reference':'Encounter/w'}," + Fhir.loinc("2823-3");
    load(
            patient("p1", 1, ",'deceasedBoolean':true"),
            open,
            Fhir.observation("k", 1, "p1", "2024-01-06", result))
        .succeeded();
    int version = 0;
    for (String[] ward :
        new String[][] {
          {"2024-01-06T14:00:00Z", "2024-01-09"}, {"2024-01-06T09:00:00Z", "2024-01-08"}
        }) {
      String resource = wardOfV(Fhir.stay("w", ++version, "p1", ward[0], ward[1]));
      sites
          .load(
              sites.folder(
                  "all.ndjson",
                  Fhir.lines(List.of(resource)),
                  "manifest.json",
                  Fhir.manifest(version, true)))
          .succeeded();
      assertThat(sites.with("PERSON:death")).containsExactly("p1 " + ward[1]);
      assertThat(sites.only("p1", POTASSIUM).time()).isEqualTo(time(ward[0]));
    }
    load(Fhir.deletion("Encounter/w")).succeeded();
    assertThat(sites.with("PERSON:death")).containsExactly("p1 2024-01-06");
    assertThat(sites.only("p1", POTASSIUM).time()).isEqualTo(time("2024-01-06"));
  }

  private static String wardOfV(String visit) {
    return visit.replace("'status'", "'partOf':{'reference':'Encounter/v'},'status'");
  }

  @Test
  void aRetractedResultStaysOutUnderAnotherCode() throws IOException {
    load(potassium("k", 1, "p1", 7.1), panel(1, "", "8480-6", "8462-4")).succeeded();
    sites.write(
        "a", retraction(sites.only("p1", POTASSIUM)), retraction(sites.only("p1", "LOINC:8480-6")));
    Path twoCodings =
        export(
            potassium("k", 2, "p1", 7.1)
                .replace("'2823-3'}", "'2823-3'},{'system':'http://loinc.org','code':'6298-4'}"));
    sites.load(twoCodings, twoCodings).succeeded();
    assertThat(sites.with("LOINC:6298-4")).isEmpty();
    assertThat(load(panel(2, "", "8480-6", "8462-4").replace("8480-6", "8459-0")).expect(2).err())
        .contains("LOINC:8459-0", "--yes");
  }

  @Test
  void aPatientWhomNoIdentifierFitsStopsAWholeExport() throws IOException {
    Path export =
        export(
            patient("p1", 1, ""),
            potassium("k", 1, "p1", 7.1)
                .replace("'reference':'Patient/p1'", "'identifier':{'value':'17'}"));
    assertThat(sites.load(export).expect(2).err()).contains("needs a Patient", "--yes");
    sites.load(export, "--yes").succeeded();
  }

  @Test
  void anOutdatedPatientMergesNobody() throws IOException {
    load(patient("p1", 3, ""), patient("p2", 1, ""), potassium("k", 1, "p1", 7.1)).succeeded();
    load(patient("p1", 2, mergedInto("p2")), patient("p2", 1, "")).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 7.1");
  }

  @Test
  void anOutdatedMedicationChangesNoOrder() throws IOException {
    String order = Fhir.order("o", 1, "p1", "2024-01-10", "m");
    Path january = export(Fhir.medication("m", 1, "11289"), order);
    sites.load(january, export(Fhir.medication("m", 2, "83367"), order)).succeeded();
    sites.load(january).succeeded();
    assertThat(sites.events()).extracting(Event::code).containsExactly("RXNORM:83367");
  }

  @Test
  void anOrderFindsTheMedicationOfAnEarlierLoad() throws IOException {
    String order = Fhir.order("o", 1, "p1", "2024-01-10", "m");
    load(Fhir.medication("m", 1, "11289"), order).succeeded();
    load(Fhir.medication("other", 1, "83367"), order).succeeded();
    assertThat(sites.events()).extracting(Event::code).containsExactly("RXNORM:11289");
  }

  @Test
  void aDeathWithNoDateFollowsTheEventsOfEarlierLoads() throws IOException {
    load(patient("p1", 1, ""), potassium("k", 1, "p1", 5)).succeeded();
    Path died = delta(300, patient("p1", 2, ",'deceasedBoolean':true"));
    sites.load(died).succeeded();
    assertThat(sites.load(died).succeeded().out()).contains("0 new events");
    assertThat(sites.with("PERSON:death")).containsExactly("p1 2024-03-01");
  }

  @Test
  void aMergeMovesCorrectedEventsUnlessTheCorrectionChoseThePatient() throws IOException {
    String[] results = {potassium("k1", 1, "old", 7), potassium("k2", 1, "other", 5)};
    load(results).succeeded();
    Event own = sites.only("old", POTASSIUM);
    Event misfiled = sites.only("other", POTASSIUM);
    sites.write(
        "a",
        corrected(own, own.time(), 6.5),
        new Event(misfiled.id(), 2, false, "old", POTASSIUM, misfiled.time(), 5, ""));
    load(patient("old", 2, mergedInto("new")), patient("new", 1, "")).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("new 6.5", "old 5.0");

    sites.load(export(patient("old", 3, ""), results[0], results[1]), "--replace").succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("old 5.0", "old 6.5");
  }

  @Test
  void aResourceGoesWholeAfterItsCorrectionWasUnloaded() throws IOException {
    load(panel(1, "", "8480-6", "8462-4")).succeeded();
    String id = sites.only("p1", "LOINC:85354-9").id();
    Path fixes = sites.file("id,revision,patient,code,time", id + ",2,p1,X,2024-03-01");
    sites.load(fixes, "--source", "fixes").succeeded();
    sites.run("unload", "--site", "a", "--source", "fixes").succeeded();
    load(panel(2, ",'status':'entered-in-error'", "8480-6", "8462-4")).succeeded();
    assertThat(sites.events()).isEmpty();
  }

  @Test
  void aResourceKeepsItsVersionThoughItsFirstEventWasRetracted() throws IOException {
    Path first = export(panel(1, "", "8480-6"));
    sites.load(first).succeeded();
    sites.write("a", retraction(sites.only("p1", "LOINC:85354-9")));
    load(panel(2, ",'status':'entered-in-error'", "8480-6")).succeeded();
    sites.load(first).succeeded();
    assertThat(sites.events()).isEmpty();
  }

  @Test
  void aContainedResultOfAnotherPatientGoesWithItsContainer() throws IOException {
    String report =
        Fhir.subject("mother") + ",'effectiveDateTime':'2024-03-01'," + Fhir.loinc("24321-2");
    String contained = report + ",'contained':[" + potassium("r", 0, "child", 7) + "]";
    Path first =
        export(
            Fhir.resource("DiagnosticReport", "changed", 1, contained),
            Fhir.resource("DiagnosticReport", "deleted", 1, contained));
    sites.load(first).succeeded();
    assertThat(sites.with(POTASSIUM)).hasSize(2);
    load(
            Fhir.resource("DiagnosticReport", "changed", 2, report),
            deletion("DiagnosticReport/deleted"))
        .succeeded();
    sites.load(first).succeeded();
    assertThat(sites.with(POTASSIUM)).isEmpty();
  }

  @Test
  void aServerThatTheManifestDoesNotNameIsNotTakenForItsOwn() throws IOException {
    String foreign =
        potassium("k", 1, "17", 7.1).replace("Patient/", "https://other.example/fhir/Patient/");
    assertThat(sites.load(delta(1, patient("17", 1, ""), foreign)).expect(2).err())
        .contains("--server");
  }

  private void deal(Path export) {
    sites.run("load", "--deal", export).succeeded();
  }

  private static String result(String id, String patient, String time) {
    return Fhir.observation(id, 1, patient, time, Fhir.loinc("2823-3"));
  }

  /** With so many patients, some have resources at both sites. */
  @SafeVarargs
  private static String[] forEight(Function<String, String>... resources) {
    List<String> all = new ArrayList<>();
    for (Function<String, String> resource : resources) {
      IntStream.range(0, 8).forEach(number -> all.add(resource.apply("p" + number)));
    }
    return all.toArray(String[]::new);
  }

  private List<Long> deathTimes() {
    return sites.events().stream()
        .filter(event -> event.code().equals("PERSON:death"))
        .map(Event::time)
        .toList();
  }

  private static String panel(int version, String more, String... codes) {
    return Fhir.observation("bp", version, "p1", MORNING, Fhir.components(List.of(codes)) + more);
  }

  private Run load(String... resources) throws IOException {
    return sites.load(export(resources));
  }

  private Path export(String... resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(List.of(resources)));
  }

  private Path whole(int day, String... resources) throws IOException {
    return sites.folder(
        "all.ndjson", Fhir.lines(List.of(resources)), "manifest.json", Fhir.manifest(day, false));
  }

  private Path delta(int day, String... resources) throws IOException {
    return sites.folder(
        "all.ndjson", Fhir.lines(List.of(resources)), "manifest.json", Fhir.manifest(day, true));
  }
}
