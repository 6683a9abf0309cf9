package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.halvern.formats.EventTimes;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 stored corrections of FHIR events, and did not note which fields they changed. */
class CorrectedUnderLastReleaseTest {
  private static final TestCluster cluster = new TestCluster();

  @BeforeAll
  static void start() throws IOException {
    KeptFolder.start(cluster, CorrectedUnderLastReleaseTest.class, "0.4.0-corrected.zip");
  }

  @AfterAll
  static void stop() throws InterruptedException {
    cluster.stop();
  }

  /**
   * The server changed a stay's end from January 9 to September 1, and the site changed it back.
   */
  @Test
  void anEndThatWasCorrectedBackStays() {
    KeptFolder.reload(cluster, "ends").succeeded();
    assertThat(events())
        .filteredOn(event -> event.patient().equals("r") && event.code().equals("ADT:stay"))
        .map(stay -> EventTimes.formatDate(stay.atEnd().orElseThrow().localDate()))
        .containsExactly("2024-01-09");
  }

  private static List<Event> events() {
    return cluster.run("export", "--site", "a").succeeded().events();
  }
}
