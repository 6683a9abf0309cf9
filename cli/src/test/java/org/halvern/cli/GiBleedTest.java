package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** OHDSI's GiBleed data set, loaded as OMOP and dealt over five sites, gives its known answers. */
@EnabledIf(value = "dataIsPresent", disabledReason = "needs GiBleed in ../shared/public-data")
class GiBleedTest {
  private static final Path DATA = Path.of("../../shared/public-data/gibleed-omop");
  private static final String DEFINITIONS =
      """
      DEFINE celecoxib = "RXNORM:140587";
      DEFINE diclofenac = "RXNORM:3355";
      DEFINE bleed = UNDER "SNOMED:74474003";
      DEFINE observed = celecoxib AND "OBSERVATION:start" ON OR BEFORE IT AND "OBSERVATION:end" ON OR AFTER IT;
      """;

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--sites", 5, "--replicas", 1, "--ledgers", 1);

  private static String report;

  static boolean dataIsPresent() {
    return Files.isDirectory(DATA);
  }

  @BeforeAll
  static void load() {
    report = CLUSTER.run("load", "--deal", DATA).succeeded().out();
    CLUSTER.run("vocabulary", DATA).succeeded();
  }

  /**
   * The first five are published, in The Book of OHDSI and by CohortGenerator; the rest are from
   * SQL.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1844 | celecoxib
          479  | bleed
          1800 | observed
          569  | observed AND AGE BY YEAR > 40
          266  | (observed AND AGE BY YEAR > 40) AND "PERSON:sex:male"
          480  | observed AND AGE > 40
          113  | celecoxib THEN WITHIN 30 DAYS bleed
          159  | (celecoxib OR diclofenac) THEN WITHIN 30 DAYS bleed
          1890 | celecoxib OR (diclofenac THEN WITHIN 30 DAYS bleed)
          2694 | "*"
          """)
  void givesTheKnownCount(int patients, String cohort) {
    String query = DEFINITIONS + cohort;
    assertThat(CLUSTER.run("query", "--json", query).succeeded().json().path("count").asInt())
        .isEqualTo(patients);
    CLUSTER.run("verify", query).succeeded();
  }

  @Test
  void accountsForEveryRow() {
    assertThat(report)
        .containsPattern("drug_exposure.csv.gz +67,707 +67,707 +0 ")
        .containsPattern("2,649 rows skipped, .*: its person_id is not in the person table")
        .contains("Not read", "published_cohort_counts.csv");
  }

  @Test
  void everySiteKnowsNearlyEveryPatient() {
    for (String site : CLUSTER.config().sites()) {
      String events = CLUSTER.run("export", "--site", site).succeeded().out();
      assertThat(
              events
                  .lines()
                  .map(row -> Splitter.on(',').splitToList(row).get(3))
                  .collect(Collectors.toSet()))
          .hasSizeGreaterThan(2_600);
    }
  }

  @Test
  void loadingAgainChangesNothing() {
    String again = CLUSTER.run("load", "--deal", DATA).succeeded().out();
    assertThat(again.lines().filter(line -> line.startsWith("Site ")))
        .hasSize(5)
        .allMatch(line -> line.contains(": 0 new events"));
  }
}
