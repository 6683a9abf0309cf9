package org.halvern.ledger.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.halvern.ledger.state.SnapshotDates;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.ClockReading;
import org.halvern.node.Problem;
import org.halvern.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/** The time by the clocks of all nodes, which dates snapshots. See journal/the-networks-date.md. */
final class NetworkClock {
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A poll is repeated in the background after the first, and is not used after the second. */
  private static final long FRESH_MILLIS = 5000;

  private static final long STALE_MILLIS = 30_000;

  private final NodeConfig self;
  private final InstantSource ownClock;
  private final Supplier<List<NodeConfig>> nodes;
  private final Function<NodeConfig, CompletableFuture<ClockReading>> read;

  /** By node, the day of its last query, so that a wrong clock prompts one poll and no more. */
  private final Map<String, Long> daysOfAskers = new HashMap<>();

  private @Nullable Poll inUse;
  private @Nullable Poll next;

  /**
   * @param read fails after {@link #TIMEOUT} at the latest
   */
  NetworkClock(
      NodeConfig self,
      InstantSource ownClock,
      Supplier<List<NodeConfig>> nodes,
      Function<NodeConfig, CompletableFuture<ClockReading>> read) {
    this.self = self;
    this.ownClock = ownClock;
    this.nodes = nodes;
    this.read = read;
  }

  /**
   * In milliseconds from 1970, or 0 if the clocks leave the day in doubt. It waits for a poll only
   * if the last is useless, or if some clock has been set since.
   *
   * @param lastDay the ledger's; it changes only once every clock in reach was heard
   * @param queries their times may be old, so they can prompt a poll but have no vote
   */
  long now(int lastDay, List<AuditEntry> queries) {
    Poll poll = pollFor(queries);
    poll.sufficient.join();
    if (poll.time().filter(millis -> SnapshotDates.isAhead(lastDay, millis)).isPresent()) {
      // Another node may have read the clocks since, and a fall spoils snapshots for good.
      poll = pollAnew();
      poll.over.join();
    } else if (poll.time().filter(millis -> MILLISECONDS.toDays(millis) <= lastDay).isEmpty()) {
      poll.over.join();
    }
    return poll.time().filter(millis -> millis > 0).orElse(0L);
  }

  /** Names the nodes whose clocks show another day. It never waits. */
  synchronized Optional<Problem> problem() {
    takeNextIfOver();
    return inUse != null && inUse.sufficient.isDone() ? inUse.problem() : Optional.empty();
  }

  private synchronized Poll pollFor(List<AuditEntry> queries) {
    takeNextIfOver();
    boolean askerHasNewDay = false;
    for (AuditEntry query : queries) {
      Long day = MILLISECONDS.toDays(query.getTimeMillis());
      askerHasNewDay |= !day.equals(daysOfAskers.put(query.getNode(), day));
    }
    if (inUse == null || askerHasNewDay || inUse.isUseless()) {
      return pollAnew();
    } else if (next == null && inUse.ageMillis() > FRESH_MILLIS) {
      next = new Poll().start();
    }
    return inUse;
  }

  private synchronized Poll pollAnew() {
    next = null;
    inUse = new Poll().start();
    return inUse;
  }

  private void takeNextIfOver() {
    if (next != null && next.over.isDone()) {
      inUse = next;
      next = null;
    }
  }

  private static long steadyMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  /** One reading of every clock in reach, each kept as its lead over this node's monotonic one. */
  private final class Poll {
    private final long startMillis = steadyMillis();
    private final long ownLead = ownClock.millis() - startMillis;
    private final List<NodeConfig> asked = nodes.get();
    private final boolean isOneMachine = asked.stream().allMatch(NetworkClock.this::sharesClock);
    private final Map<NodeConfig, Long> leads = new ConcurrentHashMap<>(Map.of(self, ownLead));

    /** Done once enough clocks have answered and all agree, or else once the poll is over. */
    final CompletableFuture<Boolean> sufficient = new CompletableFuture<>();

    final CompletableFuture<Boolean> over = new CompletableFuture<>();

    Poll start() {
      CompletableFuture<?>[] replies =
          asked.stream()
              .filter(node -> !node.name().equals(self.name()))
              .map(node -> read.apply(node).thenAccept(reading -> note(node, reading)))
              .toArray(CompletableFuture<?>[]::new);
      var _ =
          CompletableFuture.allOf(replies)
              .whenComplete(
                  (_, _) -> {
                    over.complete(true);
                    sufficient.complete(true);
                  });
      return this;
    }

    private void note(NodeConfig node, ClockReading reading) {
      long arrival = steadyMillis();
      // If this node was paused, every reading would seem slow by as much.
      if (arrival - startMillis <= 2 * TIMEOUT.toMillis()) {
        leads.put(node, reading.getTimeMillis() - arrival);
        if (!sufficient.isDone() && time().filter(time -> against(time).isEmpty()).isPresent()) {
          sufficient.complete(true);
        }
      }
    }

    long ageMillis() {
      return steadyMillis() - startMillis;
    }

    boolean isUseless() {
      return ageMillis() > STALE_MILLIS
          || Math.abs(ownClock.millis() - steadyMillis() - ownLead) > TIMEOUT.toMillis()
          || (over.isDone() && !hasSecondClock());
    }

    private boolean hasSecondClock() {
      return isOneMachine
          ? leads.size() > 1
          : !leads.keySet().stream().allMatch(NetworkClock.this::sharesClock);
    }

    Optional<Long> time() {
      if (!hasSecondClock()) {
        return Optional.empty();
      }
      long now = steadyMillis();
      return ClockVote.among(
          leads.entrySet().stream()
              .collect(
                  groupingBy(
                      lead -> machineOf(lead.getKey()),
                      mapping(lead -> now + lead.getValue(), toList())))
              .values());
    }

    Optional<Problem> problem() {
      Optional<Long> time = time();
      String wrong = against(time.orElse(Long.MAX_VALUE));
      if (wrong.isEmpty() || !hasSecondClock()) {
        return Optional.empty();
      }
      return Optional.of(
          new Problem(
              Problem.Cause.CLOCK,
              time.isPresent()
                  ? "most clocks say that it is %s in UTC, but it is %s; set those clocks"
                      .formatted(dateOf(time.get()), wrong)
                  : "the clocks leave the day in doubt, so new snapshots have no date and refuse TODAY. In UTC it is %s; set the wrong clocks"
                      .formatted(wrong)));
    }

    /** The other dates that clocks show, each with its nodes. */
    private String against(long time) {
      long now = steadyMillis();
      return leads.entrySet().stream()
          .filter(lead -> !ClockVote.agree(now + lead.getValue(), time))
          .collect(
              groupingBy(
                  lead -> dateOf(now + lead.getValue()),
                  TreeMap::new,
                  mapping(lead -> lead.getKey().name(), toCollection(TreeSet::new))))
          .entrySet()
          .stream()
          .map(day -> day.getKey() + " at " + String.join(", ", day.getValue()))
          .collect(joining(", and "));
    }
  }

  private boolean sharesClock(NodeConfig node) {
    return machineOf(node).equals(machineOf(self));
  }

  private static String machineOf(NodeConfig node) {
    return node.host().isLoopback() ? "" : node.host().address();
  }

  private static LocalDate dateOf(long millis) {
    return LocalDate.ofEpochDay(MILLISECONDS.toDays(millis));
  }
}
