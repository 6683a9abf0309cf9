package org.halvern.match.site;

import static org.halvern.model.Times.FOREVER;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.halvern.match.wire.Reply;
import org.halvern.match.wire.Request;
import org.halvern.match.wire.Sets;
import org.halvern.match.wire.Workers;
import org.halvern.model.Cancellation;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;

/** Answers a request's {@link Probes}. */
final class Probing {
  private static final int PROBES_PER_TASK = 512;

  private static final int PATIENTS_PER_LOOK = 4096;

  private Probing() {}

  static Reply.Probed answer(
      Probes probes, Request request, Timelines timelines, int patients, Workers workers) {
    IntArrayList asked = new IntArrayList();
    Sets.read(request.probes().reader(), probes.events().size(), asked);
    int count = asked.size() + (request.census() ? probes.units().size() : 0);
    boolean[] found = new boolean[asked.size()];
    Queue<Reply.StoredUnit> units = new ConcurrentLinkedDeque<>();
    workers.run(
        Math.ceilDiv(count, PROBES_PER_TASK),
        task -> {
          for (int i = task * PROBES_PER_TASK;
              i < Math.min(count, (task + 1) * PROBES_PER_TASK);
              i++) {
            Cancellation.check();
            if (i < asked.size()) {
              found[i] =
                  isFound(
                      probes.events().get(asked.get(i)), probes.threshold(), timelines, patients);
            } else {
              int probe = i - asked.size();
              unitsOf(probes.units().get(probe), probes.threshold(), timelines, patients)
                  .forEach((unit, code) -> units.add(new Reply.StoredUnit(probe, unit, code)));
            }
          }
        });
    return new Reply.Probed(
        IntStream.range(0, found.length).filter(i -> found[i]).mapToObj(asked::get).toList(),
        List.copyOf(units),
        request.census() ? Times.startOfDay(timelines.latestTime()) : -FOREVER);
  }

  /** Code by code, or the difference between two lists could be one patient. */
  private static boolean isFound(
      Selector probe, Threshold threshold, Timelines timelines, int patients) {
    if (!timelines.hasEvents(probe)) {
      return false;
    } else if (!threshold.hidesFew()) {
      return true;
    }
    Selector codes = probe instanceof Selector.Filtered filter ? filter.of() : probe;
    UnaryOperator<Selector> filtered =
        probe instanceof Selector.Filtered filter ? filter::on : code -> code;
    return ((Selector.AnyOf) codes)
        .branches().stream()
            .anyMatch(
                code ->
                    hasHolders(
                        timelines.select(filtered.apply(code)),
                        threshold.of(((Selector.Named) code).text()),
                        patients));
  }

  private static Map<String, String> unitsOf(
      Selector probe, Threshold threshold, Timelines timelines, int patients) {
    if (!threshold.hidesFew()) {
      return timelines.units(probe);
    }
    Map<String, String> units = new HashMap<>();
    for (Selector branch : ((Selector.AnyOf) probe).branches()) {
      Cancellation.check();
      var asked = (Selector.Valued) branch;
      String code = ((Selector.Named) asked.of()).text();
      String unit = ((Selector.Unit.Exactly) asked.unit()).text();
      Selector values = withAnyValue(asked);
      if (!units.containsKey(unit)
          && timelines.hasEvents(values)
          && hasHolders(timelines.select(values), threshold.of(code), patients)) {
        units.put(unit, code);
      }
    }
    return units;
  }

  /** A bound such as {@code <5} passes only one of the two. */
  private static Selector withAnyValue(Selector.Valued asked) {
    return new Selector.AnyOf(
        List.of(
            new Selector.Valued(
                asked.of(), Comparison.GREATER_OR_EQUAL, -Double.MAX_VALUE, asked.unit()),
            new Selector.Valued(
                asked.of(), Comparison.LESS_OR_EQUAL, Double.MAX_VALUE, asked.unit())));
  }

  private static boolean hasHolders(Timelines.Selection events, int least, int patients) {
    long[] holders = new long[Math.ceilDiv(patients, Long.SIZE)];
    int found = 0;
    for (int from = 0; from < patients && found < least; from += PATIENTS_PER_LOOK) {
      Cancellation.check();
      int to = Math.min(patients, from + PATIENTS_PER_LOOK);
      events.markPatients(from, to, holders);
      found +=
          Arrays.stream(holders, from / Long.SIZE, Math.ceilDiv(to, Long.SIZE))
              .mapToInt(Long::bitCount)
              .sum();
    }
    return found >= least;
  }
}
