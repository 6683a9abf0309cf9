package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.formats.EventTimes;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Release 0.3.0 loaded rows that are now read otherwise, and took corrections that were made from
 * its export. All rows are of 2020-01-01. The archive has the inputs too.
 */
class RereadCorrectionsTest {
  private static final TestCluster CLUSTER = new TestCluster();

  @BeforeAll
  static void start() throws IOException {
    KeptFolder.start(CLUSTER, RereadCorrectionsTest.class, "0.3.0-corrected.zip");
  }

  @AfterAll
  static void stop() throws InterruptedException {
    CLUSTER.stop();
  }

  /** Patient 1 had a value corrected, 2 and 3 a date, and 4 a result retracted. */
  @Test
  void aCorrectionHoldsForWhatItsRowGivesToday() {
    for (int load = 0; load < 2; load++) {
      reload("clear").succeeded();
      assertThat(shown("[1-4]"))
          .containsExactlyInAnyOrder(
              "1 LOINC:718-7 2020-01-01 12.0",
              "1 LOINC//718-7 2020-01-01 12.0",
              "2 CPT4:45378 2020-02-02",
              "3 PTT 2020-02-02 95.0");
      assertThat(eventsOf("1"))
          .map(event -> event.details().rowCodes())
          .containsOnly(eventsOf("5").getFirst().details().rowCodes());
    }

    Event carried = eventsOf("2").getFirst();
    var again =
        new Event(carried.id(), 4, false, "2", "HCPCS:45378", carried.time(), Double.NaN, "");
    Stream<Event> retractions =
        eventsOf("1").stream().map(event -> Event.retraction(event.id(), event.revision() + 1));
    CLUSTER.client().write("a", Stream.concat(Stream.of(again), retractions).toList());
    reload("clear").succeeded();
    assertThat(shown("[12]")).as("later corrections").containsExactly("2 HCPCS:45378 2020-02-02");
  }

  /** It paired no discharge. All events of 11 were retracted, and all of 12 made earlier. */
  @Test
  void aRetractedStayThatWasLeftOpenGainsNoDischarge() {
    assertThat(reload("stays").expect(2).err())
        .containsOnlyOnce("at site a")
        .contains("(DISCHARGE) was corrected");
    reload("stays", "--yes").succeeded();
    assertThat(shown("11")).isEmpty();
    for (int load = 0; load < 2; load++) {
      reload("stays").succeeded();
      assertThat(shown("11")).isEmpty();
      assertThat(shown("1[23]"))
          .containsOnlyOnce("12 ADT:discharge 2020-01-01", "13 ADT:discharge 2020-01-01");
    }
  }

  /** Patient 21 had a code corrected, and 22 a result that was then text. */
  @Test
  void aLoadStopsAtCorrectionsThatItCannotCarryOver() {
    List<Event> corrections = eventsOf("2[12]");
    assertThat(reload("unclear").expect(2).err())
        .contains(corrections.stream().map(Event::id).toList())
        .contains("LOINC:2160-0", "it changed the code", "it changed the result");

    reload("unclear", "--yes").succeeded();
    reload("unclear").succeeded();
    assertThat(eventsOf("2[12]")).containsExactlyInAnyOrderElementsOf(corrections);
  }

  @Test
  void aResourcesCorrectionGetsTodaysSpelling() {
    for (int load = 0; load < 2; load++) {
      reload("procedures").succeeded();
      assertThat(shown("31")).containsExactly("31 CPT4:45380 2020-02-02");
    }
  }

  @Test
  void aLoadStopsAtAResourcesCorrectionThatLacksWhatIsNowRead() {
    assertThat(reload("results").expect(2).err())
        .contains(eventsOf("32").getFirst().id(), "is now a value");
    reload("results", "--yes").succeeded();
    reload("results").succeeded();
    assertThat(shown("32")).containsExactly("32 LOINC:3173-2 2020-02-02");
  }

  private static Run reload(String source, Object... options) {
    return KeptFolder.reload(CLUSTER, source, options);
  }

  private static List<Event> eventsOf(String patients) {
    return CLUSTER.run("export", "--site", "a").succeeded().events().stream()
        .filter(event -> event.patient().matches(patients))
        .toList();
  }

  private static List<String> shown(String patients) {
    return eventsOf(patients).stream()
        .map(
            event ->
                String.join(
                        " ",
                        event.patient(),
                        event.code(),
                        EventTimes.formatDate(event.localDate()))
                    + (event.hasValue() ? " " + event.value() : ""))
        .toList();
  }
}
