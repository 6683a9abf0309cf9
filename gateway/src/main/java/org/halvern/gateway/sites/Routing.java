package org.halvern.gateway.sites;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.halvern.gateway.sites.Replica.Standing;
import org.jspecify.annotations.Nullable;

/** Chooses among the replicas of a site. */
final class Routing {
  private Routing() {}

  /**
   * The replica for a request's first call. Ties go to the first in the configuration, so that a
   * lightly loaded site keeps one replica's caches and compiled code warm instead of three cool.
   */
  static @Nullable Replica first(
      List<Replica> replicas, int lane, boolean split, @Nullable Replica lastUsed) {
    List<Replica> best = best(replicas, _ -> true);
    if (lastUsed != null && best.contains(lastUsed)) {
      return lastUsed;
    }
    if (!split || best.isEmpty()) {
      return leastBusy(best);
    }
    Replica usual = replicas.get(lane % replicas.size());
    return best.contains(usual) ? usual : leastBusy(best);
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
