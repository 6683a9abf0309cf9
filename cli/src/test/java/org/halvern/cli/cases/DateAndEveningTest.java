package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.halvern.formats.EventFields;
import org.halvern.formats.Field;
import org.halvern.model.Event;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows with no ids stay apart if one is a date, and the other that date's 00:00 UTC elsewhere. */
final class DateAndEveningTest {
  private static final String DATE = "2024-01-06";
  private static final String EVENING = "2024-01-05T19:00:00-05:00";

  private Hospitals sites;
  private List<String> options = List.of();

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inOneFileOrTwoAndInAnyOrder(boolean isNamed) throws IOException {
    options = isNamed ? List.of("--source", "doses") : List.of();
    load("A", EVENING, DATE);
    load("B", DATE, EVENING, EVENING, DATE);
    load("C", DATE);
    load("C", EVENING);
    // Earlier releases stored a file's first row under the shared id.
    sites.write("a", parsed("D", EVENING));
    load("D", EVENING, DATE);
    List<Event> all = sites.events();
    for (String code : List.of("A", "B", "C", "D")) {
      assertThat(sites.with(code)).containsExactly("p 2024-01-05", "p 2024-01-06");
      assertThat(all).map(Event::id).contains(parsed(code, DATE).id());
      load(code, DATE, "2024-01-05T16:00:00-08:00");
      load(code, EVENING, "2024-01-06T00:00:00Z");
    }
    assertThat(sites.events()).containsExactlyInAnyOrderElementsOf(all);
  }

  @Test
  void eachKeepsItsIdAndItsCorrection() throws IOException {
    Path both = file("K", EVENING, DATE);
    replace(both);
    Event evening =
        sites.events().stream().filter(it -> !it.details().dateAlone()).findAny().orElseThrow();
    replace(file("K", EVENING));
    assertThat(sites.events()).containsExactly(evening);
    replace(both);
    sites.write("a", Hospitals.retraction(evening));
    replace(both);
    assertThat(sites.with("K")).containsExactly("p 2024-01-06");

    load("L", EVENING);
    sites.write("a", Hospitals.retraction(sites.only("p", "L")));
    load("L", DATE, EVENING);
    assertThat(sites.with("L")).containsExactly("p 2024-01-06");
  }

  @Test
  @KnownBug("events that were written")
  void alsoOverHttp() {
    sites.write("a", parsed("K", EVENING), parsed("K", DATE));
    assertThat(sites.events()).as("events that were written").hasSize(2);
  }

  private static Event parsed(String code, String time) {
    return EventFields.parse(Map.of(Field.PATIENT, "p", Field.CODE, code, Field.TIME, time)::get);
  }

  private void load(String code, String... times) throws IOException {
    sites.load(Stream.concat(Stream.of(file(code, times)), options.stream()).toArray()).succeeded();
  }

  private void replace(Path file) {
    sites.load(file, "--source", "doses", "--replace").succeeded();
  }

  private Path file(String code, String... times) throws IOException {
    return sites.file(
        Stream.concat(
                Stream.of("patient,code,time"), Stream.of(times).map(it -> "p," + code + "," + it))
            .toArray(String[]::new));
  }
}
