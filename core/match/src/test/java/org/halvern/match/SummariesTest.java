package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Proof;
import org.halvern.match.merge.Strategy;
import org.halvern.match.plan.Planner;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Ask;
import org.halvern.model.Cancellation;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.halvern.testkit.ListTimelines;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is sent, and what it costs. */
class SummariesTest {
  private static final long DAY = Times.SECONDS_PER_DAY;
  private static final long START = 1_600_000_000;

  private final List<SiteEvent> events = new ArrayList<>();

  private void add(String site, String code, long... seconds) {
    for (long second : seconds) {
      events.add(
          new SiteEvent(
              site,
              new Event("e" + events.size(), 1, false, "p", code, START + second, Double.NaN, "")));
    }
  }

  private Findings run(String query, Strategy strategy) {
    MemoryNetwork network = new MemoryNetwork(events);
    network.chooser = (_, _, _) -> strategy;
    return network.run(query);
  }

  private static long settledBy(Proof proof, Findings findings) {
    return findings.settled().get(proof.place());
  }

  @Test
  void presenceAndAMatchAtHomeRevealNoTime() {
    add("a", "A", 0);
    add("a", "B", DAY);
    add("b", "A", 9 * DAY);
    for (String query : List.of("\"A\" AND \"B\"", "\"A\" THEN WITHIN 2 DAYS \"B\"")) {
      Findings findings = run(query, Strategy.DIRECT);
      assertThat(findings.count()).isOne();
      assertThat(findings.rounds())
          .singleElement()
          .satisfies(round -> assertThat(round.instants() + round.cells()).isZero());
    }
  }

  private Findings runPage(String query, Strategy strategy) {
    MemoryNetwork network = new MemoryNetwork(events);
    network.chooser = (_, _, _) -> strategy;
    network.stores = (_, store) -> ((ListTimelines) store).allRare();
    return network.run(
        MemoryNetwork.plan(ParsedQuery.parse(query), true, Planner.Output.BREAKDOWN), Set.of());
  }

  @Test
  void aBreakdownTakesExactTimesOnlyOfAnIndexAtTheEdgeOfACell() {
    String query = "\"A\" THEN WITHIN 200 DAYS \"B\"";
    Strategy blurred = new Strategy(true, Unit.NONE, Ask.Kind.COARSE);
    long lastDayOf2020 = 109 * DAY;
    add("a", "A", lastDayOf2020, 300 * DAY);
    add("b", "B", 150 * DAY, 400 * DAY);
    Findings atTheEdge = runPage(query, blurred);
    assertThat(Breakdowns.found(atTheEdge)).containsEntry("YEAR 2020", 1L);
    assertThat(atTheEdge.total(Findings.Round::instants))
        .as("the first A and the first B")
        .isEqualTo(2);

    add("a", "A", 0);
    Findings inside = runPage(query, blurred);
    assertThat(Breakdowns.found(inside)).containsEntry("YEAR 2020", 1L);
    assertThat(inside.rounds()).hasSize(2);
    assertThat(inside.total(Findings.Round::instants)).isZero();
  }

  @Test
  void whoeverDropsOutOfALongChainEarlySendsNoneOfItsLaterSteps() {
    String query =
        IntStream.range(0, 20)
            .mapToObj("\"S%d\""::formatted)
            .collect(Collectors.joining(" THEN WITHIN 30 DAYS "));
    Strategy exact = new Strategy(true, Unit.NONE, Ask.Kind.EXACT);
    for (int step = 0; step < 20; step++) {
      add(step % 2 == 0 ? "a" : "b", "S" + step, step == 3 ? -DAY : step * DAY);
    }
    Findings early = runPage(query, exact);
    assertThat(early.stageCounts()).startsWith(1L, 1L, 1L, 0L);
    assertThat(early.total(Findings.Round::instants)).isLessThanOrEqualTo(8);

    add("b", "S3", 3 * DAY);
    assertThat(runPage(query, exact).stageCounts()).containsOnly(1L);
  }

