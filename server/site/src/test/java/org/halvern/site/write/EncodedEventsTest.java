package org.halvern.site.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.site.Events.event;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.halvern.formats.EventFields;
import org.halvern.formats.NormalText;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Texts;
import org.junit.jupiter.api.Test;

class EncodedEventsTest {
  private static final String EDGES = " \t\0\u001c\u001f\u0085\u00a0\u2000\u200b\ufeff";

  @Test
  void anyMixOfPaddingIsLoggedAsTheBareText() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      String name = padded("p7", random);
      Event sent = EventFields.of("e", 1, name, padded("A", random), 0, 1, padded("g", random));

      assertThat(EncodedEvents.of(List.of(NormalText.of(sent))))
          .containsExactly(new Event("e", 1, false, "p7", "A", 0, 1, "g"));
      assertThat(Texts.normalName(name)).isEqualTo("p7");
    }
  }

  @Test
  void whatTheLogsReaderWouldRefuseIsNeverProposed() {
    var longTag = Details.NONE.withTags(ImmutableSortedMap.of("unit", "x".repeat(257)));
    for (Event bad : List.of(event("e", 1, "p7\u001c"), event("e", 1, "p").with(longTag))) {
      assertThatThrownBy(() -> EncodedEvents.of(List.of(bad))).isInstanceOf(Refusal.class);
    }
  }

  private static String padded(String text, Random random) {
    var padded = new StringBuilder(text);
    for (int left = random.nextInt(8); left > 0; left--) {
      padded.insert(
          random.nextBoolean() ? 0 : padded.length(), EDGES.charAt(random.nextInt(EDGES.length())));
    }
    return padded.toString();
  }
}
