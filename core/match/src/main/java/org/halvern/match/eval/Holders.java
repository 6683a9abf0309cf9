package org.halvern.match.eval;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;
import java.util.List;
import org.halvern.match.plan.Op;
import org.halvern.model.Cancellation;
import org.halvern.model.Keys;
import org.halvern.model.Times;

/**
 * Which of some {@link Op.Wholes} hold each of some times. That is at most one as a rule, but an
 * evening west of UTC lies both in a span that is dated to that day and in one from the next.
 *
 * <p>A part bounds instants and local times. So it holds one stretch of any <em>chain</em>: times
 * of one patient and one {@link Datings kind} that rise in both. The work is the number of parts
 * for each chain. Those are few, even if a load has moved each date by another number of hours.
 *
 * <p>Some hours from a date alone lie past a dated end, and can still lie before a timed start of
 * that same day. They would fall between two such parts, so they count as a time of day until they
 * are past every end of the whole.
 */
final class Holders {
  private static final int NONE = -1;
  private static final int LONGS_PER_TIME = 4;

  private final Rows wholes;
  private final Column times;
  private final int size;
  private final Scratch scratch;

  /** For each time, its link to the last of its holders. */
  private final long[] lastLinks;

  /** Each has a holder in its upper half, and the link to the one before in its lower. */
  private final LongArrayList links = new LongArrayList();

  /** The numbers of the times, by patient, kind, chain and instant. */
  private final int[] order;

  /** For each time, its chain among those of its patient and kind. */
  private final int[] chains;

  Holders(Rows wholes, Column times, int size, Scratch scratch) {
    this.wholes = wholes;
    this.times = times;
    this.size = size;
    this.scratch = scratch;
    scratch.charge((long) LONGS_PER_TIME * size);
    lastLinks = scratch.longs(size);
    Arrays.fill(lastLinks, 0, size, NONE);
    chains = new int[size];
    int[] byInstant = IndirectSort.mergesort(0, size, this::compare);
    order = splitIntoChains(byInstant) ? IndirectSort.mergesort(0, size, this::compare) : byInstant;
    LongArrayList stretches = new LongArrayList();
    for (int from = 0, to = 0, first = 0; from < size; from = to) {
      Cancellation.check();
      while (to < size && compareGroups(order[from], order[to]) == 0) {
        to++;
      }
      int lane = Keys.lane(times.get(order[from]));
      while (first < wholes.size && Keys.lane(wholes.starts[first]) < lane) {
        first++;
      }
      for (int at = first; at < wholes.size && Keys.lane(wholes.starts[at]) == lane; at++) {
        linkToHeld(at, from, to, stretches);
      }
    }
  }

  /** See {@link Op.Holds}. */
  @SuppressWarnings("ReferenceEquality") // The same column needs no second search.
  static long[] together(Rows wholes, Column from, Column to, int size, Scratch scratch) {
    Holders ofFrom = new Holders(wholes, from, size, scratch);
    Holders ofTo = from == to ? ofFrom : new Holders(wholes, to, size, scratch);
    long[] passes = scratch.longs(size);
    for (int row = 0; row < size; row++) {
      int link = (int) ofFrom.lastLinks[row];
      while (link != NONE && !ofTo.include(row, ofFrom.holder(link))) {
        link = ofFrom.before(link);
      }
      passes[row] = link == NONE ? 0 : 1;
    }
    return passes;
  }

  boolean include(int time, long whole) {
    int link = (int) lastLinks[time];
    while (link != NONE && holder(link) != whole) {
      link = before(link);
    }
    return link != NONE;
  }

  /**
   * For each time, the one span that it is in, or -1. Of several holders, that is the last which
   * has started by the time's own date, or else the first.
   */
  long[] chosen() {
    long[] firstDates = scratch.longs(wholes.size);
    for (int whole = 0; whole < wholes.size; whole++) {
      long first = Keys.NEVER;
      for (SpanPart part : SpanPart.of(wholes, whole)) {
        long local = Datings.local(part.start().time(), part.start().dating());
        first = part.isRemnant() ? first : Math.min(first, local);
      }
      firstDates[whole] = Times.startOfDay(first);
    }
    long[] chosen = scratch.longs(size);
    for (int time = 0; time < size; time++) {
      long local = Datings.local(Keys.time(times.get(time)), times.dating(time));
      int link = (int) lastLinks[time];
      while (link != NONE && before(link) != NONE && firstDates[holder(link)] > local) {
        link = before(link);
      }
      chosen[time] = link == NONE ? NONE : holder(link);
    }
    return chosen;
  }

