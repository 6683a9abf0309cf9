package org.halvern.gateway.sites;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.halvern.gateway.sites.Replica.Standing;
import org.jspecify.annotations.Nullable;

/** Chooses among the replicas of a site. */
final class Routing {
  private Routing() {}

  /** The replicas that share the best standing, in the order given. */
  static List<Replica> best(List<Replica> replicas) {
    return best(replicas, _ -> true);
  }

  /**
   * The replica for a request's first call. Ties go to the first in the configuration, so that a
   * lightly loaded site keeps one replica's caches and compiled code warm instead of three cool.
   */
  static @Nullable Replica first(
      List<Replica> replicas, SiteRequest request, @Nullable Replica lastUsed) {
    List<Replica> best = best(replicas);
    if (request.lanes() > 1 && !best.isEmpty()) {
      return best.get(request.lane() % best.size());
    }
    return lastUsed != null && best.contains(lastUsed) ? lastUsed : leastBusy(best);
  }

  /** The replica for a further call, or null if none is allowed. */
  static @Nullable Replica another(List<Replica> replicas, Predicate<Replica> allowed) {
    return leastBusy(best(replicas, allowed));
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

  private static @Nullable Replica leastBusy(List<Replica> replicas) {
    Replica least = null;
    for (Replica replica : replicas) {
      if (least == null || replica.callsInFlight() < least.callsInFlight()) {
        least = replica;
      }
    }
    return least;
  }
}
