package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;
import static org.halvern.cli.cases.Hospitals.retraction;
import static org.halvern.cli.cases.Hospitals.time;

import com.google.common.collect.MoreCollectors;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No load undoes, doubles or misplaces a correction. Each test has its own source and patient. */
final class CorrectionsHoldTest {
  private static final String UPLOAD = "POST /v1/sources/[^/]+/loads";
  private static final String ADOPTION = "POST /v1/sources/.*/loads/.*";
  private static final String CONCEPTS =
      "concept_id,vocabulary_id,concept_code\n3023103,LOINC,2823-3\n";

  private static Hospitals sites;
  private static int tests;
  private String who;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterAll
  static void stop() {
    sites.close();
  }

  @BeforeEach
  void name() {
    who = "patient" + tests++;
  }

  @Test
  void aBirthKeepsItsIdWhenThePatientDies() throws IOException {
    load(fhir(Fhir.patient(who, 1, ""))).succeeded();
    Event birth = only("PERSON:birth");
    load(fhir(Fhir.patient(who, 2, ",'deceasedDateTime':'2024-03-02'"))).succeeded();
    sites.write("a", Hospitals.corrected(birth, time("1951-04-09"), Double.NaN));
    assertThat(only("PERSON:death").localDate()).isEqualTo(time("2024-03-02"));
    assertThat(only("PERSON:birth").time()).isEqualTo(time("1951-04-09"));
  }

  @Test
  void theIdOfAComponentThatHasGoneIsRefusedUntilItReturns() throws IOException {
    load(panel(1, "8462-4", 80)).succeeded();
    Event diastolic = only("LOINC:8462-4");
    load(panel(2, "8480-6", 190)).succeeded();
    load(panel(3, "8480-6", 191), "--replace").succeeded();
    assertThatThrownBy(() -> sites.write("a", retraction(diastolic)))
        .hasMessageContaining("new export");
    assertThat(values("LOINC:8480-6")).containsExactly(191.0);
    load(panel(4, "8462-4", 80, "8480-6", 191)).succeeded();
    assertThat(only("LOINC:8462-4").id()).isEqualTo(diastolic.id());
  }

  @Test
  void aComponentKeepsItsIdBehindANewOneOfItsCode() throws IOException {
    load(panel(1, "8462-4", 800)).succeeded();
    Event wrong = only("LOINC:8462-4");
    load(panel(2, "8462-4", 70, "8462-4", 800)).succeeded();
    sites.write("a", retraction(wrong));
    assertThat(values("LOINC:8462-4")).containsExactly(70.0);
    sites.write("a", retraction(only("LOINC:8462-4")));
    load(panel(3, "8462-4", 70, "8462-4", 800)).succeeded();
    assertThat(values("LOINC:8462-4")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {UPLOAD, ADOPTION})
  void aDeathThatIsRetractedWhileALoadMovesItStaysOut(String request) throws IOException {
    load(sites.folder(
            "death.csv",
            "person_id,death_date\n" + who + ",\n",
            "concept.csv",
            CONCEPTS,
            "measurement.csv",
            results("1,2024-01-05,4")))
        .succeeded();
    Event death = only("PERSON:death");
    Path later = omop("2,2024-02-05,4");
    try (var between = new Middleman()) {
      between.beforeAny(request, () -> sites.write("a", retraction(death)));
      assertThat(load(later, "--add").expect(2).err()).contains(death.id(), "run it again");
    }
    load(later, "--add").succeeded();
    assertThat(with("PERSON:death")).isEmpty();
  }

  @Test
  void aRetractedRowGainsNoCodeFromANewerVocabulary() throws IOException {
    load(omop("1,2024-01-05,41")).succeeded();
    sites.write("a", retraction(only(POTASSIUM)));
    for (int month = 2; month <= 3; month++) {
      load(withSourceConcept(month + ",2024-0" + month + "-05," + month), "--add").succeeded();
    }
    assertThat(values("LOINC:6298-4")).containsExactly(2.0, 3.0);
  }

  private Run load(Object... arguments) {
    return sites.load(ObjectArrays.concat(new Object[] {"--source", who}, arguments, Object.class));
  }

  private List<Event> with(String code) {
    return sites.events().stream()
        .filter(event -> event.patient().equals(who) && event.code().equals(code))
        .toList();
  }

  private Event only(String code) {
    return with(code).stream().collect(MoreCollectors.onlyElement());
  }

  private List<Double> values(String code) {
    return with(code).stream().map(Event::value).sorted().toList();
  }

  private static Path fhir(String... resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(List.of(resources)));
  }

  private Path panel(int version, Object... codesAndValues) throws IOException {
    var parts = new StringJoiner(",", Fhir.loinc("85354-9") + ",'component':[", "]");
    for (int at = 0; at < codesAndValues.length; at += 2) {
      parts.add("{" + Fhir.result((String) codesAndValues[at], (int) codesAndValues[at + 1]) + "}");
    }
    return fhir(Fhir.observation(who, version, who, "2024-01-05", parts.toString()));
  }

  /** Each row is a key, a date and a value. */
  private String results(String... rows) {
    var text =
        new StringBuilder(
            "measurement_id,measurement_date,value_as_number,person_id,measurement_concept_id,measurement_source_concept_id\n");
    for (String row : rows) {
      text.append(row).append(',').append(who).append(",3023103,3005456\n");
    }
    return text.toString();
  }

  private Path omop(String... rows) throws IOException {
    return sites.folder("concept.csv", CONCEPTS, "measurement.csv", results(rows));
  }

  private Path withSourceConcept(String... rows) throws IOException {
    return sites.folder(
        "concept.csv", CONCEPTS + "3005456,LOINC,6298-4\n", "measurement.csv", results(rows));
  }
}
