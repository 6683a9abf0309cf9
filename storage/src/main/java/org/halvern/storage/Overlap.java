package org.halvern.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** How segments' ranges of patients overlap. Sharing one patient at an end does not count. */
final class Overlap {
  private Overlap() {}

  static int first(Layer layer) {
    return layer.segment().moments.firstPatient;
  }

  static int last(Layer layer) {
    return layer.segment().moments.lastPatient;
  }

  /** Groups that do not overlap one another, in the order of patients. */
  static List<List<Layer>> groups(List<Layer> segments) {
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
    List<Layer> sorted = sorted(segments);
    long[] rowsEndingWith = new long[sorted.size()];
    int[] previous = new int[sorted.size()];
    int best = -1;
    for (int i = 0; i < sorted.size(); i++) {
      previous[i] = -1;
      for (int before = 0; before < i; before++) {
        if (rowsEndingWith[before] > rowsEndingWith[i]
            && last(sorted.get(before)) <= first(sorted.get(i))) {
          rowsEndingWith[i] = rowsEndingWith[before];
          previous[i] = before;
        }
      }
      rowsEndingWith[i] += sorted.get(i).rows();
      best = best < 0 || rowsEndingWith[i] > rowsEndingWith[best] ? i : best;
    }
    List<Layer> base = new ArrayList<>();
    for (int i = best; i >= 0; i = previous[i]) {
      base.add(sorted.get(i));
    }
    return base.reversed();
  }

  private static List<Layer> sorted(List<Layer> segments) {
    return segments.stream()
        .sorted(Comparator.comparingInt(Overlap::first).thenComparingInt(Overlap::last))
        .toList();
  }
}
