package org.halvern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.halvern.gateway.admission.Admission.Limits;
import org.halvern.node.Deadline;
import org.halvern.node.work.MemoryBudget;
import org.halvern.node.work.Priority;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AdmissionTest {
  private static final Cost USUAL = new Cost(0, 1);
  private static final Cost HEAVY = new Cost(Priority.HEAVY_COST_NANOS, 15);

  private final MemoryBudget memory =
      new MemoryBudget(10 << 20, "short of memory", Optional.of("more than the 10 MiB"));
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private volatile boolean coresFree;
  private final Congestion congestion = new Congestion(_ -> coresFree);
  private final Admission admission =
      new Admission(
          new Limits(1, 4, 4), new Limits(4, 4, 4), Duration.ofHours(1), memory, congestion);

  @BeforeEach
  void report() {
    admission.reportTo(metrics);
  }

  private int count(String state, String lane) {
    return (int) metrics.get("halvern.gateway.queries." + state).tag("lane", lane).gauge().value();
  }

  private Ticket enter(String token, boolean heavy, long millis) throws InterruptedException {
    return enter(token, heavy ? HEAVY : USUAL, millis);
  }

  private Ticket enter(String token, Cost cost, long millis) throws InterruptedException {
    return admission.enter(token, cost, Deadline.after(Duration.ofMillis(millis)), () -> false);
  }

  private Ticket heavy(String token) throws InterruptedException {
    return enter(token, true, 60_000);
  }

  private Ticket light(String token) throws InterruptedException {
    return enter(token, false, 60_000);
  }

  /** Returns once the step has joined that lane's queue. */
  private <T> Future<T> queued(String lane, Callable<T> step) throws InterruptedException {
    int before = count("waiting", lane);
    FutureTask<T> task = new FutureTask<>(step);
    Thread.startVirtualThread(task);
    while (count("waiting", lane) == before) {
      Thread.sleep(1);
    }
    return task;
  }

  private List<Ticket> fillWith(String token) throws InterruptedException {
    return new ArrayList<>(List.of(heavy(token), heavy(token), heavy(token)));
  }

  @Test
  void oneTokenCannotTakeEveryPlace() throws InterruptedException {
    fillWith("greedy");
    assertThatThrownBy(() -> enter("greedy", true, 20)).hasMessageStartingWith("overloaded");
    heavy("other");
    assertThat(count("running", "heavy")).isEqualTo(4);
    assertThat(count("waiting", "heavy")).isZero();
  }

  @Test
  void aFreePlaceGoesToTheTokenWithFewestRunning() throws Exception {
    List<Ticket> held = fillWith("greedy");
    heavy("second");
    Future<Ticket> earlier = queued("heavy", () -> heavy("greedy"));
    Future<Ticket> later = queued("heavy", () -> heavy("third"));
    held.removeLast().close();
    Ticket third = later.get();
    assertThat(earlier).isNotDone();
    third.close();
    earlier.get();
  }

  @Test
  void aFullQueueRefusesAtOnce() throws InterruptedException {
    fillWith("greedy");
    for (int i = 0; i < 3; i++) {
      var _ = queued("heavy", () -> heavy("greedy"));
    }
    assertThatThrownBy(() -> heavy("greedy")).hasMessageStartingWith("overloaded");
  }

  @Test
  void aClientThatLeavesGivesUpItsPlaceInTheQueue() throws InterruptedException {
    fillWith("greedy");
    Deadline far = Deadline.after(Duration.ofMinutes(1));
    assertThatThrownBy(() -> admission.enter("greedy", HEAVY, far, () -> true))
        .isInstanceOf(CancellationException.class);
    assertThat(count("waiting", "heavy")).isZero();
  }

  @Test
  void beyondTheSurePlacesQueriesStartOnlyWhileCoresAreFree() throws Exception {
    light("a");
    assertThatThrownBy(() -> enter("b", false, 400)).hasMessageStartingWith("overloaded");
    Future<Ticket> second = queued("light", () -> light("b"));
    coresFree = true;
    second.get();
    assertThat(count("running", "light")).isEqualTo(2);
  }

  /** In a burst the sites were the limit, and the gateways' idle cores let too many start. */
  @Test
  void idleCoresHereStartNoMoreWhileTheSitesReportQueues() throws Exception {
    coresFree = true;
    light("a");
    IntStream.range(0, 12).forEach(_ -> congestion.noteRound(SECONDS.toNanos(60)));
    assertThatThrownBy(() -> enter("b", false, 300)).hasMessageStartingWith("overloaded");
    Future<Ticket> second = queued("light", () -> light("b"));
    IntStream.range(0, 40).forEach(_ -> congestion.noteRound(0));
    second.get();
  }

  @Test
  void aFurtherPlaceWaitsForTheLastQuerysLoadToShow() throws Exception {
    coresFree = true;
    long start = System.nanoTime();
    enter("a", new Cost(SECONDS.toNanos(2), 1), 60_000);
    light("b");
    assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(250));
  }

  @Test
  void aQueryThatOnlyWaitsForABetterAnswerIsNoLoad() throws Exception {
    Ticket first = light("a");
    Future<Ticket> second = queued("light", () -> light("b"));
    first.finished();
    second.get();
  }

  @Test
  void aDearQueryRunsOnAloneButGivesWayToCheaperOnes() throws Exception {
    Ticket dear = light("a");
    dear.revise(new Cost(0, 3));
    Future<Ticket> cheap = queued("light", () -> light("a"));
    FutureTask<Boolean> resumed =
        new FutureTask<>(
            () -> {
              dear.revise(new Cost(0, 16));
              return true;
            });
    Thread.startVirtualThread(resumed);
    Ticket overtaker = cheap.get();
    assertThat(count("waiting", "light")).isOne();
    overtaker.close();
    resumed.get();
  }

  @Test
  void aDearQueryTakesOnePlaceFromUsualOnesAndManyFromItsLike() throws Exception {
    Admission roomy =
        new Admission(
            new Limits(3, 8, 8), new Limits(1, 1, 1), Duration.ofHours(1), memory, congestion);
    Cost dear = new Cost(0, 5);
    Deadline far = Deadline.after(Duration.ofMinutes(1));
    roomy.enter("a", dear, far, () -> false);
    Deadline soon = Deadline.after(Duration.ofMillis(200));
    assertThatThrownBy(() -> roomy.enter("b", dear, soon, () -> false))
        .hasMessageStartingWith("overloaded");
    roomy.enter("b", USUAL, far, () -> false);
  }

  @Test
  void aQueryThatCouldNotFinishIsRefusedThoughAPlaceComesFree() throws Exception {
    Ticket first = light("a");
    Future<Ticket> hopeless = queued("light", () -> enter("a", new Cost(0, 100), 1200));
    Thread.sleep(650);
    first.close();
    assertThatThrownBy(hopeless::get).hasMessageContaining("overloaded");
  }

  @Test
  void onlyABacklogDelaysHedges() throws Exception {
    light("a");
    for (int i = 0; i < 3; i++) {
      assertThat(congestion.hedgeDelayNanos()).isZero();
      var _ = queued("light", () -> light("a"));
    }
    assertThat(congestion.hedgeDelayNanos()).isPositive();
  }

  /**
   * Gateways that had cleared their part of a burst started heavy queries on those that had not.
   */
  @Test
  void aHeavyQueryOfASurgeIsNotSureOfAPlace() throws Exception {
    Ticket first = light("a");
    List<Future<Boolean>> surge = new ArrayList<>();
    for (String token : List.of("a", "b", "c", "d")) {
      surge.add(
          queued(
              "light",
              () -> {
                light(token).close();
                return true;
              }));
    }
    Future<Ticket> costly = queued("heavy", () -> heavy("e"));
    first.close();
    for (Future<Boolean> answered : surge) {
      answered.get();
    }
    assertThat(count("running", "heavy")).isZero();
    coresFree = true;
    costly.get();
  }

  /** Fault seed 3049: a lagging site had already taken much of its time. */
  @Test
  void aQueryWhoseFirstRoundWasHeldUpDoesNotGiveWay() throws Exception {
    Ticket late = enter("a", USUAL, 600);
    Future<Ticket> cheap = queued("light", () -> light("a"));
    Thread.sleep(110);
    late.revise(new Cost(0, 16));
    assertThat(cheap).isNotDone();
  }

  @Test
  void withinALaneTheCheaperQueryGoesFirst() throws Exception {
    Ticket first = light("a");
    Deadline far = Deadline.after(Duration.ofMinutes(1));
    Future<Ticket> dearer =
        queued("light", () -> admission.enter("a", new Cost(0, 16), far, () -> false));
    Future<Ticket> cheaper = queued("light", () -> light("a"));
    first.close();
    Ticket second = cheaper.get();
    assertThat(dearer).isNotDone();
    second.close();
    dearer.get();
  }

  @Test
  void aStreamOfCheapQueriesCannotStarveADearerOne() throws Exception {
    Ticket first = light("a");
    Future<Ticket> dearer = queued("light", () -> enter("a", new Cost(0, 1.1), 60_000));
    Thread.sleep(200);
    Future<Ticket> later = queued("light", () -> light("a"));
    first.close();
    dearer.get();
    assertThat(later).isNotDone();
  }

  /** Fault seed 3021: restarted sites held the places, and a few queries were refused. */
  @Test
  void shortOfASurgeNobodyIsHeldBackForLongWhateverTheEstimates() throws Exception {
    Admission calm =
        new Admission(
            new Limits(1, 64, 64), new Limits(1, 1, 1), Duration.ofMillis(20), memory, congestion);
    Cost hopeless = new Cost(0, 10_000);
    for (int i = 0; i < 4; i++) {
      calm.enter("a", hopeless, Deadline.after(Duration.ofSeconds(10)), () -> false);
    }
    assertThatThrownBy(
            () -> calm.enter("a", USUAL, Deadline.after(Duration.ofMillis(300)), () -> false))
        .hasMessageStartingWith("overloaded");
  }

  @Test
  void heavyQueriesWaitWhileLightOnesDo() throws Exception {
    Ticket first = light("a");
    Future<Ticket> second = queued("light", () -> light("a"));
    Future<Ticket> costly = queued("heavy", () -> heavy("b"));
    assertThat(count("running", "heavy")).isZero();
    first.close();
    second.get();
    costly.get();
  }

  @Test
  void aQueryThatProvesHeavyFreesItsPlaceAndWaitsItsTurn() throws Exception {
    List<Ticket> held = fillWith("a");
    Ticket disguised = light("a");
    Future<Ticket> next = queued("light", () -> light("b"));
    Future<Boolean> moved =
        queued(
            "heavy",
            () -> {
              disguised.revise(HEAVY);
              return true;
            });
    next.get();
    assertThat(moved).isNotDone();
    held.getLast().revise(USUAL);
    moved.get();
    assertThat(count("running", "heavy")).isEqualTo(3);
    assertThat(count("running", "light")).isEqualTo(2);
  }

  @Test
  void tightMemoryDelaysHeavyQueriesAndSpentMemoryRefusesThem() throws Exception {
    heavy("a");
    MemoryBudget.Account big = memory.open();
    big.charge(6 << 20);
    Future<Ticket> delayed = queued("heavy", () -> heavy("b"));
    assertThatThrownBy(() -> memory.open().charge(5 << 20)).hasMessageContaining("short of memory");
    assertThatThrownBy(() -> big.charge(5 << 20)).hasMessageContaining("more than the 10 MiB");
    big.close();
    delayed.get();
    assertThat(memory.usedBytes()).isZero();
  }
}
