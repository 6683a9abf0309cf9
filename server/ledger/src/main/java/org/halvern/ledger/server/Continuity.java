package org.halvern.ledger.server;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Seatings;
import org.halvern.ledger.wire.Testimony;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.replication.Seating;

/**
 * Whether the ledger may have lost entries since it last answered. Disks can be emptied, replaced
 * or rolled back only under stopped nodes. So nothing is lost while most members have run without a
 * break since they were part of a working ledger.
 */
final class Continuity {
  private static final Duration TIMEOUT = Duration.ofMillis(700);

  private final NodeContext node;

  /** Counts the times that a break was noticed; 0 while none awaits its review. */
  private final AtomicLong breaks = new AtomicLong(1);

  private volatile boolean unbroken;
  private volatile Supplier<Seating> seating = () -> Seating.NONE;

  Continuity(NodeContext node) {
    this.node = node;
  }

  /** Whether this process has been part of a working ledger. */
  boolean isUnbroken() {
    return unbroken;
  }

  /** Above 0 while this node may answer nothing, because the sites must be asked first. */
  long openBreaks() {
    return breaks.get();
  }

  /** Says that the ledger is known to work, unless a further break was noticed meanwhile. */
  void mend(long openBreaks) {
    if (breaks.compareAndSet(openBreaks, 0)) {
      unbroken = true;
    }
  }

  /** Sets how this node learns who has a seat in the ledger. */
  void countBy(Supplier<Seating> seating) {
    this.seating = seating;
  }

  /** Asks the other ledger nodes. Every election does this before its winner leads. */
  void check() {
    List<NodeConfig> group = node.cluster().nodes(Role.LEDGER);
    BlockingQueue<Map.Entry<String, Testimony>> answers = new LinkedBlockingQueue<>();
    Map<String, Testimony> heard = new HashMap<>();
    Testimony own =
        Testimony.newBuilder().setCounts(unbroken).setSeats(Seatings.encode(seating.get())).build();
    heard.put(node.self().name(), own);
    List<NodeConfig> others =
        group.stream().filter(peer -> !heard.containsKey(peer.name())).toList();
    for (NodeConfig peer : others) {
      var _ =
          node.rpcClient()
              .callDirect(peer, LedgerMethods.TESTIFY, Nothing.getDefaultInstance(), TIMEOUT)
              .exceptionally(_ -> Testimony.getDefaultInstance())
              .thenAccept(testimony -> answers.add(Map.entry(peer.name(), testimony)));
    }
    for (int i = 0; i < others.size() && !areMostUnbroken(heard); i++) {
      Map.Entry<String, Testimony> answer = Uninterruptibles.takeUninterruptibly(answers);
      heard.put(answer.getKey(), answer.getValue());
    }
    if (areMostUnbroken(heard)) {
      breaks.set(0);
    } else {
      breaks.incrementAndGet();
    }
  }

  /** A node that has yet to get its seat has nothing to lose, and one that was removed may have. */
  private static boolean areMostUnbroken(Map<String, Testimony> heard) {
    return Seatings.newest(heard.values())
        .filter(seats -> seats.isQuorum(Seatings.counting(heard)))
        .isPresent();
  }
}
