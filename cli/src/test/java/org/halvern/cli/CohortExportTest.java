package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.halvern.cli.common.ExitCode;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class CohortExportTest {
  private static final String BLEEDS = "\"drug\" THEN WITHIN 30 DAYS \"bleed\"";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a,b", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  @TempDir Path folder;

  @BeforeAll
  static void load() throws IOException {
    load(
        "a",
        """
        7,drug,1908-01-01
        7,drug,1969-12-31T23:30:00Z
        -42,drug,2024-03-01T10:00:00+11:00
        9,drug,2024-01-01
        =1+1,odd,2024-01-01
        @a,odd,2024-01-01
        -2+3,odd,2024-01-01
        x;=1+1,odd,2024-01-01
        "y,=1",odd,2024-01-01
        007,padded,2024-01-01
        """);
    load("b", "7,bleed,1970-01-05\n-42,bleed,2024-03-09\n9,bleed,2024-06-01\n");
  }

  @Test
  void theTableHasIndexDatesAndTheRecordReproducesIt() throws IOException {
    export(BLEEDS).succeeded();
    List<String> rows = rows("patient,index_date,index_time");
    assertThat(rows)
        .containsExactlyInAnyOrder(
            "7,1969-12-31,1969-12-31T23:30:00Z", "-42,2024-03-01,2024-02-29T23:00:00Z");
    JsonNode record = new ObjectMapper().readTree(folder.resolve("c.json").toFile());
    assertThat(record.path("query").asText()).isEqualTo(BLEEDS);
    assertThat(record.path("count").asInt()).isEqualTo(2);
    assertThat(record.at("/attrition/0/count").asInt()).isEqualTo(3);
    assertThat(record.at("/snapshot/vocabularyVersion").isNumber()).isTrue();
    assertThat(record.path("tableSha256").asText())
        .isEqualTo(Hashing.sha256().hashBytes(Files.readAllBytes(table())).toString());

    write("{\"id\": \"late\", \"patient\": \"9\", \"code\": \"bleed\", \"time\": \"2024-01-02\"}");
    try {
      export("--force", BLEEDS).succeeded();
      assertThat(rows("patient,index_date,index_time")).hasSize(3);
      export("--force", "--snapshot", record.at("/snapshot/id").asText(), BLEEDS).succeeded();
      assertThat(rows("patient,index_date,index_time")).hasSameElementsAs(rows);
    } finally {
      write("{\"id\": \"late\", \"revision\": 2, \"deleted\": true}");
    }
  }

  @Test
  void omopsCohortTable() throws IOException {
    export("--format", "omop", "--cohort-id", 12, BLEEDS).succeeded();
    assertThat(rows("cohort_definition_id,subject_id,cohort_start_date,cohort_end_date"))
        .containsExactlyInAnyOrder("12,7,1969-12-31,1969-12-31", "12,-42,2024-03-01,2024-03-01");
  }

  @Test
  void omopRefusesAPseudonymThatADatabaseWouldChange() {
    assertThat(export("--format", "omop", "\"padded\"").expect(2).err()).contains("\"007\"");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void noCellRunsAsAFormula() throws IOException {
    export("\"odd\"").succeeded();
    assertThat(rows("patient,index_date,index_time"))
        .map(row -> row.replace(",2024-01-01,2024-01-01T00:00:00Z", ""))
        .containsExactlyInAnyOrder(" =1+1", " @a", " -2+3", "\"x;=1+1\"", "\"y,=1\"");
  }

  @Test
  void anEmptyCohortStillHasItsHeaderAndAFileIsNotReplacedUnasked() throws IOException {
    assertThat(export("\"typo\"").succeeded().out()).contains("No site has: typo");
    assertThat(export(BLEEDS).expect(2).err()).contains("--force");
    assertThat(rows("patient,index_date,index_time")).isEmpty();
  }

  @Test
  void anIncompleteAnswerIsNeverExported() throws InterruptedException {
    CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    try {
      assertThat(export(BLEEDS).expect(ExitCode.INCOMPLETE).err()).contains("no answer from b");
      assertThat(folder).isEmptyDirectory();
    } finally {
      CLUSTER.run("up").succeeded();
    }
  }

  @Test
  void aFileThatAppearsDuringAWaitIsNotReplacedUnasked() throws Exception {
    CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    var waiting =
        CompletableFuture.supplyAsync(
            () -> export("--wait=2m", "\"awaited\""), Thread::startVirtualThread);
    try {
      Browser.eventually(() -> assertThat(CLUSTER.run("audit").out()).contains("awaited"));
      Files.writeString(table(), "another study");
    } finally {
      CLUSTER.run("up").succeeded();
    }
    assertThat(waiting.get().expect(2).err()).contains("--force");
    assertThat(table()).hasContent("another study");
    assertThat(folder.resolve("c.json")).doesNotExist();
  }

  @Test
  void aTableThatCannotBeWrittenLeavesTheOldRecord() throws IOException {
    Files.createDirectories(table().resolve("in-the-way"));
    Path record = Files.writeString(folder.resolve("c.json"), "of another study");
    assertThat(export("--force", BLEEDS).err()).contains("c.csv");
    assertThat(record).hasContent("of another study");
  }

  @Test
  void theRecordNeverTakesThePlaceOfTheQuestion() throws IOException {
    Path question = Files.writeString(folder.resolve("c.json"), BLEEDS);
    export("-f", question).succeeded();
    export("-f", question, "--force").succeeded();
    assertThat(question).hasContent(BLEEDS);
    assertThat(folder.resolve("c.record.json")).content().contains("tableSha256");
  }

  private static void load(String site, String rows) throws IOException {
    Path file = CLUSTER.file(site + ".csv", "patient,code,time\n" + rows);
    CLUSTER.run("load", "--site", site, file).succeeded();
  }

  private static void write(String event) throws IOException {
    JsonNode body = new ObjectMapper().readTree("{\"events\": [" + event + "]}");
    CLUSTER.client().callSite("b", "POST", "/v1/events", body);
  }

  private Run export(Object... options) {
    return CLUSTER.run(
        "cohort", Stream.concat(Stream.of("--out", table()), Stream.of(options)).toArray());
  }

  private Path table() {
    return folder.resolve("c.csv");
  }

  private List<String> rows(String header) throws IOException {
    List<String> lines = Files.readAllLines(table());
    assertThat(lines.getFirst()).isEqualTo(header);
    return lines.subList(1, lines.size());
  }
}
