package org.halvern.site.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.halvern.model.query.Selector;
import org.halvern.node.work.MemoryBudget;
import org.halvern.site.state.StoreCache;
import org.halvern.storage.read.CodeFilter;
import org.halvern.storage.read.ReadCache;
import org.junit.jupiter.api.Test;

class PlansInUseTest {
  private static final long PLAN_BYTES = 40 << 20;
  private static final Selector CODE = new Selector.Code("C");

  /** Large work has room for two plans and a quarter. */
  private final MemoryBudget budget = new MemoryBudget(3 * PLAN_BYTES, "full", Optional.empty());

  private final ReadCache cache = new ReadCache(1 << 20);
  private final List<String> forgotten = new ArrayList<>();
  private final PlansInUse plans = new PlansInUse(budget, forgotten::addAll, new Reads());

  private final class Reads implements StoreCache {
    @Override
    public void limitCacheTo(long bytes) {
      cache.limitTo(bytes);
    }

    @Override
    public void clearCache() {
      cache.clear();
    }
  }

  /** Returns the plans that had been forgotten when the call's work began. */
  private List<String> call(String digest) {
    return plans.holding(digest, PLAN_BYTES, () -> List.copyOf(forgotten));
  }

  @Test
  void plansStayForTheirNextRoundsUntilAnotherNeedsTheirRoom() {
    for (String digest : List.of("a", "b", "a", "b")) {
      assertThat(call(digest)).isEmpty();
    }
    assertThat(call("c")).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void aPlanAndItsFiltersGiveWayToAWrite() {
    CodeFilter filter = plans.holding("a", PLAN_BYTES, () -> cache.flatten(CODE));

    budget.open().charge(2 * PLAN_BYTES);
    plans.makeRoom();

    assertThat(forgotten).containsExactly("a");
    assertThat(cache.flatten(CODE)).isNotSameAs(filter);
  }

  @Test
  void aPlanThatIsInUseIsNotForgotten() {
    call("a");
    call("b");

    assertThat(plans.holding("a", PLAN_BYTES, () -> call("c"))).containsExactly("b");
  }
}
