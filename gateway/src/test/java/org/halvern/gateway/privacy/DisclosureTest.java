package org.halvern.gateway.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DisclosureTest {
  private static final Disclosure HIDING = Disclosure.SMALL_COUNTS_HIDDEN;

  @Test
  void onlyOneToTenAreHidden() {
    assertThat(Stream.of(0, 1, 10, 11).map(HIDING::count))
        .containsExactly(0L, Disclosure.SMALL, Disclosure.SMALL, 11L);
    assertThat(Disclosure.EXACT.stages(List.of(12L, 11L, 1L))).containsExactly(12L, 11L, 1L);
  }

  @Test
  void aSumOfSmallPartsIsNotShown() {
    assertThat(HIDING.sumOverSites(10, 5)).isEqualTo(Disclosure.SMALL);
    assertThat(HIDING.sumOverSites(12, 1)).isEqualTo(Disclosure.WITHHELD);
    assertThat(HIDING.sumOverSites(12, 11)).isEqualTo(12L);
  }

  /** Plays the reader: lists every table that looks the same, and sees what they have in common. */
  @Test
  void noTableOfThreeStagesPinsASmallCountOrASmallLoss() {
    Map<List<Object>, List<List<Long>>> lookAlikes = new HashMap<>();
    for (long first = 0; first <= 60; first++) {
      for (long second = 0; second <= first; second++) {
        for (long third = 0; third <= second; third++) {
          List<Long> table = List.of(first, second, third);
          lookAlikes.computeIfAbsent(HIDING.stages(table), _ -> new ArrayList<>()).add(table);
        }
      }
    }
    List<ToLongFunction<List<Long>>> secrets =
        List.of(
            t -> t.get(0),
            t -> t.get(1),
            t -> t.get(2),
            t -> t.get(0) - t.get(1),
            t -> t.get(1) - t.get(2),
            t -> t.get(0) - t.get(2));
    lookAlikes.forEach(
        (seen, tables) -> {
          // Near 60 the list of tables is cut off, which a reader's is not.
          if (tables.stream().anyMatch(table -> table.getFirst() <= 35)) {
            for (ToLongFunction<List<Long>> secret : secrets) {
              long[] values = tables.stream().mapToLong(secret).distinct().toArray();
              assertThat(values.length > 1 || values[0] == 0 || values[0] > 10)
                  .as("%s gives %d away", seen, values[0])
                  .isTrue();
            }
          }
        });
  }
}
