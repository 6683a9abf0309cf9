package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.cli.Run;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row that changes its patient and its id in separate loads is still tied to its retraction. */
final class RefiledRetractionTest {
  @Test
  void aRetractedResultStopsItsNewIdUnderItsLatestPatient(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      load(sites, Fhir.potassium("first", 1, "p", 41)).succeeded();
      sites.write("a", Hospitals.retraction(sites.only("p", POTASSIUM)));
      load(sites, Fhir.potassium("first", 2, "q", 41)).succeeded();
      assertThat(sites.with(POTASSIUM)).isEmpty();
      load(sites, Fhir.deletion("Observation/first"), Fhir.potassium("second", 1, "q", 41));
      assertThat(sites.with(POTASSIUM)).as("the retracted result").isEmpty();
    }
  }

  private static Run load(Hospitals sites, String... resources) throws IOException {
    return sites.load(sites.folder("all.ndjson", Fhir.lines(List.of(resources))));
  }
}
