package org.halvern.gateway.sites;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.halvern.gateway.sites.Replica.Standing;
import org.jspecify.annotations.Nullable;

/** Chooses among the replicas of a site. */
final class Routing {
  /** Lags well below this are noise. */
  private static final double USUAL_LAG_NANOS = 10e6;

  /** How much better a sibling must look than the usual replica, whose caches are warm. */
  private static final double USUAL_ADVANTAGE = 1.7;

  private Routing() {}

  /**
   * The replica for a request's first call. Each lane has a usual one, so that a lightly loaded
   * site keeps one replica's caches and compiled code warm instead of three cool. It is left when
   * its machine lags, which moves work off slow machines until they keep up.
   */
  static @Nullable Replica first(List<Replica> replicas, int lane, @Nullable Replica lastUsed) {
    List<Replica> best = best(replicas, _ -> true);
    if (lastUsed != null && best.contains(lastUsed)) {
      return lastUsed;
    }
    return best.isEmpty() ? null : leastBusy(best, replicas.get(lane % replicas.size()));
  }

  /** The replica for a further call, or null if none is allowed. */
  static @Nullable Replica another(List<Replica> replicas, Predicate<Replica> allowed) {
    return leastBusy(best(replicas, allowed), null);
  }

  private static List<Replica> best(List<Replica> replicas, Predicate<Replica> allowed) {
    long now = System.nanoTime();
    long patienceNanos = SiteHealth.patienceNanos(replicas);
    List<Replica> best = new ArrayList<>(replicas.size());
    Standing bestStanding = Standing.DOWN;
    for (Replica replica : replicas) {
      if (allowed.test(replica)) {
        Standing standing = replica.standing(now, patienceNanos);
        if (standing.compareTo(bestStanding) < 0) {
          best.clear();
          bestStanding = standing;
        }
        if (standing == bestStanding) {
          best.add(replica);
        }
      }
    }
    return best;
  }

  private static @Nullable Replica leastBusy(List<Replica> replicas, @Nullable Replica usual) {
    Replica least = null;
    double leastCost = Double.MAX_VALUE;
    for (Replica replica : replicas) {
      double cost = (USUAL_LAG_NANOS + replica.lagNanos()) * (2 + replica.callsInFlight());
      cost /= replica == usual ? USUAL_ADVANTAGE : 1;
      if (cost < leastCost) {
        least = replica;
        leastCost = cost;
      }
    }
    return least;
  }
}
