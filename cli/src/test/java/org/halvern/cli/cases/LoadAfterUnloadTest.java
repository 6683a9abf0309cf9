package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;
import static org.halvern.cli.cases.Hospitals.retraction;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A corrected row does not come back unasked because its source was unloaded in between. */
final class LoadAfterUnloadTest {
  private Path folder;
  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path empty) throws IOException {
    folder = empty;
    sites = new Hospitals(folder, List.of("a"));
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void anotherZoneStopsAtCorrectedRowsBeforeAndAfterTheirErasure() throws IOException {
    Path data =
        sites.folder(
            "concept.csv",
            "concept_id,vocabulary_id,concept_code\n1,LOINC,2823-3\n",
            "measurement.csv",
            """
            measurement_id,person_id,measurement_concept_id,measurement_datetime,value_as_number
            1,p1,1,2024-01-01 10:00:00,7
            2,p2,1,2024-01-01 10:00:00,5
            3,p3,1,2024-01-01 10:00:00,4
            """);
    sites.load(data).succeeded();
    Event wrong = sites.only("p1", POTASSIUM);
    Event misfiled = sites.only("p3", POTASSIUM);
    Event moved = new Event(misfiled.id(), 2, false, "p4", POTASSIUM, misfiled.time(), 4, "");
    sites.write("a", retraction(wrong), moved);
    unload("omop");

    for (String source : List.of("omop", "renamed")) {
      assertThat(sites.load(data, "--source", source, "--zone", "America/Chicago").expect(2).err())
          .contains(wrong.id(), misfiled.id());
    }
    erase();
    for (String source : List.of("omop", "renamed")) {
      assertThat(sites.load(data, "--source", source, "--zone", "America/Chicago").expect(2).err())
          .contains(wrong.id(), misfiled.id(), "before an unload");
    }

    sites.load(data).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p2 5.0", "p4 4.0");
  }

  @Test
  void aLaterTableStopsAtAnErasedRetractionToo() throws IOException {
    sites.load(sites.omop("1,p1,7", "2,p2,5")).succeeded();
    Event wrong = sites.only("p1", POTASSIUM);
    sites.write("a", retraction(wrong));
    unload("omop");
    erase();

    Path people =
        sites.folder(
            "concept.csv",
            "concept_id,vocabulary_id,concept_code\n8507,Gender,M\n",
            "person.csv",
            "person_id,gender_concept_id,year_of_birth\np1,8507,1960\n");
    sites.load(people, "--replace", "--yes").succeeded();
    Path results = sites.omop("11,p1,7", "12,p2,5");
    assertThat(sites.load(results, "--replace").expect(2).err()).contains(wrong.id());
    sites.load(results, "--replace", "--yes").succeeded();
    sites.load(sites.omop("13,p3,4"), "--add").succeeded();
  }

  @Test
  void aRowThatOnlyLeavesStopsNothing() throws IOException {
    sites.load(sites.omop("1,p1,7", "2,p2,5")).succeeded();
    sites.write("a", retraction(sites.only("p1", POTASSIUM)));
    unload("omop");

    sites.load(sites.omop("2,p2,5")).succeeded();
    sites.load(sites.omop("9,p1,7"), "--add").expect(2);
    assertThat(sites.with(POTASSIUM)).containsExactly("p2 5.0");
  }

  @Test
  void aRetractedDischargeThatAnotherEncounterNowGivesStopsAnExport() throws IOException {
    String second = Fhir.stay("w", 1, "p", "2024-03-08", "2024-03-12");
    String first = Fhir.stay("v", 1, "p", "2024-03-06", "2024-03-09");
    sites.load(sites.folder("all.ndjson", Fhir.lines(List.of(second)))).succeeded();
    Event wrong = sites.only("p", "ADT:discharge");
    sites.write("a", retraction(wrong));
    Path both = sites.folder("all.ndjson", Fhir.lines(List.of(first, second)));
    sites.load(both).succeeded();
    unload("fhir");

    assertThat(sites.load(both).expect(2).err()).contains(wrong.id(), "ADT:discharge on");
    erase();
    assertThat(sites.load(both).expect(2).err()).contains(wrong.id());
    assertThat(sites.with("ADT:discharge")).isEmpty();
  }

  private void erase() {
    sites.run("snapshots", "expire", "--older-than", "0", "--force").succeeded();
    // A backup waits for the erasure.
    sites.run("backup", "--site", "a", folder.resolve("a.zip")).succeeded();
  }

  private void unload(String source) {
    sites.run("unload", "--site", "a", "--source", source).succeeded();
  }
}
