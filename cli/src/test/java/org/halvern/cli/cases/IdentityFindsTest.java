package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;
import static org.halvern.cli.cases.Hospitals.retraction;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shortest form of each failure that {@code IdentityModelTest} has found. */
final class IdentityFindsTest {
  private static final String DEAD = ",'deceasedDateTime':'2024-03-02'";

  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void aRetractedResultStaysOutIfItGainsACodingAcrossAnUnload() throws IOException {
    load(Fhir.potassium("o", 1, "p", 41)).succeeded();
    sites.write("a", retraction(sites.only("p", POTASSIUM)));
    unload();
    load(withSecondCoding(Fhir.potassium("o", 2, "p", 41)));
    assertThat(sites.with(POTASSIUM)).as("the retracted result").isEmpty();
  }

  @Test
  void aRetractedBirthSparesTheDeathOfAMergedRecordAcrossAnUnload() throws IOException {
    String survivor = Fhir.patient("q", 1, "");
    String merged = Fhir.patient("p", 2, DEAD + Fhir.mergedInto("q"));
    load(Fhir.patient("p", 1, ""), survivor).succeeded();
    sites.write("a", retraction(sites.only("p", "PERSON:birth")));
    load(merged).succeeded();
    assertThat(sites.with("PERSON:death")).containsExactly("q 2024-03-02");
    unload();
    load(merged, survivor).succeeded();
    assertThat(sites.with("PERSON:death")).as("the reloaded death").containsExactly("q 2024-03-02");
  }

  @Test
  void aCorrectionOfADerivedIdThatARefreshHasRemovedDoublesNothing() throws IOException {
    String row = "patient,code,time,value,tags\np," + POTASSIUM + ",2024-01-05,41,status=";
    sites.load(sites.file(row + "preliminary"), "--source=lab", "--replace").succeeded();
    Event old = sites.only("p", POTASSIUM);
    sites.load(sites.file(row + "final"), "--source=lab", "--replace").succeeded();
    var _ = catchThrowable(() -> sites.write("a", Hospitals.corrected(old, old.time(), 4.1)));
    assertThat(sites.with(POTASSIUM)).as("the one result").hasSize(1);
  }

  @Test
  void aCorrectedStayOfAFileWithIdsEndsOrStopsTheLoad() throws IOException {
    String row = "id,patient,code,time,end\nrow-1,p,ADT:stay,2024-01-05,";
    sites.load(sites.file(row + "open"), "--source=adt", "--replace").succeeded();
    Event stay = sites.only("p", "ADT:stay");
    sites.write(
        "a",
        Hospitals.corrected(stay, Hospitals.time("2024-01-04"), Double.NaN).with(stay.details()));
    if (sites.load(sites.file(row + "2024-01-09"), "--source=adt", "--replace").exitCode() != 2) {
      assertThat(sites.only("p", "ADT:stay").atEnd()).as("the corrected stay's end").isPresent();
    }
  }

  @Test
  void aRetractedRowOfARenamedEventFileStopsItsChangedForm() throws IOException {
    String row = "patient,code,time,value\np," + POTASSIUM + ",2024-01-05,";
    sites.load(sites.file(row + 41), "--source=old", "--replace").succeeded();
    sites.write("a", retraction(sites.only("p", POTASSIUM)));
    sites.run("unload", "--site=a", "--source=old").succeeded();
    sites.load(sites.file(row + 41), "--source=new", "--replace").succeeded();
    sites.load(sites.file(row + 42), "--source=new", "--replace");
    assertThat(sites.with(POTASSIUM)).as("the retracted row").isEmpty();
  }

  @Test
  void aDealtStopThatWasOverriddenAfterAnUnloadDoesNotComeAgain() throws IOException {
    sites.run("load", "--deal", sites.omop("1,p,41")).succeeded();
    for (String site : Hospitals.SITES) {
      sites.events(site).forEach(event -> sites.write(site, retraction(event)));
    }
    sites.run("unload", "--deal", "--source=omop").succeeded();
    sites.run("load", "--deal", sites.omop("2,p,41"), "--replace", "--yes").succeeded();
    Path next = sites.omop("2,p,41");
    Files.writeString(
        next.resolve("measurement.csv"), "3,p,4,3023103,2024-02-01\n", StandardOpenOption.APPEND);
    assertThat(sites.run("load", "--deal", next, "--replace").err())
        .as("next month's stop")
        .isEmpty();
  }

  @Test
  void aCorrectionFromBeforeAnUnloadDoublesNothing() throws IOException {
    sites.load(sites.omop("1,p,41")).succeeded();
    Event old = sites.only("p", POTASSIUM);
    sites.run("unload", "--site=a", "--source=omop").succeeded();
    sites.load(sites.omop("2,p,41")).succeeded();
    var _ = catchThrowable(() -> sites.write("a", Hospitals.corrected(old, old.time(), 4.1)));
    assertThat(sites.with(POTASSIUM)).as("the renumbered result").hasSize(1);
  }

  private static String withSecondCoding(String observation) {
    return observation.replace(
        "'coding':[", "'coding':[{'system':'http://loinc.org','code':'6298-4'},");
  }

  private void unload() {
    sites.run("unload", "--site=a", "--source=fhir").succeeded();
  }

  private Run load(String... resources) throws IOException {
    return sites.load(export(resources));
  }

  private Path export(String... resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(List.of(resources)));
  }
}