  @Test
  void aSiteStopsAtItsOwnMatchUnlessAnotherUndoesIt() {
    String query = "\"A\" THEN WITHIN 60 DAYS \"B\" AND NOT \"C\" BEFORE IT";
    Strategy early = new Strategy(true, Unit.NONE, Ask.Kind.EARLY);
    for (int year = 0; year < 10; year++) {
      add("a", "A", 365L * year * DAY);
      add("a", "B", (365L * year + 20) * DAY);
    }
    add("b", "C", -100 * DAY);
    Findings standing = runPage(query, early);
    assertThat(Breakdowns.found(standing)).containsEntry("YEAR 2020", 1L);
    assertThat(standing.total(Findings.Round::cells)).as("C, and one A and B").isEqualTo(3);

    add("b", "C", 10 * DAY);
    assertThat(Breakdowns.found(runPage(query, early))).containsEntry("YEAR 2021", 1L);
  }

  @Test
  void whoeverCountsOnlyForAttritionSendsNoExit() {
    add("a", "A", 0);
    add("b", "B", DAY);
    add("b", "EXIT", 9 * DAY);
    Findings findings =
        runPage(
            "\"A\" THEN WITHIN 2 DAYS \"B\" THEN \"C\" LASTING UNTIL THE NEXT \"EXIT\"",
            Strategy.DIRECT);
    assertThat(findings.stageCounts()).startsWith(1L, 1L, 0L);
    assertThat(findings.total(Findings.Round::instants)).as("A and B").isEqualTo(2);
  }

  @Test
  void aMiddleStartMatchesAtAnotherSite() {
    add("a", "A", 0, 500 * DAY, 1000 * DAY);
    add("b", "B", 550 * DAY);
    Findings findings = run("\"A\" THEN WITHIN 90 DAYS \"B\"", Strategy.DIRECT);
    assertThat(findings.count()).isOne();
    assertThat(findings.rounds()).hasSize(2);
  }

  @Test
  void aPrefixAtOneSiteIsStitchedToASuffixAtAnother() {
    add("a", "A", 0);
    add("a", "B", DAY);
    add("b", "C", 2 * DAY);
    add("c", "D", 3 * DAY);
    add("c", "E", 4 * DAY);
    String query = "\"A\" THEN \"B\" THEN FIRST \"C\" THEN \"D\" THEN \"E\"";
    Unit unit = MemoryNetwork.plan(ParsedQuery.parse(query), false, Planner.Output.NONE).unit(0);
    int stitching =
        IntStream.range(0, unit.anchors().size())
            .filter(a -> unit.anchors().get(a).sure() != Unit.NONE)
            .findFirst()
            .orElseThrow();

    Findings findings = run(query, new Strategy(false, stitching, Ask.Kind.EXACT));
    assertThat(findings.count()).isOne();
    assertThat(settledBy(Proof.LEAD, findings)).isOne();
    assertThat(findings.total(Findings.Round::instants)).as("B, C and D").isEqualTo(3);
  }

  @Test
  void stretchesThatDoNotMeetNeedNoExactTime() {
    add("a", "A", 0, 40 * DAY);
    add("a", "B", 500);
    add("b", "B", 20 * DAY);
    Findings findings =
        run(
            "\"A\" THEN WITHIN 60 SECONDS \"B\"",
            new Strategy(false, Unit.NONE, Ask.Kind.STRETCHES));
    assertThat(findings.count()).isZero();
    assertThat(findings.total(Findings.Round::instants)).isZero();
  }

  @Test
  void stretchesThatMeetFarFromTheRarestStepNeedNoFurtherRound() {
    String query = "\"A\" AND AT LEAST 2 \"LAB:*\" WITHIN 60 SECONDS AFTER IT";
    Strategy stretches = new Strategy(false, Unit.NONE, Ask.Kind.STRETCHES);
    add("a", "A", 0);
    add("a", "LAB:1", 1, 100 * DAY);
    add("b", "LAB:1", 100 * DAY + 1);
    assertThat(run(query, stretches).rounds()).hasSize(2);

    add("b", "LAB:1", 2);
    assertThat(run(query, stretches).count()).isEqualTo(1);
  }

