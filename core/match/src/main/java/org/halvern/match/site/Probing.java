package org.halvern.match.site;

import static org.halvern.model.Times.FOREVER;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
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
                      probes.events().get(asked.get(i)),
                      probes.leastPatients(),
                      timelines,
                      patients);
            } else {
              int probe = i - asked.size();
              unitsOf(probes.units().get(probe), probes.leastPatients(), timelines, patients)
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
  private static boolean isFound(Selector probe, int least, Timelines timelines, int patients) {
    if (!timelines.hasEvents(probe)) {
      return false;
    }
    if (least > 1
        && probe instanceof Selector.Filtered filter
        && filter.of() instanceof Selector.AnyOf codes) {
      return codes.branches().stream()
          .map(filter::on)
          .anyMatch(one -> hasHolders(timelines.select(one), least, patients));
    }
    return true;
  }

  private static Map<String, String> unitsOf(
      Selector probe, int least, Timelines timelines, int patients) {
    Map<String, String> units = new HashMap<>(timelines.units(probe));
    if (least > 1 && probe instanceof Selector.AnyOf codes && units.remove("") != null) {
      codes.branches().stream()
          .filter(code -> hasHolders(timelines.select(withNoUnit(code)), least, patients))
          .findFirst()
          .ifPresent(code -> units.put("", ((Selector.Named) code).text()));
    }
    return units;
  }

  private static Selector withNoUnit(Selector code) {
    return new Selector.Valued(
        code, Comparison.GREATER_OR_EQUAL, -Double.MAX_VALUE, new Selector.Unit.Exactly(""));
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
