package org.halvern.replication;

import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.TreeSet;

/**
 * The nodes that vote in a group, as one replica has them. They differ from the configured nodes
 * until a change of the group's size is complete.
 *
 * @param lists the seats as its log has them, and as it has applied them; one list unless they are
 *     changing, and none if the replica is no member
 * @param lastTerm with {@code lastIndex}, the end of its log
 * @param applied holds every entry that was committed under earlier lists than these
 */
public record Seating(Set<Set<String>> lists, long lastTerm, long lastIndex, Mark applied) {
  public static final Seating NONE = new Seating(Set.of(), 0, 0, Mark.START);

  /** The nodes of all lists. */
  public Set<String> nodes() {
    return lists.stream().flatMap(Set::stream).collect(toCollection(TreeSet::new));
  }

  /** Whether the nodes are most of each list, as any are if there is none. */
  public boolean isQuorum(Set<String> nodes) {
    return lists.stream().allMatch(list -> 2 * Sets.intersection(list, nodes).size() > list.size());
  }

  /** Whether the nodes are at least half of each list, so that no quorum is without one of them. */
  public boolean meetsEveryQuorum(Set<String> nodes) {
    return lists.stream()
        .allMatch(list -> 2 * Sets.intersection(list, nodes).size() >= list.size());
  }
}
