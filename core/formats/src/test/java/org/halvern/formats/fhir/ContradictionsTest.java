package org.halvern.formats.fhir;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.halvern.formats.source.LoadOrder.Mode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Later exports that disagree with the kept resources. */
class ContradictionsTest {
  private static final String RESULT =
      "{'resourceType':'Observation','id':'%s','subject':{'reference':'Patient/p'},'code':{'coding':[{'code':'K'}]},'effectiveDateTime':'2024-01-01','valueString':'%s'%s}";

  @TempDir Path folder;

  @Test
  void aLaterCopyWithALowerVersionStopsTheLoadAndCountsIfConfirmed() throws IOException {
    String meta = ",'meta':{'versionId':'%d','lastUpdated':'2024-0%d-01T00:00:00Z'}";
    var source = new LoadedSource(folder);
    source.load(Mode.UNSAID, RESULT.formatted("o", "41", meta.formatted(3, 1)));

    assertThat(source.load(Mode.UNSAID, RESULT.formatted("o", "4", meta.formatted(2, 2))))
        .singleElement()
        .asString()
        .contains("versionId");
    assertThat(source.events()).map(event -> event.value()).containsExactly(4.0);
  }

  @Test
  void aDecimalMarkInTextIsSettledAcrossLoads() throws IOException {
    var source = new LoadedSource(folder);
    source.load(Mode.UNSAID, RESULT.formatted("a", "1,250 mg/dL", ""));
    assertThat(
            source.load(
                Mode.UNSAID, RESULT.formatted("b", "1,3 mL/min/1.73m2", "").replace("/p", "/q")))
        .isEmpty();
    source.load(Mode.UNSAID, RESULT.formatted("c", "2,500", ""));
    assertThat(source.events())
        .map(event -> event.value())
        .containsExactlyInAnyOrder(1.25, 1.3, 2.5);

    assertThat(source.load(Mode.UNSAID, RESULT.formatted("d", "1.3", ""))).isEmpty();
    assertThat(source.load(Mode.UNSAID, RESULT.formatted("e", "3,500", "")))
        .singleElement()
        .asString()
        .contains("--decimal");
  }

  @Test
  void aPatientsDeletionStopsTheLoadIfTheirResourcesStay() throws IOException {
    String deletion =
        "{'resourceType':'Bundle','entry':[{'request':{'method':'DELETE','url':'%s'}}]}";
    var source = new LoadedSource(folder);
    source.load(Mode.UNSAID, "{'resourceType':'Patient','id':'p'}", RESULT.formatted("o", "1", ""));

    assertThat(source.load(Mode.UNSAID, deletion.formatted("Patient/p")))
        .singleElement()
        .asString()
        .contains("deletes Patients");
    assertThat(
            source.load(
                Mode.UNSAID, deletion.formatted("Patient/p"), deletion.formatted("Observation/o")))
        .isEmpty();
  }
}
