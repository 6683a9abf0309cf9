package org.halvern.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.halvern.gateway.admission.Admission.Ticket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AdmissionTest {
  private final MemoryBudget memory = new MemoryBudget(10 << 20);
  private final Admission lane = new Admission("heavy", 4, 4, memory);

  private Ticket enter(String token, long patienceMillis) {
    return lane.enter(token, System.nanoTime() + patienceMillis * 1_000_000, () -> false);
  }

  private CompletableFuture<Ticket> queue(String token) throws InterruptedException {
    int before = lane.waiting();
    var ticket =
        CompletableFuture.supplyAsync(() -> enter(token, 5000), Thread::startVirtualThread);
    while (lane.waiting() == before) {
      Thread.sleep(1);
    }
    return ticket;
  }

  private List<Ticket> fillWith(String token) {
    return new ArrayList<>(List.of(enter(token, 0), enter(token, 0), enter(token, 0)));
  }

  @Test
  void oneTokenCannotTakeEveryPlace() {
    fillWith("greedy");
    assertThatThrownBy(() -> enter("greedy", 20)).hasMessageStartingWith("overloaded");
    enter("other", 0);
    assertThat(lane.running()).isEqualTo(4);
    assertThat(lane.waiting()).isZero();
  }

  @Test
  void aFreePlaceGoesToTheTokenWithFewestRunning() throws InterruptedException {
    List<Ticket> held = fillWith("greedy");
    enter("second", 0);
    CompletableFuture<Ticket> earlier = queue("greedy");
    CompletableFuture<Ticket> later = queue("third");
    held.removeLast().close();
    Ticket third = later.join();
    assertThat(earlier).isNotDone();
    third.close();
    earlier.join();
  }

  @Test
  void aFullQueueRefusesAtOnce() throws InterruptedException {
    fillWith("greedy");
    for (int i = 0; i < 3; i++) {
      var _ = queue("greedy");
    }
    assertThatThrownBy(() -> enter("greedy", 60_000)).hasMessageStartingWith("overloaded");
  }

  @Test
  void aClientThatLeavesGivesUpItsPlaceInTheQueue() {
    fillWith("greedy");
    assertThatThrownBy(() -> lane.enter("greedy", System.nanoTime() + 60_000_000_000L, () -> true))
        .isInstanceOf(CancellationException.class);
    assertThat(lane.waiting()).isZero();
  }

  @Test
  void tightMemoryDelaysQueriesAndSpentMemoryRefusesThem() throws InterruptedException {
    enter("a", 0);
    MemoryBudget.Account big = memory.open();
    big.charge(6 << 20);
    CompletableFuture<Ticket> delayed = queue("b");
    assertThatThrownBy(() -> memory.open().charge(5 << 20)).hasMessageContaining("short of memory");
    assertThatThrownBy(() -> big.charge(5 << 20)).hasMessageContaining("more than the 10 MiB");
    big.close();
    delayed.join();
    assertThat(memory.usedBytes()).isZero();
  }

  @Test
  void oneTokensSlowRequestsLeaveMemoryForOthers() {
    MemoryBudget budget = new MemoryBudget(1000);
    MemoryBudget.Account first = budget.openFor("greedy");
    first.charge(200);
    MemoryBudget.Account second = budget.openFor("greedy");
    assertThatThrownBy(() -> second.charge(100)).hasMessageContaining("whole share");
    budget.openFor("other").charge(400);
    first.close();
    second.charge(600);
  }
}
