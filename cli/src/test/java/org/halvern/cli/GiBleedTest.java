package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** OHDSI's GiBleed data set, dealt over five sites event by event, gives its known answers. */
@EnabledIf(value = "dataIsPresent", disabledReason = "needs GiBleed in ../shared/public-data")
class GiBleedTest {
  private static final Path DATA = Path.of("../../shared/public-data/gibleed-omop");
  private static final String CELECOXIB = "\"drug:1118084\"";

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--sites", 5, "--replicas", 1, "--ledgers", 1);

  private static String bleed;

  static boolean dataIsPresent() {
    return Files.isDirectory(DATA);
  }

  @BeforeAll
  static void load() throws IOException {
    List<String> sites = CLUSTER.config().sites();
    var random = new Random(1);
    Map<String, List<String>> rowsBySite = new TreeMap<>();
    Map<String, Set<String>> sitesByPatient = new HashMap<>();
    for (List<String> source :
        List.of(
            List.of("drug_era", "drug", "drug_era_start_date"),
            List.of("condition_occurrence", "condition", "condition_start_date"))) {
      for (NamedCsvRecord row : table(source.get(0))) {
        String site = sites.get(random.nextInt(sites.size()));
        String patient = row.getField("person_id");
        String code = source.get(1) + ":" + row.getField(source.get(1) + "_concept_id");
        rowsBySite
            .computeIfAbsent(site, _ -> new ArrayList<>(List.of("patient,code,time")))
            .add(String.join(",", patient, code, row.getField(source.get(2))));
        sitesByPatient.computeIfAbsent(patient, _ -> new HashSet<>()).add(site);
      }
    }
    assertThat(sitesByPatient.values().stream().filter(held -> held.size() > 1).count())
        .isGreaterThan(sitesByPatient.size() * 9L / 10);
    for (var site : rowsBySite.entrySet()) {
      Path file = CLUSTER.file(site.getKey() + ".csv", String.join("\n", site.getValue()));
      CLUSTER.run("load", "--site", site.getKey(), file).succeeded();
    }
    bleed =
        table("concept_ancestor").stream()
            .filter(row -> row.getField("ancestor_concept_id").equals("192671"))
            .map(row -> "\"condition:" + row.getField("descendant_concept_id") + "\"")
            .collect(joining(" OR ", "(", ")"));
  }

  @Test
  void anyCelecoxib() {
    assertCount(CELECOXIB, 1844);
  }

  @Test
  void anyBleed() {
    assertCount(bleed, 479);
  }

  @Test
  void celecoxibThenABleedWithin30Days() {
    assertCount(CELECOXIB + " THEN WITHIN 30 DAYS " + bleed, 113);
  }

  private static void assertCount(String query, int patients) {
    assertThat(CLUSTER.run("query", "--json", query).succeeded().json().path("count").asInt())
        .isEqualTo(patients);
    CLUSTER.run("verify", query).succeeded();
  }

  private static List<NamedCsvRecord> table(String name) throws IOException {
    var in = new GZIPInputStream(Files.newInputStream(DATA.resolve(name + ".csv.gz")));
    try (var rows = CsvReader.builder().ofNamedCsvRecord(new InputStreamReader(in, UTF_8))) {
      return rows.stream().toList();
    }
  }
}
