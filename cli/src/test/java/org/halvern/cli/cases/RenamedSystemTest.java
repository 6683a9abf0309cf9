package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.cli.Run;
import org.halvern.cli.TestCluster;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Corrections stay with their events when {@code --systems} names another vocabulary. */
final class RenamedSystemTest {
  private static final String SYSTEM = "urn:own";

  @Test
  void retractionsAndCorrectionsFollowEachChange(@TempDir Path folder) throws IOException {
    String visit =
        ",'status':'finished','class':{'code':'AMB'},'period':{'start':'2024-03-01'},"
            + "'reasonCode':[%s,%s,%s]".formatted(coded("E119"), coded("I219"), coded("C509"));
    String export =
        Fhir.lines(List.of(Fhir.resource("Encounter", "v", 1, Fhir.subject("p") + visit)));
    try (var sites = new Hospitals(folder, List.of("a"))) {
      Path data = sites.folder("all.ndjson", export);
      sites.load(data, "--systems", naming(sites, "ICD10CM")).succeeded();
      Event late = sites.only("p", "REASON:ICD10CM:I21.9");
      sites.write(
          "a",
          Hospitals.retraction(sites.only("p", "REASON:ICD10CM:E11.9")),
          Hospitals.corrected(late, Hospitals.time("2024-02-01"), Double.NaN).with(late.details()));

      sites.load(data, "--systems", naming(sites, "ICD10")).succeeded();
      assertThat(sites.events())
          .map(Event::code)
          .containsExactlyInAnyOrder("ADT:outpatient", "REASON:ICD10:I21.9", "REASON:ICD10:C50.9");

      sites.load(data, "--systems", naming(sites, "")).succeeded();
      assertThat(sites.events())
          .map(Event::code)
          .containsExactlyInAnyOrder(
              "ADT:outpatient", "REASON:urn:own:I219", "REASON:urn:own:C509");
      assertThat(sites.with("REASON:urn:own:I219")).containsExactly("p 2024-02-01");
    }
  }

  /** The row is deleted, and returns under a new id with that load or a month later. */
  @Test
  void aRetractedEventDoesNotReturnInAnotherSpelling(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      int source = 0;
      for (List<String> names :
          List.of(List.of("", "ICD10CM"), List.of("ICD10CM", "ICD10"), List.of("ICD10", ""))) {
        for (boolean isLater : List.of(false, true)) {
          String name = "s" + source++;
          Path first = export(sites, condition("old", name, "E119"));
          sites
              .load(first, "--source", name, "--systems", naming(sites, names.getFirst()))
              .succeeded();
          sites.write("a", Hospitals.retraction(sites.events().getFirst()));

          String gone = Fhir.deletion("Condition/old");
          String back = condition("new", name, "E119");
          Object[] options = {"--source", name, "--systems", naming(sites, names.getLast())};
          if (isLater) {
            sites.load(ObjectArrays.concat(options, export(sites, gone))).succeeded();
          }
          Path last = isLater ? export(sites, back) : export(sites, gone, back);
          assertThat(sites.load(ObjectArrays.concat(options, last)).expect(2).err())
              .as("from %s, later: %s", names, isLater)
              .contains("may be the same one");
        }
      }
    }
  }

  @Test
  void aCorrectedCodeIsNotLeftInItsOldSpelling(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      Path data = export(sites, condition("c", "p", "E119"));
      sites.load(data).succeeded();
      sites.write("a", Hospitals.recoded(sites.only("p", "urn:own:E119"), "urn:own:E109"));

      Path first = naming(sites, "ICD10CM");
      assertThat(sites.load(data, "--systems", first).expect(2).err())
          .contains("urn:own:E109", "spells");
      sites.write("a", Hospitals.recoded(sites.only("p", "urn:own:E109"), "ICD10CM:E10.9"));
      sites.load(data, "--systems", first).succeeded();
      assertThat(sites.only("p", "ICD10CM:E10.9").details().tags())
          .doesNotContainKey("written_code");

      Path second = naming(sites, "ICD10");
      assertThat(sites.load(data, "--systems", second).expect(2).err()).contains("ICD10CM:E10.9");
      sites.load(data, "--systems", second, "--yes").succeeded();
      sites.load(data, "--systems", second).succeeded();
      assertThat(sites.events()).map(Event::code).containsExactly("ICD10CM:E10.9");
    }
  }

  @Test
  void aLaterFileDoesNotStandForAllThatTheSourceWasTold(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      Path data = export(sites, condition("c", "p", "E119"));
      Path later = sites.file("system,vocabulary", "urn:other,LOINC");
      Path both = sites.file("system,vocabulary", "urn:other,LOINC", SYSTEM + ",ICD10CM");
      sites.load(data, "--systems", naming(sites, "ICD10CM")).succeeded();
      sites.load(data, "--systems", later).succeeded();

      Run renamed = sites.load(data, "--source", "new", "--instead-of", "fhir", "--systems", later);
      TestCluster.delete(sites.clusterFolder().resolve("sources"));
      assertThat(List.of(renamed, sites.load(data, "--replace", "--systems", later)))
          .allSatisfy(load -> assertThat(load.expect(2).err()).contains("all their rows"));
      sites.load(data, "--replace", "--systems", both).succeeded();

      Path more =
          sites.file("system,vocabulary", "urn:other,ATC", SYSTEM + ",ICD10CM", "urn:x,ATC");
      sites.load(data, "--source", "new", "--instead-of", "fhir", "--systems", more).succeeded();
      assertThat(sites.events()).map(Event::code).containsExactly("ICD10CM:E11.9");
    }
  }

  private static String condition(String id, String patient, String code) {
    String more = ",'onsetDateTime':'2020-03-04','code':" + coded(code);
    return Fhir.resource("Condition", id, 1, Fhir.subject(patient) + more);
  }

  private static Path export(Hospitals sites, String... resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(List.of(resources)));
  }

  private static String coded(String code) {
    return "{'coding':[{'system':'%s','code':'%s'}]}".formatted(SYSTEM, code);
  }

  private static Path naming(Hospitals sites, String vocabulary) throws IOException {
    return sites.file("system,vocabulary", SYSTEM + "," + vocabulary);
  }
}
