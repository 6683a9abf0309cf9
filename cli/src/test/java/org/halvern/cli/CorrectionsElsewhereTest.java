package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Release 0.3.0 took corrections that now bear on another row, or that lie at another site. The
 * archive has the inputs too.
 */
class CorrectionsElsewhereTest {
  private static final TestCluster CLUSTER = new TestCluster();

  @BeforeAll
  static void start() throws IOException {
    KeptFolder.start(CLUSTER, CorrectionsElsewhereTest.class, "0.3.0-elsewhere.zip");
  }

  @AfterAll
  static void stop() throws InterruptedException {
    CLUSTER.stop();
  }

  /**
   * The end rows of patients 41, 42 and 44 got another time, and that of 43 was retracted. Nothing
   * is in doubt for 45, whose start was retracted too, for 46, whose end got a value, or for 47,
   * whose discharge was paired and corrected already.
   */
  @Test
  void aLoadStopsAtACorrectedRowThatNowEndsASpan() {
    String stops = reload("ends").expect(2).err();
    assertThat(stops)
        .contains(idsOf("4[124]", event -> event.revision() > 1))
        .containsOnlyOnce("was retracted")
        .doesNotContain(idsOf("4[5-8]", _ -> true));

    reload("ends", "--yes").succeeded();
    List<String> ended =
        idsOf(
            "4[1-4]",
            event -> event.details().end() != null || event.code().equals("ADT:discharge"));
    assertThat(ended).hasSize(9);
    assertThat(stops).contains(ended);
    reload("ends").succeeded();
  }

  /** The events of patients 51 to 54 moved to b. Those of 55 and 56 were merely retracted. */
  @Test
  void aLoadStopsAtAnEventThatMovedToAnotherSite() {
    assertThat(reload("moved").expect(2).err())
        .contains("LOINC:718-7", "CPT4:45378", "c-1 (a, b)")
        .doesNotContain("PLAIN", "2160-0");
    assertThat(reload("procedures").expect(2).err())
        .contains("CPT4:45380", "c-1 (a, b)")
        .doesNotContain("45385");
    for (String source : List.of("moved", "procedures")) {
      reload(source, "--yes").succeeded();
      reload(source).succeeded();
    }
    assertThat(idsOf("5.", _ -> true)).isEmpty();
  }

  private static Run reload(String source, Object... options) {
    return KeptFolder.reload(CLUSTER, source, options);
  }

  private static List<String> idsOf(String patients, Predicate<Event> wanted) {
    return CLUSTER.run("export", "--site", "a").succeeded().events().stream()
        .filter(event -> event.patient().matches(patients) && wanted.test(event))
        .map(Event::id)
        .toList();
  }
}
