package org.halvern.match.merge;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Bits;
import org.jspecify.annotations.Nullable;

/**
 * The parts that sites may have of one range's <em>candidates</em> for a unit: those who hold all
 * that it requires. Fragments are numbered site by site, and by rank.
 */
final class Fragments {
  /** Each candidate's patient. */
  final int[] patients;

  final int[] sourceEnds;
  final IntArrayList ranks = new IntArrayList();
  final IntArrayList candidates = new IntArrayList();

  /** The {@link #bits} of the selectors that the site may hold. */
  final IntArrayList held = new IntArrayList();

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
    for (int source = 0; source < sourceEnds.length && patients.length > 0; source++) {
      addSource(presence, source, all);
      sourceEnds[source] = ranks.size();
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
        int candidate = candidates.buffer[at];
        ranks.buffer[kept] = ranks.buffer[at];
        held.buffer[kept] = held.buffer[at];
        candidates.buffer[kept] = candidate;
        kept += Bits.get(isOpen, candidate);
      }
      sourceEnds[source] = kept;
    }
    ranks.elementsCount = held.elementsCount = candidates.elementsCount = kept;
  }

  private void addSource(Presence presence, int source, int all) {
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
    int first = ranks.size();
    addCandidates(heldByAll == 0 ? holders : Bits.all(count), presence.patientsAt(source));
    int size = ranks.size();
    candidates.resize(size);
    held.resize(size);
    int[] patientOf = presence.patientsAt(source);
    for (int at = first; at < size; at++) {
      candidates.buffer[at] = Bits.rank(members, membersBefore, patientOf[ranks.buffer[at]]);
      held.buffer[at] = heldByAll;
    }
    for (int tracked = 0; tracked < columns.size(); tracked++) {
      long[] column = columns.get(tracked);
      for (int at = first; column != null && at < size; at++) {
        held.buffer[at] |=
            ((int) (column[ranks.buffer[at] >>> 6] >>> ranks.buffer[at]) & 1) << tracked;
      }
    }
  }

  private void addCandidates(long[] holders, int[] patientOf) {
    ranks.ensureCapacity(ranks.size() + Bits.count(holders) + 1);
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
