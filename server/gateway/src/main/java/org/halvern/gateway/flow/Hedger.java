package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.HEDGES_OF_A_NODE;
import static org.halvern.gateway.flow.FlowSettings.HEDGE_BATCHES;
import static org.halvern.gateway.flow.FlowSettings.HEDGE_SHARE;

import java.util.List;
import java.util.function.Consumer;

/**
 * Gets each request of a batch answered by one of the nodes that can: a round's calls by replicas,
 * and a run's parts by gateways. A request goes to a further node when the last has failed, has
 * fallen silent, or is far behind the rest of its batch. The first reply counts.
 */
final class Hedger {
  /** Why a request was sent. */
  enum Reason {
    FIRST,
    RETRY,
    SILENCE,
    STRAGGLER
  }

  final Loop loop;
  final Health health;
  final ReplyWindow window;
  final Consumer<Reason> counter;

  /** Whether a node that works on a request says so as it goes. Replicas do. */
  final boolean expectsSigns;

  private double hedges = Double.MAX_VALUE;
  private int largestBatch;

  Hedger(
      Loop loop,
      Health health,
      ReplyWindow window,
      boolean expectsSigns,
      Consumer<Reason> counter) {
    this.loop = loop;
    this.health = health;
    this.window = window;
    this.expectsSigns = expectsSigns;
    this.counter = counter;
  }

  void earn(List<? extends HedgedRequest<?>> batch) {
    for (HedgedRequest<?> request : batch) {
      for (Peer peer : request.group) {
        peer.hedges = Math.min(peer.hedges + HEDGE_SHARE / request.group.size(), HEDGES_OF_A_NODE);
      }
    }
    int requests = batch.size();
    largestBatch = Math.max(largestBatch, requests);
    hedges = Math.min(hedges + HEDGE_SHARE * requests, HEDGE_SHARE * HEDGE_BATCHES * largestBatch);
  }

  boolean trySpend(Peer spare) {
    if (hedges < 1 || spare.hedges < 1) {
      return false;
    }
    hedges--;
    spare.hedges--;
    return true;
  }
}
