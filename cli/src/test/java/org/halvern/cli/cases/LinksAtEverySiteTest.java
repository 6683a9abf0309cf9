package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A withdrawal goes by the links of a site that is not the first, or is not up. */
final class LinksAtEverySiteTest {
  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder, List.of("a", "b", "c"));
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  /** The site's own chore could renew the ledger's copy just in time, so there are three tries. */
  @Test
  void aMergeThatALoadHasUndoneHidesNobodyThoughItsSiteStopsAtOnce() throws IOException {
    for (String stranger : List.of("first", "second", "third")) {
      String leaver = "namesake-of-the-" + stranger;
      loadPair(stranger, leaver, 1, Fhir.mergedInto(leaver));
      loadPair(stranger, leaver, 2, "");
      NodeConfig stopped = sites.cluster().stop("a");
      sites.run("withdraw", leaver).succeeded();
      sites.cluster().start(stopped);
      sites.run("status", "--wait", "30").succeeded();

      assertThat(sites.run("query", "--members", "\"" + POTASSIUM + "\"").succeeded().out().lines())
          .map(String::strip)
          .contains(stranger)
          .doesNotContain(leaver);
    }
  }

  private void loadPair(String record, String other, int version, String link) throws IOException {
    String resources =
        Fhir.lines(
            List.of(
                Fhir.patient(record, version, link),
                Fhir.patient(other, version, ""),
                Fhir.potassium("of-" + record, version, record, 4),
                Fhir.potassium("of-" + other, version, other, 5)));
    sites.load(sites.folder("all.ndjson", resources), "--source", record).succeeded();
  }
}
