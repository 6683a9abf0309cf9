package org.halvern.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.eval.Scratch;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Strategy;
import org.halvern.match.plan.Planner;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Ask;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.testkit.CpuTime;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Patients and queries that are too large for the usual batch. */
class DenseHistoriesTest {
  private static final String NEAR = " AND \"B\" WITHIN 20 SECONDS AFTER IT";

  private final List<SiteEvent> events = new ArrayList<>();

  private void add(String site, String patient, String code, long time) {
    events.add(
        new SiteEvent(
            site, new Event("e" + events.size(), 1, false, patient, code, time, Double.NaN, "")));
  }

  private static Findings attrition(MemoryNetwork network, String query) {
    return network.run(
        MemoryNetwork.plan(ParsedQuery.parse(query), true, Planner.Output.NONE), Set.of());
  }

  @Test
  void aPatientWhoFailsOneStageDoesNotPassTheNextBesideADenseOne() {
    for (int patient = 0; patient < 20; patient++) {
      add("a", "p" + patient, "A", 1000);
      add("a", "p" + patient, "Y", 0);
      add("a", "p" + patient, "X", patient % 2 == 0 ? 999 : 0);
    }
    for (String dense : List.of("p0", "p1", "p2", "p3", "p4", "p5")) {
      IntStream.range(0, Scratch.LARGE).forEach(i -> add("a", dense, "X", 2000 + i));
    }
    String query =
        "\"A\" AND NOT \"X\" WITHIN 9 SECONDS BEFORE IT AND NOT \"Y\" WITHIN 9 SECONDS BEFORE IT";
    assertThat(attrition(new MemoryNetwork(events), query).stageCounts())
        .containsExactly(20L, 10L, 10L);
  }

