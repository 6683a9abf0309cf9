package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.cli.cases.Fhir.mergedInto;
import static org.halvern.cli.cases.Fhir.patient;
import static org.halvern.cli.cases.Fhir.potassium;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;
import static org.halvern.cli.cases.Hospitals.corrected;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.model.Event;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an erasure leaves of a correction outranks a resource only while that keeps its patient. */
final class ErasedCorrectionsTest {
  @Test
  void aRefiledResultIsStoredAndOneThatWasCorrectedToTheErasedStaysOut(@TempDir Path folder)
      throws IOException {
    try (var sites = new Hospitals(folder)) {
      String misfiled = potassium("misfiled", 1, "p3", 4);
      load(sites, potassium("refiled", 1, "gone", 61), misfiled);
      Event wrong = sites.only("gone", POTASSIUM);
      Event ofP3 = sites.only("p3", POTASSIUM);
      sites.write(
          "a",
          corrected(wrong, wrong.time(), 6.1),
          corrected(ofP3, ofP3.time(), 4).withPatient("gone"));
      sites.run("withdraw", "--erase", "gone").succeeded();

      String refiled = potassium("refiled", 2, "p2", 6.1);
      load(sites, refiled, misfiled);
      assertThat(sites.with(POTASSIUM)).containsExactly("p2 6.1");
      Event stored = sites.only("p2", POTASSIUM);

      load(sites, patient("p3", 1, mergedInto("p4")), refiled, misfiled);
      load(sites, refiled, potassium("misfiled", 2, "p3", 4));
      assertThat(sites.with(POTASSIUM)).containsExactly("p2 6.1");
      assertThat(sites.only("p2", POTASSIUM)).isEqualTo(stored);

      sites.write("a", corrected(stored, stored.time(), 5));
      load(sites, refiled);
      assertThat(sites.with(POTASSIUM)).containsExactly("p2 5.0");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectedResultReturnsWhenItsRecordIsPartedFromAnErasedOne(
      boolean isErasedFirst, @TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder)) {
      String result = potassium("r", 1, "old", 61);
      load(sites, patient("old", 1, ""), result);
      Event wrong = sites.only("old", POTASSIUM);
      sites.write("a", corrected(wrong, wrong.time(), 6.1));
      Path merge = export(sites, patient("old", 2, mergedInto("gone")), patient("gone", 1, ""));
      if (isErasedFirst) {
        sites.run("withdraw", "--erase", "gone").succeeded();
        sites.load(merge, "--yes").succeeded();
      } else {
        sites.load(merge).succeeded();
        sites.run("withdraw", "--erase", "gone").succeeded();
      }
      assertThat(sites.with(POTASSIUM)).isEmpty();

      Path parting = export(sites, patient("old", 3, ""), result);
      var stopped = sites.load(parting);
      assertThat(stopped.exitCode()).isEqualTo(2);
      assertThat(stopped.err()).contains(wrong.id(), "correct it anew");
      sites.load(parting, "--yes").succeeded();
      sites.load(parting).succeeded();
      assertThat(sites.with(POTASSIUM)).containsExactly("old 61.0");

      sites.write("a", corrected(sites.only("old", POTASSIUM), wrong.time(), 6.1));
      sites.load(parting).succeeded();
      assertThat(sites.with(POTASSIUM)).containsExactly("old 6.1");
    }
  }

  @Test
  void anOutdatedCorrectionOfAnErasedPatientTakesNobodysEvent(@TempDir Path folder)
      throws IOException {
    try (var sites = new Hospitals(folder)) {
      Event outdated = movedFromGoneToP2(sites);
      sites.run("withdraw", "--erase", "gone").succeeded();

      assertThatThrownBy(() -> sites.write("a", outdated)).hasMessageContaining("new export");
      assertThat(sites.with(POTASSIUM)).containsExactly("p2 61.0");
    }
  }

  @Test
  @KnownBug("Expecting code to raise a throwable")
  void anOutdatedCorrectionGivesNobodyAnErasedPatientsEvent(@TempDir Path folder)
      throws IOException {
    try (var sites = new Hospitals(folder)) {
      Event outdated = movedFromGoneToP2(sites);
      sites.run("withdraw", "--erase", "p2").succeeded();

      assertThatThrownBy(() -> sites.write("a", outdated)).hasMessageContaining("new export");
      assertThat(sites.with(POTASSIUM)).isEmpty();
    }
  }

  /** Gives a correction that was made before the move. */
  private static Event movedFromGoneToP2(Hospitals sites) throws IOException {
    load(sites, potassium("r", 1, "gone", 61));
    Event before = sites.only("gone", POTASSIUM);
    load(sites, potassium("r", 2, "p2", 61));
    return corrected(before, before.time(), 6.1);
  }

  @Test
  void aChangeOfIdsBringsNoErasedEventBack(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder)) {
      String misfiled = potassium("r", 1, "p2", 4);
      load(sites, misfiled);
      Event wrong = sites.only("p2", POTASSIUM);
      sites.write("a", corrected(wrong, wrong.time(), 4).withPatient("gone"));
      sites.run("withdraw", "--erase", "gone").succeeded();

      sites.load(export(sites, misfiled), "--replace", "--ids", "local", "--yes").succeeded();

      assertThat(sites.with(POTASSIUM)).isEmpty();
    }
  }

  @Test
  void aCorrectionAfterTheErasureDoesNotKeepAResultFromItsTruePatient(@TempDir Path folder)
      throws IOException {
    try (var sites = new Hospitals(folder)) {
      load(sites, potassium("r", 1, "gone", 61));
      Event wrong = sites.only("gone", POTASSIUM);
      sites.run("withdraw", "--erase", "gone").succeeded();
      sites.write("a", corrected(wrong, wrong.time(), 6.1));
      load(sites, potassium("r", 1, "gone", 61));

      Path refiled = export(sites, potassium("r", 2, "p2", 6.1));
      assertThat(sites.load(refiled).expect(2).err()).contains(wrong.id(), "whose it was");
      sites.load(refiled, "--yes").succeeded();
      sites.load(refiled).succeeded();

      assertThat(sites.with(POTASSIUM)).containsExactly("p2 6.1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"p2", "gone"})
  void aDealStopsForAnErasedCorrectionOnlyIfItsRowWasAnothers(String first, @TempDir Path folder)
      throws IOException {
    try (var sites = new Hospitals(folder, List.of("a", "b"))) {
      Path extract = export(sites, potassium("r", 1, first, 4));
      sites.run("load", "--deal", extract).succeeded();
      String site = sites.events("a").isEmpty() ? "b" : "a";
      Event wrong = sites.events(site).getFirst();
      sites.write(site, corrected(wrong, wrong.time(), 5).withPatient("gone"));
      sites.run("withdraw", "--erase", "gone").succeeded();

      var again = sites.run("load", "--deal", "--replace", extract);

      assertThat(again.err().contains("cannot follow a corrected row"))
          .isEqualTo(first.equals("p2"));
    }
  }

  private static Path export(Hospitals sites, String... resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(List.of(resources)));
  }

  private static void load(Hospitals sites, String... resources) throws IOException {
    sites.load(export(sites, resources)).succeeded();
  }
}
