package org.halvern.storage.compaction;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.storage.codec.Sorted;
import org.halvern.storage.state.Layer;

/** How segments' ranges of patients overlap. Sharing one patient at an end does not count. */
public final class Overlap {
  private Overlap() {}

  static int first(Layer layer) {
    return layer.segment().moments.firstPatient;
  }

  static int last(Layer layer) {
    return layer.segment().moments.lastPatient;
  }

  /** Groups that do not overlap one another, in the order of patients. */
  public static List<List<Layer>> groups(List<Layer> segments) {
    List<List<Layer>> groups = new ArrayList<>();
    int reach = 0;
    for (Layer layer : sorted(segments)) {
      if (first(layer) >= reach) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(layer);
      reach = Math.max(reach, last(layer));
    }
    return groups;
  }

  /** The disjoint segments that hold the most rows, in order. The others are <i>strays</i>. */
  static List<Layer> base(List<Layer> segments) {
    List<Layer> sorted =
        segments.stream()
            .sorted(Comparator.comparingInt(Overlap::last).thenComparingInt(Overlap::first))
            .toList();
    int[] lasts = sorted.stream().mapToInt(Overlap::last).toArray();
    int[] endedBefore = new int[lasts.length];
    long[] mostRowsOfFirst = new long[lasts.length + 1];
    for (int i = 0; i < lasts.length; i++) {
      endedBefore[i] = Sorted.lowerBound(lasts, i, first(sorted.get(i)) + 1);
      mostRowsOfFirst[i + 1] =
          Math.max(mostRowsOfFirst[i], mostRowsOfFirst[endedBefore[i]] + sorted.get(i).rows());
    }
    List<Layer> base = new ArrayList<>();
    for (int i = lasts.length - 1; i >= 0; i--) {
      if (mostRowsOfFirst[i + 1] > mostRowsOfFirst[i]) {
        base.add(sorted.get(i));
        i = endedBefore[i];
      }
    }
    return base.reversed();
  }

  /** The base, then the base of the strays, and so on until none is left. */
  public static List<List<Layer>> levels(List<Layer> segments) {
    List<List<Layer>> levels = new ArrayList<>();
    for (List<Layer> rest = segments; !rest.isEmpty(); rest = without(rest, levels.getLast())) {
      levels.add(base(rest));
    }
    return levels;
  }

  static List<Layer> without(List<Layer> segments, List<Layer> dropped) {
    return segments.stream().filter(Predicate.not(Set.copyOf(dropped)::contains)).toList();
  }

  /** The segments of a level that overlap another. */
  static List<Layer> under(Layer stray, List<Layer> level) {
    int from = Sorted.lowerBound(i -> last(level.get(i)), 0, level.size(), first(stray) + 1);
    return level.subList(
        from, Sorted.lowerBound(i -> first(level.get(i)), from, level.size(), last(stray)));
  }

  private static List<Layer> sorted(List<Layer> segments) {
    return segments.stream()
        .sorted(Comparator.comparingInt(Overlap::first).thenComparingInt(Overlap::last))
        .toList();
  }
}
