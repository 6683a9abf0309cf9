package org.halvern.formats.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;

/** The rows are spelled out, since sites have stored them so. */
final class ControlRowTest {
  private static final String ID = "AbCdEfGhIjKlMn";

  @Test
  void eachStoredFormHasItsType() {
    assertThat(ControlRow.in(row(ID + "!", 1, "original", "p c aliasOne v r true")))
        .contains(
            new Original(
                ID,
                "",
                "",
                "p",
                "c",
                List.of("aliasOne"),
                "v",
                "r",
                true,
                "",
                "",
                false,
                List.of()));
    assertThat(ControlRow.in(row(ID + "!!", 5, "after", "3")))
        .contains(new SkippedRevisions(ID, 3, 5));
    assertThat(ControlRow.in(row("e!0123456789abcdef", 2, "holds", "yes")))
        .contains(new Hold("e", 2, false));
    assertThat(ControlRow.in(row("e!0123456789abcdef", 3, "holds", "no")))
        .contains(new Hold("e", 3, true));
    assertThat(ControlRow.in(row("!0123456789abcdef", 1, "holds", "long")))
        .contains(new Hold("long", 1, false));
    assertThat(ControlRow.in(Event.retraction(ID + "!>", 1))).contains(new SupersededId(ID));
    assertThat(ControlRow.in(Event.retraction(ID + "!=", 1))).contains(new SettledCorrection(ID));
  }

  @Test
  void aHospitalsOwnRowsAreNone() {
    assertThat(
            List.of(
                Event.retraction(ID, 2),
                Event.retraction(ID + "!", 2),
                Event.retraction(ID + "!!", 2),
                Event.retraction("a!>", 1),
                row("e", 2, "holds", "yes"),
                new Event(ID + "!>", 1, false, "p", "A", 0, Double.NaN, "")))
        .allMatch(row -> ControlRow.in(row).isEmpty());
  }

  private static Event row(String id, long revision, String key, String text) {
    return Event.retraction(id, revision)
        .with(Details.NONE.withTags(ImmutableSortedMap.of(key, text)));
  }
}
