package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Too few patients to refuse a blurred token have rows that do not say whether a cell is empty. */
class UnclearConceptsTest {
  private static final List<String> TABLES =
      List.of("condition_occurrence", "drug_exposure", "measurement", "observation");
  private static final int CLEAR = 102;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static String counts;

  @BeforeAll
  static void load() throws IOException {
    var rows = new StringBuilder("patient,code,time,tags\n");
    String row = "%s,C,2024-01-01,table=%s;column=standard%s\n";
    TABLES.forEach(table -> rows.append(row.formatted("unclear-" + table, table, "")));
    for (int patient = 0; patient < CLEAR + 2; patient++) {
      rows.append(row.formatted("p" + patient, TABLES.getFirst(), ";has_ids=yes;empty_type=no"));
      rows.append("p%d,OWN:%d,2024-01-01,\n".formatted(patient, patient));
    }
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", rows.toString())).succeeded();
    String secret = CLUSTER.run("token create", "reader", "--role=counts").succeeded().out();
    counts = "--token-file=" + CLUSTER.file("reader.token", secret);
  }

  private static String ofConceptZero(String table) {
    return "(\"C\" WITH \"table=%s\" WITH \"empty_type=no\")".formatted(table);
  }

  /** Each query leaves out two other patients, and so has other noise. */
  @Test
  void aCountIsWithinTwelveWhateverTheUnclearRowMeans() {
    assertThat(
            IntStream.range(0, 400)
                .parallel()
                .mapToObj(
                    pair ->
                        "AS WRITTEN; %s AND NOT (\"OWN:%d\" OR \"OWN:%d\")"
                            .formatted(ofConceptZero(TABLES.getFirst()), pair % 20, 20 + pair / 20))
                .map(
                    text ->
                        CLUSTER
                            .run("query", "--json", counts, text)
                            .succeeded()
                            .json()
                            .get("count")
                            .asInt()))
        .allSatisfy(count -> assertThat(count).isBetween(CLEAR + 1 - 12, CLEAR + 12));
  }

  @Test
  void patientsOfSeveralKindsAddUpToARefusal() {
    String any =
        TABLES.stream().map(UnclearConceptsTest::ofConceptZero).collect(Collectors.joining(" OR "));
    assertThat(CLUSTER.run("query", counts, "AS WRITTEN; " + any).err())
        .contains("cannot be run exactly");
  }
}
