package org.halvern.site.totals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.node.summaries.Trends.LARGEST_CROWD;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.halvern.node.summaries.FutureEvents;
import org.junit.jupiter.api.Test;

class FutureDaysTest {
  @Test
  void theCrowdIsThatWithTheLatestDaysInAnyOrderOfEvents() {
    var random = new Random(1);
    var days = new FutureDays();
    for (int patients = 1; patients <= 200; patients++) {
      Map<Integer, Integer> lastDays = new HashMap<>();
      for (int event = 0; event < 3 * patients; event++) {
        int patient = random.nextInt(patients);
        int day = 21_000 + random.nextInt(365);
        days.add(patient, day);
        lastDays.merge(patient, day, Math::max);
      }
      List<Integer> latest =
          lastDays.values().stream()
              .sorted(Comparator.reverseOrder())
              .limit(LARGEST_CROWD)
              .toList();
      FutureEvents listed = days.take("A");
      assertThat(List.of(listed.getPatients(), listed.getLastDayOfAll(), listed.getLastDayOfAny()))
          .containsExactly(latest.size(), latest.getLast(), latest.getFirst());
      assertThat(days.isEmpty()).isTrue();
    }
  }
}
