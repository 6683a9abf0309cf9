package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.client.Correction;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A folder in which releases 0.1.0 and then 0.2.0 stored text with no-break spaces and with accents
 * apart. Each test says what they stored for it, at site a unless it says otherwise.
 */
class SpelledByEarlierReleasesTest {
  private static final TestCluster CLUSTER = new TestCluster();
  private static final long LATER = 20_000L * 86_400;
  private static JsonNode whileSiteBWasDown;

  @BeforeAll
  static void start() throws IOException {
    CLUSTER.useFreshFolder(SpelledByEarlierReleasesTest.class);
    KeptFolder.unpack(Path.of("src/test/upgrades/0.2.0-spellings.zip"), CLUSTER.directory().root());
    KeptFolder.giveFreePortsAndNewSecrets(CLUSTER);
    CLUSTER.run("up", "--node", "ledger-1,a-1,gateway-1").succeeded();
    whileSiteBWasDown =
        CLUSTER.run("query", "--json", "--members", "\"BOTH:a\" AND NOT \"BOTH:b\"").json();
    CLUSTER.run("up").succeeded();
  }

  @AfterAll
  static void stop() throws InterruptedException {
    CLUSTER.stop();
  }

  /** 0.2.0 had a padded patient written at both sites. */
  @Test
  void aPatientOfTwoSitesStaysOneThoughTheyStartInTurn() throws IOException {
    String old = Files.readString(CLUSTER.directory().root().resolve(KeptFolder.OLD_SNAPSHOT_FILE));

    assertSaysNothingFalse(whileSiteBWasDown);
    assertThat(members("\"BOTH:a\" THEN \"BOTH:b\"")).containsExactly("both");
    assertThat(members("\"BOTH:a\" THEN \"BOTH:b\"", "--snapshot", old))
        .containsExactly("both\u00a0");
  }

  /** 0.2.0 had FAR:a written for a padded patient. */
  @Test
  void aPatientIsTheSameAtAnotherSiteByAWriteOrAFile() throws IOException {
    CLUSTER.client().write("b", List.of(event("far", "far\u00a0", "FAR:b")));
    load("b", "patient,code,time\nfar\u00a0,FAR:c,2030-01-01\n");

    assertThat(members("\"FAR:a\" THEN \"FAR:b\" THEN \"FAR:c\"")).containsExactly("far");
  }

  /** 0.2.0 had VISIT:a written with a padded visit. */
  @Test
  void aVisitStaysOne() throws IOException {
    load("a", "patient,code,time,visit_key\nvisitor,VISIT:b,2024-01-10,v1\u00a0\n");

    assertThat(members("\"VISIT:a\" AND \"VISIT:b\" IN THE SAME VISIT")).containsExactly("visitor");
  }

  /** 0.2.0 loaded a FHIR Condition of a patient with accents apart. */
  @Test
  void aDeltaAddsToTheStoredPatient() throws IOException {
    assertThat(CLUSTER.run("load", "--site", "a", input("delta")).expect(2).err())
        .contains("one whole extract");
    String whole =
        """
        {"resourceType":"Condition","id":"first","subject":{"reference":"Patient/Rene\u0301"},\
        "onsetDateTime":"2000-01-01","code":{"coding":[{"system":"http://snomed.info/sct","code":"1"}]}}""";
    CLUSTER
        .run("load", "--site", "a", CLUSTER.file("whole.ndjson", whole), "--replace")
        .succeeded();
    CLUSTER.run("load", "--site", "a", input("delta")).succeeded();

    assertThat(rowsWith("SNOMED:1")).isEqualTo(1);
    assertThat(members("\"SNOMED:1\" THEN \"SNOMED:2\"")).containsExactly("Ren\u00e9");
  }

  /** 0.1.0 loaded no-ids.csv, whose accents are apart, and 0.2.0 had the other event written. */
  @Test
  void anEventWithADerivedIdIsNeitherDoubledNorTakenForADataSets() throws IOException {
    CLUSTER.run("unload", "--site", "a", "--source", "legacy").succeeded();
    assertThat(members("\"NOID:*\"")).containsExactlyInAnyOrder("Jos\u00e9", "written");

    CLUSTER.run("load", "--site", "a", input("no-ids.csv")).succeeded();
    load("a", "patient,code,time\nwritten\u00a0,NOID:x,2024-01-10\n");
    assertThat(rowsWith("NOID:")).isEqualTo(2);
  }

  /** 0.1.0 would have stored the same event had no-ids.csv had more columns. */
  @Test
  void aRowThatTheFirstReleaseMayHaveStoredBareIsNotDoubled() throws IOException {
    List<String> lines = Files.readAllLines(input("no-ids.csv"));

    assertThat(tryLoad(lines.get(0) + ",tags\n" + lines.get(1) + ",route=oral\n"))
        .contains("remove those columns");
  }

