package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Studies on the MIMIC-IV demo and Synthea27, dealt over three sites, equal SQL on their files. */
@EnabledIf(value = "dataIsPresent", disabledReason = "needs ../shared/public-data")
class PublicStudiesTest {
  private static final Path MIMIC = Path.of("../../shared/public-data/mimic-demo-omop");
  private static final Path SYNTHEA = Path.of("../../shared/public-data/synthea27-omop");
  private static final String SEPSIS_IDS =
      "132797, 37394658, 40479649, 40486631, 40487064, 40489908, 40491960, 40491961, 40493038";
  private static final String DEFINITIONS =
      """
      DEFINE sepsis = "OMOP:%s";
      DEFINE hba1c = "LOINC:4548-4";
      """
          .formatted(SEPSIS_IDS.replace(", ", "\" OR \"OMOP:"));
  private static final String MIMIC_VIEWS =
      """
      WITH sepsis AS (SELECT person_id, condition_start_datetime t FROM condition_occurrence WHERE condition_concept_id IN (%s)),
        icu AS (SELECT person_id, visit_detail_start_datetime t FROM visit_detail
          WHERE visit_detail_concept_id IN (32037, 40481392, 4305366, 4149943, 763903)),
        stay AS (SELECT person_id, visit_start_datetime s, visit_end_datetime e FROM visit_occurrence WHERE visit_concept_id <> 38004207)
      """
          .formatted(SEPSIS_IDS);
  private static final String SYNTHEA_VIEWS =
      """
      WITH lab AS (SELECT person_id, concept_code code, measurement_date d, value_as_number v
        FROM measurement JOIN concept ON concept_id = measurement_concept_id)
      """;

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--sites", 3, "--replicas", 1, "--ledgers", 1);

  static boolean dataIsPresent() {
    return Files.isDirectory(MIMIC) && Files.isDirectory(SYNTHEA);
  }

  @BeforeAll
  static void load() throws IOException {
    Path visits =
        CLUSTER.file(
            "visits.csv",
            "code,kind\n8870,inpatient\n8870,emergency\n8883,inpatient\n581385,inpatient\n");
    CLUSTER.run("load", "--deal", "--visits", visits, MIMIC).succeeded();
    CLUSTER.run("load", "--deal", SYNTHEA, "--source", "synthea").succeeded();
  }

  @Test
  void mimic() throws IOException, SQLException {
    mimic(17, "sepsis", "SELECT person_id FROM sepsis");
    mimic(100, "\"ADT:icu_transfer\"", "SELECT person_id FROM icu");
    mimic(15, "\"PERSON:death\"", "SELECT person_id FROM death");
    String inIcu =
        "SELECT person_id FROM sepsis s JOIN icu i USING (person_id) %s WHERE i.t > s.t AND i.t <= s.t + INTERVAL 2 DAY";
    String septicInIcu = "sepsis THEN WITHIN 2 DAYS \"ADT:icu_transfer\"";
    mimic(16, septicInIcu, inIcu.formatted(""));
    mimic(
        3,
        septicInIcu + " THEN WITHIN 30 DAYS \"PERSON:death\"",
        inIcu.formatted("JOIN death USING (person_id)")
            + " AND death_datetime > i.t AND death_datetime <= i.t + INTERVAL 30 DAY");
    mimic(
        26,
        "\"ADT:discharge\" THEN WITHIN 30 DAYS \"ADT:admission\"",
        "SELECT person_id FROM stay a JOIN stay b USING (person_id) WHERE b.s > a.e AND b.s <= a.e + INTERVAL 30 DAY");
    mimic(
        0,
        "\"OMOP:8870\" THEN WITHIN 1 DAY \"OMOP:8870\"",
        """
        SELECT person_id FROM visit_occurrence a JOIN visit_occurrence b USING (person_id, visit_concept_id)
        WHERE visit_concept_id = 8870 AND epoch(b.visit_start_datetime - a.visit_start_datetime) BETWEEN 1 AND 86400
        """);
  }

