package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Fhir.mergedInto;
import static org.halvern.cli.cases.Fhir.patient;
import static org.halvern.cli.cases.Hospitals.corrected;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.cli.Run;
import org.halvern.client.Answer;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A merge moves a corrected event of the clinic's, whose visit has the id of one of the wards'. */
final class MergedVisitsTest {
  private static final String OLD = patient("old", 1, "");
  private static final String PLAIN = inVisit("plain", "old", 2024);
  private static final String FIXED = inVisit("fixed", "old", 2024);

  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  /** The merge parts the visit if the wards know the survivor, and else gives it its plain id. */
  @ParameterizedTest
  @CsvSource({"new,false", "old,false", "new,true", "old,true"})
  void aCorrectionStaysInItsVisit(String atWards, boolean isDeleted) throws IOException {
    loadWards(atWards);
    load("clinic", OLD, PLAIN, FIXED).succeeded();
    correctInto(visitOf("old", "fixed"));
    if (isDeleted) {
      load("clinic", Fhir.deletion("Observation/fixed")).succeeded();
    }
    String before = visitOf("old", "plain");

    merge("clinic").succeeded();
    assertThat(visitOf("new", "plain")).isNotEqualTo(before);
    assertThat(withCorrectionBeside("plain")).containsExactly("new");
    assertThat(withCorrectionBeside("ward")).isEmpty();

    load("clinic", patient("old", 3, "")).succeeded();
    assertThat(withCorrectionBeside("plain")).containsExactly("old");
    assertThat(withCorrectionBeside("ward")).isEmpty();
  }

  @Test
  void oneThatChoseTheOtherVisitStaysThere() throws IOException {
    loadWards("old");
    load("clinic", OLD, PLAIN, FIXED).succeeded();
    correctInto(visitOf("old", "ward"));

    merge("wards").succeeded();
    merge("clinic").succeeded();
    assertThat(withCorrectionBeside("ward")).containsExactly("new");
    assertThat(withCorrectionBeside("plain")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void theLoadStopsIfTheChosenVisitStaysBehind(boolean isParted) throws IOException {
    if (isParted) {
      load("clinic", OLD, PLAIN, FIXED).succeeded();
      loadWards("old");
    } else {
      loadWards("old");
      load("clinic", OLD, PLAIN, FIXED).succeeded();
    }
    correctInto(visitOf("old", "ward"));
    List<Event> before = sites.events();

    assertThat(merge("clinic").expect(2).err()).contains(sites.only("old", "LOINC:fixed").id());
    assertThat(sites.events()).isEqualTo(before);

    merge("wards").succeeded();
    if (isParted) {
      // The wards' visit has lost the id that the correction names.
      merge("clinic").expect(2);
      merge("clinic", "--yes").succeeded();
      correctInto("new", visitOf("new", "ward"));
    } else {
      merge("clinic").succeeded();
    }
    assertThat(withCorrectionBeside("ward")).containsExactly("new");
    assertThat(withCorrectionBeside("plain")).isEmpty();
  }

  @Test
  void theLoadStopsIfNoRowIsLeftToSayWhoseVisitItWas() throws IOException {
    loadWards("new");
    load("clinic", OLD, FIXED).succeeded();
    String parted = visitOf("old", "fixed") + "@2024-01-01";
    correctInto(visitOf("old", "fixed"));
    List<Event> before = sites.events();

    assertThat(merge("clinic").expect(2).err())
        .contains(sites.only("old", "LOINC:fixed").id(), "correct its visit_key to " + parted);
    assertThat(sites.events()).isEqualTo(before);

    correctInto(parted);
    merge("clinic").succeeded();
    assertThat(visitOf("new", "fixed")).isEqualTo(parted);
  }

  private static String inVisit(String code, String patient, int year) {
    String more = Fhir.result(code, 7) + ",'encounter':{'reference':'Encounter/7'}";
    return Fhir.observation(code, 1, patient, year + "-01-01T10:00:00Z", more);
  }

  private void loadWards(String patient) throws IOException {
    load("wards", patient(patient, 1, ""), inVisit("ward", patient, 2015)).succeeded();
  }

  private Run merge(String source, Object... options) throws IOException {
    List<String> both = List.of(patient("old", 2, mergedInto("new")), patient("new", 1, ""));
    Path export = sites.folder("all.ndjson", Fhir.lines(both));
    return sites.load(Lists.asList(export, "--source=" + source, options).toArray());
  }

  private Run load(String source, String... resources) throws IOException {
    Path export = sites.folder("all.ndjson", Fhir.lines(List.of(resources)));
    return sites.load(export, "--source", source);
  }

  private void correctInto(String visit) {
    correctInto("old", visit);
  }

  private void correctInto(String patient, String visit) {
    Event event = sites.only(patient, "LOINC:fixed");
    sites.write("a", corrected(event, event.time(), 4).with(event.details().withVisit(visit)));
  }

  private String visitOf(String patient, String code) {
    return sites.only(patient, "LOINC:" + code).details().visit();
  }

  private List<String> withCorrectionBeside(String code) {
    String query = "\"LOINC:fixed\" AND \"LOINC:%s\" IN THE SAME VISIT".formatted(code);
    return ((Answer.Complete) sites.client().query(QueryRequest.of(query).withMembers())).members();
  }
}
