package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program's writes and binary loads follow the same rules on text as files. */
class TextRulesTest {
  @Test
  void onePseudonymIsOnePatientByEveryWayIn(@TempDir Path folder) throws IOException {
    try (var cluster = new InProcessCluster(folder, List.of("a"))) {
      cluster.start();
      try (HalvernClient client = cluster.client()) {
        client.write("a", List.of(event("A", "Jos\u00e9\u00a0", 0)));
        load(client, event("B", "Jose\u0301", 60));
        assertThatThrownBy(() -> load(client, event("C", "NA", 0))).hasMessageContaining("missing");
        for (Event half : List.of(event("D", "p\ud800", 0), event("\udc00", "p", 0))) {
          assertThatThrownBy(() -> load(client, half)).hasMessageContaining("not valid Unicode");
          assertThatThrownBy(() -> client.write("a", List.of(half)))
              .hasMessageContaining("not valid Unicode");
        }
      }
      assertThat(cluster.run(List.of("query", "--members", "\"A\" THEN \"B\"")).succeeded().out())
          .endsWith("Members:\nJos\u00e9\n");
    }
  }

  private static Event event(String code, String patient, long time) {
    return new Event(code, 1, false, patient, code, time, Double.NaN, "");
  }

  private static void load(HalvernClient client, Event event) {
    client.load(
        "a",
        body -> {
          var stream = new EventStreamWriter(body);
          stream.write(event);
          stream.finish();
        });
  }
}
