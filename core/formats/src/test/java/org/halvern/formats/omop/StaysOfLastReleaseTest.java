package org.halvern.formats.omop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.2 took any midnight for a date alone, and so read these rows as they are read without
 * it. The first then came first, and gave the stay's events.
 */
class StaysOfLastReleaseTest {
  private static final String MIDNIGHT = "2020-01-11 00:00:00";

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"ADT:admission", "ADT:stay", "ADT:discharge", "ADT:icu_transfer"})
  void anEventThatAnotherVisitNowGivesKeepsItsOldIdAlone(String code) throws IOException {
    String[] visits = {
      "1,7,32037,2020-01-10,%s,2020-01-15,2020-01-15 12:00:00",
      "2,7,32037,2020-01-10,2020-01-10 08:00:00,2020-01-14,2020-01-14 12:00:00"
    };
    Event old = load("", visits).only(code);
    Event now = load(MIDNIGHT, visits).only(code);

    assertThat(now.details().visit()).isNotEqualTo(old.details().visit());
    assertThat(previousIds(now)).containsExactly(RowIds.own(old.id()));
  }

  @Test
  void aPartOfAnOldStayHasItsSpanButAnAdmissionOfItsOwn() throws IOException {
    String[] visits = {
      "1,7,9201,2020-01-10,%s,2020-01-15,2020-01-15 12:00:00",
      "2,7,9201,2020-01-10,2020-01-10 08:00:00,2020-01-10,2020-01-10 12:00:00",
      "3,7,9201,2020-01-05,2020-01-05 08:00:00,2020-01-06,2020-01-06 12:00:00"
    };
    OmopFolder old = load("", visits);
    OmopFolder now = load(MIDNIGHT, visits);

    assertThat(old.all("ADT:stay")).hasSize(2);
    assertThat(now.all("ADT:stay")).hasSize(3);
    assertThat(previousIds(ofVisit("2", now.all("ADT:stay"))))
        .containsExactly(RowIds.own(ofVisit("1", old.all("ADT:stay")).id()));
    assertThat(previousIds(ofVisit("2", now.all("ADT:admission"))))
        .doesNotContain(RowIds.own(ofVisit("1", old.all("ADT:admission")).id()));
  }

  private OmopFolder load(String start, String... visits) throws IOException {
    Stream<String> rows = Stream.of(visits).map(row -> row.replace("%s", start));
    return new OmopFolder(folder)
        .with(
            "visit_occurrence",
            Stream.concat(Stream.of(OmopFolder.VISITS), rows).toArray(String[]::new))
        .load();
  }

  private static Event ofVisit(String visit, List<Event> events) {
    return events.stream().filter(e -> e.details().visit().equals(visit)).findAny().orElseThrow();
  }

  private static List<String> previousIds(Event event) {
    return Splitter.on(' ')
        .splitToStream(event.id())
        .skip(1)
        .filter(id -> id.startsWith("c"))
        .toList();
  }
}
