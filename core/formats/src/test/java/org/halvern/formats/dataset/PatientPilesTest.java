package org.halvern.formats.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PatientPilesTest {
  @Test
  void aPatientsRowsComeTogetherInOrderAndOnlyOneLongHistoryOverfillsAPile() throws IOException {
    String padding = "x".repeat(500);
    Map<String, Integer> rows = new HashMap<>();
    try (var piles = new PatientPiles()) {
      for (int row = 0; row < 30_000; row++) {
        var entry = new Entry("t", padding + row, row % 3 == 0 ? "long" : "p" + row % 3_000);
        piles.add(entry.patient, 0, row, piles.encode(entry));
      }
      piles.drain(
          pile -> {
            int before = rows.size();
            piles.forEachPatient(
                pile,
                copies -> {
                  List<Entry> patient = copies.copy();
                  assertThat(patient.stream().map(entry -> entry.line)).isSorted();
                  assertThat(rows.put(patient.getFirst().patient, patient.size())).isNull();
                });
            assertThat(pile.length <= PatientPiles.PILE_BYTES || rows.size() == before + 1)
                .isTrue();
          });
    }
    assertThat(rows.remove("long")).isEqualTo(10_000);
    assertThat(rows.values()).hasSize(2_000).containsOnly(10);
  }
}
