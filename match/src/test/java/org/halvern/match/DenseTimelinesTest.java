package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Refinement;
import org.halvern.match.merge.Verdicts;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.halvern.reference.Reference;
import org.halvern.testkit.QueryGenerator;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.TinyDomain;
import org.junit.jupiter.api.Test;

/**
 * The engine against brute force where tiny timelines do not reach: more instants than the largest
 * K, the first and last years, and the longest durations.
 */
class DenseTimelinesTest {
  private static final int QUERIES = Integer.getInteger("halvern.denseQueries", 150);

  /** Presence, and one for each K. */
  private static final int ALL_ROUNDS = 1 + Refinement.DEFAULT.maxRuns().size();

  private static final Pattern DURATION_OR_RANGE =
      Pattern.compile("FROM \\d+ [A-Z]+ TO \\d+ [A-Z]+|\\d+ (SECOND|MINUTE|HOUR|DAY|WEEK)S?");
  private static final List<String> DURATIONS =
      List.of(
          "0 SECONDS",
          "1 SECOND",
          "7 SECONDS",
          "60 SECONDS",
          "5 MINUTES",
          "1 HOUR",
          "2 HOURS",
          "1 DAY",
          "400 DAYS",
          "3652000 DAYS");
  private static final List<Long> SPANS_SECONDS =
      List.of(20_000L, 400_000L, 20_000_000L, 3_000_000_000L, Times.LATEST - Times.EARLIEST);
  private static final List<Integer> EVENTS_OF_A_CODE = List.of(0, 3, 40, 300, 1800);

  @Test
  void answersEqualTheReference() {
    int[] rounds = IntStream.range(0, QUERIES).map(DenseTimelinesTest::check).toArray();
    assertThat(rounds).as("some query needs the unlimited round").contains(ALL_ROUNDS);
  }

  /** Returns how many rounds the plain query took. */
  private static int check(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String text = withOtherDurations(new QueryGenerator(seed).next(), random);
    String trial = "seed " + seed + ": " + text;
    ParsedQuery query = TinyDomain.parse(text);
    List<SiteEvent> events = new ArrayList<>();
    IntStream.range(0, 4).forEach(patient -> addPatient(events, "p" + patient, random));
    SortedMap<String, Long> expected =
        new Reference(query.query()).members(SiteEvent.pooled(events));
    MemoryNetwork network = new MemoryNetwork(events);

    Verdicts plain =
        network.run(MemoryNetwork.plan(query, false, false), Refinement.DEFAULT, 2, Set.of());
    assertThat(network.members(plain).keySet()).as("%s", trial).isEqualTo(expected.keySet());

    Verdicts full =
        network.run(MemoryNetwork.plan(query, true, true), Refinement.DEFAULT, 1, Set.of());
    assertThat(network.members(full)).as("%s", trial).isEqualTo(expected);

    Verdicts partial =
        network.run(
            MemoryNetwork.plan(query, seed % 2 == 0, seed % 3 == 0),
            Refinement.DEFAULT,
            1,
            Set.of("site0"));
    assertThat(expected.keySet()).as("%s", trial).containsAll(network.members(partial).keySet());
    assertThat(partial.memberCount() + partial.undeterminedCount())
        .as("%s", trial)
        .isGreaterThanOrEqualTo(expected.size());
    return plain.rounds();
  }

  private static String withOtherDurations(String query, SplittableRandom random) {
    int choices = random.nextInt(2, DURATIONS.size() + 1);
    return DURATION_OR_RANGE
        .matcher(query)
        .replaceAll(
            found -> {
              int[] two = random.ints(2, 0, choices).sorted().toArray();
              return found.group().startsWith("FROM")
                  ? "FROM " + DURATIONS.get(two[0]) + " TO " + DURATIONS.get(two[1])
                  : DURATIONS.get(two[1]);
            });
  }

  private static void addPatient(List<SiteEvent> events, String patient, SplittableRandom random) {
    long span = pick(SPANS_SECONDS, random);
    long start =
        pick(
            List.of(Times.EARLIEST, Times.LATEST - span, Math.min(0, Times.LATEST - span)), random);
    int sites = random.nextInt(2, 4);
    for (String code : List.of("A", "B", "C", "D1", "D2")) {
      for (int left = pick(EVENTS_OF_A_CODE, random); left > 0; left--) {
        long offset = random.nextInt(200) == 0 ? span * random.nextInt(2) : random.nextLong(span);
        Event event =
            new Event(
                "e" + events.size(),
                1,
                false,
                patient,
                code,
                start + offset,
                random.nextInt(-1, 3),
                "U/L");
        events.add(new SiteEvent("site" + random.nextInt(sites), event));
      }
    }
    long born = start + random.nextLong(span / 2);
    events.add(
        new SiteEvent(
            "site0",
            new Event(
                "e" + events.size(), 1, false, patient, "PERSON:birth", born, Double.NaN, "")));
  }

  private static <T> T pick(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
