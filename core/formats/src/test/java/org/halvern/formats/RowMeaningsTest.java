package org.halvern.formats;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rules that hold in every format. FHIR's and MEDS's examples are in their files of rules. */
class RowMeaningsTest {
  @TempDir Path folder;

  @Test
  void aPlaceholderMeansAliveUnlessItsRowIsADeath() throws IOException {
    write("concept.csv", "concept_id,vocabulary_id,concept_code");
    write(
        "person.csv",
        "person_id,gender_concept_id,year_of_birth,death_datetime",
        "1,8532,1950,9999-12-31 00:00:00",
        "2,8532,1950,infinity",
        "3,8532,1950,2020-01-01",
        "4,8532,1950,");
    write("death.csv", "person_id,death_date", "4,9999-12-31");
    assertThat(events("PERSON:death")).map(event -> event.charAt(0)).containsOnly('3', '4');
  }

  @Test
  void syntheasRowsFollowTheSameRules() throws IOException {
    write("patients.csv", "Id,BIRTHDATE,DEATHDATE,GENDER", "p,1950-01-01,9999-12-31,F");
    write(
        "encounters.csv",
        "Id,START,PATIENT,ENCOUNTERCLASS,CODE,REASONCODE",
        "v,2020-01-01,p,wellness,1,2");
    write("observations.csv", "DATE,PATIENT,CODE,VALUE,TYPE", "2020-01-01,p,1-1,95 sec,text");
    write("procedures.csv", "START,PATIENT,SYSTEM,CODE", "2020-01-01,p,HCPCS,45378");
    assertThat(events("PERSON:death")).isEmpty();
    assertThat(events(""))
        .contains(
            "p REASON:$2 2020-01-01", "p LOINC:1-1 2020-01-01 = 95 sec", "p CPT4:45378 2020-01-01");
  }

  @Test
  void omopsTextsAndConceptsFollowTheSameRules() throws IOException {
    write("concept.csv", "concept_id,vocabulary_id,concept_code", "7,HCPCS,45378");
    write("person.csv", "person_id,gender_concept_id,year_of_birth");
    write(
        "measurement.csv",
        "person_id;measurement_concept_id;measurement_date;value_source_value",
        "1;7;2020-01-01;95 sec",
        "2;7;2020-01-01;1,200 mg/L",
        "3;7;2020-01-01;9999");
    assertThat(events(""))
        .containsExactlyInAnyOrder(
            "1 CPT4:45378 2020-01-01 = 95 sec",
            "2 CPT4:45378 2020-01-01 = 1.2 mg/L",
            "3 CPT4:45378 2020-01-01");
  }

  @Test
  void aColumnOfNumbersAdvisesOnlyWhatItTakes() throws IOException {
    write("patients.csv", "Id,BIRTHDATE,GENDER");
    write("observations.csv", "DATE,PATIENT,CODE,VALUE", "2020-01-01,p,1-1,<5");
    assertThatThrownBy(() -> events(""))
        .hasMessageEndingWith("\"<5\" is not a number; write it like 1.5, or leave it empty");
  }

  @Test
  void eachEventOfARowKnowsAllItsCodes() throws IOException {
    writeOrder(300);
    assertThat(Imported.from(folder).siteOfEvent().keySet())
        .hasSize(300)
        .allMatch(event -> event.details().rowCodes().size() == 300);
    writeOrder(4001);
    assertThatThrownBy(() -> Imported.from(folder)).hasMessageContaining("more than 4000 codings");
  }

  private void writeOrder(int codings) throws IOException {
    String all =
        IntStream.range(0, codings)
            .mapToObj("{'system':'RxNorm','code':'%d'}"::formatted)
            .collect(joining(","));
    String order =
        "{'resourceType':'MedicationRequest','id':'m','subject':{'reference':'Patient/p'},"
            + "'authoredOn':'2020-01-01','medicationCodeableConcept':{'coding':[%s]}}";
    write("a.ndjson", order.replace("%s", all).replace('\'', '"'));
  }

  private List<String> events(String prefix) throws IOException {
    return Imported.from(folder).siteOfEvent().keySet().stream()
        .filter(event -> event.code().startsWith(prefix))
        .map(Imported::shown)
        .toList();
  }

  private void write(String name, String... lines) throws IOException {
    Files.write(folder.resolve(name), List.of(lines));
  }
}
