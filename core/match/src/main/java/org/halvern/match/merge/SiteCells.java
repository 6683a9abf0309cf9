package org.halvern.match.merge;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Bits;
import org.jspecify.annotations.Nullable;

/** Counts a range's members at each site that has an event of theirs. */
final class SiteCells {
  private SiteCells() {}

  /**
   * Empty unless the plan asks for them. No site may be missing.
   *
   * @param names by patient
   */
  static List<Cell> of(Plan plan, Presence presence, long[] members, IntFunction<byte[]> names) {
    if (plan.extras().anyEvent() == Unit.NONE || Bits.count(members) == 0) {
      return List.of();
    }
    long[] @Nullable [] holders = presence.holdersBySource(plan.extras().anyEvent());
    List<String> sites = presence.sources.stream().map(source -> source.site).sorted().toList();
    List<Cell> cells = new ArrayList<>();
    for (int source = 0; source < holders.length; source++) {
      long[] ranks = requireNonNull(holders[source]);
      int[] patients = presence.patientsAt(source);
      long count = 0;
      long fingerprint = 0;
      for (int rank = 0; rank < presence.countAt(source); rank++) {
        int isCounted = Bits.get(members, patients[rank]) & Bits.get(ranks, rank);
        count += isCounted;
        if (plan.fingerprints() && isCounted != 0) {
          fingerprint += Member.fingerprint(names.apply(patients[rank]));
        }
      }
      if (count > 0) {
        int label = Collections.binarySearch(sites, presence.sources.get(source).site);
        cells.add(new Cell(Cell.Table.SITE, label, count, 0, fingerprint));
      }
    }
    return cells;
  }
}
