package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.4.0 loaded rows that are now read otherwise, each for three patients. Those whose ids
 * start with 1 were left alone, those with 2 had every event retracted, and those with 3 every
 * value corrected.
 */
class MisreadByLastReleaseTest {
  private static final List<String> SOURCES = List.of("omop", "meds", "fhir");

  private static final String ASSERTED =
      "{'resourceType':'Condition','id':'late','subject':{'reference':'Patient/15'},"
          + "'code':{'coding':[{'system':'http://snomed.info/sct','code':'363406005'}]},"
          + "'extension':[{'url':'http://hl7.org/fhir/StructureDefinition/condition-assertedDate',"
          + "'valueDateTime':'2024-03-01'}]}\n";

  private final TestCluster cluster = new TestCluster();

  @AfterEach
  void stop() throws InterruptedException {
    cluster.stop();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextLoadMendsEveryRowAndUndoesNoCorrection(boolean isDelta) throws IOException {
    KeptFolder.start(cluster, MisreadByLastReleaseTest.class, "0.4.0-misread.zip");
    List<String> corrected = values(of("3"));
    assertThat(of("1")).map(Event::code).contains("PERSON:death");

    Path asserted = cluster.file("asserted.ndjson", ASSERTED.replace('\'', '"'));
    assertThat(cluster.run("load", "--site", "a", asserted, "--source", "fhir").expect(2).err())
        .contains("extensions", "--replace");

    for (String source : SOURCES) {
      Run load = load(source, isDelta);
      if (source.equals("omop")) {
        assertThat(load.expect(2).err())
            .containsOnlyOnce("retracted by id")
            .contains("ADT:discharge");
        load = load(source, isDelta, "--yes");
      } else if (source.equals("fhir") && isDelta) {
        assertThat(load.expect(2).err()).contains("extensions", "--replace");
        load = KeptFolder.reload(cluster, source);
      }
      load.succeeded();
    }

    List<Event> mended = of("1");
    assertThat(mended).map(Event::code).doesNotContain("PERSON:death");
    assertThat(of("2"))
        .as("only what was confirmed")
        .map(Event::code)
        .containsExactly("ADT:discharge");
    assertThat(values(of("3"))).isNotEmpty().isEqualTo(corrected);
    for (String source : SOURCES) {
      cluster.run("unload", "--site", "a", "--source", source).succeeded();
      KeptFolder.reload(cluster, source, "--ids", "network", "--yes").succeeded();
    }
    assertThat(of("1"))
        .as("what a first load gives")
        .map(MisreadByLastReleaseTest::content)
        .containsExactlyInAnyOrderElementsOf(
            mended.stream().map(MisreadByLastReleaseTest::content).toList());
  }

  private Run load(String source, boolean isDelta, Object... options) {
    Path input = cluster.directory().root().resolve(isDelta ? "deltas" : "inputs").resolve(source);
    Stream<Object> words =
        Stream.of("--site", "a", input, "--source", source, isDelta ? "--add" : "--replace");
    return cluster.run("load", Stream.concat(words, Stream.of(options)).toArray());
  }

  private List<Event> of(String fate) {
    return cluster.run("export", "--site", "a").succeeded().events().stream()
        .filter(event -> event.patient().startsWith(fate))
        .toList();
  }

  private static List<String> values(List<Event> events) {
    return events.stream()
        .filter(Event::hasValue)
        .map(event -> event.id() + " " + event.value())
        .sorted()
        .toList();
  }

  private static String content(Event event) {
    return List.of(
            event.patient(),
            event.code(),
            event.time(),
            event.value(),
            event.unit(),
            event.details())
        .toString();
  }
}
