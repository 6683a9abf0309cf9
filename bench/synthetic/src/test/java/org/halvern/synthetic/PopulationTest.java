package org.halvern.synthetic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.formats.EventFields;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.junit.jupiter.api.Test;

class PopulationTest {
  static final List<String> SITES = IntStream.range(0, 60).mapToObj("s%02d"::formatted).toList();
  private final Population population = new Population(1, SITES, 200_000);

  private List<Event> share(String site, int from, int to) throws IOException {
    List<Event> events = new ArrayList<>();
    population.write(site, from, to, events::add);
    return events;
  }

  @Test
  void thinningKeepsEachPatientsSitesAndFewOfTheirEvents() {
    Population thin = new Population(1, SITES, 200_000, 40);

    assertThat(thin.fragments(7).keySet()).isEqualTo(population.fragments(7).keySet());
    assertThat(Arrays.stream(thin.countEvents(0, 10_000)).sum()).isBetween(150_000L, 250_000L);
  }

  @Test
  void theSitesSharesAreExactlyTheTimelinesOfASmallerPopulation() throws IOException {
    Set<Event> bySite = new HashSet<>();
    long[] counts = population.countEvents(0, 300);
    for (int site = 0; site < SITES.size(); site++) {
      List<Event> share = share(SITES.get(site), 0, 100);
      share.addAll(share(SITES.get(site), 100, 300));
      assertThat((long) share.size()).isEqualTo(counts[site]);
      bySite.addAll(share);
    }
    Population smaller = new Population(1, SITES.reversed(), 300);
    Set<Event> byPatient = new HashSet<>();
    IntStream.range(0, 300).forEach(p -> byPatient.addAll(smaller.timeline(p)));
    assertThat(byPatient.equals(bySite)).isTrue();
    assertThat(bySite.stream().map(EventFields::check).map(Event::id).distinct().count())
        .isEqualTo(Arrays.stream(counts).sum());
  }

  /** Benchmarks of different commits are comparable only while this holds. */
  @Test
  void theDataOfASeedIsFixed() throws IOException {
    String fields =
        share("s00", 0, 500).stream()
            .map(e -> List.of(e.id(), e.patient(), e.code(), e.time(), e.value(), e.unit()))
            .toList()
            .toString();
    assertThat(Hashing.crc32c().hashUnencodedChars(fields).toString())
        .as("as release 0.1.0 gives")
        .isEqualTo("60d10a56");
    assertThat(new Population(2, SITES, 1).name(0)).hasSize(12).isNotEqualTo(population.name(0));
  }

  @Test
  void sizesAndSpreadAreAsDocumented() {
    long[] counts = population.countEvents(0, population.patients());
    double total = (double) Arrays.stream(counts).sum();
    assertThat(total / population.patients()).isBetween(500.0, 510.0);
    assertThat(counts[0] / total).isBetween(0.09, 0.11);
    int[] bySiteCount = new int[41];
    IntStream.range(0, 100_000).forEach(p -> bySiteCount[population.patient(p).sites.length]++);
    assertThat(bySiteCount[1] + bySiteCount[2] + bySiteCount[3]).isBetween(86_000, 88_000);
    assertThat(bySiteCount[12]).isBetween(700, 1_100);
    assertThat(bySiteCount[40]).isBetween(60, 150);
  }

  @Test
  void codesAreManyAndEachHasOneUnit() {
    Map<String, String> units = new HashMap<>();
    for (int patient = 0; patient < 4_000; patient++) {
      for (Event event : population.timeline(patient)) {
        assertThat(units.computeIfAbsent(event.code(), _ -> event.unit())).isEqualTo(event.unit());
      }
    }
    assertThat(units.size()).isGreaterThan(30_000);
    assertThat(units).containsKeys("RXNORM:36567", "LOINC:1920-8", "ADT:discharge", "PERSON:birth");
  }

  @Test
  void someSitesRecordDatesOnly() throws IOException {
    assertThat(share("s02", 0, 500))
        .isNotEmpty()
        .allMatch(e -> e.time() == Times.startOfDay(e.time()));
    assertThat(share("s01", 0, 500)).anyMatch(e -> e.time() % 60 != 0);
  }

  @Test
  void aChronicPatientsSitesInterleaveEventByEvent() {
    assertThat(population.chronicPatients()).hasSize(5);
    Map<String, List<Event>> fragments = population.fragments(population.chronicPatients()[0]);
    Map<String, String> siteOfId = new HashMap<>();
    fragments.forEach((site, events) -> events.forEach(e -> siteOfId.put(e.id(), site)));
    assertThat(fragments.size()).isEqualTo(40);
    assertThat(siteOfId.size()).isEqualTo(200_000);
    List<String> inTimeOrder =
        fragments.values().stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(Event::time))
            .map(e -> siteOfId.get(e.id()))
            .toList();
    long changes =
        IntStream.range(1, 200_000)
            .filter(i -> !inTimeOrder.get(i).equals(inTimeOrder.get(i - 1)))
            .count();
    assertThat(changes).isGreaterThan(100_000);
  }
}
