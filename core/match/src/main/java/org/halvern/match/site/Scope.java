package org.halvern.match.site;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.match.wire.Bits;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.Sections;
import org.halvern.match.wire.Sets;
import org.halvern.match.wire.Slice;
import org.halvern.model.RangeLists;
import org.jspecify.annotations.Nullable;

/** The patients that one request is about. Its ranges are numbered from 0. */
final class Scope {
  private final RangeLists.View view;
  private final int[] ranks;
  private final int fromRange;
  private final long[] mask;
  final int ranges;
  final int sitePatients;

  Scope(RangeLists.View view, int[] ranks, int fromRange, int toRange, long[] mask) {
    this.view = view;
    this.ranks = ranks;
    this.fromRange = fromRange;
    this.mask = mask;
    ranges = toRange - fromRange;
    sitePatients = view.patientCount();
  }

  int count(int range) {
    return view.counts()[fromRange + range];
  }

  /** By rank. */
  int[] ordinals(int range) {
    return view.lists()[fromRange + range];
  }

  /**
   * A new set of those with ordinals from a multiple of 64 up to another, counted from the first.
   */
  long[] between(int from, int to) {
    return Bits.and(
        Bits.all(to - from), Arrays.copyOfRange(mask, from >>> 6, Math.ceilDiv(to, Long.SIZE)));
  }

  /** The first so many of those {@link #between} two ordinals. */
  IntStream first(int most, int from, int to) {
    return BitSet.valueOf(between(from, to)).stream().limit(most).map(at -> from + at);
  }

  /** Says more of a member of a set, given its slice and its place there. */
  interface Detail {
    void write(int slice, int index, ByteSink out);
  }

  /** {@link Sections} of a set that is given as ordinals, slice by slice. */
  Slice sections(List<int[]> slices, @Nullable Detail detail) {
    byte[] rangeOf = view.ranges();
    int[] ends = new int[ranges + 1];
    for (int[] slice : slices) {
      for (int ordinal : slice) {
        ends[(rangeOf[ordinal] & 0xff) - fromRange + 1]++;
      }
    }
    for (int range = 0; range < ranges; range++) {
      ends[range + 1] += ends[range];
    }
    int[] members = new int[ends[ranges]];
    long[] places = new long[detail == null ? 0 : members.length];
    for (int slice = 0; slice < slices.size(); slice++) {
      int[] ordinals = slices.get(slice);
      for (int index = 0; index < ordinals.length; index++) {
        int at = ends[(rangeOf[ordinals[index]] & 0xff) - fromRange]++;
        members[at] = ranks[ordinals[index]];
        if (detail != null) {
          places[at] = ((long) slice << Integer.SIZE) | index;
        }
      }
    }
    return Sections.write(
        ranges,
        (out, range) -> {
          int from = range == 0 ? 0 : ends[range - 1];
          Sets.write(members, from, ends[range], count(range), out);
          for (int at = from; detail != null && at < ends[range]; at++) {
            detail.write((int) (places[at] >>> Integer.SIZE), (int) places[at], out);
          }
        });
  }
}
