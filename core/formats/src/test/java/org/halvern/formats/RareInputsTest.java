package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid inputs that few systems write. */
class RareInputsTest {
  @TempDir Path root;

  @Test
  void aSyntheaProcedureInIcd9IsNoDiagnosis() throws IOException {
    write("patients.csv", "Id,BIRTHDATE,GENDER\np,1950-01-01,F\n");
    write("procedures.csv", "START,PATIENT,SYSTEM,CODE\n2010-01-01,p,ICD-9-CM,8154\n");
    assertThat(codes()).contains("ICD9PROC:81.54").doesNotContain("ICD9CM:815.4");
  }

  @Test
  void aFileThatItsCommittedJobDoesNotListIsLeftOut() throws IOException {
    write("patients.csv", "Id,BIRTHDATE,GENDER\np,1950-01-01,F\n");
    write("conditions/part-00000-tid-7-a-1-c000.csv", "START,PATIENT,CODE\n2010-01-01,p,1\n");
    write("conditions/part-00000-tid-7-b-1-c000.csv", "START,PATIENT,CODE\n2010-01-01,p,2\n");
    write("conditions/_committed_7", "{'added':['part-00000-tid-7-b-1-c000.csv'],'removed':[]}");
    assertThat(codes()).contains("SNOMED:2").doesNotContain("SNOMED:1");
  }

  @Test
  void aFileThatItListsIsNeededAndMayHaveBeenGzipped() throws IOException {
    write("patients.csv", "Id,BIRTHDATE,GENDER\np,1950-01-01,F\n");
    write("conditions/part-0-tid-7-a.csv", "START,PATIENT,CODE\n2010-01-01,p,1\n");
    write("conditions/_committed_7", "{'added':['part-0-tid-7-a.csv','part-1-tid-7-a.csv']}");
    assertThatThrownBy(this::codes).hasMessageContaining("lacks part-1-tid-7-a.csv");

    Path zipped = root.resolve("conditions/part-1-tid-7-a.csv.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(zipped))) {
      out.write("START,PATIENT,CODE\n2010-01-01,p,2\n".getBytes(UTF_8));
    }
    assertThat(codes()).contains("SNOMED:1", "SNOMED:2");
  }

  @Test
  void aSoftDeletedResourceMakesNoDeltaOfAWholeExport() throws IOException {
    write(
        "a.ndjson",
        """
        {'resourceType':'Patient','id':'p','birthDate':'1950-01-01'}
        {'resourceType':'Patient','id':'q','meta':{'extension':[{'url':\
        'http://azurehealthcareapis.com/data-extensions/deleted-state','valueString':'soft-deleted'}]}}
        """);
    assertThat(Imported.from(root).intake().declared().errors()).isEmpty();
  }

  /** A row has its first day, its last, and its destination: "still a patient", home or none. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "05,10,32220 10,10,0 11,15,8536",
        "05,10,32220 05,10,0 11,15,8536",
        "05,10,32220 07,11,0 11,15,8536",
        "05,10,32220 07,15,0 11,15,32220 16,20,8536",
        "05,10,32220 07,10,8536"
      })
  void billsAndClaimsOfOneStayGiveOneAdmissionAndDischarge(String rows) throws IOException {
    writeVisits(rows);
    assertThat(codes()).containsOnlyOnce("ADT:admission", "ADT:discharge");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "05,10,0 11,15,0",
        "05,10,32220 05,10,8536 11,15,8536",
        "05,10,32220 10,10,8536 11,15,8536",
        "05,10,32220 05,11,8536 11,15,8536",
        "05,10,32220 11,12,0 13,15,8536"
      })
  void aReadmissionOnTheNextDayIsAStayOfItsOwn(String rows) throws IOException {
    writeVisits(rows);
    assertThat(codes()).filteredOn("ADT:admission"::equals).hasSize(2);
    assertThat(codes()).filteredOn("ADT:discharge"::equals).hasSize(2);
  }

  private void writeVisits(String rows) throws IOException {
    write(
        "concept.csv",
        "concept_id,concept_name,vocabulary_id,concept_code\n9201,Inpatient,Visit,IP\n");
    write("person.csv", "person_id,gender_concept_id,year_of_birth\n1,8507,1950\n");
    write(
        "visit_occurrence.csv",
        "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_end_date,discharged_to_concept_id\n"
            + rows.replaceAll(
                "(\\d+),(\\d+),(\\d+) ?", "1$1$2$3,1,9201,2024-01-$1,2024-01-$2,$3\n"));
  }

  @Test
  void unusedRefillsDoNotPutOffAnUndatedDeath() throws IOException {
    write(
        "a.ndjson",
        "{'resourceType':'Patient','id':'p','deceasedBoolean':true}\n"
            + order(
                "'status':'stopped','dispenseRequest':{'numberOfRepeatsAllowed':11,'expectedSupplyDuration':{'value':30}}"));
    assertThat(EventTimes.formatDate(event("PERSON:death").localDate())).isEqualTo("2020-01-01");
  }

  @Test
  void anActiveOrderWithOnlyAStartGoesOn() throws IOException {
    write(
        "a.ndjson",
        order(
            "'status':'active','dosageInstruction':[{'timing':{'repeat':{'boundsPeriod':{'start':'2020-01-01'}}}}]"));
    assertThat(event("SNOMED:1").details().end()).isNotNull().matches(end -> end.isOpen());
  }

  private static String order(String elements) {
    return "{'resourceType':'MedicationRequest','id':'m','subject':{'reference':'Patient/p'},'authoredOn':'2020-01-01',"
        + "'medicationCodeableConcept':{'coding':[{'system':'http://snomed.info/sct','code':'1'}]},"
        + elements
        + "}\n";
  }

  private Event event(String code) throws IOException {
    return Imported.from(root).siteOfEvent().keySet().stream()
        .filter(event -> event.code().equals(code))
        .findFirst()
        .orElseThrow();
  }

  private List<String> codes() throws IOException {
    return Imported.from(root).siteOfEvent().keySet().stream().map(Event::code).toList();
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(root.resolve(name).resolveSibling(""));
    Files.writeString(root.resolve(name), text.replace('\'', '"'));
  }
}
