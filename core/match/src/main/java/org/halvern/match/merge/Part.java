package org.halvern.match.merge;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.model.Ranges;

/**
 * Some of a query's patients, for any node to merge.
 *
 * @param missingSites the sites of the snapshot that are not to be asked
 * @param listsMembers whether the findings name the members
 * @param salt the same in every part of a query, and random
 */
public record Part(
    int fromRange, int toRange, Set<String> missingSites, boolean listsMembers, long salt) {
  /** All the ranges, in so many parts. */
  public static List<Part> split(
      int count, Set<String> missingSites, boolean listsMembers, long salt) {
    return IntStream.range(0, count)
        .mapToObj(
            part ->
                new Part(
                    Ranges.COUNT * part / count,
                    Ranges.COUNT * (part + 1) / count,
                    missingSites,
                    listsMembers,
                    salt))
        .toList();
  }

  int rangeCount() {
    return toRange - fromRange;
  }
}
