package org.halvern.match.site;

import static org.halvern.model.Times.FOREVER;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bits;
import org.halvern.match.wire.Reply;
import org.halvern.match.wire.Request;
import org.halvern.match.wire.Sets;
import org.halvern.match.wire.Workers;
import org.halvern.model.Cancellation;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;

/** Answers a request's {@link Probes}. */
final class Probing {
  private static final int PROBES_PER_TASK = 32;

  private Probing() {}

  /**
   * @param stored the same events, with those that AS OF hides
   */
  static Reply.Probed answer(
      Plan plan,
      Request request,
      Scope scope,
      Timelines timelines,
      Timelines stored,
      boolean hasEarlierDataSets,
      Workers workers) {
    Probes probes = plan.probes();
    IntArrayList asked = new IntArrayList();
    Sets.read(request.probes().reader(), probes.events().size(), asked);
    int count = asked.size() + (request.census() ? probes.units().size() : 0);
    boolean[] found = new boolean[asked.size()];
    Queue<Reply.StoredUnit> units = new ConcurrentLinkedDeque<>();
    Queue<Reply.RareUnit> rareUnits = new ConcurrentLinkedDeque<>();
    workers.run(
        Math.ceilDiv(count, PROBES_PER_TASK),
        task -> {
          for (int i = task * PROBES_PER_TASK;
              i < Math.min(count, (task + 1) * PROBES_PER_TASK);
              i++) {
            Cancellation.check();
            if (i < asked.size()) {
              found[i] = isFound(probes.events().get(asked.get(i)), probes.threshold(), timelines);
            } else {
              int probe = i - asked.size();
              Selector values = probes.units().get(probe);
              Map<String, String> told = unitsOf(values, probes.threshold(), timelines);
              told.forEach((unit, code) -> units.add(new Reply.StoredUnit(probe, unit, code)));
              if (told.isEmpty() && probes.threshold().hidesFew()) {
                timelines
                    .rareUnits(values, probes.threshold())
                    .forEach(rare -> rareUnits.add(new Reply.RareUnit(probe, rare)));
              }
            }
          }
        });
    return new Reply.Probed(
        IntStream.range(0, found.length).filter(i -> found[i]).mapToObj(asked::get).toList(),
        List.copyOf(units),
        request.census() ? Times.startOfDay(timelines.latestTime()) : -FOREVER,
        request.census() && !plan.extras().covered().isEmpty()
            ? CodeCoverage.of(plan, timelines, scope.wholeSiteWithout(request.withdrawn()), workers)
            : List.of(),
        hasEarlierDataSets,
        request.census() && probes.threshold().hidesFew() && !probes.kinds().isEmpty()
            ? patientsWith(
                probes.kinds(), stored, scope.wholeSiteWithout(request.withdrawn()), workers)
            : List.of(),
        List.copyOf(rareUnits));
  }

  private static List<Integer> patientsWith(
      List<Selector> kinds, Timelines stored, long[] shown, Workers workers) {
    int end = BitSet.valueOf(shown).length();
    int[] patients = new int[kinds.size()];
    workers.run(
        patients.length,
        kind -> {
          if (end > 0 && isFound(kinds.get(kind), Threshold.ANYONE, stored)) {
            long[] holders = new long[shown.length];
            stored.select(kinds.get(kind)).markPatients(0, end, holders);
            patients[kind] = BitSet.valueOf(Bits.and(holders, shown)).cardinality();
          }
        });
    return IntStream.of(patients).boxed().toList();
  }

  private static boolean isFound(Selector probe, Threshold threshold, Timelines timelines) {
    // A store unpacks the concept sets beside an EXCEPT.
    if (probe instanceof Selector.Except except && !timelines.hasEvents(except.accepted())) {
      return false;
    }
    return threshold.hidesFew()
        ? timelines.hasCommonEvents(probe, threshold)
        : timelines.hasEvents(probe);
  }

  private static Map<String, String> unitsOf(
      Selector probe, Threshold threshold, Timelines timelines) {
    return threshold.hidesFew() ? timelines.commonUnits(probe, threshold) : timelines.units(probe);
  }
}
