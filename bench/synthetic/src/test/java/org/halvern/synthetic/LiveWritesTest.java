package org.halvern.synthetic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.formats.EventFields;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;

class LiveWritesTest {
  @Test
  void aQuarterCorrectLoadedEventsAndNoneConflict() {
    Population population = new Population(1, List.of("a", "b", "c"), 101);
    Set<String> loaded = new HashSet<>();
    for (int patient = 0; patient < population.patients(); patient++) {
      population.timeline(patient).forEach(e -> loaded.add(e.id()));
    }
    LiveWrites writes = new LiveWrites(population, 3);
    Set<String> revisions = new HashSet<>();
    int corrections = 0;
    int acrossSites = 0;
    for (long number = 0; number < 8_000; number++) {
      Write write = writes.write(number);
      assertThat(write).isEqualTo(writes.write(number));
      int subject = writes.subject(number);
      write
          .parts()
          .forEach(
              (site, events) -> {
                for (Event event : events) {
                  EventFields.check(event);
                  assertThat(revisions.add(site + event.id() + event.revision())).isTrue();
                  assertThat(loaded.contains(event.id())).isEqualTo(event.revision() > 1);
                  assertThat(event.patient())
                      .isIn(
                          "",
                          population.name(subject),
                          population.name(LiveWrites.mistakenFor(subject)));
                }
              });
      corrections += write.parts().values().iterator().next().getFirst().revision() > 1 ? 1 : 0;
      acrossSites += write.parts().size() - 1;
    }
    assertThat(corrections).isEqualTo(2_000);
    assertThat(acrossSites).isBetween(20, 60);
  }
}