  @Test
  void aMatchInsideACellThatTwoSitesShareNeedsNoExactTime() {
    add("a", "A", 0);
    add("b", "B", 10 * DAY);
    add("b", "C", 10 * DAY + 1);
    add("a", "C", 10 * DAY + 2);
    Findings findings =
        run(
            "\"A\" THEN WITHIN 200 DAYS \"B\" THEN WITHIN 200 DAYS \"C\"",
            new Strategy(false, Unit.NONE, Ask.Kind.COARSE));
    assertThat(findings.count()).isEqualTo(1);
    assertThat(findings.total(Findings.Round::instants)).isZero();
  }

  @Test
  void deferredBirthsAreAskedOnlyOfMembers() {
    String query = "\"A\" THEN WITHIN 200 DAYS \"B\"";
    Strategy deferring = new Strategy(false, Unit.NONE, Ask.Kind.COARSE, 1, true);
    add("a", "PERSON:birth", -35 * 365 * DAY);
    add("a", "A", 0);
    add("b", "B", 300 * DAY);
    assertThat(runPage(query, deferring).total(Findings.Round::instants)).isZero();

    add("b", "B", 100 * DAY);
    Findings ofAMember = runPage(query, deferring);
    assertThat(ofAMember.total(Findings.Round::instants)).isEqualTo(1);
    assertThat(Breakdowns.found(ofAMember)).containsEntry("AGE 30", 1L);
  }

  @Test
  void aNegatedEventBetweenTwoRunsOfInterleavedWeeksIsSent() {
    add("a", "A", 0);
    add("a", "C", 20 * DAY);
    add("a", "B", 40 * DAY);
    add("b", "B", -44 * DAY);
    add("b", "A", 84 * DAY);
    Findings findings =
        run(
            "\"A\" THEN WITHIN 45 DAYS \"B\" AND NOT \"C\" BEFORE IT",
            new Strategy(false, Unit.NONE, Ask.Kind.STRETCHES));
    assertThat(settledBy(Proof.FINER, findings)).isOne();
    assertThat(findings.count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"A\" THEN WITHIN 30 DAYS \"B\"",
        "\"A\" AND NOT \"*\" BEYOND 30 DAYS AFTER IT",
        "\"A\" THEN BEYOND 60 DAYS \"B\" AND NOT \"C\" BEFORE IT",
        "\"A\" AND NOT \"C\" WITHIN 20 DAYS BEFORE IT AND AT LEAST 3 \"B\" WITHIN 90 DAYS AFTER IT"
      })
  void tenTimesTheEventsOfADensePatientCostAtMostTwiceTheBytes(String query) {
    assertThat(bytesOfDensePatient(query, 200_000))
        .isLessThanOrEqualTo(2 * bytesOfDensePatient(query, 20_000));
  }

  @Test
  void aDensePatientWhoMatchesEarlySendsLittleMoreThanTheLead() {
    Random random = new Random(1);
    for (int i = 0; i < 30_000; i++) {
      add("s" + i % 3, "ABC".substring(i % 3, i % 3 + 1), random.nextLong(3000 * DAY));
    }
    String query = "\"A\" THEN WITHIN 1 HOUR \"B\" THEN WITHIN 1 HOUR \"C\"";
    Findings sampled = run(query, new Strategy(false, 0, Ask.Kind.EXACT));
    Findings whole = run(query, new Strategy(false, 0, Ask.Kind.EXACT, Integer.MAX_VALUE, false));
    assertThat(List.of(sampled.count(), whole.count())).containsOnly(1L);
    assertThat(sampled.total(Findings.Round::instants))
        .isLessThan(whole.total(Findings.Round::instants) / 10);
  }

  @Test
  void aDensePatientWhoMatchesOnlyAtTheEndIsFound() {
    for (int day = 0; day < 3000; day++) {
      add("a", "A", day * DAY);
      add("b", "B", day * DAY + (day == 2999 ? 5 : 500));
    }
    Findings findings =
        run("\"A\" THEN WITHIN 9 SECONDS \"B\"", new Strategy(false, 0, Ask.Kind.EXACT));
    assertThat(settledBy(Proof.FINER, findings)).isOne();
    assertThat(findings.count()).isOne();
  }

