package org.halvern.gateway.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.gateway.flow.SimulatedTime.MS;
import static org.halvern.gateway.flow.SimulatedTime.SECOND;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.halvern.model.ErrorCode;
import org.halvern.model.Overload;
import org.halvern.model.Refusal;
import org.halvern.node.work.Priority;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final int PLACES = 4;
  private static final int QUEUE_LENGTH = 8;
  private static final long LIGHT = 100 * MS;
  private static final long HEAVY = 10 * Priority.HEAVY_COST_NANOS;
  private static final FlowSettings LONG_QUEUE = new FlowSettings(PLACES, 100, 1, 1, 1);

  private final SimulatedTime time = new SimulatedTime();
  private final Loop loop = new Loop(time);
  private Admission admission =
      new Admission(loop, new FlowSettings(PLACES, QUEUE_LENGTH, 1, 1, 1));

  private final class Query {
    final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    Runnable givePlaceUp;

    Query(String token, long cost, long limit) {
      Demand demand =
          new Demand(
              token, cost, time.nanos(), time.nanos() + limit, Map.of(), Map.of(), Set.of(), 0);
      loop.run(() -> admission.enter(demand, 1, outcome, given -> givePlaceUp = given));
    }

    boolean hasStarted() {
      return givePlaceUp != null;
    }

    boolean isRefused() {
      return outcome.isCompletedExceptionally()
          && outcome.exceptionNow() instanceof Refusal refusal
          && refusal.code() == ErrorCode.OVERLOADED;
    }

    void end() {
      outcome.complete(true);
    }
  }

  private Query enter(String token, long cost) {
    return new Query(token, cost, 9 * SECOND);
  }

  private List<Query> enter(int count, String token, long cost) {
    return Stream.generate(() -> enter(token, cost)).limit(count).toList();
  }

  private void endRounds(int count, long waitNanos) {
    for (int i = 0; i < count; i++) {
      loop.run(() -> admission.roundEnded(waitNanos, /* heavy= */ false));
    }
  }

  @Test
  void aFullQueueRefusesAtOnceAndOneTokenCannotFillIt() {
    enter(PLACES, "greedy", LIGHT);
    assertThat(enter(6, "greedy", LIGHT)).noneMatch(Query::hasStarted).noneMatch(Query::isRefused);
    assertThat(enter("greedy", LIGHT).isRefused()).isTrue();
    assertThat(enter(2, "second", LIGHT)).noneMatch(Query::isRefused);
    assertThat(enter("third", LIGHT).isRefused()).isTrue();
  }

  @Test
  void aClientThatLeavesGivesUpItsPlaceInTheQueue() {
    List<Query> running = enter(PLACES, "t", LIGHT);
    List<Query> waiting = enter(6, "t", LIGHT);
    waiting.getFirst().outcome.cancel(false);
    assertThat(enter("t", LIGHT).isRefused()).isFalse();
    running.getFirst().end();
    assertThat(waiting).filteredOn(Query::hasStarted).containsExactly(waiting.get(1));
  }

  @Test
  void theAnswerOfAQueryThatQueuedIsNotKeptUntilItsTimersAreDue() {
    List<Query> running = enter(PLACES, "t", LIGHT);
    WeakReference<?> outcome = new WeakReference<>(answerAfterQueueing(running.getFirst()));
    for (int tries = 0; tries < 5 && !outcome.refersTo(null); tries++) {
      System.gc();
    }
    assertThat(outcome.get()).isNull();
    time.pass(9 * SECOND);
  }

  private CompletableFuture<?> answerAfterQueueing(Query ahead) {
    Query queued = enter("t", LIGHT);
    ahead.end();
    assertThat(queued.hasStarted()).isTrue();
    queued.end();
    return queued.outcome;
  }

  @Test
  @KnownBug("queries that have started")
  void aBacklogThatCostsSlightlyMoreKeepsToTheLimit() {
    admission = new Admission(loop, LONG_QUEUE);
    List<Query> running = enter(PLACES, "first", LIGHT);
    List<Query> cheaper = enter(2 * PLACES, "second", LIGHT);
    List<Query> costlier = enter(2 * PLACES, "third", LIGHT + 1);
    time.pass(SECOND);
    running.forEach(Query::end);

    assertThat(Stream.concat(cheaper.stream(), costlier.stream()).filter(Query::hasStarted))
        .as("queries that have started")
        .hasSizeLessThanOrEqualTo(PLACES + 1);
  }

  @Test
  void aFreePlaceGoesToTheTokenWithFewestRunning() {
    List<Query> running = enter(PLACES, "greedy", LIGHT);
    Query earlier = enter("greedy", LIGHT);
    Query later = enter("other", LIGHT);
    running.getFirst().end();
    assertThat(List.of(earlier, later)).filteredOn(Query::hasStarted).containsExactly(later);
  }

  @Test
  void ofTwoThatAreAlikeTheOneThatIsShortOfTimeGoesFirst() {
    List<Query> running = enter(PLACES, "t", LIGHT);
    Query relaxed = enter("t", LIGHT);
    Query hurried = new Query("t", LIGHT, SECOND);
    running.getFirst().end();
    assertThat(List.of(relaxed, hurried)).filteredOn(Query::hasStarted).containsExactly(hurried);
  }

  @Test
  void heavyQueriesTakeNoPlaceFromLightOnesAndWaitWhileThoseDo() {
    assertThat(enter(PLACES, "t", HEAVY)).allMatch(Query::hasStarted).allSatisfy(Query::end);
    enter(PLACES - 1, "t", HEAVY);
    List<Query> light = enter(PLACES, "t", LIGHT);
    assertThat(light).allMatch(Query::hasStarted);
    Query heavy = enter("t", HEAVY);
    assertThat(heavy.hasStarted()).isFalse();
    light.forEach(Query::end);
    assertThat(heavy.hasStarted()).isTrue();
  }

  @Test
  void moreStartOnlyAfterRoundsThatHardlyWaited() {
    enter(PLACES, "t", LIGHT);
    List<Query> waiting = enter(2, "t", LIGHT);
    time.pass(3 * SECOND);
    assertThat(waiting).noneMatch(Query::hasStarted);
    endRounds(2, 400 * MS);
    assertThat(waiting).noneMatch(Query::hasStarted);
    endRounds(6, MS);
    assertThat(waiting).allMatch(Query::hasStarted);
  }

  @Test
  void longWaitsLowerTheLimitButNeverToNothing() {
    endRounds(100, 8 * SECOND);
    assertThat(enter(2, "t", LIGHT)).filteredOn(Query::hasStarted).hasSize(1);
  }

  @Test
  void aPlaceThatIsGivenUpEarlyIsFree() {
    Query stalled = enter(PLACES, "t", LIGHT).getFirst();
    Query next = enter("t", LIGHT);
    loop.run(stalled.givePlaceUp);
    assertThat(next.hasStarted()).isTrue();
  }

  @Test
  void aQueryThatCouldNotFinishIsRefusedThoughAPlaceComesFree() {
    List<Query> running = enter(PLACES, "t", LIGHT);
    Query hopeless = enter("t", LIGHT);
    time.pass(8 * SECOND);
    running.forEach(Query::end);
    assertThat(hopeless.hasStarted()).isFalse();
    assertThat(hopeless.isRefused()).isTrue();
  }

  @Test
  void aBacklogThatDoesNotGrowIsNoOverload() {
    List<Query> running = enter(PLACES, "t", LIGHT);
    enter(PLACES + 1, "t", LIGHT);
    running.forEach(Query::end);
    time.pass(5 * SECOND);
    Query newcomer = enter("t", LIGHT);
    time.pass(5 * SECOND);
    assertThat(newcomer.isRefused()).isFalse();
  }

  @Test
  void aBurstJustAfterAnOverloadIsWaitedOut() {
    List<Query> overload = enter(PLACES + 2, "t", LIGHT);
    time.pass(5 * SECOND);
    overload.forEach(Query::end);
    Query last = enter(PLACES + 1, "t", LIGHT).getLast();
    time.pass(3 * SECOND);
    assertThat(last.isRefused()).isFalse();
  }

  @Test
  void aCostlyQueryGivesWayForAtMostEightSeconds() {
    long costly = new Priority(0, 1000 * SECOND).rank();
    assertThat(costly).isLessThanOrEqualTo(new Priority(8 * SECOND, 0).rank());
  }

  @Test
  void onceTheQueueHasStayedLongAndGrownNewcomersAreRefusedSoon() {
    enter(PLACES + 2, "t", LIGHT);
    time.pass(5 * SECOND);
    Query newcomer = enter("t", LIGHT);
    time.pass(SECOND - MS);
    assertThat(newcomer.isRefused()).isTrue();
  }

  /** Parts cost twice their guess, and a backlog is worked off at one heavy query in 2.5 s. */
  private void learnCapacity() {
    for (long passed = 0; passed < 20 * SECOND; passed += FlowSettings.TICK) {
      long guess = HEAVY / (2500 * MS / FlowSettings.TICK);
      admission.capacity.partBegan(guess);
      admission.capacity.sitesSpent(2 * guess);
      admission.capacity.tickEnded(/* busy= */ true);
      admission.capacity.tickEnded(/* busy= */ false);
    }
  }

  @Test
  void aHeavyQueryThatWouldEndTooLateIsRefusedWithinASecond() {
    learnCapacity();
    enter(PLACES, "t", HEAVY);
    List<Query> queued = enter(3, "t", HEAVY);
    Query patient = new Query("t", HEAVY, 60 * SECOND);
    time.pass(SECOND - MS);

    // The last would end after 7.5 s, which is too near its limit.
    assertThat(queued).filteredOn(Query::isRefused).containsExactly(queued.getLast());
    assertThat(((Refusal) queued.getLast().outcome.exceptionNow()).body())
        .containsEntry("retryAfterMs", 5000L);
    assertThat(patient.isRefused()).isFalse();
    assertThat(enter("t", HEAVY).isRefused()).as("a latecomer, at once").isTrue();
    assertThat(enter("t", LIGHT).hasStarted()).isTrue();
  }

  /** They are the costliest that are light, and take a quarter of a second each at that pace. */
  private List<Query> burstOfLightOnes(int count) {
    return enter(count, "t", Priority.HEAVY_COST_NANOS - 1);
  }

  @Test
  void aHeavyQueryThatCameFirstInABurstGivesItsPlaceBackUnlessItIsWellUnderWay() {
    admission = new Admission(loop, LONG_QUEUE);
    learnCapacity();
    Query older = enter("t", HEAVY);
    time.pass(SECOND);
    Query first = enter("t", HEAVY);
    assertThat(first.hasStarted()).isTrue();
    List<Query> light = burstOfLightOnes(30);
    Query last = enter("t", HEAVY);
    time.pass(SECOND - MS);

    assertThat(light).noneMatch(Query::isRefused);
    assertThat(older.isRefused()).isFalse();
    assertThat(List.of(first, last))
        .allMatch(Query::isRefused)
        .map(query -> ((Overload) query.outcome.exceptionNow()).hadStarted())
        .containsExactly(true, false);
  }

  @Test
  void aQueryThatMayBeAnEverydayOneIsNotRefusedOnAnEstimateThatIsNear() {
    admission = new Admission(loop, LONG_QUEUE);
    learnCapacity();
    List<Query> light = burstOfLightOnes(30);
    Query doubtful = enter("t", 2 * Priority.HEAVY_COST_NANOS);
    Query wide = enter("t", 4 * Priority.HEAVY_COST_NANOS);
    time.pass(SECOND);
    light.forEach(Query::end);

    assertThat(doubtful.hasStarted()).isTrue();
    assertThat(wide.isRefused()).isTrue();
  }

  @Test
  void theWaitsOfHeavyQueriesTakeNoPlacesFromLightOnes() {
    for (int i = 0; i < 100; i++) {
      loop.run(() -> admission.roundEnded(8 * SECOND, /* heavy= */ true));
    }

    assertThat(enter(2, "t", HEAVY)).filteredOn(Query::hasStarted).hasSize(1);
    assertThat(enter(PLACES, "t", LIGHT)).allMatch(Query::hasStarted);
  }

  @Test
  void theSameQueriesAreHeavyInAnyLargeNetwork() {
    for (int patients : List.of(40_000_000, 450_000_000)) {
      for (long ofAPatient : List.of(158, 353)) {
        long cost = ofAPatient * patients;
        var demand = new Demand("t", cost, 0, SECOND, Map.of("a", patients), Map.of(), Set.of(), 0);
        assertThat(new Priority(0, demand.scaledCost()).isHeavy()).isEqualTo(ofAPatient == 353);
      }
    }
  }
}
