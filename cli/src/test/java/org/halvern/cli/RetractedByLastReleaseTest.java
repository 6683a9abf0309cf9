package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Release 0.2.0 kept only the id of what it retracted. Each test has a source of its own, named
 * like its input in the archive. Each of those at site b had the second of two results retracted.
 */
class RetractedByLastReleaseTest {
  private static final TestCluster CLUSTER = new TestCluster();
  private static final String STOP = "may be the same one";
  private static final String RESULT = "\"LOINC:2823-3\"";

  @BeforeAll
  static void start() throws IOException {
    KeptFolder.start(CLUSTER, RetractedByLastReleaseTest.class, "0.2.0-retracted.zip");
  }

  @AfterAll
  static void stop() throws InterruptedException {
    CLUSTER.stop();
  }

  /** An Encounter with no class, which is now part of another's stay, had its type retracted. */
  @Test
  void aVisitThatLosesItsFirstEventKeepsItsRetraction() {
    load("a", input("joined"), "joined", "--replace").succeeded();
    load("a", input("joined"), "joined").succeeded();

    assertThat(members("\"http://terminology.hl7.org/CodeSystem/v3-ActCode:IMP\""))
        .doesNotContain("joined");
  }

  /** An Encounter with no class, which is now a stay, had its last code retracted. */
  @Test
  void aVisitThatBecomesAStayNeedsNoConfirmation() {
    load("a", input("stay"), "stay", "--replace").succeeded();
    load("a", input("stay"), "stay").succeeded();

    assertThat(members("\"ADT:stay\" AND \"ADT:discharge\"")).contains("stay");
    assertThat(members("\"SNOMED:12\"")).isEmpty();
  }

  /** A visit that now joins another's stay had one code retracted under each release. */
  @Test
  void retractionsOfBothReleasesStandInOneResource() {
    load("c", input("twice"), "twice", "--replace", "--yes").succeeded();
    load("c", input("twice"), "twice").succeeded();

    assertThat(members("\"SNOMED:21\" OR \"SNOMED:22\"")).isEmpty();
  }

  /**
   * Two stays had their span and discharge retracted. Each now joins an earlier visit with no
   * class, and that of the patient "longer" ends later too.
   */
  @Test
  void aDischargeThatMovesToAnEarlierVisitStaysRetracted() {
    load("a", input("earlier"), "earlier", "--replace").succeeded();
    load("a", input("earlier"), "earlier").succeeded();

    assertThat(members("\"ADT:stay\" OR \"ADT:discharge\"")).doesNotContain("earlier");
    assertThat(members("\"ADT:stay\" AND \"ADT:discharge\"")).contains("longer");
    assertThat(members("\"ADT:admission\" AND \"SNOMED:13\" AND \"SNOMED:14\""))
        .containsExactly("earlier");
  }

  /** One of its rows is read otherwise now. The site's FHIR sources have retractions. */
  @Test
  void anUnchangedExtractDoesNotStopAtAnotherSourcesRetraction() {
    load("a", input("beside"), "beside", "--replace").succeeded();
  }

  /** Without the second row, the third gives the transfer that release 0.2 gave beside it. */
  @Test
  void norAtThatOfAnEventWhichItsRowNoLongerGives() throws IOException {
    String[] rows = {
      "1,2024-03-02,2024-03-05", "2,2024-03-03,2024-03-10", "3,2024-03-07,2024-03-08"
    };
    load("c", intensiveCare("chain", rows[0], rows[2]), "beside").succeeded();
    String id = idAtC(",chain,ADT:icu_transfer,2024-03-07");
    CLUSTER.client().write("a", List.of(Event.retraction(id, 2)));

    load("a", input("beside"), "beside", "--replace", "--yes").succeeded();
    load("a", intensiveCare("chain", rows), "beside", "--add").succeeded();
    load("a", intensiveCare("chain", "4,2024-06-01,2024-06-02"), "beside", "--add").succeeded();
  }

  @Test
  void aReloadStopsBeforeItRemovesTheTransferThatWasKept() throws IOException {
    String[] rows = {
      "5,2023-03-02,2023-03-05", "6,2023-03-03,2023-03-10", "7,2023-03-07,2023-03-08"
    };
    // The source's other tables stay as that release left them.
    for (String site : List.of("c", "b")) {
      load(site, intensiveCare("twin", rows[0], rows[2]), "plain", "--replace", "--yes")
          .succeeded();
    }
    String id = idAtC(",twin,ADT:icu_transfer,2023-03-02");
    CLUSTER.client().write("b", List.of(Event.retraction(id, 2)));

    Path whole = intensiveCare("twin", rows);
    Files.copy(input("plain").resolve("measurement.csv"), whole.resolve("measurement.csv"));
    assertThat(load("b", whole, "plain", "--replace").expect(2).err()).contains("given twice", id);
  }

