package org.halvern.ledger.server;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Testimony;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;

/**
 * Asks nodes what they remember, for one review after another. No review waits long, since a silent
 * node must not hold up the others; a far node's answer counts in a later one. For one thread.
 */
final class Testimonies {
  /** How long a node has to answer, and how long its answer then counts. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private record Heard(Testimony testimony, Deadline stale) {}

  private final NodeContext node;
  private final Map<NodeConfig, CompletableFuture<Testimony>> asked = new HashMap<>();
  private final Map<NodeConfig, Heard> heard = new HashMap<>();

  Testimonies(NodeContext node) {
    this.node = node;
  }

  /**
   * Asks those that owe no answer yet, and returns the latest answers of all nodes.
   *
   * @param silent the nodes that the election has just waited for in vain
   */
  Map<NodeConfig, Testimony> gather(List<NodeConfig> witnesses, List<String> silent) {
    List<CompletableFuture<Testimony>> calls = new ArrayList<>();
    for (NodeConfig witness : witnesses) {
      if (!asked.containsKey(witness)) {
        CompletableFuture<Testimony> call =
            node.rpcClient()
                .callDirect(witness, LedgerMethods.TESTIFY, Nothing.getDefaultInstance(), PATIENCE);
        asked.put(witness, call);
        if (!silent.contains(witness.name())) {
          calls.add(call);
        }
      }
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, SiteWitness.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    heard.values().removeIf(answer -> answer.stale().passed());
    Map.copyOf(asked)
        .forEach(
            (witness, call) -> {
              if (call.isDone()) {
                var _ = asked.remove(witness);
                if (!call.isCompletedExceptionally()) {
                  heard.put(witness, new Heard(call.join(), Deadline.after(PATIENCE)));
                }
              }
            });
    return Map.copyOf(Maps.transformValues(heard, Heard::testimony));
  }

  /** What a node said before a break shows nothing of what the ledger lost in it. */
  void forget() {
    asked.values().forEach(call -> call.cancel(false));
    asked.clear();
    heard.clear();
  }
}