  /** Every third patient lacks the second B, and every tenth is dense. */
  @Test
  void batchesThatOutgrowTheirShareGiveTheSameMembers() {
    for (int patient = 0; patient < 30; patient++) {
      add("a", "p" + patient, "A", 0);
      add("b", "p" + patient, "B", 1);
      add("b", "p" + patient, "B", patient % 3 == 0 ? -1 : 2);
      for (int i = 0; patient % 10 == 9 && i < Scratch.BATCH_LONGS / 4; i++) {
        add("b", "p" + patient, "A", 100 + 7L * i);
      }
    }
    MemoryNetwork network = new MemoryNetwork(events);
    network.chooser = (_, _, _) -> Strategy.DIRECT;
    assertThat(
            MemoryNetwork.members(
                    network.run("\"A\" AND AT LEAST 2 \"B\" WITHIN 2 SECONDS AFTER IT"))
                .keySet())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 30).filter(p -> p % 3 > 0).mapToObj(p -> "p" + p).toList());
  }

  /** One open span of code B2 comes first. Every other is short, and no visit is shared. */
  @ParameterizedTest
  @CsvSource({
    "'\"A\" AND AT MOST 2 CODES OF \"B*\" EVER BEFORE IT', 1",
    "'\"A\" AND AT MOST 1 CODES OF \"B*\" EVER BEFORE IT', 0",
    "'\"A\" AND NOT \"B*\" ON OR BEFORE IT ENDING ON OR AFTER IT', 0",
    "'\"A\" AND \"B*\" IN THE SAME VISIT', 0",
    "'\"A\" AND AT LEAST 2 \"B*\" ENDING WITHIN 9 SECONDS BEFORE IT', 0",
    "'\"A\" AND AT LEAST 3 CODES OF \"B*\" ENDING EVER BEFORE IT', 0"
  })
  void aLongWindowIsNotSearchedWholeForEveryStep(String query, long count) {
    addSpan("B2", 0, End.OPEN);
    for (long time = 10; time < 3_000_000; time += 10) {
      addSpan("B1", time, new End(time + 1, 0, false));
      addSpan("A", time + 5, null);
    }
    MemoryNetwork network = new MemoryNetwork(events);
    assertTimeout(
        Duration.ofSeconds(30), () -> assertThat(network.run(query).count()).isEqualTo(count));
  }

  /** Spans that are over and spans that are open alternate, so neither kind can be jumped. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "AT LEAST 2 CODES OF \"B\" IN THE SAME VISIT",
        "AT LEAST 30 DATES OF \"B\" IN THE SAME VISIT",
        "\"B\" ENDING WITHIN 2 SECONDS BEFORE IT"
      })
  void oneLongVisitIsNotSearchedWholeForEveryStep(String guard) {
    for (long time = 0; time < 2_000_000; time += 10) {
      Details details = Details.NONE.withVisit("stay");
      End end = time % 20 == 0 ? End.OPEN : new End(time + 1, 0, false);
      events.add(
          new SiteEvent(
              "a",
              new Event(
                  "b" + time, 1, false, "p", "B", time, Double.NaN, "", details.withEnd(end))));
      events.add(
          new SiteEvent(
              "a", new Event("a" + time, 1, false, "p", "A", time + 5, Double.NaN, "", details)));
    }
    MemoryNetwork network = new MemoryNetwork(events);
    assertTimeout(
        Duration.ofSeconds(30),
        () -> assertThat(network.run("\"A\" AND " + guard).count()).isZero());
  }

  private void addSpan(String code, long time, End end) {
    Details details = Details.NONE.withEnd(end).withVisit("v" + time);
    events.add(
        new SiteEvent(
            "a", new Event("e" + time, 1, false, "p", code, time, Double.NaN, "", details)));
  }

  @Test
  void attritionHasAsManyStagesAsTheLanguageAllows() {
    for (int patient = 1; patient <= 4; patient++) {
      for (int second = 0; second < 32 * patient; second++) {
        add(second % 2 == 0 ? "a" : "b", "p" + patient, "A", second);
      }
    }
    MemoryNetwork network = new MemoryNetwork(events);
    network.chooser =
        (plan, unit, _) ->
            plan.unit(unit).locality() == null
                ? Strategy.DIRECT
                : new Strategy(false, Unit.NONE, Ask.Kind.STRETCHES);
    String query = "\"A\"" + " THEN WITHIN 1 SECOND \"A\"".repeat(127);
    assertThat(attrition(network, query).stageCounts())
        .isEqualTo(IntStream.range(0, 128).mapToObj(stage -> 4L - stage / 32).toList());
  }

  /** A patient with an event a minute, nearly all of them at site a. */
  private void addOneAMinute() {
    IntStream.range(0, 20_000).forEach(i -> add(i == 7 ? "b" : "a", "p", "A", 60L * i));
  }

  @Test
  void withASiteMissingTheLastRoundIsStillTheLast() {
    addOneAMinute();
    add("a", "p", "X", 60L * 15_000);
    add("c", "p", "A", 30);
    String query = "\"A\"" + " AND NOT \"X\" EVER BEFORE IT".repeat(100);
    var plan = MemoryNetwork.plan(ParsedQuery.parse(query), false, Planner.Output.NONE);
    MemoryNetwork network = new MemoryNetwork(events);
    for (int seed = 0; seed < 8; seed++) {
      network.chooser = MemoryNetwork.anyStrategy(seed);
      Findings findings = network.run(plan, Set.of("b"));
      assertThat(findings.undetermined()).isOne();
      assertThat(findings.rounds()).hasSizeLessThanOrEqualTo(4);
    }
  }

  /** A replica's default heap, and as many threads as its scheduler has on four cores. */
  @Test
  void concurrentQueriesOfTwoMillionEventsFitTheDefaultHeap(@TempDir Path folder) throws Exception {
    List<String> counts =
        countsOfDensePatient(
            folder,
            List.of("-Xmx512m"),
            "\"A\" THEN \"A\" THEN WITHIN 10 SECONDS \"A\" ALL WITHIN 10 SECONDS",
            // It is refused, and the next needs its memory back.
            "\"A\" AND AT LEAST 2 EVENTS OF \"B\" EVER AFTER IT",
            "\"A\"" + NEAR + (" THEN BEYOND 2 DAYS \"A\"" + NEAR).repeat(7));
    List<String> expected = new ArrayList<>(Collections.nCopies(16, "1"));
    expected.addAll(8, Collections.nCopies(8, "refused"));
    assertThat(counts).isEqualTo(expected);
  }

  /** The masks of one patient fit the heap in the first case, and those of eight do not. */
  @ParameterizedTest
  @CsvSource({"150000, 2, 0", "600000, 1, refused"})
  void theMasksOfManyGuardsEndNoNode(int each, int patients, String count, @TempDir Path folder)
      throws Exception {
    String guards =
        IntStream.rangeClosed(1, 127)
            .mapToObj(" AND AT LEAST 2 \"NEVER%d\" FROM 1 DAY TO 30 DAYS BEFORE IT"::formatted)
            .collect(Collectors.joining());
    List<String> options =
        List.of("-Xmx128m", "-Dcells=true", "-Devents=" + each, "-Dpatients=" + patients);
    assertThat(countsOfDensePatient(folder, options, "\"A\"" + guards))
        .isEqualTo(Collections.nCopies(8, count));
  }

  @Test
  void aRareExclusionIsNotSoughtAgainForEveryStep() {
    String query =
        IntStream.range(0, 40)
            .mapToObj(" AND NOT \"NEVER%d\" WITHIN 30 DAYS BEFORE IT"::formatted)
            .collect(
                Collectors.joining(
                    "", "\"A\"", " THEN WITHIN 30 DAYS \"+6\" AND NOT \"+4\" BEFORE IT"));
    assertNearlyLinear(
        6_000, steps -> () -> assertThat(DensePatient.count(query, steps, true)).isEqualTo("0"));
  }

  /** A load moves a date alone to its visit's start, which is another time of day for each. */
  @Test
  void datesThatWereMovedByDifferentHoursAreSearchedTogether() {
    assertNearlyLinear(
        1_000,
        days -> {
          var network =
              new MemoryNetwork(
                  IntStream.range(0, days).boxed().flatMap(DenseHistoriesTest::visitOn).toList());
          return () -> assertThat(network.run("\"DX\" AND NOT DURING \"DRUG\"").count()).isZero();
        });
  }

  private static Stream<SiteEvent> visitOn(int day) {
    long start = day * 86_400L + day * 7919L % 80_000;
    Details moved = Details.NONE.withDating(0, /* isDateAlone= */ true);
    var diagnosis = new Event("dx" + day, 1, false, "p", "DX", start, Double.NaN, "", moved);
    Details lasting = moved.withEnd(new End(start + 60, 0, false));
    var drug = new Event("drug" + day, 1, false, "p", "DRUG", start, Double.NaN, "", lasting);
    return Stream.of(new SiteEvent("a", diagnosis), new SiteEvent("a", drug));
  }

  /** Sixteen times the size would take 256 times the work if that grew with the square. */
  private static void assertNearlyLinear(int size, IntFunction<Runnable> queryOfSize) {
    Duration ofLarge = CpuTime.onceWarm(queryOfSize.apply(16 * size));
    Duration ofSmall = CpuTime.onceWarm(queryOfSize.apply(size));
    assertThat(ofLarge).isLessThan(ofSmall.multipliedBy(80));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"B\"", "((END OF \"B\") OR \"C\")"})
  void rowsAreCountedThoughTheirTagsExceedTheHeap(String counted, @TempDir Path folder)
      throws Exception {
    assertThat(
            countsOfDensePatient(
                folder,
                List.of("-Xmx64m", "-Devents=8000", "-Dtags=32"),
                "\"A\" AND AT LEAST 2 EVENTS OF " + counted + " EVER AFTER IT"))
        .isEqualTo(Collections.nCopies(8, "1"));
  }

  /** Only the last guard can hold, since no value changes. */
  @ParameterizedTest
  @ValueSource(strings = {"%s", "\"A\" AND AT LEAST 2 EVENTS OF (%s) EVER AFTER IT"})
  void manyGuardsOfValuesTakeNoMoreHeapThanOne(String query, @TempDir Path folder)
      throws Exception {
    String guards =
        IntStream.rangeClosed(1, 200)
            .mapToObj(
                n ->
                    "ITS VALUE >= %d ABOVE \"B\" WITHIN %d HOURS BEFORE IT AT THE SAME SITE"
                        .formatted(200 - n, n))
            .collect(Collectors.joining(", ", "\"A\" AND ANY OF (", ")"));
    assertThat(
            countsOfDensePatient(
                folder, List.of("-Xmx48m", "-Devents=20000"), query.formatted(guards)))
        .isEqualTo(Collections.nCopies(8, "1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"A\" AND ITS VALUE >= 1 TIMES \"A\" WITHIN 1 HOUR BEFORE IT AT THE SAME SITE",
        "\"A\" THEN \"A\" AND ITS VALUE >= 1 TIMES \"B\" WITHIN 1 HOUR BEFORE IT AT THE SAME SITE"
      })
  void theLimitOfOnePatientIsNotThatOfAWard(String query, @TempDir Path folder) throws Exception {
    assertThat(
            countsOfDensePatient(
                folder, List.of("-Xmx64m", "-Devents=2000", "-Dpatients=80"), query))
        .isEqualTo(Collections.nCopies(8, "80"));
  }

  @ParameterizedTest
  @CsvSource({
    "200000, 'AT LEAST 40002 \"A*\" WITHIN 60000 SECONDS AFTER IT ELSEWHERE', 0",
    "1, 'AT LEAST 60000 \"A*\" WITHIN 60000 SECONDS AFTER IT ELSEWHERE', 1",
    "1, 'AT LEAST 60002 \"A*\" WITHIN 60000 SECONDS AFTER IT ELSEWHERE', 0",
    "1, 'AT LEAST 60002 CODES OF \"A*\" WITHIN 60000 SECONDS AFTER IT', 0",
    "200000, 'AT LEAST 40002 \"A*\" ENDING WITHIN 60000 SECONDS AFTER IT ELSEWHERE', 0"
  })
  void aLargeCountIsNotMadeAnewForEveryStep(int copied, String guard, long count) {
    MemoryNetwork network = withCopies(200_000, copied);
    assertTimeoutPreemptively(
        Duration.ofSeconds(30),
        () -> assertThat(network.run("\"A*\" AND " + guard).count()).isEqualTo(count));
  }

  @Test
  void aLargeCountOfSharedInstantsByTheirEndsCostsAboutAsMuchAsASmallOne() {
    MemoryNetwork network = withCopies(30_000, 1);
    String text = "\"A*\" AND AT LEAST %d \"A*\" ENDING WITHIN 15000 SECONDS AFTER IT ELSEWHERE";
    assertThat(CpuTime.onceWarm(() -> network.run(text.formatted(15_002))))
        .as("the time of a large count")
        .isLessThan(CpuTime.onceWarm(() -> network.run(text.formatted(2))).multipliedBy(3));
  }

  /** Three sites take turns, and a fourth has a copy of every nth event. */
  private MemoryNetwork withCopies(int seconds, int nth) {
    for (int second = 1; second <= seconds; second++) {
      add("site" + second % 3, "p", "A" + second, second);
      if (second % nth == 0) {
        add("copies", "p", "A" + second, second);
      }
    }
    return new MemoryNetwork(events);
  }

  private static List<String> countsOfDensePatient(
      Path folder, List<String> options, String... queries) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(options);
    Collections.addAll(
        command,
        "-XX:+UseSerialGC",
        "-XX:ActiveProcessorCount=4",
        "-XX:+ExitOnOutOfMemoryError",
        "-cp",
        System.getProperty("java.class.path"),
        DensePatient.class.getName());
    Collections.addAll(command, queries);
    Path output = folder.resolve("counts");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(3, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    return Files.readAllLines(output, UTF_8);
  }
}
