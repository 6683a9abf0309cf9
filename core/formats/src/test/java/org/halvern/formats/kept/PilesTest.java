package org.halvern.formats.kept;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PilesTest {
  private static final int PILE_BYTES = 1 << 22;

  @Test
  void aPatientsRowsComeTogetherInOrderAndOnlyOneLongHistoryOverfillsAPile() throws IOException {
    Map<String, Integer> rows = new HashMap<>();
    try (var piles = new Piles(PILE_BYTES)) {
      for (int row = 0; row < 30_000; row++) {
        piles.add(row % 3 == 0 ? "long" : "p" + row % 3_000, 0, row, new byte[500]);
      }
      piles.drain(
          (patient, own) -> {
            assertThat(own.stream().map(Piles.Piled::line)).isSorted();
            assertThat(rows.put(patient, own.size())).isNull();
            assertThat(own.getFirst().pile().length <= PILE_BYTES || patient.equals("long"))
                .isTrue();
          });
    }
    assertThat(rows.remove("long")).isEqualTo(10_000);
    assertThat(rows.values()).hasSize(2_000).containsOnly(10);
  }
}
