package org.halvern.formats.omop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows far down a file are converted only once their patient's are together. */
class LateRowsTest {
  private static final int LINES = 5000;
  private static final String RESULTS =
      "measurement_id;person_id;measurement_concept_id;measurement_date;value_as_number";

  @TempDir Path folder;

  @Test
  void theFirstBadOneIsNamedWithItsColumn() {
    assertThatThrownBy(() -> load(Map.of(3001, "high", 3002, "low", 4500, "x")))
        .hasMessageContaining("line 3001, column 5")
        .hasMessageContaining("value_as_number");
  }

  @Test
  void theyShowTheDecimalMark() throws IOException {
    assertThat(load(Map.of(2000, "2.5", 4000, "1.234")).events.stream().map(Event::value))
        .containsOnly(7.0, 2.5, 1.234);
  }

  @Test
  void andMustKeepToIt() {
    assertThatThrownBy(() -> load(Map.of(2000, "2.5", 4000, "1,234")))
        .hasMessageContaining("line 4000")
        .hasMessageContaining("could have decimals or thousands");
  }

  @Test
  void eachVisitIsCountedOnce() throws IOException {
    String[] lines =
        IntStream.rangeClosed(0, LINES)
            .mapToObj(
                row -> row == 0 ? OmopFolder.VISITS : row + ",p" + row % 90 + ",0,2024-01-01,,,")
            .toArray(String[]::new);
    assertThat(new OmopFolder(folder).with("visit_occurrence", lines).load().intake.warnings())
        .anyMatch(warning -> warning.startsWith("5,000 of 5,000 visits are unclassed"));
  }

  private OmopFolder load(Map<Integer, String> valuesByLine) throws IOException {
    String[] lines =
        IntStream.rangeClosed(1, LINES)
            .mapToObj(
                line ->
                    line == 1
                        ? RESULTS
                        : "%d;p%d;1;2024-01-01;%s"
                            .formatted(line, line % 90, valuesByLine.getOrDefault(line, "7")))
            .toArray(String[]::new);
    return new OmopFolder(folder).with("measurement", lines).load();
  }
}
