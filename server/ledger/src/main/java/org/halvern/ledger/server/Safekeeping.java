package org.halvern.ledger.server;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Seen;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;

/** Gives a committed command its {@link Protection}, before anyone is told that it is done. */
record Safekeeping(
    NodeContext node,
    Replica replica,
    LedgerMachine machine,
    Reviewer reviewer,
    WitnessQuorum witnesses) {
  static final String NO_SPARE_COPY =
      "this has taken effect, but one ledger disk that goes back in time could undo it; repeat it"
          + " once the ledger's other nodes are up, or any site";

  private static final String TOO_FEW_SITES =
      "this has taken effect, but too few sites know that to notice a ledger which forgets it;"
          + " repeat it once most sites are up";

  /** The sites are left alone if the ledger's nodes answer within this. */
  private static final Duration HEAD_START = Duration.ofMillis(400);

  /** Empty once the command may be acknowledged, and otherwise why it may not. */
  Optional<String> protect(Command command, CommandQueue.Committed committed) {
    Mark mark = committed.mark();
    if (committed.result().hasRefused()) {
      return Optional.empty();
    }
    return switch (Protection.of(command, committed.result())) {
      case SPARE_COPY -> unless(keepSpareCopy(mark), NO_SPARE_COPY);
      case MOST_SITES -> unless(isWitnessed(mark, witnesses::tellMost), TOO_FEW_SITES);
      case TOLD_BY_ROUTE, SITE_THAT_ASKS, LATER_COMMAND, ELECTION, NONE_NEEDED -> Optional.empty();
    };
  }

  private static Optional<String> unless(boolean isProtected, String lack) {
    return isProtected ? Optional.empty() : Optional.of(lack);
  }

  /** Answers {@link LedgerMethods#HOLD}. A replica applies only what it has synced. */
  Nothing hold(Seen mark) {
    replica.await(new Mark(mark.getPosition(), mark.getHash()), SiteWitness.LONG_TIMEOUT);
    return Nothing.getDefaultInstance();
  }

  /**
   * One site is enough, since a majority that may have forgotten the entry elects nobody before it
   * has heard every site.
   */
  boolean keepSpareCopy(Mark mark) {
    replica.await(mark, SiteWitness.LONG_TIMEOUT);
    if (electsByFour()) {
      return true;
    }
    CompletableFuture<Boolean> inLedger =
        CompletableFuture.supplyAsync(() -> isOnSpareNode(mark), Thread::startVirtualThread);
    return inLedger
            .copy()
            .completeOnTimeout(false, HEAD_START.toNanos(), TimeUnit.NANOSECONDS)
            .join()
        || isWitnessed(mark, witnesses::tellOne)
        || inLedger.join();
  }

  /** Two of any four hold the entry. A node of release 0.6.0 would make do with three. */
  private boolean electsByFour() {
    Set<Set<String>> seats = replica.seating().lists();
    return replica.hasSwitched()
        && !seats.isEmpty()
        && seats.stream().allMatch(list -> list.size() >= 5);
  }

  /** Every majority then has two nodes that hold it. */
  private boolean isOnSpareNode(Mark mark) {
    Set<Set<String>> seats = replica.seating().lists();
    Predicate<Map<NodeConfig, Nothing>> enough =
        holders -> {
          Set<String> names = holders.keySet().stream().map(NodeConfig::name).collect(toSet());
          return !seats.isEmpty()
              && seats.stream()
                  .allMatch(
                      list ->
                          Sets.intersection(list, names).size()
                              >= Math.min(list.size(), list.size() / 2 + 2));
        };
    return enough.test(
        SiteWitness.ask(
            node,
            node.cluster().nodes(Role.LEDGER),
            LedgerMethods.HOLD,
            machine.seal(mark),
            SiteWitness.LONG_TIMEOUT,
            enough));
  }

  /**
   * A witness takes its mark from whoever leads by then. Only a later entry shows that this was no
   * ledger which had already forgotten the command.
   */
  private boolean isWitnessed(Mark mark, BooleanSupplier tell) {
    if (!tell.getAsBoolean()) {
      return false;
    }
    var _ = reviewer.commit(Command.newBuilder().setNote(Nothing.getDefaultInstance()));
    return replica.holds(mark);
  }
}
