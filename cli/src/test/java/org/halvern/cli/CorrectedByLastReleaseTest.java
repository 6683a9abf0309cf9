package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.client.SiteSource;
import org.halvern.formats.source.LoadOrder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The first loads on a folder that release 0.2.0 loaded and corrected. Each test has a source of
 * its own, and says what was done to it. The archive has the inputs too.
 */
class CorrectedByLastReleaseTest {
  private static final TestCluster CLUSTER = new TestCluster();

  @BeforeAll
  static void start() throws IOException {
    KeptFolder.start(CLUSTER, CorrectedByLastReleaseTest.class, "0.2.0-corrected.zip");
  }

  @AfterAll
  static void stop() throws InterruptedException {
    CLUSTER.stop();
  }

  /** lab.csv was loaded with --replace, and then fixes.csv, both as the source lab. */
  @Test
  void noLoadUndoesAFilesCorrectionsUnasked() throws IOException {
    Path without =
        CLUSTER.file(
            "short.csv",
            "id,patient,code,time\nl3,lab3,LAB:x,2024-01-10\nl4,lab4,LAB:x,2024-01-10\n");
    for (Run load :
        List.of(
            load("lab.csv", "lab", "--replace"),
            load(without.toAbsolutePath().toString(), "lab", "--replace"),
            load("lab.csv", "next", "--instead-of", "lab"))) {
      assertThat(load.expect(2).err()).contains("may be a correction");
    }
    assertThat(members("\"LAB:y\"")).containsExactly("lab2");
  }

  /** The patient "wrong" had their result retracted. */
  @Test
  void aRetractedRowThatIsRenumberedStopsTheLoad() {
    assertThat(load("renumbered", "results", "--add", "--yes").expect(2).err())
        .contains("one whole extract");
    assertThat(load("renumbered", "results", "--replace").expect(2).err())
        .contains("may be the same one");
    load("results", "results", "--replace", "--yes").succeeded();
    assertThat(load("renumbered", "results", "--replace").expect(2).err())
        .contains("may be the same one");
    assertThat(members("\"LOINC:2823-3\"")).containsExactly("right");
  }

  /** It was loaded with --ids local and unloaded, which a checkpoint of that release forgot. */
  @Test
  void aReplayedUnloadForgetsTheChoiceOfIds() {
    assertThat(new SiteSource(CLUSTER.client(), "a", "own").state().ids())
        .isEqualTo(LoadOrder.PatientIds.UNSAID);
  }

  /** An Encounter that is only now read as a stay had its ADT event retracted. */
  @Test
  void aRetractedVisitStaysOutOfEveryLoad() {
    load("classless", "classless", "--replace").succeeded();
    load("classless", "classless").succeeded();
    assertThat(members("\"ADT:*\"")).doesNotContain("visitor");
  }

  @Test
  void itsMergeIsUndoneOnlyOnceItsResourcesAreKept() {
    assertThat(load("unmerged", "merged", "--yes").expect(2).err()).contains("one whole extract");
    load("merged", "merged", "--replace").succeeded();
    assertThat(members("\"SNOMED:1\"")).contains("new").doesNotContain("old");
    load("unmerged", "merged").succeeded();
    assertThat(members("\"SNOMED:1\"")).contains("old").doesNotContain("new");
  }

  @Test
  void aWholeExtractPlacesItsDatesAfresh() {
    load("evening", "evening", "--replace", "--zone", "America/New_York").succeeded();
    assertThat(members("END OF \"LOCAL_VISIT:URGENT\" THEN \"OBSERVATION:end\""))
        .containsExactly("2");
  }

  /** At site b, 0.1.0 had a discharge corrected; 0.2.0 joined its visit, and had all retracted. */
  @Test
  void aStayThatItJoinedIsKnownByItsIds() {
    CLUSTER
        .run("load", "--site", "b", input("stays"), "--source", "stays", "--replace")
        .succeeded();
    assertThat(members("\"ADT:*\"")).doesNotContain("1");
  }

  private static Run load(String input, String source, Object... options) {
    return CLUSTER.run(
        "load",
        Stream.concat(
                Stream.of("--site", "a", input(input), "--source", source), Stream.of(options))
            .toArray());
  }

  private static Path input(String name) {
    return CLUSTER.directory().root().resolve("inputs").resolve(name);
  }

  private static List<String> members(String query) {
    return CLUSTER
        .run("query", "--json", "--members", query)
        .succeeded()
        .json()
        .required("members")
        .valueStream()
        .map(member -> member.asText())
        .toList();
  }
}
