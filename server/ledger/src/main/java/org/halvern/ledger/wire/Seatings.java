package org.halvern.ledger.wire;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.halvern.replication.Mark;
import org.halvern.replication.Seating;

/** Who speaks for a group, by the seats that its nodes report in their testimony. */
public final class Seatings {
  public static final Comparator<Seats> BY_LOG_END =
      Comparator.comparingLong(Seats::getLastTerm).thenComparingLong(Seats::getLastIndex);

  private Seatings() {}

  public static Seats encode(Seating seating) {
    Seats.Builder seats =
        Seats.newBuilder()
            .setLastTerm(seating.lastTerm())
            .setLastIndex(seating.lastIndex())
            .setApplied(
                Point.newBuilder()
                    .setPosition(seating.applied().position())
                    .setHash(seating.applied().hash()));
    seating.lists().forEach(list -> seats.addLists(Seats.Nodes.newBuilder().addAllNames(list)));
    return seats.build();
  }

  /**
   * The seats in the most advanced log. No change can have been completed without a quorum of them
   * knowing, so such a quorum meets the nodes that committed any entry.
   */
  public static Optional<Seating> newest(Collection<Testimony> heard) {
    return heard.stream()
        .map(Testimony::getSeats)
        .filter(seats -> seats.getListsCount() > 0)
        .max(BY_LOG_END)
        .map(Seatings::decode);
  }

  /** The names of the nodes whose word counts. */
  public static Set<String> counting(Map<String, Testimony> heard) {
    return Maps.filterValues(heard, Testimony::getCounts).keySet();
  }

  private static Seating decode(Seats seats) {
    return new Seating(
        seats.getListsList().stream().map(list -> Set.copyOf(list.getNamesList())).collect(toSet()),
        seats.getLastTerm(),
        seats.getLastIndex(),
        new Mark(seats.getApplied().getPosition(), seats.getApplied().getHash()));
  }
}
