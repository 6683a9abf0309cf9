package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.LIMIT_STEP;
import static org.halvern.gateway.flow.FlowSettings.LONGEST_WAIT_SHARE;
import static org.halvern.gateway.flow.FlowSettings.OVERLOAD;
import static org.halvern.gateway.flow.FlowSettings.OVERLOAD_WAIT_SHARE;
import static org.halvern.gateway.flow.FlowSettings.TARGET_WAIT;
import static org.halvern.gateway.flow.FlowSettings.TOKEN_SHARE;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.work.Priority;

/**
 * The one queue. Queries start in the order of their {@link Priority}, while the parts that are
 * running stay under a limit. The limit falls while the {@link Load} is high and rises while it is
 * known to be low, as a delay-based congestion window does.
 *
 * <p>A burst is worth waiting out, and an overload is not. As in CoDel, a queue that stays long
 * tells them apart: from then on, a query that cannot start soon is refused.
 */
final class Admission {
  interface Place {
    /** A query that only waits for a stalled site takes no cores, so others may run meanwhile. */
    void lend(boolean lent);
  }

  private final class Entry implements Place {
    final Demand demand;
    final double places;
    final CompletableFuture<?> outcome;
    final Consumer<Place> start;
    final boolean metOverload = loop.now() - overloadEnd < 0;
    final long expiry;
    final long rank;
    boolean lent;

    Entry(Demand demand, double places, CompletableFuture<?> outcome, Consumer<Place> start) {
      this.demand = demand;
      this.places = places;
      this.outcome = outcome;
      this.start = start;
      long arrival = demand.arrivalNanos();
      expiry = arrival + demand.nanosOf(metOverload ? OVERLOAD_WAIT_SHARE : LONGEST_WAIT_SHARE);
      // A query gives way to cheaper ones for a part of its time. Of two that are alike, the one
      // that is short of time goes first.
      long left = Math.min(demand.nanosOf(1), 2 * OVERLOAD);
      double costShare = demand.costNanos() / (1.0 + left + demand.costNanos());
      rank = arrival + (long) (left * (1 + costShare)) - origin;
    }

    @Override
    public void lend(boolean lent) {
      boolean freed = lent && !this.lent;
      this.lent = lent;
      if (freed) {
        admit();
      }
    }
  }

  private final Loop loop;
  private final FlowSettings settings;
  private final Load load;
  private final long origin;
  private final List<Entry> waiting = new ArrayList<>();
  private final List<Entry> running = new ArrayList<>();
  private final Multiset<String> runningByToken = HashMultiset.create();
  private double limit;
  private long overloadEnd;
  private boolean adjusting;

  Admission(Loop loop, FlowSettings settings, Load load) {
    this.loop = loop;
    this.settings = settings;
    this.load = load;
    origin = loop.now();
    overloadEnd = origin;
    limit = settings.surePlaces();
  }

  /** Starts the query in its turn, or fails its outcome. It keeps its place until that is done. */
  void enter(Demand demand, double places, CompletableFuture<?> outcome, Consumer<Place> start) {
    Entry entry = new Entry(demand, places, outcome, start);
    long ofToken = waiting.stream().filter(e -> e.demand.token().equals(demand.token())).count();
    if (waiting.size() >= settings.queueLength()
        || ofToken >= TOKEN_SHARE * settings.queueLength()) {
      refuse(entry);
      return;
    }
    waiting.add(entry);
    loop.whenDone(outcome, _ -> leave(entry));
    admit();
    if (!adjusting) {
      adjusting = true;
      loop.after(TARGET_WAIT, this::adjust);
    }
  }

  long count(boolean started, boolean heavy) {
    return (started ? running : waiting)
        .stream()
            .filter(e -> !e.lent && new Priority(0, e.demand.costNanos()).isHeavy() == heavy)
            .count();
  }

  private void leave(Entry entry) {
    waiting.remove(entry);
    if (running.remove(entry)) {
      runningByToken.remove(entry.demand.token());
      admit();
    }
  }

  private void admit() {
    waiting.sort(
        Comparator.<Entry>comparingInt(entry -> runningByToken.count(entry.demand.token()))
            .thenComparingLong(entry -> entry.rank));
    for (Iterator<Entry> each = waiting.iterator(); each.hasNext(); ) {
      Entry entry = each.next();
      if (placesBefore(entry) < limit) {
        each.remove();
        running.add(entry);
        runningByToken.add(entry.demand.token());
        loop.run(() -> entry.start.accept(entry));
      }
    }
  }

  /**
   * A costlier query counts for less, since it gives way at every core and link. A cheaper one
   * counts only if it ranks first, so that a stream of cheap ones starves nobody.
   */
  private double placesBefore(Entry entry) {
    double cost = 1 + entry.demand.costNanos();
    double places = 0;
    for (Entry other : running) {
      if (other.lent) {
        continue;
      }
      double share = cost / (1 + other.demand.costNanos());
      places += other.places * (share <= 1 ? share : other.rank <= entry.rank ? 1 : 0);
    }
    return places;
  }

  private void adjust() {
    long now = loop.now();
    // A wait is reported only when it ends, so no reports may mean that waits are very long.
    boolean hasNews = load.takeNews();
    if (waiting.isEmpty() || load.isHigh()) {
      limit = Math.max(settings.surePlaces(), limit / LIMIT_STEP);
    } else if (hasNews) {
      limit *= LIMIT_STEP;
    }
    admit();
    for (Entry entry : List.copyOf(waiting)) {
      boolean expired = now - entry.expiry >= 0;
      long waited = now - entry.demand.arrivalNanos();
      if (entry.metOverload ? expired : waited > Math.max(OVERLOAD, entry.demand.nanosOf(0.5))) {
        overloadEnd = now + OVERLOAD;
      }
      if (expired) {
        waiting.remove(entry);
        refuse(entry);
      }
    }
    adjusting = !waiting.isEmpty() || limit > settings.surePlaces();
    if (adjusting) {
      loop.after(TARGET_WAIT, this::adjust);
    }
  }

  private void refuse(Entry entry) {
    loop.outside(
        () ->
            entry.outcome.completeExceptionally(
                new Refusal(
                    ErrorCode.OVERLOADED,
                    "the network has more queries than it can answer in time; try again shortly")));
  }
}