  /** A write with a time in UTC is stored just as 0.1.0 stored a row. */
  @Test
  void aHigherRevisionOfSuchARowReachesItsEvent() throws IOException {
    CLUSTER.client().write("a", List.of(event("", "kept", "BARE"), event("", "gone", "BARE")));
    String header = "patient,revision,deleted,code,time,end,tags\n";
    String rest = ",BARE," + Instant.ofEpochSecond(LATER) + ",open,route=oral\n";

    for (int repeat = 0; repeat < 2; repeat++) {
      load("a", header + "kept,2," + rest + "gone,2,true" + rest + "new,1," + rest);
    }

    assertThat(tryLoad(header + "gone,1," + rest)).contains("remove those columns");
    assertThat(members("\"BARE\" WITH \"route=oral\"")).containsExactlyInAnyOrder("kept", "new");
    assertThat(rowsWith("BARE")).isEqualTo(2);
  }

  @Test
  void aRowThatIsStoredBothWaysIsNotHalfRetracted() throws IOException {
    String header = "patient,revision,deleted,code,time,tags\n";
    String rest = ",TWICE," + Instant.ofEpochSecond(LATER) + ",route=oral\n";
    load("a", header + "twice,1," + rest);
    CLUSTER.client().write("a", List.of(event("", "twice", "TWICE")));

    load("a", header + "twice,1," + rest);

    assertThat(tryLoad(header + "twice,2,true" + rest)).contains("has it twice");
    assertThat(rowsWith("TWICE")).isEqualTo(2);
  }

  /** Each release loaded a file with the id that has an accent, and 0.2.0 had the other written. */
  @Test
  void aFileRetractsEverySpellingOfItsIds() throws IOException {
    assertThat(rowsWith("WRONG:")).isEqualTo(3);

    load("a", "id,revision,deleted\nre\u0301f,2,true\npad\u00a0,2,true\n");

    assertThat(members("\"WRONG:x\"")).isEmpty();
  }

  /** 0.2.0 had LATE:a written for a padded patient, and LATE:b in a part that still waits. */
  @Test
  void aPartThatWaitedJoinsItsPatient() {
    var correction = new Correction("late", List.of("a", "b"));
    CLUSTER.run("down", "--node", "a-1").succeeded();
    CLUSTER.client().writePart("b", List.of(event("late", "late", "LATE:c")), correction);
    JsonNode meanwhile =
        CLUSTER.run("query", "--json", "--members", "\"LATE:c\" AND NOT \"LATE:b\"").json();
    CLUSTER.run("up").succeeded();
    CLUSTER.client().writePart("a", List.of(event("late", "late\u00a0", "LATE:b")), correction);
    // Its version covers the entry that settled the part.
    CLUSTER.client().write("a", List.of(event("after", "other", "LATE:d")));

    assertSaysNothingFalse(meanwhile);
    assertThat(members("\"LATE:a\" THEN \"LATE:b\"")).containsExactly("late");
  }

  /** At site b, 0.1.0 loaded OMOP for a person with accents apart. The row has changed since. */
  @Test
  void aDataSetStillReplacesWhatTheFirstReleaseMadeOfIt() {
    CLUSTER
        .run("load", "--site", "b", input("omop"), "--instead-of", "legacy", "--yes")
        .succeeded();

    assertThat(members("\"LOINC:2823-3\" > 4")).containsExactly("Zo\u00eb");
    assertThat(members("\"LOINC:2823-3\" < 4")).isEmpty();
  }

  /** Its snapshot has the patient under two names, so it must never be finished. */
  private static void assertSaysNothingFalse(JsonNode answer) {
    assertThat(answer.required("status").asText()).isEqualTo("incomplete");
    assertThat(answer.required("certainMembers")).isEmpty();
    assertThat(
            CLUSTER.run("query", "--snapshot", answer.at("/snapshot/id").asText(), "\"*\"").err())
        .as(answer.toString())
        .contains("run the query on the newest");
  }

  private static Event event(String id, String patient, String code) {
    return new Event(id, 1, false, patient, code, LATER, Double.NaN, "");
  }

  private static void load(String site, String rows) throws IOException {
    CLUSTER.run("load", "--site", site, CLUSTER.file(rows.hashCode() + ".csv", rows)).succeeded();
  }

  /** Why site a refuses the rows. */
  private static String tryLoad(String rows) throws IOException {
    Path file = CLUSTER.file(rows.hashCode() + ".csv", rows);
    return CLUSTER.run("load", "--site", "a", file).expect(2).err();
  }

  private static long rowsWith(String text) {
    String export = CLUSTER.run("export", "--site", "a").succeeded().out();
    return export.lines().filter(row -> row.contains(text)).count();
  }

  private static Path input(String name) {
    return CLUSTER.directory().root().resolve("inputs").resolve(name);
  }

  private static List<String> members(String query, Object... options) {
    Object[] words =
        Stream.concat(Stream.of(options), Stream.of("--json", "--members", query)).toArray();
    JsonNode answer = CLUSTER.run("query", words).succeeded().json();
    return answer.required("members").valueStream().map(JsonNode::asText).toList();
  }
}
