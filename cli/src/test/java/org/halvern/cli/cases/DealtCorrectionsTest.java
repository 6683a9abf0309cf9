package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A dealt row is corrected at one site, and a load changes it at another. */
final class DealtCorrectionsTest {
  // The default seed deals these organizations to those sites.
  private static final String AT_A = "o2";
  private static final String AT_B = "o3";

  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void aRetractionIsRefusedOnceAnotherSiteHasLoadedItsRow() throws IOException {
    Path whole = extract();
    sites.run("load", "--deal", whole).succeeded();
    Event old = sites.events("b").getFirst();
    sites.run("unload", "--deal", "--source", "omop").succeeded();
    sites.load(whole).succeeded();

    assertThat(catchThrowable(() -> sites.write("b", Hospitals.retraction(old))))
        .as("a retraction of a row that is back elsewhere")
        .hasMessageContaining("new export");
  }

  @Test
  @KnownBug("the joined stay's discharge")
  void aRetractedDischargeDoesNotHideThatOfAStayAtAnotherSite() throws IOException {
    dealTwoStays();
    sites.write("a", Hospitals.retraction(sites.only("p", "ADT:discharge")));

    if (!deal(stay("v", 2, "01", "09", AT_A)).err().contains("joins")) {
      assertThat(sites.with("ADT:discharge"))
          .as("the joined stay's discharge")
          .containsExactly("p 2024-03-12");
    }
  }

  @Test
  @KnownBug("the joined stay's admission")
  void aCorrectedAdmissionIsNotLeftInsideAStayAtAnotherSite() throws IOException {
    dealTwoStays();
    Event wrong =
        sites.events("b").stream()
            .filter(event -> event.code().equals("ADT:admission"))
            .findAny()
            .orElseThrow();
    sites.write("b", Hospitals.corrected(wrong, Hospitals.time("2024-03-09"), Double.NaN));

    if (!deal(stay("v", 2, "01", "20", AT_A)).err().contains("joins")) {
      assertThat(sites.with("ADT:admission"))
          .as("the joined stay's admission")
          .containsExactly("p 2024-03-01");
    }
  }

  private Path extract() throws IOException {
    return sites.omop(IntStream.range(0, 30).mapToObj(i -> i + ",p1," + i).toList());
  }

  private void dealTwoStays() throws IOException {
    deal(stay("v", 1, "01", "04", AT_A), stay("w", 1, "08", "12", AT_B)).succeeded();
  }

  private Run deal(String... resources) throws IOException {
    return sites.run("load", "--deal", sites.folder("all.ndjson", Fhir.lines(List.of(resources))));
  }

  private static String stay(String id, long version, String from, String to, String provider) {
    String named = "'serviceProvider':{'reference':'Organization/%s'},".formatted(provider);
    return Fhir.stay(id, version, "p", "2024-03-" + from, "2024-03-" + to)
        .replace("'status'", named + "'status'");
  }
}
