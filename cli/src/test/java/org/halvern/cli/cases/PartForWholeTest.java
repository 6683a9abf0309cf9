package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.cli.Run;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A load that removes what it lacks stops at each sign that it is only a part. */
final class PartForWholeTest {
  private static Hospitals sites;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder, List.of("a"));
  }

  @AfterAll
  static void stop() {
    sites.close();
  }

  @AfterEach
  void unload() {
    List.of("old", "new").forEach(name -> sites.run("unload", "--site", "a", "--source", name));
  }

  @Test
  void aDeltaDoesNotTakeAnotherSourcesPlace() throws IOException {
    sites.load(export(4, Fhir.manifest(100, false)), "--source", "old").succeeded();

    assertThat(insteadOfOld(export(3, Fhir.manifest(101, true))).expect(2).err())
        .contains("only what changed", "--instead-of would remove");
    assertThat(insteadOfOld(export(1, Fhir.manifest(101, false))).expect(2).err())
        .contains("Observation with 1 of its 4 events");
    insteadOfOld(export(3, Fhir.manifest(101, false))).succeeded();
    assertThat(sites.with(POTASSIUM)).hasSize(3);
  }

  @Test
  void norDoesASmallPartInAnotherFormat() throws IOException {
    sites.load(sites.omop("1,p1,1", "2,p1,2", "3,p1,3"), "--source", "old").succeeded();

    assertThat(insteadOfOld(sites.file("patient,code,time", "p1,K,2024-01-01")).expect(2).err())
        .contains("1 of its 3 events");
    insteadOfOld(export(3, Fhir.manifest(100, false))).succeeded();
  }

  @Test
  void anExportStopsIfItsFilterIsNotThatOfWhatItReplaces() throws IOException {
    String whole = Fhir.manifest(100, false);
    Path group = export(3, whole.replace("$export", "Group/7/$export"));
    Path filtered =
        export(3, whole.replace("$export", "$export?_typeFilter=Observation%3Fcode%3D1"));
    Path older = export(3, whole.replace("$export", "$export?_until=2020-01-01T00:00:00Z"));
    sites.load(export(4, whole), "--source", "old").succeeded();
    sites.load(group, "--source", "old").succeeded();

    assertThat(List.of(replace(group), replace(filtered), replace(older), insteadOfOld(group)))
        .allSatisfy(load -> assertThat(load.expect(2).err()).contains("filter"));
    sites.load(group, "--source", "old", "--replace", "--yes").succeeded();
    replace(export(2, whole.replace("$export", "Group/7/$export?_container=may"))).succeeded();
    insteadOfOld(group).succeeded();
  }

  @Test
  void soDoesOneThatLacksAPageOfItsManifest() throws IOException {
    String last = Fhir.manifest(100, false);
    String next = "{\"link\":[{\"relation\":\"next\",\"url\":\"https://own.example/%s\"}],";
    Path export = export(4, last);
    sites.load(export, "--source", "old").succeeded();
    Files.move(export.resolve("manifest.json"), export.resolve("manifest-3.json"));
    Files.writeString(export.resolve("manifest-1.json"), next.formatted("b") + last.substring(1));

    assertThat(replace(export).expect(2).err()).contains("page");
    Files.writeString(export.resolve("manifest-2.json"), next.formatted("c") + last.substring(1));
    replace(export).succeeded();
  }

  @Test
  void andACopyOfADeltaTableThatLacksALoadedCommit() throws IOException {
    Path data = sites.omop("1,p1,65");
    Path log = Files.createDirectories(data.resolve("measurement/_delta_log"));
    Files.move(data.resolve("measurement.csv"), log.resolveSibling("old.csv"));
    Files.move(sites.omop("1,p1,6.5").resolve("measurement.csv"), log.resolveSibling("new.csv"));
    Files.writeString(
        log.resolve("%020d.json".formatted(0)), Fhir.lines(List.of("{'add':{'path':'old.csv'}}")));
    Path mending =
        Files.writeString(
            log.resolve("%020d.json".formatted(1)),
            Fhir.lines(List.of("{'remove':{'path':'old.csv'}}", "{'add':{'path':'new.csv'}}")));
    replace(data).succeeded();
    replace(data).succeeded();
    Files.delete(mending);

    assertThat(List.of(replace(data), insteadOfOld(data)))
        .allSatisfy(load -> assertThat(load.expect(2).err()).contains("commit 1"));
  }

  @Test
  void aLargeDeltaThatDoesNotSaySoTakesNoOtherSourcesPlace() throws IOException {
    sites.load(export(1, Fhir.manifest(100, false)), "--source", "old").succeeded();
    String later = Fhir.observation("may", 1, "p9", "2024-05-01", Fhir.result("2823-3", 4));
    Path delta = sites.folder("Observation.ndjson", Fhir.lines(List.of(later)));
    replace(delta).expect(2);

    assertThat(insteadOfOld(delta).exitCode())
        .as("a delta that was asked for by POST")
        .isEqualTo(2);
    Path whole = export(1, Fhir.manifest(130, false));
    Files.writeString(
        whole.resolve("more.ndjson"), Fhir.lines(List.of(later, later.replace("may", "june"))));
    insteadOfOld(whole).succeeded();
  }

  @Test
  void aTableThatEndsInsideALineGetsARemark() throws IOException {
    Path data = sites.omop("1,p1,180");
    assertThat(replace(data).succeeded().out()).doesNotContain("line break");
    Path table = data.resolve("measurement.csv");
    Files.writeString(table, Files.readString(table).strip());
    assertThat(replace(data).succeeded().out())
        .contains("measurement.csv: the last row has no line break");
  }

  private static Run replace(Path input) {
    return sites.load(input, "--source", "old", "--replace");
  }

  private static Run insteadOfOld(Path input) {
    return sites.load(input, "--source", "new", "--instead-of", "old");
  }

  private static Path export(int results, String manifest) throws IOException {
    return sites.folder(
        "manifest.json",
        manifest,
        "Observation.ndjson",
        Fhir.lines(
            IntStream.range(0, results)
                .mapToObj(i -> Fhir.potassium("o" + i, 1, "p" + i, i))
                .toList()));
  }
}
