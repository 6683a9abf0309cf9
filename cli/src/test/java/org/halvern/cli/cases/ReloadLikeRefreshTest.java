package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrections fare the same whether a source is refreshed, renamed, or unloaded and loaded. */
final class ReloadLikeRefreshTest {
  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder, List.of("a"));
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void aCorrectionFollowsAMergeAcrossAnUnload() throws IOException {
    String result = Fhir.potassium("o", 1, "p", 41);
    load(Fhir.patient("p", 1, ""), result).succeeded();
    correct(sites.only("p", POTASSIUM));
    unload("fhir");
    load(Fhir.patient("p", 2, Fhir.mergedInto("q")), Fhir.patient("q", 1, ""), result).succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("q 4.1");
  }

  @Test
  void aCorrectionFromBeforeAnUnloadDoesNotUndoTheReloadsMerge() throws IOException {
    String result = Fhir.potassium("o", 1, "p", 41);
    load(Fhir.patient("p", 1, ""), result).succeeded();
    Event old = sites.only("p", POTASSIUM);
    unload("fhir");
    load(Fhir.patient("p", 2, Fhir.mergedInto("q")), Fhir.patient("q", 1, ""), result).succeeded();
    assertThatThrownBy(() -> correct(old)).hasMessageContaining("new export");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAWhollyRetractedStayGainsNoDischarge(boolean isRenamed) throws IOException {
    String ended = Fhir.stay("v", 2, "p", "2024-01-28", "2024-02-03");
    String other = Fhir.stay("w", 1, "q", "2024-03-01", "2024-03-05");
    String open =
        Fhir.stay("v", 1, "p", "2024-01-28", "")
            .replace(",'end':''", "")
            .replace("finished", "in-progress");
    load(open, other).succeeded();
    sites.write(
        "a",
        retraction(sites.only("p", "ADT:admission")),
        retraction(sites.only("p", "ADT:stay")),
        retraction(sites.only("q", "ADT:admission")));
    load(ended).succeeded();
    if (isRenamed) {
      sites.load(export(ended, other), "--source=new", "--instead-of=fhir").succeeded();
    } else {
      unload("fhir");
      load(ended, other).succeeded();
    }
    assertThat(sites.with("ADT:discharge")).containsExactly("q 2024-03-05");
    assertThat(sites.with("ADT:admission")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"omop", "renamed"})
  void theIdsFromBeforeAnUnloadAreRefusedAfterItsErasureToo(String source) throws IOException {
    sites.load(sites.omop("1,p,41")).succeeded();
    Event first = sites.only("p", POTASSIUM);
    sites.load(sites.omop("2,p,41"), "--replace").succeeded();
    Event second = sites.only("p", POTASSIUM);
    unload("omop");
    sites.load(sites.omop("3,p,41"), "--source", source).succeeded();
    erase();
    for (Event old : List.of(first, second)) {
      assertThatThrownBy(() -> correct(old)).hasMessageContaining("new export");
    }
    correct(sites.only("p", POTASSIUM));
    assertThat(sites.with(POTASSIUM)).containsExactly("p 4.1");
  }

  @Test
  void theyAreRefusedIfTheErasureCameBeforeTheReload() throws IOException {
    sites.load(sites.omop("1,p,41")).succeeded();
    Event old = sites.only("p", POTASSIUM);
    unload("omop");
    erase();
    sites.load(sites.omop("2,p,41")).succeeded();
    assertThatThrownBy(() -> correct(old)).hasMessageContaining("new export");
  }

  @Test
  void anUnloadedSourcesRetractionStopsNoPlainLoadOfAnother() throws IOException {
    sites.load(sites.omop("1,p,41"), "--source=trial").succeeded();
    sites.load(sites.omop("7,q,4")).succeeded();
    sites.write("a", retraction(sites.only("p", POTASSIUM)));
    unload("trial");
    Path next = sites.omop("7,q,4");
    Files.writeString(
        next.resolve("measurement.csv"), "8,p,5,3023103,2024-02-01\n", StandardOpenOption.APPEND);
    sites.load(next, "--replace").succeeded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "renamed"})
  void aFilesRetractedRowStopsItsReturnWithAnotherIdAfterAnUnload(String source)
      throws IOException {
    sites.load(results("row-1,p"), "--source=lab", "--replace").succeeded();
    sites.write("a", retraction(sites.only("p", POTASSIUM)));
    unload("lab");
    assertThat(sites.load(results("row-2,p"), "--source", source, "--replace").expect(2).err())
        .contains("row-1");
    sites.load(results("row-1,p"), "--source", source, "--replace").succeeded();
    assertThat(sites.with(POTASSIUM)).isEmpty();
  }

  @Test
  void aFileThatGivesARetractedIdToAnotherPatientStopsOnce() throws IOException {
    sites.load(results("row-1,p"), "--source=lab", "--replace").succeeded();
    sites.write("a", retraction(sites.only("p", POTASSIUM)));
    Path reused = results("row-1,q");
    assertThat(sites.load(reused, "--source=lab", "--replace").expect(2).err())
        .contains("its patient");
    sites.load(reused, "--source=lab", "--replace", "--yes").succeeded();
    sites.load(reused, "--source=lab", "--replace").succeeded();
  }

  @Test
  void aCorrectionFromAFreshExportMayPutBackOneOfTwoChanges() throws IOException {
    load(Fhir.potassium("o", 1, "p", 4.1)).succeeded();
    load(Fhir.observation("o", 2, "p", "2024-03-02", Fhir.result("2823-3", 41))).succeeded();
    correct(sites.only("p", POTASSIUM));
    assertThat(sites.with(POTASSIUM)).containsExactly("p 4.1");
  }

  private Path results(String idAndPatient) throws IOException {
    return sites.file(
        "id,patient,code,time,value", idAndPatient + "," + POTASSIUM + ",2024-01-05,41");
  }

  private void correct(Event event) {
    sites.write("a", Hospitals.corrected(event, event.time(), 4.1).with(event.details()));
  }

  private void erase() {
    sites.run("snapshots", "expire", "--older-than", "0", "--force").succeeded();
    // A backup waits for the erasure.
    var _ = sites.backUp();
  }

  private void unload(String source) {
    sites.run("unload", "--site=a", "--source", source).succeeded();
  }

  private Run load(String... resources) throws IOException {
    return sites.load(export(resources));
  }

  private Path export(String... resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(List.of(resources)));
  }
}
