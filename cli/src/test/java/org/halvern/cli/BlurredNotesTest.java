package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Notes and errors have no noise, so none that a blurred token gets may rest on a few patients. */
@Timeout(120)
class BlurredNotesTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static String counts;

  /** Each code is common. What follows its first line is all that sets it apart. */
  @BeforeAll
  static void load() throws IOException, InterruptedException {
    String a =
        rows(40, "ONE_BOUND,2024-01-01,1,mg")
            + rows(1, "ONE_BOUND,2024-01-02,>500,mg")
            + rows(40, "TEN_BOUNDS,2024-01-01,1,mg")
            + rows(10, "TEN_BOUNDS,2024-01-02,>500,mg").replace('p', 'q')
            + rows(11, "MANY_BOUNDS,2024-01-01,>500,mg")
            + rows(40, "ODD_UNIT,2024-01-01,1,mg")
            + rows(1, "ODD_UNIT,2024-01-02,1,g")
            + rows(1, "ODD_UNIT,2024-01-03,1,")
            + rows(40, "TWO_UNITS,2024-01-01,1,mg")
            + rows(11, "TWO_UNITS,2024-01-02,1,g")
            + rows(40, "HALF_BARE,2024-01-01,1,mg")
            + rows(11, "HALF_BARE,2024-01-02,1,")
            + rows(40, "ONE_TIME,2024-01-01,,")
            + rows(1, "ONE_TIME,2024-01-02T10:00:00Z,,");
    String header = "patient,code,time,value,unit\n";
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", header + a)).succeeded();
    String b = rows(1, "EARLY,2019-05-06,,");
    CLUSTER.run("load", "--site=b", CLUSTER.file("b.csv", header + b)).succeeded();
    String secret = CLUSTER.run("token create", "reader", "--role=counts").succeeded().out();
    counts = "--token-file=" + CLUSTER.file("reader.token", secret);
    while (!blurred("\"ONE_TIME\"").get("unmatchedCodes").isEmpty()) {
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

  private static String refusal(String query) {
    return CLUSTER.run("query", counts, query).err();
  }
}
