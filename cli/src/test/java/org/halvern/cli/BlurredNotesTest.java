package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.client.QueryRequest;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * No note or error that a blurred token gets may rest on a few patients, or turn on a known one.
 */
@Timeout(120)
class BlurredNotesTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b", "--replicas=1", "--ledgers=1", "--gateways=1");

  /** So many that chance never puts all their thresholds on one side of 16. */
  private static final int CODES = 60;

  private static String counts;
  private static String earlier;

  /** Each code is common. What follows its first line is all that sets it apart. */
  @BeforeAll
  static void load() throws IOException, InterruptedException {
    String a =
        rows(40, "ONE_BOUND,2024-01-01,1,mg")
            + rows(1, "ONE_BOUND,2024-01-02,>500,mg")
            + rows(40, "TEN_BOUNDS,2024-01-01,1,mg")
            + rows(10, "TEN_BOUNDS,2024-01-02,>500,mg").replace('p', 'q')
            + rows(21, "MANY_BOUNDS,2024-01-01,>500,mg")
            + rows(40, "ODD_UNIT,2024-01-01,1,mg")
            + rows(1, "ODD_UNIT,2024-01-02,1,g")
            + rows(1, "ODD_UNIT,2024-01-03,1,")
            + rows(40, "TWO_UNITS,2024-01-01,1,mg")
            + rows(21, "TWO_UNITS,2024-01-02,1,g")
            + rows(40, "HALF_BARE,2024-01-01,1,mg")
            + rows(21, "HALF_BARE,2024-01-02,1,")
            + rows(40, "ONE_TIME,2024-01-01,,")
            + rows(1, "ONE_TIME,2024-01-02T10:00:00Z,,");
    for (int code = 0; code < CODES; code++) {
      a += rows(10, "TEN" + code + ",2024-01-01,,") + rows(21, "SURE" + code + ",2024-01-01,,");
      a += rows(16, "SIXTEEN" + code + ",2024-01-01,,");
      a +=
          rows(40, "LAB" + code + ",2024-01-01,1,mg") + rows(16, "LAB" + code + ",2024-01-02,>5,g");
    }
    a += rows(1, "GROWS,2024-01-01,,") + rows(40, "NEW_UNIT,2024-01-01,1,mg");
    a += rows(1, "NEW_UNIT,2024-01-02,1,g");
    String header = "patient,code,time,value,unit\n";
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", header + a)).succeeded();
    String b = rows(1, "EARLY,2019-05-06,,");
    CLUSTER.run("load", "--site=b", CLUSTER.file("b.csv", header + b)).succeeded();
    earlier = CLUSTER.client().query(QueryRequest.of("\"GROWS\"")).snapshotId();
    String later = rows(40, "GROWS,2019-02-01,,") + rows(40, "NEW_UNIT,2019-02-02,1,g");
    // Or b would be noted as lacking these two, each by its own secret number.
    later += rows(40, "ODD_UNIT,2019-02-03,1,mg") + rows(40, "ONE_BOUND,2019-02-03,1,mg");
    CLUSTER.run("load", "--site=b", CLUSTER.file("later.csv", header + later)).succeeded();
    String secret = CLUSTER.run("token create", "reader", "--role=counts").succeeded().out();
    counts = "--token-file=" + CLUSTER.file("reader.token", secret);
    while (!blurred("\"ONE_TIME\" OR \"GROWS\"").get("unmatchedCodes").isEmpty()) {
      Thread.sleep(500);
    }
  }

  private static String rows(int patients, String rest) {
    return IntStream.range(0, patients)
        .mapToObj(i -> "p" + i + "," + rest + "\n")
        .collect(joining());
  }

  private static JsonNode blurred(String query) {
    return CLUSTER.run("query", "--json", counts, query).succeeded().json();
  }

  private static void assertOnlyAnExactAnswerSays(String words, String query) {
    assertThat(CLUSTER.run("query", "--json", query).succeeded().json().get("notes").toString())
        .contains(words);
    assertThat(blurred(query).get("notes").toString()).doesNotContain(words);
  }

  @Test
  void aFewPatientsBoundsGiveNoNoteEvenIfSeveralCodesAddUpToMany() {
    assertOnlyAnExactAnswerSays("bounds", "\"ONE_BOUND\" > 600");
    assertOnlyAnExactAnswerSays("bounds", "(\"ONE_BOUND\" OR \"TEN_BOUNDS\") > 600");
  }

  @Test
  void theNoteOnCommonBoundsDoesNotTurnOnTheNumber() {
    assertThat(blurred("\"MANY_BOUNDS\" > 499").get("notes").toString()).contains("bounds");
    assertThat(blurred("\"MANY_BOUNDS\" > 501").get("notes").toString()).contains("bounds");
  }

  @Test
  void onePatientsTimeOfDayGivesNoNote() {
    assertOnlyAnExactAnswerSays("time of day", "\"ONE_TIME\" THEN \"ONE_TIME\"");
  }

  @Test
  void theMonthOfASitesLastEventIsNotShown() {
    assertOnlyAnExactAnswerSays("2019-05", "\"ONE_TIME\" AND NOT \"EARLY\" EVER BEFORE IT");
  }

  @Test
  void onePatientsUnitChangesNoNoteAndNoError() {
    assertOnlyAnExactAnswerSays("passed over", "\"ODD_UNIT\" > 0 \"mg\"");
    assertThat(blurred("\"ODD_UNIT\" > 0").get("notes"))
        .isEqualTo(blurred("\"ONE_BOUND\" > 0").get("notes"))
        .isNotEmpty();
    assertThat(refusal("\"ODD_UNIT\" > 0 \"g\"").replace("\"g\"", "\"l\""))
        .contains("never stored")
        .isEqualTo(refusal("\"ODD_UNIT\" > 0 \"l\""));
  }

  @Test
  void commonUnitsThatAreMixedAreRefusedByACodeInWhichTheyAreCommon() {
    assertThat(refusal("(\"ODD_UNIT\" OR \"TWO_UNITS\") > 0"))
        .contains("\"ODD_UNIT\" and \"TWO_UNITS\" are stored in several units");
    assertThat(refusal("\"HALF_BARE\" > 0")).contains("several units: \"\" (none), \"mg\"");
  }

  @Test
  void noKnownNumberOfPatientsMakesACodeCommon() {
    assertThat(unmatched("TEN")).hasSize(CODES);
    assertThat(unmatched("SURE")).isEmpty();
    List<String> hidden = unmatched("SIXTEEN");
    assertThat(hidden).hasSizeBetween(1, CODES - 1).isEqualTo(unmatched("SIXTEEN"));
    JsonNode found = CLUSTER.run("codes", "--json", "--limit=99", counts, "SIXTEEN").json();
    assertThat(found.path("codes").findValuesAsText("code"))
        .hasSize(CODES - hidden.size())
        .doesNotContainAnyElementsOf(hidden);
  }

  @Test
  void norAUnitOrAKindOfRecord() {
    List<String> notes =
        IntStream.range(0, CODES)
            .mapToObj(
                code -> blurred("\"LAB%d\" > 9 \"mg\"".formatted(code)).get("notes").toString())
            .toList();
    for (String words : List.of("passed over", "bounds")) {
      assertThat(notes).filteredOn(note -> note.contains(words)).hasSizeBetween(1, CODES - 1);
    }
  }

  @Test
  void whatIsCommonNowDoesNotShowItsFirstPatientOnAnEarlierSnapshot() {
    String query = "\"GROWS\" OR (\"NEW_UNIT\" > 0)";
    assertThat(refusal(query)).contains("several units");
    JsonNode then =
        CLUSTER.run("query", "--json", "--snapshot", earlier, counts, query).succeeded().json();
    assertThat(then.get("unmatchedCodes")).hasToString("[\"GROWS\"]");
  }

  private static List<String> unmatched(String stem) {
    String query =
        IntStream.range(0, CODES)
            .mapToObj(code -> '"' + stem + code + '"')
            .collect(joining(" OR "));
    return blurred(query).get("unmatchedCodes").valueStream().map(JsonNode::asText).toList();
  }

  private static String refusal(String query) {
    return CLUSTER.run("query", counts, query).err();
  }
}
