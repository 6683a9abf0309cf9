package org.halvern.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.language.Stage;
import org.halvern.model.Event;
import org.halvern.model.query.Query;
import org.halvern.model.query.TimeScale;
import org.halvern.testkit.CpuTime;
import org.halvern.testkit.KnownBug;
import org.halvern.testkit.QueryGenerator;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.TimelineGenerator;
import org.halvern.testkit.TinyDomain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceTest {
  private static final int DENSE_EVENTS = 200_000;

  @Test
  void agreesWithListingEveryMatch() {
    int members = 0;
    int pairs = 0;
    for (int seed = 0; seed < 3_000; seed++) {
      String text = new QueryGenerator(seed).next();
      TimelineGenerator timelines = new TimelineGenerator(seed);
      for (int i = 0; i < 10; i++, pairs++) {
        members += assertAgrees(text, timelines.nextPatient(), seed) ? 1 : 0;
      }
    }
    assertThat(members).as("both verdicts are common").isBetween(pairs / 5, pairs * 4 / 5);
  }

  @Test
  void agreesOnASpanInsideASpan() {
    String text =
        """
        "A" THEN ("B" THEN "C" THEN "D1" ALL WITHIN 4 DAYS)
            THEN FROM 2 DAYS TO 5 DAYS ("D2" AND NOT "A" BEFORE IT) ALL WITHIN 9 DAYS
        """;
    TimelineGenerator timelines = new TimelineGenerator(1);
    long members =
        IntStream.range(0, 3_000)
            .filter(_ -> assertAgrees(text, timelines.nextPatient(), 1))
            .count();
    assertThat(members).isPositive();
  }

  @Test
  void eachAttritionStageNarrowsTheOneBefore() {
    for (int seed = 0; seed < 500; seed++) {
      String text = new QueryGenerator(seed).next();
      ParsedQuery parsed = TinyDomain.parse(text);
      List<Event> events = SiteEvent.pooled(new TimelineGenerator(seed).patients(20, List.of("a")));
      Set<String> before = events.stream().map(Event::patient).collect(Collectors.toSet());
      for (Stage stage : parsed.stages()) {
        Map<String, Long> members =
            new Reference(new Query(stage.cohort(), parsed.query().byDay())).members(events);
        assertThat(before.containsAll(members.keySet())).as("seed %s: %s", seed, text).isTrue();
        before = members.keySet();
      }
      assertThat(parsed.stages().getLast().cohort()).isEqualTo(parsed.query().cohort());
    }
  }

  @Test
  @Timeout(60)
  void finishesSixtyStepsOnADensePatient() {
    String sixty =
        "\"*\"" + " THEN WITHIN 300 DAYS \"*\" AND AT MOST 9 \"C1\" BEFORE IT".repeat(59);
    assertThat(index(sixty + " ALL WITHIN 59 HOURS", densePatient())).hasValue(0);
  }

  @Test
  @Timeout(60)
  void finishesALongListOnADensePatient() {
    String list =
        IntStream.range(2, 15_002)
            .mapToObj(i -> "\"C" + i + '"')
            .collect(Collectors.joining(" OR "));
    assertThat(index("DEFINE x = " + list + "; x" + " THEN x".repeat(59), densePatient()))
        .hasValue(2 * 3_600);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void finishesCountsOfEventsOnADensePatient() {
    List<Event> events = densePatient();
    assertThat(index("\"*\" AND AT LEAST 50 CODES OF \"*\" WITHIN 3 DAYS BEFORE IT", events))
        .hasValue(50 * 3_600);
    assertThat(index("\"*\" AND AT MOST 2 EVENTS OF \"*\" EVER AFTER IT", events))
        .hasValue((DENSE_EVENTS - 3) * 3_600L);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void finishesACompletionOnADensePatient() {
    String text =
        "LAST COMPLETION OF (\"C3\" THEN \"*\" THEN \"*\" AND NOT \"C9\" BEFORE IT ALL WITHIN 1 DAY)";
    assertThat(index(text, densePatient())).hasValue((DENSE_EVENTS - 50 + 3 + 24) * 3_600L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ITS VALUE > 2 TIMES", "AT LEAST 51 CODES OF"})
  void aLongWindowThatFindsNothingCostsAboutAsMuchAsAShortOne(String guard) {
    assertCostsAlike(
        "\"*\" AND " + guard + " \"*\" WITHIN %d HOURS BEFORE IT AT THE SAME SITE", 6_000);
  }

  @Test
  @KnownBug("the time of a long window")
  void soDoesOneFromTheStepsEnd() {
    assertCostsAlike("\"*\" AND AT LEAST 51 CODES OF \"*\" WITHIN %d HOURS BEFORE ITS END", 2_000);
  }

  private static void assertCostsAlike(String text, int hours) {
    List<Event> events = densePatient().subList(0, hours);
    assertThat(CpuTime.onceWarm(() -> index(text.formatted(6_000), events)))
        .as("the time of a long window")
        .isLessThan(CpuTime.onceWarm(() -> index(text.formatted(1), events)).multipliedBy(3));
  }

  private static List<Event> densePatient() {
    List<Event> events = new ArrayList<>();
    for (int hour = 0; hour < DENSE_EVENTS; hour++) {
      events.add(new Event("e" + hour, 1, false, "p", "C" + hour % 50, hour * 3_600L, 1, ""));
    }
    return events;
  }

  private static OptionalLong index(String text, List<Event> events) {
    return new Reference(ParsedQuery.parse(text).query()).indexInstant(events);
  }

  private static boolean assertAgrees(String text, List<Event> events, int seed) {
    Query query = TinyDomain.parse(text).query();
    if (!query.byDay()) {
      // As on the snapshots of earlier releases.
      assertAgrees(text, new Query(query.cohort(), TimeScale.INSTANTS), events, seed);
    }
    return assertAgrees(text, query, events, seed);
  }

  private static boolean assertAgrees(String text, Query query, List<Event> events, int seed) {
    Reference reference = new Reference(query);
    OptionalLong found = reference.indexInstant(events.stream().filter(reference::reads).toList());
    assertThat(found.stream().boxed().findAny())
        .as("seed %s, patient %s: %s", seed, events.getFirst().patient(), text)
        .isEqualTo(new AllMatches(events, query.scale()).index(query.cohort()));
    return found.isPresent();
  }
}
