package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An event file is treated as one, however much its rows look like a data set's. */
final class FilesAndDataSetsTest {
  private static final String SERIAL = "20240105000017";
  private static final String LIKE_A_HASH = "ZpSAPlXsF1P9z0";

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
  void itsRowsGainHolders() throws IOException {
    sites.load(tagged(1, "", SERIAL, LIKE_A_HASH), "--source", "first").succeeded();
    List<Event> all = sites.events();
    sites.load(tagged(1, "", LIKE_A_HASH), "--source", "second").succeeded();
    sites.write("a", sites.only("p" + SERIAL, "K"));
    unload("first");
    assertThat(sites.events()).containsExactlyInAnyOrderElementsOf(all);

    replace("third", tagged(2, LIKE_A_HASH));
    unload("third");
    assertThat(sites.events()).hasSize(3);
    unload("second");
    assertThat(ids()).containsExactly(SERIAL);
  }

  @Test
  void itsRowsMayComeBack() throws IOException {
    Path both = tagged(1, SERIAL, LIKE_A_HASH);
    replace("lab", both);
    Event serial = sites.only("p" + SERIAL, "K");
    Event exported = sites.only("p" + LIKE_A_HASH, "K");
    for (Path returning : List.of(tagged(2, SERIAL, LIKE_A_HASH), both)) {
      replace("lab", tagged(1));
      replace("lab", returning);
      assertThat(ids()).containsExactly(SERIAL, LIKE_A_HASH);
    }

    replace("lab", tagged(1));
    assertThatThrownBy(() -> sites.write("a", Hospitals.recoded(exported, "L")))
        .hasMessageContaining("new export");
    sites.write("a", exported, Hospitals.recoded(serial, "L"));
    assertThat(ids()).containsExactly(SERIAL, LIKE_A_HASH);
  }

  @Test
  void aFhirExportHoldsWhatAFileOfItBroughtFirst() throws IOException {
    Path export =
        fhir(
            Fhir.stay("s", 1, "p1", "2024-01-01T08:00:00Z", "2024-01-03T08:00:00Z"),
            Fhir.potassium("o1", 1, "p1", 7.1),
            Fhir.potassium("o2", 1, "p1", 4.2));
    sites.run("load", "--site", "b", export).succeeded();
    Path copy = sites.file(sites.run("export", "--site", "b").out());
    sites.load(copy, "--source", "copy").succeeded();
    for (int time = 0; time < 2; time++) {
      sites.load(export, "--replace").succeeded();
      assertThat(sites.events("a")).containsExactlyInAnyOrderElementsOf(sites.events("b"));
    }

    Event wrong = sites.events("a").stream().filter(e -> e.value() == 7.1).findAny().orElseThrow();
    sites.write("a", Hospitals.retraction(wrong));
    sites.write("b", Hospitals.retraction(wrong));
    sites.load(export, "--replace").succeeded();
    assertThat(sites.events("a")).containsExactlyInAnyOrderElementsOf(sites.events("b"));
    unload("copy");
    assertThat(sites.events("a")).containsExactlyInAnyOrderElementsOf(sites.events("b"));
    sites.load(export, "--replace").succeeded();
    assertThat(sites.events("a")).containsExactlyInAnyOrderElementsOf(sites.events("b"));
  }

  @Test
  void takingItsPlaceKeepsTheStopForACopiedResource() throws IOException {
    String result = Fhir.potassium("o1", 1, "p1", 7.1);
    sites.load(fhir(result)).succeeded();
    sites.write("a", Hospitals.retraction(sites.only("p1", POTASSIUM)));
    sites.load(tagged(1, "e1"), "--source", "interim").succeeded();
    Path next = fhir(result, Fhir.potassium("o2", 1, "p1", 7.1));
    assertThat(sites.load(next, "--replace", "--instead-of", "interim").expect(2).err())
        .contains("corrected or retracted")
        .doesNotContain("earlier release");
  }

  @Test
  void takingItsPlaceReplacesTheLoadsOwnSourceToo() throws IOException {
    sites.load(sites.omop("1,p1,1", "2,p2,2", "3,p3,3")).succeeded();
    sites.load(tagged(1, "e1", "e2", "e3"), "--source", "lab").succeeded();
    sites.load(sites.file("id,patient,code,time", "x,p,X,2024-01-01"), "--source", "x").succeeded();
    sites.load(tagged(1, "e4"), "--source", "interim").succeeded();

    sites
        .load(tagged(1, "e1", "e2", "e4"), "--source", "lab", "--instead-of", "interim")
        .succeeded();
    assertThat(ids()).contains("e1", "e2", "e4").doesNotContain("e3");
    sites.load(sites.omop("1,p1,1", "2,p2,2"), "--instead-of", "x", "--yes").succeeded();
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 1.0", "p2 2.0");
  }

  private Path fhir(String... resources) throws IOException {
    List<String> all =
        Stream.concat(Stream.of(Fhir.patient("p1", 1, "")), Stream.of(resources)).toList();
    return sites.folder("all.ndjson", Fhir.lines(all));
  }

  private Path tagged(int revision, String... ids) throws IOException {
    return sites.file(
        Stream.concat(
                Stream.of("id,revision,patient,code,time,tags"),
                Stream.of(ids)
                    .map(id -> "%s,%d,p%s,K,2024-01-05,table=labs".formatted(id, revision, id)))
            .toArray(String[]::new));
  }

  private void replace(String source, Path file) {
    sites.load(file, "--source", source, "--replace", "--yes").succeeded();
  }

  private Run unload(String source) {
    return sites.run("unload", "--site", "a", "--source", source).succeeded();
  }

  private List<String> ids() {
    return sites.events().stream().map(Event::id).sorted().toList();
  }
}
