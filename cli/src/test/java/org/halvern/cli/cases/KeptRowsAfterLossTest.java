package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;
import static org.halvern.cli.cases.Hospitals.retraction;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The kept rows are the only copy of the deltas that a site has lost, and give them all back. */
final class KeptRowsAfterLossTest {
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
  void aSourceThatWasEmptyInTheBackupGetsAllItsRows() throws IOException {
    sites.load(omop(9), "--source", "s").succeeded();
    unload("s");
    Path backup = sites.backUp();
    sites.load(omop(8), "--source", "s").succeeded();
    sites.load(omop(1), "--source", "s", "--replace").succeeded();
    Path newest = omop(2);
    sites.load(newest, "--source", "s", "--add").succeeded();
    sites.restore(backup);

    assertThat(sites.load(newest, "--source", "s", "--add").expect(2).err()).contains("lost loads");
    sites.load(newest, "--source", "s", "--add", "--yes").succeeded();

    assertThat(sites.with(POTASSIUM)).containsExactly("p1 1.0", "p2 2.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWholeExtractStopsBeforeItDeletesLostDeltas(boolean isFhir) throws IOException {
    Path whole = resultOf(1, isFhir);
    sites.load(whole).succeeded();
    Path backup = sites.backUp();
    sites.load(whole, "--replace").succeeded();
    sites.load(resultOf(2, isFhir), "--add").succeeded();
    Path newest = resultOf(3, isFhir);
    sites.load(newest, "--add").succeeded();
    sites.restore(backup);

    assertThat(sites.load(whole, "--replace").expect(2).err())
        .contains("only copy")
        .doesNotContain("gets the newest rows");
    sites.load(newest, "--add", "--yes").succeeded();

    assertThat(sites.with(POTASSIUM)).containsExactly("p1 1.0", "p2 2.0", "p3 3.0");
  }

  @Test
  void aWholeExtractThatFollowsAnotherDoesNotStop() throws IOException {
    sites.load(omop(1)).succeeded();
    Path backup = sites.backUp();
    sites.load(omop(2), "--add").succeeded();
    Path whole = sites.omop("1,p1,1", "2,p2,5");
    sites.load(whole, "--replace").succeeded();
    sites.restore(backup);

    sites.load(whole, "--replace").succeeded();

    assertThat(sites.with(POTASSIUM)).containsExactly("p1 1.0", "p2 5.0");
  }

  @Test
  void theNewestDeltaRepeatsALostChangeOfIds() throws IOException {
    Path whole = fhir(1);
    sites.load(whole).succeeded();
    Path newest = fhir(3);
    assertThat(sites.load(newest, "--add", "--ids", "local", "--yes").expect(2).err())
        .contains("load all of it with --replace");
    Path backup = sites.backUp();
    sites.load(whole, "--replace", "--ids", "local", "--yes").succeeded();
    sites.load(fhir(2), "--add").succeeded();
    sites.load(newest, "--add").succeeded();
    sites.restoreToRecover(backup);

    sites.load(newest, "--add", "--ids", "local", "--yes").succeeded();

    assertThat(sites.with(POTASSIUM))
        .containsExactly("local:a:p1 1.0", "local:a:p2 2.0", "local:a:p3 3.0");
  }

  @Test
  void theNewestDeltaRepeatsALostInsteadOf() throws IOException {
    Path whole = fhir(1);
    sites.load(whole, "--source", "old").succeeded();
    sites.write("a", retraction(sites.only("p1", POTASSIUM)));
    Path backup = sites.backUp();
    sites.load(whole, "--source", "new", "--instead-of", "old").succeeded();
    sites.load(fhir(2), "--source", "new", "--add").succeeded();
    Path newest = fhir(3);
    sites.load(newest, "--source", "new", "--add").succeeded();
    sites.restore(backup);

    sites.load(newest, "--source", "new", "--add", "--instead-of", "old", "--yes").succeeded();

    assertThat(sites.with(POTASSIUM)).containsExactly("p2 2.0", "p3 3.0");
  }

  @Test
  void anAddedSitesUnloadLeavesTheRowsOfADealThatItHadNoShareOf() throws IOException {
    sites.add("b");
    sites.run("load", "--deal", omop(1)).succeeded();
    sites.add("c");
    sites.run("load", "--site", "c", omop(9)).succeeded();

    sites.run("unload", "--site", "c", "--source", "omop").succeeded();

    sites.retire("c");
    sites.run("load", "--deal", omop(2), "--add").succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 1.0", "p2 2.0");
  }

  private void unload(String source) {
    sites.run("unload", "--site", "a", "--source", source).succeeded();
  }

  private Path resultOf(int patient, boolean isFhir) throws IOException {
    return isFhir ? fhir(patient) : omop(patient);
  }

  private Path fhir(int patient) throws IOException {
    String result = Fhir.potassium("k" + patient, 1, "p" + patient, patient);
    return sites.folder("a.ndjson", Fhir.lines(List.of(result)));
  }

  private Path omop(int patient) throws IOException {
    return sites.omop("%d,p%<d,%<d".formatted(patient));
  }
}
