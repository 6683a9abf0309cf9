package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.cli.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Each rule of Circe on four invented people, dealt over three sites, through the command line. */
class AtlasRulesTest {
  private static final Path INPUTS = Path.of("src/test/resources/atlas");
  private static Path folder;
  private static InProcessCluster cluster;
  private static JsonNode file;

  @BeforeAll
  static void load() throws IOException {
    file = new ObjectMapper().readTree(INPUTS.resolve("rules.json").toFile());
    folder = TestCluster.freshFolder(AtlasRulesTest.class);
    cluster = new InProcessCluster(folder, List.of("a", "b", "c"));
    cluster.start();
    cluster.run(List.of("load", "--deal"), INPUTS.resolve("omop")).succeeded();
    cluster.run(List.of("vocabulary"), INPUTS.resolve("omop")).succeeded();
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
    TestCluster.delete(folder);
  }

  @TestFactory
  Stream<DynamicTest> eachRuleGivesItsRows() {
    return file.required("rules")
        .valueStream()
        .map(rule -> dynamicTest(rule.required("rule").asText(), () -> check(rule)));
  }

  private static void check(JsonNode rule) throws IOException {
    List<String> expected =
        Splitter.on(", ").omitEmptyStrings().splitToList(rule.required("rows").asText());
    Path definition = write(rule);
    assertThat(
            rows("--format", "omop", "--atlas", definition)
                .map(row -> row.substring(2).replace(",2020-", " ")))
        .as(rule.required("rule").asText())
        .containsExactlyInAnyOrderElementsOf(expected);
    String query = cluster.run(List.of("atlas"), definition).succeeded().out();
    assertThat(
            cluster
                .run(List.of("query", "--json", query))
                .succeeded()
                .json()
                .required("count")
                .asLong())
        .as(query)
        .isEqualTo(expected.stream().map(row -> row.charAt(0)).distinct().count());
    cluster.run(List.of("verify", query)).succeeded();
  }

  @Test
  void whatCannotBeRunExactlyIsRefusedByName() throws IOException {
    for (JsonNode refused : file.required("refused")) {
      Run run = cluster.run(List.of("query", "--atlas"), write(refused));
      assertThat(run.exitCode()).isEqualTo(2);
      assertThat(run.err()).contains(refused.required("names").asText());
    }
  }

  @Test
  void attritionFollowsNamesThroughAClosingFirstAndAnExit() {
    JsonNode answer =
        cluster
            .run(
                List.of(
                    "query",
                    "--json",
                    "--attrition",
                    "--breakdown",
                    """
                    FIRST ("SNOMED:*" AND DURING "OBSERVATION:period" CALLED "Observed" AND AGE > 25 CALLED "Over 25"
                      AND "LOINC:1742-6" AT ANY TIME CALLED "Tested") LASTING UNTIL 10 DAYS AFTER IT"""))
            .succeeded()
            .json();
    assertThat(
            answer
                .required("attrition")
                .valueStream()
                .map(row -> row.get("after").asText() + " " + row.get("count")))
        .containsExactly("\"SNOMED:*\" 4", "Observed 4", "Over 25 3", "Tested 2");
    JsonNode breakdown = answer.required("breakdown");
    assertThat(
            breakdown
                .valueStream()
                .flatMap(JsonNode::valueStream)
                .filter(cell -> cell.get("count").asInt() > 0)
                .map(cell -> cell.get("label").asText() + " " + cell.get("count")))
        .containsExactly("female 1", "male 1", "30-39 2", "2020 2");
    assertThat(breakdown.required("personYears").asDouble()).isEqualTo(20 / 365.25);
  }

  @Test
  void periodsHaveLocalDatesAndMayBeOpen() throws IOException {
    Path events = folder.resolve("events.csv");
    Files.writeString(
        events,
        """
        patient,code,time,end
        west,STAY,2020-01-01T22:00:00-06:00,2020-01-03T23:00:00-06:00
        east,STAY,2020-01-02T01:00:00+11:00,2020-01-05
        still,STAY,2020-01-02,open
        """);
    cluster.run(List.of("load", "--site", "a"), events).succeeded();
    assertThat(rows("\"STAY\" LASTING UNTIL 1 DAY AFTER ITS END"))
        .containsExactlyInAnyOrder(
            "west,2020-01-01,2020-01-04,2020-01-02T04:00:00Z,2020-01-05T05:00:00Z",
            "east,2020-01-02,2020-01-06,2020-01-01T14:00:00Z,2020-01-06T12:59:59Z",
            "still,2020-01-02,,2020-01-02T00:00:00Z,");
  }

  @Test
  void underLooksBelowAQualifiedCode() {
    assertThat(
            cluster
                .run(List.of("query", "--members", "UNDER \"RULED_OUT:SNOMED:1001\""))
                .succeeded()
                .out())
        .endsWith("Members:\n2\n");
  }

  private static Stream<String> rows(Object... arguments) throws IOException {
    Path table = folder.resolve("rows.csv");
    cluster.run(List.of("cohort", "--force", "--out", table.toString()), arguments).succeeded();
    return Files.readAllLines(table).stream().skip(1);
  }

  private static Path write(JsonNode entry) throws IOException {
    ObjectNode definition = entry.required("definition").deepCopy();
    definition.set("ConceptSets", file.required("ConceptSets"));
    definition.putObject("ExpressionLimit").put("Type", "All");
    return Files.writeString(folder.resolve("definition.json"), definition.toString());
  }

  /** Larger than the library's definitions of pregnancy, and than any set that ATLAS opens. */
  @Test
  void aHundredEntriesWithThirteenCriteriaEachAndAHugeSet() throws IOException {
    String item =
        "{'concept': {'CONCEPT_ID': %d, 'CONCEPT_NAME': '%s', 'CONCEPT_CODE': '', 'DOMAIN_ID': '', 'VOCABULARY_ID': '', 'INVALID_REASON': 'V', 'STANDARD_CONCEPT': 'S'}, 'isExcluded': false}";
    String json =
        "{'ConceptSets': [{'id': 1, 'expression': {'items': [%s]}}, {'id': 2, 'expression': {'items': [%s]}}], 'PrimaryCriteria': {'CriteriaList': [%s]}}"
            .formatted(
                item.formatted(1, ""),
                listOf(20_000, _ -> item.formatted(20, "long name ".repeat(12))),
                listOf(100, at -> entryWith(listOf(13, day -> testAfter(1308 - 13 * at - day)))));
    Path definition = Files.writeString(folder.resolve("huge.json"), json.replace('\'', '"'));
    // Only the very last criterion, of 9 days, finds a test.
    assertThat(rows("--format", "omop", "--timeout-ms", "600000", "--atlas", definition))
        .containsExactly("1,1,2020-02-01,2020-06-30");
  }

  private static String listOf(int size, IntFunction<String> item) {
    return IntStream.range(0, size).mapToObj(item).collect(Collectors.joining(","));
  }

  private static String entryWith(String criteria) {
    return "{'ConditionOccurrence': {'CodesetId': 1, 'CorrelatedCriteria': {'Type': 'ANY', 'CriteriaList': [%s]}}}"
        .formatted(criteria);
  }

  private static String testAfter(int days) {
    return "{'Criteria': {'Measurement': {'CodesetId': 2}}, 'Occurrence': {'Type': 2, 'Count': 1}, 'StartWindow': {'Start': {'Days': %1$d, 'Coeff': 1}, 'End': {'Days': %1$d, 'Coeff': 1}}}"
        .formatted(days);
  }
}
