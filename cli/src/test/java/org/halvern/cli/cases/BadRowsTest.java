package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rows that are valid, and probably mistakes. */
@Timeout(120)
class BadRowsTest {
  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  /** Each patient has two rows, far apart. */
  private Path patients(String stem, int count) throws IOException {
    Stream<String> rows =
        IntStream.range(0, 2 * count).mapToObj(i -> stem + i % count + ",K" + i + ",2024-01-10");
    return sites.file(Stream.concat(Stream.of("patient,code,time"), rows).toArray(String[]::new));
  }

  private void write(String site, String stem, int count) {
    sites.write(
        site,
        IntStream.range(0, count)
            .mapToObj(i -> new Event(stem + i, 1, false, stem + i, "K", 0, Double.NaN, ""))
            .toArray(Event[]::new));
  }

  private String statusNotes() {
    return sites.run("status", "--json").json().path("notes").toString();
  }

  @Test
  void aLoadCountsItsRowsAfterToday() throws IOException {
    Path file =
        sites.file("patient,code,time", "p,K,2204-01-10", "p,K,2024-01-10", "q,K,2999-01-10");
    assertThat(sites.load(file).succeeded().err()).contains("2 rows dated after today");
    assertThat(sites.load(patients("p", 1)).succeeded().err()).isEmpty();
    Path omop =
        sites.folder(
            "concept.csv",
            "concept_id,vocabulary_id,concept_code\n1,LOINC,1\n",
            "measurement.csv",
            "measurement_id,person_id,measurement_concept_id,measurement_date\n1,1,1,2024-01-01\n2,1,1,2204-01-01\n");
    assertThat(sites.load(omop).succeeded().out())
        .contains("1 row saved, first on line 3: it is dated after today");
  }

  @Test
  void tenIdsInAnotherLetterCaseStopAnEventFile() throws IOException {
    sites.run("load", "--site=b", patients("ab", 30)).succeeded();
    Run refused = sites.load(patients("AB", 10));
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.err()).contains("letter case", "Nothing of this file was saved");
    assertThat(sites.events("a")).isEmpty();
    sites.run("load", "--site=b", patients("ab", 31)).succeeded();

    sites.load(patients("AB", 9)).succeeded();
    sites.load("--source=own", "--ids=local", patients("Ab", 30)).succeeded();
    sites.load("--source=own", "--add", patients("Ab", 31)).succeeded();
  }

  @Test
  void plainNumbersInAnEventFileAreTheNetworksPseudonyms() throws IOException {
    for (String site : Hospitals.SITES) {
      sites.run("load", "--site", site, patients("", 30)).succeeded();
    }
  }

  @Test
  void statusNamesTheSitesOfTenSuchIdsUntilTheyShareASpelling() throws InterruptedException {
    write("a", "ab", 30);
    write("b", "AB", 10);
    while (!statusNotes().contains("sites a, b are known at another site only in another letter")) {
      Thread.sleep(100);
    }
    write("b", "ab", 1);
    while (statusNotes().contains("letter case")) {
      Thread.sleep(100);
    }
  }

  @Test
  void theAuditTrailTellsAnExportFromACount(@TempDir Path folder) {
    write("a", "p", 1);
    sites.run("cohort", "--out", folder.resolve("cohort.csv"), "\"K\" OR \"exported\"").succeeded();
    sites.run("query", "--attrition", "\"K\" OR \"counted\"").succeeded();
    for (String act : List.of("export", "members")) {
      assertThat(sites.run("audit", "--act", act).succeeded().out())
          .contains("query+export+members", "exported")
          .doesNotContain("counted");
    }
  }
}
