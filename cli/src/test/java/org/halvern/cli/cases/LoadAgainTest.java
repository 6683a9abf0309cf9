package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.cli.Run;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Refreshes, corrections and upgrades through the command line. Each test has a site of its own.
 */
final class LoadAgainTest {
  private static final long NEW_YEAR = 1_704_067_200;
  private static final String POTASSIUM = "LOINC:2823-3";

  @TempDir private static Path folder;
  private static InProcessCluster cluster;
  private static int inputs;

  @BeforeAll
  static void start() throws IOException {
    List<String> sites = List.of("omop", "fhir", "files", "old", "upper", "lower", "last");
    cluster = new InProcessCluster(folder.resolve("cluster"), sites);
    cluster.start();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aFreshExtractTakesThePlaceOfTheLast() throws IOException {
    Path first = omop("1,o1,7.4", "2,o2,7.1", "3,o2,4.0");
    Path second = omop("1,o1,4.4", "2,o2,7.1", "3,o2,4.0");
    load("omop", first).succeeded();
    assertThat(load("omop", first).succeeded().out()).contains("0 new events");
    assertThat(load("omop", second).expect(2).err()).contains("--replace", "--add", "measurement");
    assertThat(values("omop")).containsExactly("o1 7.4", "o2 4", "o2 7.1");

    assertThat(load("omop", second, "--replace").succeeded().out())
        .contains("1 new event,", "1 event removed");
    assertThat(values("omop")).containsExactly("o1 4.4", "o2 4", "o2 7.1");
    load("omop", first, "--replace").succeeded();
    assertThat(values("omop")).containsExactly("o1 7.4", "o2 4", "o2 7.1");

    retract("omop", idOf("omop", "7.1"));
    assertThat(load("omop", first, "--replace").succeeded().out()).contains("1 event left out");
    load("omop", omop("4,o1,5", "5,o1,6"), "--add").succeeded();
    assertThat(values("omop")).containsExactly("o1 5", "o1 6", "o1 7.4", "o2 4");

    Path cutShort = omop("1,o1,7.4");
    assertThat(load("omop", cutShort, "--replace").expect(2).err()).contains("1 of its 4", "--yes");
    Files.delete(second.resolve("measurement.csv"));
    load("omop", second, "--replace").succeeded();
    assertThat(values("omop")).hasSize(4);
    load("omop", cutShort, "--replace", "--yes").succeeded();
    assertThat(values("omop")).containsExactly("o1 7.4");

    load("omop", second, "--source", "next", "--instead-of", "omop").expect(2);
    load("omop", second, "--source", "next", "--instead-of", "omop", "--yes").succeeded();
    assertThat(values("omop")).isEmpty();
  }

  @Test
  void aResourceIsAtItsLatestVersionInWhateverOrderExportsCome() throws IOException {
    Path january =
        fhir(potassium("k1", "f1", 1, "final", 7.4), potassium("k2", "f2", 1, "final", 7.5));
    Path february =
        fhir(
            potassium("k1", "f1", 2, "final", 4.4),
            potassium("k2", "f2", 2, "entered-in-error", 7.5));
    load("fhir", january).succeeded();
    load("fhir", february).succeeded();
    assertThat(load("fhir", january).succeeded().out())
        .contains("2 rows skipped", "an earlier load had a later");
    assertThat(values("fhir")).containsExactly("f1 4.4");

    Path otherServer = fhir(potassium("k1", "f3", 1, "final", 6.6));
    assertThat(load("fhir", otherServer).expect(2).err()).contains("--source");
    load("fhir", fhir(potassium("k1", "f3", 2, "cancelled", 6.6))).expect(2);
    load("fhir", otherServer, "--source", "clinics").succeeded();
    load("fhir", fhir(potassium("k1", "f4", 3, "final", 4.4))).succeeded();
    assertThat(values("fhir")).containsExactly("f3 6.6", "f4 4.4");

    String merged =
        """
        {"resourceType":"Patient","id":"f4","birthDate":"1950-01-01","link":[{"type":"replaced-by","other":{"reference":"Patient/f5"}}]}""";
    load("fhir", fhir(merged)).succeeded();
    assertThat(values("fhir")).containsExactly("f3 6.6", "f5 4.4");

    load("fhir", january, "--replace").succeeded();
    assertThat(values("fhir")).containsExactly("f1 7.4", "f2 7.5", "f3 6.6");
  }

  @Test
  void eventFilesCanBeReplacedAndTakenBack() throws IOException {
    Path wrong = events("w,1,e1,9");
    String name =
        load("files", wrong).succeeded().out().replaceAll("(?s).*--source (\\S+).*", "$1");
    load("files", wrong, "--replace").expect(2);
    Path one = events("a,1,e2,1", "b,3,e2,2");
    load("files", one, "--source", "feed", "--replace").succeeded();
    load("files", events("a,1,e3,3"), events("b,1,e3,4"), "--source", "feed", "--replace")
        .succeeded();
    assertThat(values("files")).containsExactly("e1 9", "e3 3", "e3 4");
    load("files", events("a,1,e2,5"), "--source", "feed").expect(1);
    load("files", one, "--source", "feed", "--replace").succeeded();

    assertThat(run("unload", "--site", "files", "--source", "fed").expect(2).err())
        .contains("feed", name);
    run("unload", "--site", "files", "--source", name).succeeded();
    run("unload", "--site", "files", "--source", name).succeeded();
    assertThat(values("files")).containsExactly("e2 1", "e2 2");
    load("files", wrong).succeeded();
    assertThat(values("files")).containsExactly("e1 9", "e2 1", "e2 2");
  }

  @Test
  void theUpgradeKeepsFeedsAndCorrections() throws IOException {
    List<Event> old =
        List.of(
            asFirstReleaseStored("measurement/1", 7.4),
            asFirstReleaseStored("measurement/2", 7.5),
            asFirstReleaseStored("measurement/3", 7.6),
            EventFields.of(null, 1, "l1", POTASSIUM, NEW_YEAR, 1, ""),
            EventFields.of("hospital-00000001", 1, "l1", POTASSIUM, NEW_YEAR, 2, ""));
    try (HalvernClient client = cluster.client()) {
      client.write("old", old);
      client.write(
          "old", List.of(EventFields.of(old.get(1).id(), 2, "l1", POTASSIUM, NEW_YEAR, 3, "")));
    }
    retract("old", old.get(2).id());
    Path data = omop("1,l1,7.4", "2,l1,7.5", "3,l1,7.6");

    assertThat(load("old", data).expect(2).err()).contains("--instead-of legacy", "--add");
    load("old", data, "--replace").expect(2);
    assertThat(load("old", data, "--instead-of", "legacy").expect(2).err())
        .containsPattern("LOINC +1 +1")
        .contains("--yes");
    assertThat(load("old", data, "--instead-of", "legacy", "--yes").succeeded().out())
        .contains("1 event removed", "2 events left out");
    load("old", data).succeeded();
    try (HalvernClient client = cluster.client()) {
      loadPlainly(client, old.get(3));
      assertThatThrownBy(() -> loadPlainly(client, old.getFirst()))
          .hasMessageContaining("newer release's command");
    }
    assertThat(values("old")).containsExactly("l1 1", "l1 2", "l1 3", "l1 7.4");
  }

  @Test
  void aDealtLoadShowsWhatEverySiteWouldLose() throws IOException {
    try (HalvernClient client = cluster.client()) {
      client.write("last", List.of(asFirstReleaseStored("measurement/1", 7.4)));
    }
    Run refused =
        run("load", "--deal", omop("1,l1,1"), "--source", "dealt", "--instead-of", "legacy");
    assertThat(refused.expect(2).err()).containsPattern("(?s)at site last:.*LOINC +1 ");
  }

  @Test
  void idsThatDifferOnlyInLetterCaseStopALoad() throws IOException {
    load("upper", omop(tenPatients("AB"))).succeeded();
    Path lower = omop(tenPatients("ab"));
    assertThat(load("lower", lower, "--ids", "network").expect(2).err()).contains("letter case");
    load("lower", omop(tenPatients("AB")), "--source", "same").succeeded();
    load("lower", lower, "--ids", "local").succeeded();
    assertThat(values("lower")).contains("AB0 1", "local:lower:ab0 1").hasSize(20);
  }

  private static String[] tenPatients(String prefix) {
    return IntStream.range(0, 10).mapToObj(i -> i + "," + prefix + i + ",1").toArray(String[]::new);
  }

  /** Each row is a measurement's id, person and value. */
  private static Path omop(String... rows) throws IOException {
    Path data = Files.createDirectory(folder.resolve("input" + inputs++));
    Files.writeString(
        data.resolve("concept.csv"),
        "concept_id,vocabulary_id,concept_code\n3023103,LOINC,2823-3\n");
    Files.writeString(
        data.resolve("person.csv"),
        "person_id,gender_concept_id,year_of_birth\n"
            + List.of(rows).stream()
                .map(row -> row.split(",", -1)[1] + ",8507,1950\n")
                .distinct()
                .collect(Collectors.joining()));
    Files.writeString(
        data.resolve("measurement.csv"),
        "measurement_id,person_id,value_as_number,measurement_concept_id,measurement_date\n"
            + lines(rows, ",3023103,2024-01-01"));
    return data;
  }

  /** Each row is an id, a revision, a patient and a value. */
  private static Path events(String... rows) throws IOException {
    return Files.writeString(
        folder.resolve(inputs++ + ".csv"),
        "id,revision,patient,value,code,time\n" + lines(rows, "," + POTASSIUM + ",2024-01-01"));
  }

  private static Path fhir(String... resources) throws IOException {
    return Files.writeString(folder.resolve(inputs++ + ".ndjson"), lines(resources, ""));
  }

  private static String potassium(
      String id, String patient, int version, String status, double value) {
    return """
        {"resourceType":"Observation","id":"%s","subject":{"reference":"Patient/%s"},\
        "meta":{"versionId":"%d"},"status":"%s","valueQuantity":{"value":%s},\
        "code":{"coding":[{"system":"http://loinc.org","code":"2823-3"}]},\
        "effectiveDateTime":"2024-01-10T09:00:00Z"}"""
        .formatted(id, patient, version, status, value);
  }

  private static String lines(String[] rows, String ending) {
    return String.join(ending + "\n", rows) + ending + "\n";
  }

  private static Run load(String site, Object... arguments) {
    return cluster.run(List.of("load", "--site", site), arguments);
  }

  private static Run run(Object... words) {
    return cluster.run(List.of(), words);
  }

  /** As the first release's command sends a data set. */
  private static void loadPlainly(HalvernClient client, Event event) {
    client.load(
        "old",
        body -> {
          var stream = new EventStreamWriter(body);
          stream.write(event);
          stream.finish();
        });
  }

  private static void retract(String site, String id) throws IOException {
    try (HalvernClient client = cluster.client()) {
      client.write(site, List.of(Event.retraction(id, 2)));
    }
  }

  private static String idOf(String site, String value) {
    return potassiums(site).stream()
        .filter(row -> row[6].equals(value))
        .findFirst()
        .orElseThrow()[0];
  }

  /** The patient and value of each potassium. */
  private static List<String> values(String site) {
    return potassiums(site).stream().map(row -> row[3] + " " + row[6]).sorted().toList();
  }

  private static List<String[]> potassiums(String site) {
    return run("export", "--site", site)
        .succeeded()
        .out()
        .lines()
        .map(line -> line.split(",", -1))
        .filter(row -> row[4].equals(POTASSIUM))
        .toList();
  }

  private static Event asFirstReleaseStored(String row, double value) {
    String id = EventFields.importedId(row, "l1", POTASSIUM, NEW_YEAR, value, "");
    return EventFields.of(id, 1, "l1", POTASSIUM, NEW_YEAR, value, "");
  }
}
