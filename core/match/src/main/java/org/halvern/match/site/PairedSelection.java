package org.halvern.match.site;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.halvern.match.eval.Scratch;
import org.halvern.match.wire.Bits;
import org.halvern.match.wire.Entries;
import org.halvern.model.Cancellation;
import org.halvern.model.Keys;
import org.halvern.model.Timelines;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Selector;

/**
 * The events of a selector that has a {@link Selector.Paired}. The values go no further than this.
 */
final class PairedSelection implements Timelines.Selection {
  /** Patients are judged so many events at a time, on average, which fit the processor's cache. */
  private static final int USUAL_EVENTS = 1 << 13;

  private static final int[] EVERY_LANE = IntStream.range(0, Entries.MOST_LANES).toArray();

  /** Stored events, and how their values are converted. */
  private record Input(Timelines.Selection events, List<Conversion> conversions) {}

  private record Part(Timelines.Selection events, List<ValueSource.Test> tests) {}

  private interface Judge {
    boolean passes(long key, long visit, double value, Scaling scaling);
  }

  private final List<Part> parts = new ArrayList<>();
  private final IdentityHashMap<Guard, List<Input>> terms = new IdentityHashMap<>();
  private final boolean byDate;
  private boolean byDay;
  private boolean readsVisits;

  /**
   * @param sourcesOf gives those of a guard's term
   */
  PairedSelection(
      List<ValueSource> sources,
      boolean byDate,
      Timelines store,
      Function<Selector, List<ValueSource>> sourcesOf) {
    this.byDate = byDate;
    Map<Selector, Timelines.Selection> selections = new HashMap<>();
    Function<Selector, Timelines.Selection> select =
        stored -> selections.computeIfAbsent(stored, store::select);
    for (ValueSource source : sources) {
      parts.add(new Part(select.apply(source.stored()), source.tests()));
      for (ValueSource.Test test : source.tests()) {
        byDay = test.byDay();
        addTerms(
            test.guard(),
            term ->
                sourcesOf.apply(term).stream()
                    .map(each -> new Input(select.apply(each.stored()), each.conversions()))
                    .toList());
      }
    }
  }

  private void addTerms(Guard guard, Function<Selector, List<Input>> inputsOf) {
    if (guard instanceof Guard.Changed changed) {
      readsVisits |= changed.sameVisit();
      terms.computeIfAbsent(guard, _ -> inputsOf.apply(changed.term()));
    } else {
      ((Guard.Some) guard).guards().forEach(each -> addTerms(each, inputsOf));
    }
  }

  @Override
  public long estimatedEvents() {
    return parts.stream().mapToLong(part -> part.events.estimatedEvents()).sum();
  }

  @Override
  public void markPatients(int from, int to, long[] bits) {
    long[] held = Bits.none(to);
    parts.forEach(part -> part.events.markPatients(from, to, held));
    int[] holders = Bits.list(held, 0);
    for (int first = 0, size = Long.SIZE; first < holders.length; ) {
      int[] patients = Arrays.copyOfRange(holders, first, Math.min(holders.length, first + size));
      Pass pass = new Pass(new Timelines.Batch(patients, EVERY_LANE));
      pass.forEachKey(
          byDay, /* oneIsEnough= */ true, key -> Bits.set(bits, patients[Keys.lane(key)]));
      first += size;
      size = Math.clamp((long) size * USUAL_EVENTS / (1 + pass.rowsRead()), 1, EVERY_LANE.length);
    }
  }

  @Override
  public void read(Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
    var found = new DerivedSelection.Instants(keys, limit);
    new Pass(batch).forEachKey(byDate, /* oneIsEnough= */ false, found::add);
    found.sort();
  }

  /** Events that are alike pass the same parts, so each is taken from the first that it passes. */
  @Override
  public void readEvents(Timelines.Batch batch, Timelines.EventSink sink) {
    Pass pass = new Pass(batch);
    Map<Fingerprint, Integer> firstParts = new HashMap<>();
    for (int i = 0; i < parts.size(); i++) {
      int number = i;
      pass.forEachEvent(
          parts.get(i),
          (lane, row) -> {
            Scratch.checkFits((long) EventRows.INSTANTS_PER_EVENT * firstParts.size());
            if (parts.size() == 1
                || firstParts.computeIfAbsent(
                        Fingerprint.of(lane, row.event(), row.visit()), _ -> number)
                    == number) {
              sink.accept(lane, row);
            }
          });
    }
  }

  /** One batch. A step and a term that are the same events are read once. */
  private final class Pass {
    private final Timelines.Batch batch;
    private final Map<List<Input>, ValueRows> read = new HashMap<>();

    Pass(Timelines.Batch batch) {
      this.batch = batch;
    }

    long rowsRead() {
      return read.values().stream().mapToLong(rows -> rows.keys.size()).sum();
    }

    void forEachKey(boolean ofDates, boolean oneIsEnough, LongConsumer keys) {
      for (Part part : parts) {
        if (part.tests.size() != 1 || ofDates != byDay) {
          forEachEvent(
              part,
              (lane, row) -> keys.accept(Keys.of(lane, ofDates ? row.localDate() : row.time())));
          continue;
        }
        ValueRows own =
            rowsOf(List.of(new Input(part.events, part.tests.getFirst().conversions())));
        Judge judge = judgeOf(part.tests.getFirst().guard());
        for (int row = 0, settled = -1; row < own.keys.size(); row++) {
          long key = own.keys.buffer[row];
          long visit = readsVisits ? own.visits.buffer[row] : 0;
          if (Keys.lane(key) != settled
              && judge.passes(key, visit, own.stored.buffer[row], own.scalings.get(row))) {
            keys.accept(key);
            settled = oneIsEnough ? Keys.lane(key) : settled;
          }
        }
      }
    }

    void forEachEvent(Part part, Timelines.EventSink sink) {
      List<Judge> judges = part.tests.stream().map(test -> judgeOf(test.guard())).toList();
      List<Scalings> scalings =
          part.tests.stream().map(test -> new Scalings(test.conversions())).toList();
      part.events.readEvents(
          batch,
          (lane, row) -> {
            long key = Keys.of(lane, byDay ? row.localDate() : row.time());
            long visit = readsVisits ? row.visit() : 0;
            for (int at = 0; at < judges.size(); at++) {
              if (!judges
                  .get(at)
                  .passes(key, visit, row.exactValue(), scalings.get(at).of(row.unit()))) {
                return;
              }
            }
            sink.accept(lane, row);
          });
    }

    private Judge judgeOf(Guard guard) {
      Cancellation.check();
      if (!(guard instanceof Guard.Some(Guard.Count count, List<Guard> guards))) {
        int lanes = batch.lanes()[batch.patients().length - 1] + 1;
        return new Partners((Guard.Changed) guard, rowsOf(requireNonNull(terms.get(guard))), lanes)
            ::pairWith;
      }
      Judge[] judges = guards.stream().map(this::judgeOf).toArray(Judge[]::new);
      if (judges.length == 1 && count.admits(1) && !count.admits(0)) {
        return judges[0];
      }
      return (key, visit, value, scaling) -> {
        int passed = 0;
        for (Judge judge : judges) {
          passed += judge.passes(key, visit, value, scaling) ? 1 : 0;
        }
        return count.admits(passed);
      };
    }

    private ValueRows rowsOf(List<Input> inputs) {
      return read.computeIfAbsent(
          inputs,
          _ -> {
            ValueRows rows = new ValueRows(byDay, readsVisits);
            inputs.forEach(input -> rows.read(input.events, input.conversions, batch));
            return rows;
          });
    }
  }
}
