package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;

import java.io.IOException;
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
