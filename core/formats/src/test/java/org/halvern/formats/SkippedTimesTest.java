package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SkippedTimesTest {
  @ParameterizedTest
  @CsvSource({
    "America/New_York,2021-03-14",
    "America/New_York,2021-11-07",
    "Europe/London,2021-03-28",
    "Australia/Lord_Howe,2021-10-03",
    "America/Sao_Paulo,2018-11-04"
  })
  void eachTimeOnTheClockHasItsOwnIdInAnyOrder(ZoneId zone, LocalDate day) throws IOException {
    List<String> times =
        IntStream.range(0, 96)
            .mapToObj(quarter -> day.atStartOfDay().plusMinutes(15L * quarter) + ":00")
            .toList();
    Set<String> ids = idsOf(zone, times.stream());

    assertThat(ids).hasSameSizeAs(times);
    assertThat(idsOf(zone, Stream.concat(times.reversed().stream(), times.stream())))
        .isEqualTo(ids);
    for (String time : times) {
      assertThat(idsOf(zone, Stream.of(time))).isSubsetOf(ids);
    }
  }

  private static Set<String> idsOf(ZoneId zone, Stream<String> times) throws IOException {
    String text = times.collect(Collectors.joining("\np,K,", "patient,code,time\np,K,", "\n"));
    Set<String> ids = new HashSet<>();
    try (var reader =
        new EventFileReader(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            "doses.csv",
            new Notation(zone, null, null, UTF_8))) {
      reader.transferTo(event -> ids.add(event.id()));
    }
    return ids;
  }
}
