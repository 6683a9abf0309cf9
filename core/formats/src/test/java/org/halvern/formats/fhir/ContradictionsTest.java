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
        .singleElement().asString().contains("versionId");
    assertThat(source.events()).map(event -> event.value()).containsExactly(4.0);
  }
}