  /** Forty sites interleave over two years. Half have A and half B, and all have C. */
  private long bytesOfDensePatient(String query, int count) {
    events.clear();
    Random random = new Random(1);
    for (int i = 0; i < count; i++) {
      int site = random.nextInt(40);
      add(
          "s" + site,
          random.nextBoolean() ? "C" : site % 2 == 0 ? "A" : "B",
          random.nextLong(730 * DAY));
    }
    return new MemoryNetwork(events).run(query).total(Findings.Round::replyBytes);
  }

  @Test
  void allWithinIsLinearInAPatientsEvents() {
    for (int i = 0; i < 600_000; i++) {
      add("s" + i % 3, "ABC".substring(i % 3, i % 3 + 1), i);
    }
    String query =
        "\"A\" THEN BEYOND 100000 SECONDS \"B\" THEN BEYOND 100000 SECONDS \"C\" ALL WITHIN %d SECONDS";
    MemoryNetwork network = new MemoryNetwork(events);
    assertTimeout(
        Duration.ofSeconds(60),
        () -> {
          assertThat(network.run(query.formatted(200_005)).count()).isZero();
          assertThat(network.run(query.formatted(200_006)).count()).isOne();
        });
  }

  /** Each OR doubles the operators, whose results are together more than an evaluator keeps. */
  @Test
  void forgottenResultsAreWorkedOutAgain() {
    IntStream.range(0, 40_000).forEach(i -> add("a", i % 2 == 0 ? "A" : "B", 5L * i));
    String forks =
        "((\"A\" THEN BEYOND 100 SECONDS \"B\") OR (\"B\" THEN BEYOND 200 SECONDS \"A\")) THEN "
            .repeat(6);
    String query =
        "\"A\" THEN (\"B\" THEN %s\"A\" ALL WITHIN %d SECONDS) THEN \"B\" ALL WITHIN 1 DAYS";
    MemoryNetwork network = new MemoryNetwork(events);
    assertThat(network.run(query.formatted(forks, 664)).count()).isZero();
    assertThat(network.run(query.formatted(forks, 665)).count()).isOne();
  }

  @Test
  void allWithinNestsAsDeeplyAsTheLanguageAllows() {
    IntStream.range(0, 2000).forEach(i -> add("s" + i % 3, "A", i));
    String query = "\"A\"";
    for (int depth = 1; depth <= 63; depth++) {
      query = "(%s THEN \"A\" ALL WITHIN %d SECONDS)".formatted(query, depth);
    }
    assertThat(run(query, Strategy.DIRECT).count()).isOne();
    assertThat(run(query.replace("WITHIN 63", "WITHIN 62"), Strategy.DIRECT).count()).isZero();
  }

  @Test
  void cancellationIsNoticedInsideOnePatient() {
    IntStream.range(0, 1000).forEach(i -> add("a", "A", i));
    AtomicInteger checks = new AtomicInteger();
    String query = "\"A\"" + " THEN \"A\"".repeat(60);
    assertThatThrownBy(
            () ->
                Cancellation.run(
                    () -> checks.incrementAndGet() > 30, () -> run(query, Strategy.DIRECT)))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void aLargePlanIsSentAgainToAReplicaThatLacksItAndEveryCodeIsLookedFor() {
    add("a", "A", 0);
    add("b", "code4711", 1);
    MemoryNetwork network = new MemoryNetwork(events);
    network.forgetsPlans = true;
    ParsedQuery query =
        ParsedQuery.parse(
            IntStream.range(0, 15_000)
                .mapToObj("\"code%d\""::formatted)
                .collect(Collectors.joining(" OR ", "\"A\" THEN (", ")")));
    Findings findings =
        network.run(MemoryNetwork.plan(query, false, Planner.Output.NONE), Set.of());
    assertThat(findings.count()).isOne();
    assertThat(query.dataChecks().unmatchedCodes(findings.census(query.dataChecks().probes())))
        .hasSize(14_999)
        .doesNotContain("code4711");
  }
}
