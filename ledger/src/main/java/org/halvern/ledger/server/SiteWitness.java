package org.halvern.ledger.server;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Seen;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.replication.Mark;
import org.halvern.replication.Witness;

/**
 * Asks every site replica how far the ledger once got. It cannot insist on an answer from each,
 * since a dead site must not stop the ledger; one that is missed still refuses a forgetful ledger
 * with its next request. When a rollback cannot be ruled out, it insists on all of them.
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
    return highest(poll(node.cluster().nodes(Role.SITE)));
  }

  @Override
  public Optional<Witness> thorough() {
    return Optional.of(
        () -> {
          List<NodeConfig> replicas = node.cluster().nodes(Role.SITE);
          List<Seen> answers = poll(replicas);
          if (answers.size() < replicas.size()) {
            throw new IOException(
                "after a restart it needs every ledger node, or every site replica; %d of %d answer"
                    .formatted(answers.size(), replicas.size()));
          }
          return highest(answers);
        });
  }

  private List<Seen> poll(List<NodeConfig> replicas) {
    List<CompletableFuture<Optional<Seen>>> answers =
        replicas.stream()
            .map(
                replica ->
                    node.rpcClient()
                        .callDirect(
                            replica, LedgerMethods.SEEN, Nothing.getDefaultInstance(), TIMEOUT)
                        .thenApply(Optional::of)
                        .exceptionally(_ -> Optional.empty()))
            .toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  private Mark highest(List<Seen> answers) {
    return answers.stream()
        .map(machine::unseal)
        .max(Comparator.comparingLong(Mark::position))
        .orElse(Mark.START);
  }
}
