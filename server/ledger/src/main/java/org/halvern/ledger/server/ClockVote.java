package org.halvern.ledger.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Finds the time that most clocks show. See journal/the-networks-date.md. */
final class ClockVote {
  /** Right clocks are on either side of midnight for a moment. */
  private static final long SKEW_MILLIS = 60_000;

  private ClockVote() {}

  /**
   * Empty if the clocks leave the day in doubt. A machine has one vote, since its nodes share a
   * clock.
   *
   * @param byMachine what the nodes of each machine show
   */
  static Optional<Long> among(Collection<List<Long>> byMachine) {
    return ofMost(
        byMachine.stream().flatMap(nodes -> ofMost(nodes).stream()).toList(), byMachine.size());
  }

  static boolean agree(long millis, long otherMillis) {
    return MILLISECONDS.toDays(millis) == MILLISECONDS.toDays(otherMillis)
        || Math.abs(millis - otherMillis) <= SKEW_MILLIS;
  }

  private static Optional<Long> ofMost(List<Long> times) {
    return ofMost(times, times.size());
  }

  private static Optional<Long> ofMost(List<Long> times, int voters) {
    return times.stream()
        .sorted()
        .skip((times.size() - 1) / 2)
        .findFirst()
        .filter(median -> 2 * times.stream().filter(time -> agree(time, median)).count() > voters);
  }
}
