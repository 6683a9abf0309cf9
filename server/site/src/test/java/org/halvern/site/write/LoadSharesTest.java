package org.halvern.site.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.halvern.model.Refusal;
import org.halvern.node.work.MemoryBudget;
import org.junit.jupiter.api.Test;

class LoadSharesTest {
  private static final long ROOM = 48_000;
  private static final long STEP = 500;

  private final AtomicLong tail = new AtomicLong();
  private final MemoryBudget budget =
      new MemoryBudget(ROOM / 3 * 4, "heap is full", Optional.empty()).lessForNow(tail::get);
  private final LoadShares shares = new LoadShares(budget, ROOM, 1, Duration.ofDays(1));

  @Test
  void loadsLeaveAQuarterToWrites() {
    growAsFarAsTheyMay(eightLoads());

    write(ROOM / 4);
  }

  @Test
  void aWriteThatNeedsMoreGoesBeforeTheNextLoad() {
    List<LoadShares.Share> loads = eightLoads();
    growAsFarAsTheyMay(loads);
    assertThatThrownBy(() -> write(ROOM / 4 * 3)).hasMessage("heap is full");

    loads.getFirst().close();
    growAsFarAsTheyMay(loads.subList(1, loads.size()));

    write(ROOM / 4 * 3);
  }

  @Test
  void theNextLoadGoesOnAtOnceIfNobodyWasRefused() {
    List<LoadShares.Share> loads = eightLoads();
    growAsFarAsTheyMay(loads);

    loads.getFirst().close();
    growAsFarAsTheyMay(loads.subList(1, loads.size()));

    assertThat(budget.usedBytes()).isGreaterThan(ROOM / 2);
  }

  @Test
  void aLoadIsChargedInFullWhileATailAwaitsItsFlush() {
    tail.set(2 * ROOM);
    shares.new Share().takeTurn();

    assertThat(budget.usedBytes()).isEqualTo(ROOM / 2);
  }

  private List<LoadShares.Share> eightLoads() {
    return Stream.generate(() -> shares.new Share()).limit(8).toList();
  }

  /** Side by side, so that the first is the largest. */
  private static void growAsFarAsTheyMay(List<LoadShares.Share> loads) {
    for (long bytes = STEP; bytes <= ROOM; bytes += STEP) {
      for (LoadShares.Share load : loads) {
        try {
          load.growTowards(bytes);
        } catch (Refusal _) {
          // It would be waiting, with all that it holds.
        }
      }
    }
  }

  private void write(long bytes) {
    try (MemoryBudget.Account write = budget.open()) {
      write.charge(bytes);
    }
  }
}
