package org.halvern.formats;

import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.SplittableRandom;
import org.halvern.model.Times;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick paths must agree with the JDK's formatters, which they bypass. */
class EventTimesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void formatsAsInstantDoes() {
    long[] edges = {Times.EARLIEST - 1, Times.EARLIEST, -1, 0, Times.LATEST, Times.LATEST + 1};
    for (int i = 0; i < 20_000; i++) {
      long time = i < edges.length ? edges[i] : random.nextLong(Times.EARLIEST, Times.LATEST);
      assertThat(EventTimes.format(time)).isEqualTo(Instant.ofEpochSecond(time).toString());
    }
  }

  @Test
  void readsAnyOffsetAndFraction() {
    for (int i = 0; i < 20_000; i++) {
      long time = random.nextLong(-10_000_000_000L, 10_000_000_000L);
      ZoneOffset offset = ZoneOffset.ofTotalSeconds(random.nextInt(-72, 73) * 900);
      int nanos = random.nextInt(3) * random.nextInt(500_000_000);
      String text =
          ISO_OFFSET_DATE_TIME.format(Instant.ofEpochSecond(time, nanos).atOffset(offset));
      assertThat(EventTimes.parseDatedIfCommon(text, ZoneOffset.ofHours(3)).time())
          .as(text)
          .isEqualTo(time);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"+19:00", "+01:60", "+0a:00", "ZZ", ".5x", ".1234567890", " +01:00"})
  void refusesOtherEndings(String ending) {
    assertThatThrownBy(() -> EventTimes.parse("2024-01-10T09:00:00" + ending, ZoneOffset.UTC))
        .isInstanceOf(BadField.class);
  }
}
