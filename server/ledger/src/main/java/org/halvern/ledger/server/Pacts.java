package org.halvern.ledger.server;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Pact;
import org.halvern.ledger.wire.Results;
import org.halvern.ledger.wire.Testimony;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.Problem;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.replication.Applied;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.replication.Witness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While a bare majority of the ledger's nodes commit alone, they promise that each of them holds
 * every acknowledged entry. One that keeps running can then vouch for one that restarts ({@link
 * PactEvidence}), and their election need not wait for every site.
 *
 * <p>A pact ends only once all its holders know that, or most of its sites. The argument is in
 * journal/pacts-of-the-ledger.md.
 */
final class Pacts {
  private static final Logger LOG = LoggerFactory.getLogger(Pacts.class);
  private static final Duration POLL = Duration.ofMillis(5);

  private final NodeContext node;
  private final Replica replica;
  private final LedgerMachine machine;
  private final Witness witness;
  private final LongSupplier knownToBeOver;
  private final AtomicBoolean isEndingAtLeisure = new AtomicBoolean();
  private volatile Optional<Problem> problem = Optional.empty();

  /**
   * @param knownToBeOver the last pact whose end this node was told of
   */
  Pacts(
      NodeContext node,
      Replica replica,
      LedgerMachine machine,
      Witness witness,
      LongSupplier knownToBeOver) {
    this.witness = witness;
    this.node = node;
    this.replica = replica;
    this.machine = machine;
    this.knownToBeOver = knownToBeOver;
  }

  /** Commits an entry, and returns once it may be acknowledged. Every answer must come this way. */
  Applied propose(byte[] entry, Duration timeout) {
    Applied applied = replica.propose(entry, timeout);
    Results results = CommandQueue.resultsOf(applied);
    Pact pact = results.getPact();
    if (!results.hasPact()) {
      makeIfAlone(applied);
    } else if (!applied.holders().containsAll(pact.getHoldersList())) {
      endAfter(applied.mark(), pact);
    } else if (!applied.othersAreSilent()
        || results.getPactIsOutdated()
        || knownToBeOver.getAsLong() >= pact.getNumber()) {
      endAtLeisure(pact);
    }
    problem = Optional.empty();
    return applied;
  }

  /** Why the last entry could not be acknowledged, if a pact that is still in force was why. */
  Optional<Problem> problem() {
    return problem.filter(_ -> machine.pact().isPresent());
  }

  private void makeIfAlone(Applied last) {
    if (last.othersAreSilent()) {
      Set<String> holders = new TreeSet<>(last.holders());
      LOG.info("The ledger goes on with {} alone", holders);
      Pact.Builder draft =
          Pact.newBuilder().setNumber(knownToBeOver.getAsLong()).addAllHolders(holders);
      tryTo(() -> commit(Command.newBuilder().setMakePact(draft)));
    }
  }

  private void endAfter(Mark entry, Pact pact) {
    replica.await(end(pact, node.cluster().nodes()), SiteWitness.LONG_TIMEOUT);
    // A later leader may have logged the end, after an election that overwrote the entry.
    if (!replica.holds(entry)) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "the ledger's leader has changed");
    }
  }

  /** Ends it while all holders are up, so that the sites are not needed if one fails later. */
  private void endAtLeisure(Pact pact) {
    if (isEndingAtLeisure.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              tryTo(() -> end(pact, node.cluster().nodes(Role.LEDGER)));
            } finally {
              isEndingAtLeisure.set(false);
            }
          });
    }
  }

  private Mark end(Pact pact, List<NodeConfig> witnesses) {
    Pact number = Pact.newBuilder().setNumber(pact.getNumber()).build();
    Map<NodeConfig, Testimony> told = new ConcurrentHashMap<>();
    CompletableFuture<Void> calls =
        SiteWitness.collect(
            node, witnesses, LedgerMethods.END_PACT, number, SiteWitness.LONG_TIMEOUT, told);
    while (true) {
      boolean isLastLook = calls.isDone();
      var evidence =
          new PactEvidence(
              new HeardReplicas(node.cluster(), Map.copyOf(told), machine::replicasOf));
      if (evidence.allowsEnding(pact) || areGivenUp(evidence.silentHolders(pact))) {
        Applied ended = commit(Command.newBuilder().setEndPact(pact.getNumber()));
        LOG.info("The ledger no longer needs all of {}", pact.getHoldersList());
        makeIfAlone(ended);
        return ended.mark();
      } else if (isLastLook) {
        String advice =
            "the ledger last ran on %s alone, and needs them or most sites to go on with other nodes; start %s"
                .formatted(pact.getHoldersList(), String.join(", ", evidence.silentHolders(pact)));
        problem =
            Optional.of(
                new Problem(Problem.Cause.UNREACHABLE, Problem.Effect.STOPS_QUERIES, advice));
        throw new Refusal(Refusal.Kind.UNAVAILABLE, advice);
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /** A backup that is restored for a rebuild may have a pact of nodes that no longer exist. */
  private boolean areGivenUp(List<String> holders) {
    return witness.givesUpRemovedNodes()
        && holders.stream().allMatch(holder -> node.cluster().node(holder).isEmpty());
  }

  /** In an entry of its own, so that all commands of any other entry are under one pact. */
  private Applied commit(Command.Builder command) {
    return replica.propose(
        CommandQueue.entryOf(List.of(command.build())), SiteWitness.LONG_TIMEOUT);
  }

  private static void tryTo(Runnable change) {
    try {
      change.run();
    } catch (Refusal e) {
      LOG.debug("Could not make or end a pact; the next entry tries again");
    }
  }
}
