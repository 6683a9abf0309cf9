package org.halvern.ledger.server;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Seen;
import org.halvern.node.NodeContext;
import org.halvern.node.config.Role;
import org.halvern.replication.Mark;
import org.halvern.replication.Witness;

/**
 * Asks every site replica how far the ledger once got. It cannot insist on an answer from each,
 * since a dead site must not stop the ledger; one that is missed still refuses a forgetful ledger
 * with its next request.
 */
final class SiteWitness implements Witness {
  private static final Duration TIMEOUT = Duration.ofMillis(700);

  private final NodeContext node;
  private final LedgerMachine machine;

  SiteWitness(NodeContext node, LedgerMachine machine) {
    this.node = node;
    this.machine = machine;
  }

  @Override
  public Mark floor() {
    List<CompletableFuture<Seen>> answers =
        node.cluster().nodes(Role.SITE).stream()
            .map(
                replica ->
                    node.rpcClient()
                        .callDirect(
                            replica, LedgerMethods.SEEN, Nothing.getDefaultInstance(), TIMEOUT)
                        .exceptionally(_ -> Seen.getDefaultInstance()))
            .toList();
    return answers.stream()
        .map(answer -> machine.unseal(answer.join()))
        .max(Comparator.comparingLong(Mark::position))
        .orElse(Mark.START);
  }
}