  @Test
  void aReloadStopsAtARenumberedRow() throws IOException {
    Path extract = renumbered("plain");
    assertThat(load("b", extract, "plain").expect(2).err()).contains("one whole extract");
    assertThat(load("b", extract, "plain", "--replace").expect(2).err()).contains(STOP);
  }

  @Test
  void soDoesOneUnderANewName() throws IOException {
    assertThat(load("b", renumbered("renamed"), "next", "--instead-of", "renamed").expect(2).err())
        .contains(STOP);
  }

  @Test
  void soDoesOneAfterAnotherTableWasReplaced() throws IOException {
    Path conditions = Files.createDirectory(input("conditions"));
    for (String file : List.of("concept.csv", "condition_occurrence.csv")) {
      Files.copy(input("tables").resolve(file), conditions.resolve(file));
    }
    load("b", conditions, "tables", "--replace", "--yes").succeeded();

    assertThat(load("b", renumbered("tables"), "tables", "--replace").expect(2).err())
        .contains(STOP);
  }

  @Test
  void theStopNamesTheRowThatMayBringTheEventBack() throws IOException {
    assertThat(load("b", renumbered("confirmed"), "confirmed", "--replace").expect(2).err())
        .contains("may be the same one");
    assertThat(members(RESULT)).doesNotContain("confirmed-wrong");
  }

  /** A site that has never had the row is as one whose compaction has dropped it. */
  @Test
  void alsoOnceItHasOnlyTheId() throws IOException {
    Path extract = Files.createDirectory(input("dropped"));
    Files.copy(input("confirmed").resolve("concept.csv"), extract.resolve("concept.csv"));
    Path results = extract.resolve("measurement.csv");
    String header = "measurement_id,person_id,measurement_concept_id,measurement_date\n";
    Files.writeString(results, header + "3,dropped,3,2024-01-10\n");
    load("c", extract, "plain").succeeded();
    String id = idAtC(",dropped,");
    CLUSTER.client().write("b", List.of(Event.retraction(id, 2)));
    Files.writeString(
        results,
        IntStream.range(10, 5010)
            .mapToObj(key -> key + (key == 4000 ? ",dropped" : ",other" + key) + ",3,2024-01-10\n")
            .collect(Collectors.joining("", header, "")));

    Run stop = load("b", extract, "plain", "--replace").expect(2);
    List<String> candidates = candidatesIn(stop.err());
    assertThat(stop.err()).contains(id).hasSizeLessThan(30_000);
    assertThat(candidates)
        .hasSize(5000)
        .filteredOn(line -> line.contains(" of dropped,"))
        .hasSize(1);
  }

  private static List<String> candidatesIn(String printed) throws IOException {
    Path file = Path.of(printed.replaceAll("(?s).*when you are done: (\\S+).*", "$1"));
    List<String> lines = Files.readAllLines(file);
    Files.delete(file);
    return lines.stream().filter(line -> line.startsWith("  the event ")).toList();
  }

  private static String idAtC(String text) {
    return CLUSTER
        .run("export", "--site", "c")
        .out()
        .lines()
        .filter(line -> line.contains(text))
        .findAny()
        .orElseThrow()
        .split(",", -1)[0];
  }

  private static Path intensiveCare(String patient, String... rows) throws IOException {
    Path extract = Files.createTempDirectory(input(""), patient);
    Files.copy(input("confirmed").resolve("concept.csv"), extract.resolve("concept.csv"));
    String header =
        "person_id,visit_detail_concept_id,visit_detail_id,visit_detail_start_date,visit_detail_end_date\n";
    Files.writeString(
        extract.resolve("visit_detail.csv"),
        Stream.of(rows)
            .map(row -> patient + ",32037," + row + "\n")
            .collect(Collectors.joining("", header, "")));
    return extract;
  }

  /** The input with another key for the retracted result. */
  private static Path renumbered(String name) throws IOException {
    Path results = input(name).resolve("measurement.csv");
    Files.writeString(results, Files.readString(results).replace("\n2,", "\n9,"));
    return input(name);
  }

  private static Run load(String site, Path input, String source, Object... options) {
    return CLUSTER.run(
        "load",
        Stream.concat(Stream.of("--site", site, input, "--source", source), Stream.of(options))
            .toArray());
  }

  private static Path input(String name) {
    return CLUSTER.directory().root().resolve("inputs").resolve(name);
  }

  private static List<String> members(String query) {
    JsonNode answer = CLUSTER.run("query", "--json", "--members", query).succeeded().json();
    return answer.required("members").valueStream().map(JsonNode::asText).toList();
  }
}
