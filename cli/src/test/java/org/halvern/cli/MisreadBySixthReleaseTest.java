package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.halvern.client.SiteSource;
import org.halvern.formats.EventStream;
import org.halvern.formats.EventTimes;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Release 0.6.0 loaded this folder's MEDS rows in Berlin. Patients 1 to 3 each left an emergency
 * room at midnight and came back that day, and that first visit was retracted for 2 and tagged for
 * 3. Patients 5 and 6 have hourly readings from midnight on, of which it lost the second, and the
 * first of 6 was retracted. A FHIR code was corrected, and then left behind by {@code --systems}.
 */
class MisreadBySixthReleaseTest {
  private final TestCluster cluster = new TestCluster();

  @AfterEach
  void stop() throws InterruptedException {
    cluster.stop();
  }

  @Test
  void aDeltaMendsItsRowsAndItsCommandCannotUndoThat() throws IOException {
    KeptFolder.start(cluster, MisreadBySixthReleaseTest.class, "0.6.0-misread.zip");
    List<Event> before = events();
    loadDelta().succeeded();
    assertThatThrownBy(this::sendAsLastRelease).hasMessageContaining("earlier release");

    assertThat(linesOf("ADT:emergency"))
        .containsExactlyInAnyOrder(
            "1 until 2020-01-02",
            "1 until 2020-01-02T17:00:00Z",
            "2 until 2020-01-02T17:00:00Z",
            "3 until 2020-01-02 checked",
            "3 until 2020-01-02T17:00:00Z");
    assertThat(linesOf("SPO2")).containsExactlyInAnyOrder("5", "5", "5", "6", "6", "9");
    assertThat(events())
        .as("the ids of the readings that were stored")
        .map(Event::id)
        .containsAll(before.stream().filter(Event::hasValue).map(Event::id).toList());
    assertThat(KeptFolder.reload(cluster, "fhir").expect(2).err()).contains("urn:own:E109");
  }

  private Run loadDelta() {
    Path delta = cluster.directory().root().resolve("inputs/delta");
    return cluster.run("load", "--site", "a", delta, "--add", "--zone", "Europe/Berlin");
  }

  private void sendAsLastRelease() {
    var order =
        new LoadOrder(
            LoadOrder.Kind.TABLES,
            LoadOrder.Mode.ADD,
            "",
            false,
            LoadOrder.PatientIds.NETWORK,
            List.of("data"),
            Map.of(),
            KeptRows.ofAll(0, 1),
            List.of(),
            List.of(),
            LoadOrder.SECOND_VERSION);
    new SiteSource(cluster.client(), "a", "old")
        .load(order, body -> body.write(EventStream.encode(List.of())));
  }

  private List<Event> events() {
    return cluster.run("export", "--site", "a").succeeded().events();
  }

  private List<String> linesOf(String code) {
    return events().stream()
        .filter(event -> event.code().equals(code))
        .map(
            event ->
                event.patient()
                    + event.atEnd().map(end -> " until " + shown(end)).orElse("")
                    + (event.details().tags().containsKey("checked") ? " checked" : ""))
        .toList();
  }

  private static String shown(Event end) {
    return end.details().dateAlone()
        ? EventTimes.formatDate(end.localDate())
        : EventTimes.format(end.time());
  }
}
