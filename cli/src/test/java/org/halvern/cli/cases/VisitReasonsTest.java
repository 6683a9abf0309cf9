package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.retraction;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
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

  /** The second reason comes in place of the first, beside it, or after a time with none. */
  @Test
  void aReasonOutlastsAVisitThatIsOnlyPartlyRetracted(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      List<String> patients = List.of("recoded", "further", "later", "redated", "bare");
      sites.load(visits(sites, 1, patients, "1-1", "1-1", "1-1", "", "")).succeeded();
      for (String patient : patients) {
        Event visit = sites.only(patient, "ADT:outpatient");
        Event moved = Hospitals.corrected(visit, 0, Double.NaN).with(visit.details());
        sites.write("a", patient.equals("redated") ? moved : retraction(visit));
      }

      sites.load(visits(sites, 2, patients, "2-2", "1-1 2-2", "", "2-2", "2-2")).succeeded();
      Path last = visits(sites, 3, patients, "2-2", "1-1 2-2", "2-2", "2-2", "2-2");
      assertThat(sites.load(last).expect(2).err()).contains("now also gives");
      sites.load(last, "--yes").succeeded();
      sites.load(last, "--source", "renamed", "--instead-of", "fhir").succeeded();

      assertThat(sites.with("REASON:LOINC:2-2"))
          .map(line -> line.substring(0, line.indexOf(' ')))
          .containsExactly("further", "later", "recoded", "redated");
      assertThat(sites.with("ADT:outpatient")).containsExactly("redated 1970-01-01");
    }
  }

  /** An outpatient visit for each patient, with the codes of its reasons. */
  private static Path visits(Hospitals sites, int version, List<String> patients, String... codes)
      throws IOException {
    List<String> resources = new ArrayList<>();
    for (String patient : patients) {
      String reasons =
          Stream.of(codes[resources.size()].split(" "))
              .filter(code -> !code.isEmpty())
              .map("{'coding':[{'system':'http://loinc.org','code':'%s'}]}"::formatted)
              .collect(Collectors.joining(",", ",'reasonCode':[", "]"));
      String visit = ",'class':{'code':'AMB'},'period':{'start':'2020-01-01'}" + reasons;
      resources.add(Fhir.resource("Encounter", patient, version, Fhir.subject(patient) + visit));
    }
    return export(sites, resources);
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
