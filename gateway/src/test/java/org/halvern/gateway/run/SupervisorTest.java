package org.halvern.gateway.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.halvern.gateway.sites.SiteWatch;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SupervisorTest {
  private static final Set<String> SITES = Set.of("a", "b", "c");

  private final Map<String, CompletableFuture<Boolean>> replies =
      new ConcurrentHashMap<>(Map.of("a", replied(), "b", replied(), "c", replied()));
  private final Set<String> down = ConcurrentHashMap.newKeySet();
  private final Set<String> quiet = ConcurrentHashMap.newKeySet();
  private final List<FakeRun> runs = new CopyOnWriteArrayList<>();
  private Set<String> retired = Set.of();
  private boolean backOnRecheck;
  private boolean clientLeft;
  private Runnable onRecheck = () -> {};
  private long queuedMillis;
  private Consumer<FakeRun> onStart = _ -> {};
  private long tookMillis;

  private final SiteWatch watch =
      new SiteWatch() {
        @Override
        public Set<String> downAmong(Collection<String> sites) {
          return Sets.intersection(down, Set.copyOf(sites)).immutableCopy();
        }

        @Override
        public Set<String> quietAmong(Collection<String> sites) {
          return Sets.intersection(quiet, Set.copyOf(sites)).immutableCopy();
        }

        @Override
        public void recheck(Collection<String> sites) {
          onRecheck.run();
          if (backOnRecheck) {
            down.removeAll(sites);
          }
        }

        @Override
        public void recheckDown() {
          recheck(Set.copyOf(down));
        }

        @Override
        public boolean unreachableSince(Collection<String> sites, long sinceNanos) {
          return sites.isEmpty();
        }
      };

  private final class FakeRun implements Run<Integer> {
    private final Set<String> missing;
    private final Set<String> asked;
    private final Map<String, CompletableFuture<Boolean>> awaited = Map.copyOf(replies);
    private final long start = System.nanoTime();
    private final CompletableFuture<Integer> result;

    FakeRun(Set<String> missing) {
      this.missing = missing;
      this.asked = Sets.difference(SITES, missing);
      this.result =
          CompletableFuture.allOf(
                  asked.stream().map(awaited::get).toArray(CompletableFuture[]::new))
              .thenApply(_ -> asked.size());
      runs.add(this);
      onStart.accept(this);
    }

    @Override
    public Set<String> missingSites() {
      return missing;
    }

    @Override
    public CompletableFuture<Integer> result() {
      return result;
    }

    @Override
    public Map<String, Long> waits() {
      Map<String, Long> waits = new HashMap<>();
      asked.stream()
          .filter(site -> !awaited.get(site).isDone())
          .forEach(site -> waits.put(site, System.nanoTime() - start));
      return waits;
    }

    @Override
    public void cancel() {
      result.cancel(false);
    }
  }

  private static CompletableFuture<Boolean> replied() {
    return CompletableFuture.completedFuture(true);
  }

  private Set<String> missingAfter(long timeoutMillis) throws InterruptedException {
    long start = System.nanoTime();
    long deadline = start + MILLISECONDS.toNanos(timeoutMillis);
    var outcome =
        Supervisor.answer(
            watch,
            SITES,
            retired,
            start - MILLISECONDS.toNanos(queuedMillis),
            deadline,
            FakeRun::new,
            () -> clientLeft);
    tookMillis = (System.nanoTime() - start) / 1_000_000;
    assertThat(outcome.result()).isEqualTo(SITES.size() - outcome.missingSites().size());
    return outcome.missingSites();
  }

  @AfterEach
  void noRunIsLeftGoing() {
    assertThat(runs).allMatch(run -> run.result.isDone());
  }

  @Test
  void healthySitesNeedOneRun() throws InterruptedException {
    assertThat(missingAfter(9000)).isEmpty();
    assertThat(runs).hasSize(1);
  }

  @Test
  void aSiteKnownToBeDownIsNotAwaited() throws InterruptedException {
    replies.put("b", new CompletableFuture<>());
    down.add("b");
    assertThat(missingAfter(9000)).containsExactly("b");
    assertThat(tookMillis).isLessThan(2000);
  }

  @Test
  void timeInTheQueueCountsTowardsADownSitesChanceToComeBack() throws InterruptedException {
    down.add("b");
    queuedMillis = 1000;
    // Had the query waited and asked again, the site would have been found.
    CompletableFuture<Boolean> askedAgain = new CompletableFuture<>();
    onRecheck = () -> backOnRecheck = !askedAgain.complete(true);
    assertThat(missingAfter(9000)).containsExactly("b");
  }

  @Test
  void aSiteThatGoesDownInMidQueryIsNotAwaited() throws InterruptedException {
    replies.put("b", new CompletableFuture<>());
    CompletableFuture.delayedExecutor(200, MILLISECONDS).execute(() -> down.add("b"));
    assertThat(missingAfter(9000)).containsExactly("b");
    assertThat(tookMillis).isLessThan(2200);
  }

  @Test
  void aSiteThatHasJustComeBackIsUsed() throws InterruptedException {
    down.add("b");
    backOnRecheck = true;
    assertThat(missingAfter(9000)).isEmpty();
  }

  @Test
  void sitesThatComeBackOneByOneButNeverReplyCostNoAnswer() throws InterruptedException {
    replies.put("b", new CompletableFuture<>());
    replies.put("c", new CompletableFuture<>());
    down.addAll(Set.of("b", "c"));
    CompletableFuture.delayedExecutor(300, MILLISECONDS).execute(() -> down.remove("b"));
    CompletableFuture.delayedExecutor(330, MILLISECONDS).execute(() -> down.remove("c"));
    assertThat(missingAfter(400)).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void aSlowSiteIsAwaitedEvenWithAFallbackInHand() throws InterruptedException {
    replies.put("c", new CompletableFuture<Boolean>().completeOnTimeout(true, 1300, MILLISECONDS));
    assertThat(missingAfter(2000)).isEmpty();
    assertThat(runs).extracting(FakeRun::missingSites).containsExactly(Set.of(), Set.of("c"));
  }

  @Test
  void aSiteThatAnswersNoPingsHasAFallbackAtOnceAndIsStillAwaited() throws InterruptedException {
    CompletableFuture<Boolean> late = new CompletableFuture<>();
    replies.put("c", late);
    quiet.add("c");
    onStart =
        run -> {
          if (!run.missing.isEmpty()) {
            late.completeOnTimeout(true, 200, MILLISECONDS);
          }
        };
    // By its own wait alone, the run would count as stalled only after minutes.
    assertThat(missingAfter(600_000)).isEmpty();
    assertThat(runs).extracting(FakeRun::missingSites).containsExactly(Set.of(), Set.of("c"));
  }

  @Test
  void aSiteThatNeverRepliesIsMissingAtTheDeadline() throws InterruptedException {
    replies.put("c", new CompletableFuture<>());
    retired = Set.of("a");
    assertThat(missingAfter(1000)).containsExactlyInAnyOrder("a", "c");
    assertThat(tookMillis).isBetween(999L, 1500L);
  }

  @Test
  void aRunIsKeptThroughASiteThatOnlySeemedDown() throws InterruptedException {
    CompletableFuture<Boolean> late = new CompletableFuture<>();
    replies.put("b", late);
    onStart =
        run -> {
          if (run.missing.isEmpty()) {
            down.add("b");
          } else {
            down.remove("b");
            late.complete(true);
          }
        };
    assertThat(missingAfter(9000)).isEmpty();
    assertThat(runs).extracting(FakeRun::missingSites).containsExactly(Set.of(), Set.of("b"));
  }

  @Test
  void aFallbackThatABusySiteHoldsUpIsKeptBesideTheNextOne() throws InterruptedException {
    CompletableFuture<Boolean> busy = new CompletableFuture<>();
    replies.put("c", new CompletableFuture<>());
    onStart =
        run -> {
          if (run.missing.isEmpty()) {
            replies.put("b", busy);
          } else if (run.missing.contains("b")) {
            CompletableFuture.delayedExecutor(50, MILLISECONDS).execute(() -> busy.complete(true));
          } else {
            replies.put("a", new CompletableFuture<>()); // No later run will finish.
          }
        };
    assertThat(missingAfter(5000)).containsExactly("c");
  }

  @Test
  void flappingSitesKeepFewRunsGoing() {
    SITES.forEach(site -> replies.put(site, new CompletableFuture<>()));
    var flaps = Sets.powerSet(SITES).stream().filter(set -> !set.isEmpty()).iterator();
    List<Long> going = new ArrayList<>();
    onStart =
        _ -> {
          going.add(runs.stream().filter(run -> !run.result.isDone()).count());
          down.clear();
          down.addAll(flaps.next());
          clientLeft = !flaps.hasNext();
        };
    assertThatThrownBy(() -> missingAfter(60_000)).isInstanceOf(CancellationException.class);
    assertThat(going).hasSize(7).allMatch(count -> count <= Runs.MOST_GOING + 1);
  }

  @Test
  void aRefusalEndsTheQuery() {
    Refusal expired = new Refusal(Refusal.Kind.EXPIRED, "expired");
    replies.put("c", CompletableFuture.failedFuture(expired));
    assertThatThrownBy(() -> missingAfter(9000)).isSameAs(expired);
  }

  @Test
  void aSnapshotThatExpiresWhileASiteStallsIsRefusedAsExpired() {
    Refusal expired = new Refusal(Refusal.Kind.EXPIRED, "expired");
    replies.put("c", new CompletableFuture<>());
    CompletableFuture.delayedExecutor(100, MILLISECONDS)
        .execute(() -> replies.put("a", CompletableFuture.failedFuture(expired)));
    assertThatThrownBy(() -> missingAfter(2000)).isSameAs(expired);
  }

  @Test
  void aClientThatLeavesStopsTheRun() {
    replies.put("c", new CompletableFuture<>());
    clientLeft = true;
    assertThatThrownBy(() -> missingAfter(60_000)).isInstanceOf(CancellationException.class);
  }
}
