package org.halvern.match.merge;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Bits;
import org.jspecify.annotations.Nullable;

/**
 * The parts that sites may have of one range's <em>candidates</em> for a unit: those who hold all
 * that it requires. Fragments are numbered site by site, and by rank.
 */
final class Fragments {
  /**
   * What one site said of the tracked selectors.
   *
   * @param columns their holders, or null where all may be
   * @param any the ranks of those who may hold some selector of the unit
   */
  @SuppressWarnings("ArrayRecordComponent") // Holdings are never compared.
  private record Holdings(List<long @Nullable []> columns, int heldByAll, long[] any) {}

  /** Each candidate's patient. */
  final int[] patients;

  final int[] sourceEnds;
  final IntArrayList ranks;
  final int[] candidates;

  /** The {@link #bits} of the selectors that the site may hold. */
  final int[] held;

  private final Unit unit;
  private final long[] members;
  private final int[] membersBefore;
  private int openCandidates;

  Fragments(Unit unit, long[] candidateBits, Presence presence) {
    this.unit = unit;
    members = candidateBits;
    membersBefore = Bits.countsBefore(candidateBits);
    patients = Bits.list(candidateBits, 0);
    openCandidates = patients.length;
    sourceEnds = new int[presence.sources.size()];
    int all = bits(unit.helping()) | bits(unit.undoing());
    List<Holdings> holdings =
        IntStream.range(0, patients.length == 0 ? 0 : sourceEnds.length)
            .mapToObj(source -> holdings(presence, source, all))
            .toList();
    ranks = new IntArrayList(1 + holdings.stream().mapToInt(each -> Bits.count(each.any())).sum());
    for (int source = 0; source < holdings.size(); source++) {
      addCandidates(holdings.get(source).any(), presence.patientsAt(source));
      sourceEnds[source] = ranks.size();
    }
    candidates = new int[ranks.size()];
    held = new int[ranks.size()];
    for (int source = 0; source < holdings.size(); source++) {
      describe(source, holdings.get(source), presence.patientsAt(source));
    }
  }

  /** A bit for each tracked selector, and one for all the others. */
  int bits(Iterable<Integer> selectors) {
    int bits = 0;
    for (int selector : selectors) {
      int tracked = unit.tracked().indexOf(selector);
      bits |= 1 << (tracked < 0 ? unit.tracked().size() : tracked);
    }
    return bits;
  }

  int size() {
    return ranks.size();
  }

  int start(int source) {
    return source == 0 ? 0 : sourceEnds[source - 1];
  }

  /** Or -1 if the patient is no candidate. */
  int candidateOf(int patient) {
    return Bits.has(members, patient) ? Bits.rank(members, membersBefore, patient) : -1;
  }

  /** Forgets the fragments of all other candidates, if that is worth a pass. */
  void keepOnly(Collection<IntArrayList> open) {
    int count = open.stream().mapToInt(IntArrayList::size).sum();
    if (count > openCandidates / 2) {
      return;
    }
    openCandidates = count;
    long[] isOpen = Bits.none(patients.length);
    for (IntArrayList some : open) {
      for (int at = 0; at < some.size(); at++) {
        Bits.set(isOpen, some.buffer[at]);
      }
    }
    int kept = 0;
    for (int source = 0, at = 0; source < sourceEnds.length; source++) {
      for (int end = count == 0 ? 0 : sourceEnds[source]; at < end; at++) {
        int candidate = candidates[at];
        ranks.buffer[kept] = ranks.buffer[at];
        held[kept] = held[at];
        candidates[kept] = candidate;
        kept += Bits.get(isOpen, candidate);
      }
      sourceEnds[source] = kept;
    }
    ranks.elementsCount = kept;
  }

  private Holdings holdings(Presence presence, int source, int all) {
    int count = presence.countAt(source);
    List<long @Nullable []> columns =
        unit.tracked().stream()
            .map(selector -> presence.holdersAt(selector, source))
            .collect(Collectors.toCollection(ArrayList::new));
    int heldByAll = all;
    long[] holders = Bits.none(count);
    for (int tracked = 0; tracked < columns.size(); tracked++) {
      long[] column = columns.get(tracked);
      if (column != null) {
        heldByAll &= ~(1 << tracked);
        Bits.or(holders, column);
      }
    }
    return new Holdings(columns, heldByAll, heldByAll == 0 ? holders : Bits.all(count));
  }

  private void describe(int source, Holdings holdings, int[] patientOf) {
    int[] ofSite = ranks.buffer;
    int end = sourceEnds[source];
    for (int at = start(source); at < end; at++) {
      candidates[at] = Bits.rank(members, membersBefore, patientOf[ofSite[at]]);
    }
    Arrays.fill(held, start(source), end, holdings.heldByAll());
    for (int tracked = 0; tracked < holdings.columns().size(); tracked++) {
      long[] column = holdings.columns().get(tracked);
      for (int at = start(source); column != null && at < end; at++) {
        held[at] |= Bits.get(column, ofSite[at]) << tracked;
      }
    }
  }

  private void addCandidates(long[] holders, int[] patientOf) {

    int[] added = ranks.buffer;
    int size = ranks.size();
    for (int word = 0; word < holders.length; word++) {
      for (long rest = holders[word]; rest != 0; rest &= rest - 1) {
        int rank = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        added[size] = rank;
        size += (int) (members[patientOf[rank] >>> 6] >>> patientOf[rank]) & 1;
      }
    }
    ranks.elementsCount = size;
  }
}
