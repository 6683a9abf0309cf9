package org.halvern.gateway.codes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.halvern.node.summaries.Totals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TotalsFolderTest {
  /** The JVM's flight recorder sees every sync, and the name that the file then had. */
  @Test
  void theContentsAreSyncedBeforeTheyGetTheirNameAndTheNamesAfter(@TempDir Path data)
      throws IOException {
    var folder = new TotalsFolder(data.resolve("totals"));
    Totals totals = Totals.newBuilder().setEvents(7).build();
    Path syncs = data.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      folder.write("a", totals);
      recording.stop();
      recording.dump(syncs);
    }
    assertThat(
            RecordingFile.readAllEvents(syncs).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(sync -> Path.of(sync.getString("path")))
                .filter(path -> path.startsWith(data)))
        .containsExactly(data.resolve("totals/a.draft"), data.resolve("totals"), data);
    assertThat(folder.read("a")).contains(totals);
  }
}
