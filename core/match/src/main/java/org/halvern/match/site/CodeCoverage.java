package org.halvern.match.site;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntLongHashMap;
import com.google.common.base.Suppliers;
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
  private static final int SLICE_WORDS = Opening.SLICE_PATIENTS / Long.SIZE;

  private final Supplier<Timelines.Selection> selection;
  private final Plan plan;

  /** Null unless only what many patients have may be told. */
  private final @Nullable CrowdedMonths crowds;

  private final IntLongHashMap eventsByMonth = new IntLongHashMap();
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
    List<CodeCoverage> codes =
        plan.extras().covered().stream()
            .map(code -> new CodeCoverage(code, plan, timelines))
            .toList();
    int slices = Math.ceilDiv(shown.length, SLICE_WORDS);
    workers.run(codes.size() * slices, task -> codes.get(task / slices).read(shown, task % slices));
    return codes.stream().map(CodeCoverage::result).toList();
  }

  private void read(long[] shown, int slice) {
    int firstWord = slice * SLICE_WORDS;
    int[] ordinals =
        Bits.list(
            Arrays.copyOfRange(shown, firstWord, Math.min(shown.length, firstWord + SLICE_WORDS)),
            firstWord * Long.SIZE);
    var eventsByDay = new IntLongHashMap();
    var holders = new BitSet();
    for (int from = 0; from < ordinals.length; from += EVERY_LANE.length) {
      Cancellation.check();
      int first = from;
      int[] batch =
          Arrays.copyOfRange(ordinals, from, Math.min(ordinals.length, from + EVERY_LANE.length));
      Timelines.EventSink crowd = crowds == null ? (_, _) -> {} : crowds.forBatch();
      selection
          .get()
          .readEvents(
              new Timelines.Batch(batch, EVERY_LANE),
              (lane, row) -> {
                holders.set(first + lane);
                eventsByDay.addTo((int) (row.localDate() / Times.SECONDS_PER_DAY), 1);
                crowd.accept(lane, row);
              });
    }
    add(eventsByDay, holders.stream().map(place -> ordinals[place]).toArray());
  }

  private synchronized void add(IntLongHashMap eventsByDay, int[] holders) {
    for (var day : eventsByDay) {
      eventsByMonth.addTo(Months.of(day.key * Times.SECONDS_PER_DAY), day.value);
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
    int[] months = eventsByMonth.keys().toArray();
    int[] named =
        IntStream.of(
                months.length == 0
                    ? months
                    : Months.steady(months, eventsByMonth::get, months.length))
            .filter(month -> crowds == null || crowds.has(month))
            .sorted()
            .toArray();
    return named.length == 0
        ? new Reply.Covered(patients, fingerprint, 0, 0)
        : new Reply.Covered(patients, fingerprint, named[0], named[named.length - 1]);
  }
}