  @Test
  void inTheSameVisit() throws IOException, SQLException {
    String inIcu = "visit_detail_concept_id IN (32037, 40481392, 4305366, 4149943, 763903)";
    mimic(
        17,
        "sepsis AND \"ADT:icu_transfer\" IN THE SAME VISIT",
        "SELECT person_id FROM condition_occurrence JOIN visit_detail USING (person_id, visit_occurrence_id) WHERE condition_concept_id IN (%s) AND %s"
            .formatted(SEPSIS_IDS, inIcu));
    mimic(
        29,
        "\"ADT:icu_transfer\" AND AT LEAST 2 \"ADT:icu_transfer\" IN THE SAME VISIT",
        "SELECT person_id FROM visit_detail WHERE %s GROUP BY person_id, visit_occurrence_id HAVING count(*) > 1"
            .formatted(inIcu));
  }

  @Test
  void synthea() throws IOException, SQLException {
    synthea(1, "hba1c >= 6.5", "SELECT person_id FROM lab WHERE code = '4548-4' AND v >= 6.5");
    synthea(
        9,
        "(LAST hba1c) >= 5.7",
        "SELECT person_id FROM lab WHERE code = '4548-4' QUALIFY d = max(d) OVER (PARTITION BY person_id) AND v >= 5.7");
    synthea(
        10,
        "hba1c >= 5.7 THEN BEYOND 90 DAYS hba1c >= 5.7",
        "SELECT person_id FROM lab WHERE code = '4548-4' AND v >= 5.7 GROUP BY ALL HAVING max(d) - min(d) > 90");
    synthea(
        3,
        "\"LOINC:1742-6\" > 40 \"[U]/L\"",
        "SELECT person_id FROM lab WHERE code = '1742-6' AND v > 40");
    synthea(
        7,
        "(\"LOINC:38483-4\" OR \"LOINC:2160-0\") > 1.2 \"mg/dl\"",
        "SELECT person_id FROM lab WHERE code IN ('38483-4', '2160-0') AND v > 1.2");
  }

  /**
   * The language has no ratio of two results, but these have one decimal, so each can be listed.
   */
  @ParameterizedTest
  @CsvSource({"7, 1", "365, 4"})
  void creatinineRisesByHalf(int days, int patients) throws IOException, SQLException {

    String branches =
        IntStream.rangeClosed(1, 57)
            .mapToObj(
                tenths ->
                    "(cr <= %s THEN WITHIN %d DAYS cr >= %s)"
                        .formatted(tenths / 10.0, days, tenths * 15 / 100.0))
            .collect(Collectors.joining(" OR "));
    synthea(
        patients,
        "DEFINE cr = \"LOINC:38483-4\" OR \"LOINC:2160-0\"; " + branches,
        """
  SELECT person_id FROM lab a JOIN lab b USING (person_id)
  WHERE a.code IN ('38483-4', '2160-0') AND b.code IN ('38483-4', '2160-0')
    AND b.d - a.d BETWEEN 1 AND %d AND b.v::DECIMAL >= 1.5 * a.v::DECIMAL
  """
            .formatted(days));
  }

  private static void mimic(int patients, String query, String sql)
      throws IOException, SQLException {
    check(new RawFiles(MIMIC), patients, query, MIMIC_VIEWS + sql);
  }

  private static void synthea(int patients, String query, String sql)
      throws IOException, SQLException {
    check(new RawFiles(SYNTHEA), patients, query, SYNTHEA_VIEWS + sql);
  }

  private static void check(RawFiles files, int patients, String query, String sql)
      throws IOException, SQLException {
    Set<String> members = RawFiles.members(CLUSTER, DEFINITIONS + query);
    members.retainAll(files.people("SELECT person_id FROM person"));
    assertThat(members).as(query).isEqualTo(files.people(sql)).hasSize(patients);
  }
}