  private int holder(int link) {
    return (int) (links.get(link) >> Integer.SIZE);
  }

  private int before(int link) {
    return (int) links.get(link);
  }

  /** Puts each time into the first chain that it can follow. False if that is always the first. */
  private boolean splitIntoChains(int[] byInstant) {
    boolean hasSplit = false;
    LongArrayList lastLocals = new LongArrayList();
    for (int at = 0; at < size; at++) {
      int time = byInstant[at];
      if (at > 0 && compareKinds(byInstant[at - 1], time) != 0) {
        lastLocals.elementsCount = 0;
      }
      long local = localOf(time);
      int chain = 0;
      while (chain < lastLocals.size() && lastLocals.get(chain) > local) {
        chain++;
      }
      lastLocals.resize(Math.max(lastLocals.size(), chain + 1));
      lastLocals.set(chain, local);
      chains[time] = chain;
      hasSplit |= chain > 0;
    }
    return hasSplit;
  }

  private int compare(int one, int other) {
    int byGroup = compareGroups(one, other);
    int byInstant = byGroup != 0 ? byGroup : Long.compare(times.get(one), times.get(other));
    return byInstant != 0 ? byInstant : Long.compare(localOf(one), localOf(other));
  }

  private int compareGroups(int one, int other) {
    int byKind = compareKinds(one, other);
    return byKind != 0 ? byKind : Integer.compare(chains[one], chains[other]);
  }

  private int compareKinds(int one, int other) {
    int byLane = Integer.compare(Keys.lane(times.get(one)), Keys.lane(times.get(other)));
    if (byLane != 0) {
      return byLane;
    }
    int byKind =
        Integer.compare(Datings.kind(times.dating(one)), Datings.kind(times.dating(other)));
    return byKind != 0 ? byKind : Boolean.compare(isBetweenDates(one), isBetweenDates(other));
  }

  private long localOf(int time) {
    return Datings.local(Keys.time(times.get(time)), times.dating(time));
  }

  private boolean isBetweenDates(int time) {
    return Datings.isBetweenDates(Keys.time(times.get(time)), times.dating(time));
  }

  /** Links a span to the times of one group that it holds, once each however its parts overlap. */
  private void linkToHeld(int whole, int from, int to, LongArrayList stretches) {
    long origin = Keys.origin(wholes.starts[whole]);
    List<SpanPart> parts = SpanPart.of(wholes, whole);
    boolean asTimed = isBetweenDates(order[from]);
    int pastAll = asTimed ? from : to;
    for (int part = 0; asTimed && part < parts.size(); part++) {
      pastAll = firstBeyond(parts.get(part).end(), origin, /* asTimed= */ false, pastAll, to);
    }
    stretches.elementsCount = 0;
    for (SpanPart part : parts) {
      int first = firstBeyond(part.start(), origin, asTimed, from, pastAll);
      int past = firstBeyond(part.end(), origin, asTimed, first, pastAll);
      if (first < past) {
        stretches.add(pair(first, past));
      }
    }
    Arrays.sort(stretches.buffer, 0, stretches.size());
    for (int i = 0, at = from; i < stretches.size(); i++) {
      long stretch = stretches.get(i);
      for (at = Math.max(at, (int) (stretch >> Integer.SIZE)); at < (int) stretch; at++) {
        links.add(pair(whole, (int) lastLinks[order[at]]));
        lastLinks[order[at]] = links.size() - 1L;
      }
    }
  }

  private static long pair(int upper, int lower) {
    return ((long) upper << Integer.SIZE) | Integer.toUnsignedLong(lower);
  }

  /** The first place in a stretch of a chain whose time a start admits, or an end does not. */
  private int firstBeyond(Edge edge, long origin, boolean asTimed, int from, int to) {
    int low = from;
    long lastDating = Long.MIN_VALUE;
    long key = 0;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      long dating = times.dating(order[middle]);
      if (dating != lastDating) {
        lastDating = dating;
        key =
            origin
                + edge.reach(asTimed ? Datings.asTimed(dating) : dating)
                + (edge.isEnd() ? 1 : 0);
      }
      if (times.get(order[middle]) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
