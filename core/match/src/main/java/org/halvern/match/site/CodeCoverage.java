package org.halvern.match.site;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntLongHashMap;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bits;
import org.halvern.match.wire.Entries;
import org.halvern.match.wire.Reply;
import org.halvern.match.wire.Workers;
import org.halvern.model.Cancellation;
import org.halvern.model.Months;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.jspecify.annotations.Nullable;

/** Counts one code's patients at a whole site, and finds its steady months. For many threads. */
final class CodeCoverage {
  private static final int[] EVERY_LANE = IntStream.range(0, Entries.MOST_LANES).toArray();

  private static final int USUAL_MONTHS = 180;

  /** Other queries get a core only between tasks. */
  private static final long TASK_EVENTS = 1 << 17;

  private final Supplier<Timelines.Selection> selection;
  private final Plan plan;

  /** Null unless only what many patients have may be told. */
  private final @Nullable CrowdedMonths crowds;

  private final IntLongHashMap eventsByMonth = new IntLongHashMap(USUAL_MONTHS);
  private long patients;
  private long fingerprint;

  private CodeCoverage(Selector code, Plan plan, Timelines timelines) {
    this.plan = plan;
    selection = Suppliers.memoize(() -> timelines.select(code));
    Threshold threshold = plan.probes().threshold();
    crowds = threshold.hidesFew() ? new CrowdedMonths(threshold) : null;
  }

  /**
   * @param shown the ordinals of the patients who count
   */
  static List<Reply.Covered> of(Plan plan, Timelines timelines, long[] shown, Workers workers) {
    int[] ordinals = Bits.list(shown, 0);
    List<Reply.Covered> results = new ArrayList<>();
    List<CodeCoverage> together = new ArrayList<>();
    for (Selector code : plan.extras().covered()) {
      together.add(new CodeCoverage(code, plan, timelines));
      // The crowds of many codes take much room, so only one such table is held at a time.
      if (plan.probes().threshold().hidesFew() && !(code instanceof Selector.Code)) {
        results.addAll(readAll(together, ordinals, workers));
        together.clear();
      }
    }
    results.addAll(readAll(together, ordinals, workers));
    return results;
  }

  private static List<Reply.Covered> readAll(
      List<CodeCoverage> codes, int[] ordinals, Workers workers) {
    int[] sizes = new int[codes.size()];
    workers.run(
        sizes.length, code -> sizes[code] = codes.get(code).patientsPerTask(ordinals.length));
    List<Runnable> tasks = new ArrayList<>();
    for (int code = 0; code < sizes.length; code++) {
      CodeCoverage each = codes.get(code);
      int size = sizes[code];
      IntStream.iterate(0, from -> from < ordinals.length, from -> from + size)
          .forEach(
              from ->
                  tasks.add(
                      () -> each.read(ordinals, from, Math.min(ordinals.length, from + size))));
    }
    workers.run(tasks.size(), task -> tasks.get(task).run());
    return codes.stream().map(CodeCoverage::result).toList();
  }

  private int patientsPerTask(int all) {
    return Math.clamp(
        TASK_EVENTS * all / (1 + selection.get().estimatedEvents()),
        Long.SIZE,
        Opening.SLICE_PATIENTS);
  }

  private void read(int[] ordinals, int start, int end) {
    var events = new IntLongHashMap(USUAL_MONTHS);
    var holders = new BitSet();
    for (int from = start; from < end; from += EVERY_LANE.length) {
      Cancellation.check();
      int first = from - start;
      int[] batch = Arrays.copyOfRange(ordinals, from, Math.min(end, from + EVERY_LANE.length));
      Timelines.EventSink crowd = crowds == null ? (_, _) -> {} : crowds.forBatch();
      selection
          .get()
          .readEvents(
              new Timelines.Batch(batch, EVERY_LANE),
              (lane, row) -> {
                holders.set(first + lane);
                events.addTo(Months.of(row.localDate()), 1);
                crowd.accept(lane, row);
              });
    }
    add(events, holders.stream().map(place -> ordinals[start + place]).toArray());
  }

  private synchronized void add(IntLongHashMap events, int[] holders) {
    for (var month : events) {
      eventsByMonth.addTo(month.key, month.value);
    }
    patients += holders.length;
    if (plan.fingerprints()) {
      fingerprint += IntStream.of(holders).mapToLong(ordinal -> BitMixer.mix64(ordinal + 1L)).sum();
    }
  }

  private synchronized Reply.Covered result() {
    long asOf = plan.extras().asOf();
    if (crowds != null && asOf < Times.FOREVER) {
      // Moving AS OF through a month would find the day of the patient who completes its crowd.
      eventsByMonth.remove(Months.of(asOf + Times.SECONDS_PER_DAY));
    }
    // In the median, one patient's month could make another month steady, and so show itself.
    int[] months =
        IntStream.of(eventsByMonth.keys().toArray())
            .filter(month -> crowds == null || crowds.has(month))
            .toArray();
    int[] named =
        IntStream.of(
                months.length == 0
                    ? months
                    : Months.steady(months, eventsByMonth::get, months.length))
            .sorted()
            .toArray();
    return named.length == 0
        ? new Reply.Covered(patients, fingerprint, 0, 0)
        : new Reply.Covered(patients, fingerprint, named[0], named[named.length - 1]);
  }
}
