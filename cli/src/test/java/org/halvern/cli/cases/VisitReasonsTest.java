package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.retraction;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first export has no reasons, and so gives what release 0.3 made of the second. */
final class VisitReasonsTest {
  private static final String REASON = "REASON:LOINC:1-1";

  @Test
  void aNewReasonFallsOnlyWithAllEventsOfItsVisit(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder)) {
      sites.load(export(sites, stays(""))).succeeded();
      for (Event event : sites.events()) {
        if (event.patient().equals("all") || event.code().equals("ADT:admission")) {
          sites.write("a", retraction(event));
        }
      }
      Path export =
          export(
              sites,
              stays(",'reasonCode':[{'coding':[{'system':'http://loinc.org','code':'1-1'}]}]"));
      for (int load = 0; load < 2; load++) {
        sites.load(export, "--replace").succeeded();
        assertThat(sites.with(REASON)).containsExactly("one 2020-01-01", "one 2020-01-02");
        assertThat(sites.with("ADT:admission")).isEmpty();
        assertThat(sites.with("ADT:discharge")).containsExactly("one 2020-01-09");
      }
    }
  }

  private static Path export(Hospitals sites, List<String> resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(resources));
  }

  /** For each patient a stay, and a ward within it that gives no other event. */
  private static List<String> stays(String more) {
    return Stream.of("one", "all")
        .flatMap(
            patient ->
                Stream.of(
                    stay(patient, "2020-01-01", "2020-01-09", more),
                    stay(patient, "2020-01-02", "2020-01-03", more)))
        .toList();
  }

  private static String stay(String patient, String start, String end, String more) {
    String visit =
        ",'class':{'code':'IMP'},'period':{'start':'%s','end':'%s'}".formatted(start, end);
    return Fhir.resource("Encounter", patient + start, 1, Fhir.subject(patient) + visit + more);
  }
}
