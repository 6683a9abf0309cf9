package org.halvern.ledger.server;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Overview;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Restores;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;

/** Makes sure that a site's writes are really lost before they are given up. */
final class LossSurvey {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A history that an earlier accepted loss gave up may be the longer, and must not come back. */
  private static final Comparator<Holdings> BY_HISTORY =
      Comparator.comparing(Holdings::getHoldsAskedPoint)
          .thenComparingInt(Holdings::getLosses)
          .thenComparingLong(holdings -> holdings.getPoint().getPosition());

  private LossSurvey() {}

  /**
   * The most that any replica holds. Refuses if one cannot say, or holds everything; but if the
   * site has had a loss accepted, the latter is a repeat of that request, and gives empty.
   */
  static Optional<Holdings> whatIsLeft(NodeContext node, Standing standing, Overview ledger) {
    String site = standing.getVersion().getSite();
    // Holding the floor shows nothing if the ledger may have forgotten a later one.
    boolean mayHaveHadMore = Restores.waitingSites(ledger.getDoubts()).contains(site);
    List<NodeConfig> replicas = node.cluster().replicas(site);
    Holdings most = Holdings.getDefaultInstance();
    for (NodeConfig replica : replicas) {
      Holdings holdings = ask(node, replica, standing.getFloor());
      if (holdings.getHoldsAskedPoint() && !mayHaveHadMore) {
        if (standing.getLosses() > 0 || ledger.getSitesWithAcceptedRestoresList().contains(site)) {
          return Optional.empty();
        }
        throw new Refusal(
            Refusal.Kind.CONFLICT,
            "site %s has lost nothing: %s holds all of version %d"
                .formatted(site, replica.name(), standing.getVersion().getVersion()));
      }
      if (BY_HISTORY.compare(holdings, most) > 0) {
        most = holdings;
      }
    }
    if (most.getLosses() > standing.getLosses()) {
      // The ledger has forgotten that loss. Only the site can say how far back it went.
      return Optional.of(most.toBuilder().setHoldsAskedPoint(true).build())
          .filter(_ -> mayHaveHadMore);
    }
    List<String> removed =
        standing.getReplicasList().stream()
            .filter(name -> replicas.stream().noneMatch(replica -> replica.name().equals(name)))
            .toList();
    if (!removed.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          ("%s have left cluster.yaml since site %s's last write, and may hold it. Put them back and"
                  + " start them, empty if their disks are gone")
              .formatted(removed, site));
    }
    if (most.getPoint().getPosition() == 0) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "no replica of site "
              + site
              + " holds anything; restore a backup first, or retire the site");
    }
    return Optional.of(most);
  }

  private static Holdings ask(NodeContext node, NodeConfig replica, Point floor) {
    try {
      return node.rpcClient().call(replica, LedgerMethods.HOLDINGS, floor, TIMEOUT).join();
    } catch (CompletionException e) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          replica.name()
              + " cannot say what it holds, and may have the lost writes; start it first, or see why it waits in 'halvern status'");
    }
  }
}
