package org.halvern.match.site;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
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

  /** Rows that are kept for later guards are let go once they are more than this. */
  private static final int MOST_KEPT_ROWS = Scratch.MOST_INSTANTS / 64;

  private static final int ROWS_BETWEEN_CHECKS = 1 << 12;

  private static final int[] EVERY_LANE = IntStream.range(0, Entries.MOST_LANES).toArray();

  /** Stored events, and how their values are converted. */
  private record Input(Timelines.Selection events, List<Conversion> conversions) {}

  private record Part(Timelines.Selection events, List<ValueSource.Test> tests) {}

  /** All that a test reads of an event. */
  private record Result(long key, long visit, double value, String unit) {
    /** With its entry in a set. */
    static final int LONGS = 10;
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
    try (Scratch scratch = Scratch.borrow()) {
      for (int first = 0, size = Long.SIZE; first < holders.length; ) {
        int[] patients = Arrays.copyOfRange(holders, first, Math.min(holders.length, first + size));
        Pass pass = new Pass(new Timelines.Batch(patients, EVERY_LANE));
        LongConsumer mark = key -> Bits.set(bits, patients[Keys.lane(key)]);
        if (scratch.tryBatch(
            patients.length, () -> pass.forEachKey(byDay, /* oneIsEnough= */ true, mark))) {
          first += size;
          double timesThatFit =
              Math.min(scratch.timesThatFit(), USUAL_EVENTS / (1.0 + pass.keptRows));
          size = Math.clamp((long) (size * timesThatFit), 1, EVERY_LANE.length);
        } else {
          size = patients.length / 2;
        }
      }
    }
  }

  @Override
  public void read(Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
    var found = new DerivedSelection.Instants(keys, limit);
    new Pass(batch).forEachKey(byDate, /* oneIsEnough= */ false, found::add);
    found.sort();
  }

  @Override
  public void readEvents(Timelines.Batch batch, Timelines.EventSink sink) {
    Pass pass = new Pass(batch);
    var firstParts = new FirstParts<Fingerprint>();
    for (int i = 0; i < parts.size(); i++) {
      int number = i;
      pass.forEachEvent(
          parts.get(i),
          (lane, row) -> {
            if (parts.size() == 1
                || firstParts.isFirst(number, Fingerprint.of(lane, row.event(), row.visit()))) {
              sink.accept(lane, row);
            }
          });
    }
  }

  /**
   * One batch. A step and a term that are the same events are read once. Each guard judges all
   * events before the next begins, so that a long list takes no more heap than a short one.
   */
  private final class Pass {
    private final Timelines.Batch batch;
    private final Map<List<Input>, ValueRows> kept = new HashMap<>();
    private long keptRows;

    Pass(Timelines.Batch batch) {
      this.batch = batch;
    }

    void forEachKey(boolean ofDates, boolean oneIsEnough, LongConsumer keys) {
      for (Part part : parts) {
        if (part.tests.size() != 1 || ofDates != byDay) {
          forEachEvent(
              part,
              (lane, row) -> keys.accept(Keys.of(lane, ofDates ? row.localDate() : row.time())));
          continue;
        }
        ValueSource.Test test = part.tests.getFirst();
        ValueRows own = rowsOf(part, test);
        passing(test.guard(), own, oneIsEnough).stream()
            .forEach(row -> keys.accept(own.keys.buffer[row]));
      }
    }

    void forEachEvent(Part part, Timelines.EventSink sink) {
      Predicate<Result> passes = judge(part);
      part.events.readEvents(
          batch,
          (lane, row) -> {
            long key = Keys.of(lane, byDay ? row.localDate() : row.time());
            if (passes.test(
                new Result(key, readsVisits ? row.visit() : 0, row.exactValue(), row.unit()))) {
              sink.accept(lane, row);
            }
          });
    }

    /** Events are known again by their results, since a second read may have another order. */
    private Predicate<Result> judge(Part part) {
      Predicate<Result> passesSoFar = _ -> true;
      Scratch scratch = Scratch.ofBatch();
      for (ValueSource.Test test : part.tests) {
        ValueRows own = rowsOf(part, test);
        BitSet rows = passing(test.guard(), own, /* oneIsEnough= */ false);
        scratch.charge((long) Result.LONGS * rows.cardinality());
        Set<Result> passed = HashSet.newHashSet(rows.cardinality());
        rows.stream()
            .mapToObj(
                row ->
                    new Result(
                        own.keys.buffer[row],
                        own.visit(row),
                        own.stored.buffer[row],
                        own.scalings.get(row).storedUnit))
            .filter(passesSoFar)
            .forEach(passed::add);
        passesSoFar = passed::contains;
      }
      return passesSoFar;
    }

    /**
     * @param oneIsEnough whether it may leave out all but one of a patient's rows
     */
    private BitSet passing(Guard guard, ValueRows own, boolean oneIsEnough) {
      Cancellation.check();
      if (!(guard instanceof Guard.Some(Guard.Count count, List<Guard> guards))) {
        return withPartners((Guard.Changed) guard, own, oneIsEnough);
      }
      if (guards.size() == 1 && count.admits(1) && !count.admits(0)) {
        return passing(guards.getFirst(), own, oneIsEnough);
      }
      Scratch.ofBatch().charge((long) own.keys.size() * Short.BYTES / Long.BYTES);
      // A query has at most 4,096 guards.
      short[] passed = new short[own.keys.size()];
      for (Guard each : guards) {
        passing(each, own, /* oneIsEnough= */ false).stream().forEach(row -> passed[row]++);
      }
      var rows = new BitSet(passed.length);
      for (int row = 0; row < passed.length; row++) {
        if (count.admits(passed[row])) {
          rows.set(row);
        }
      }
      return rows;
    }

    private BitSet withPartners(Guard.Changed guard, ValueRows own, boolean oneIsEnough) {
      int lanes = batch.lanes()[batch.patients().length - 1] + 1;
      var partners = new Partners(guard, rowsOf(requireNonNull(terms.get(guard))), lanes);
      var rows = new BitSet(own.keys.size());
      for (int row = 0, settled = -1; row < own.keys.size(); row++) {
        if (row % ROWS_BETWEEN_CHECKS == 0) {
          Cancellation.check();
        }
        long key = own.keys.buffer[row];
        if (Keys.lane(key) != settled
            && partners.pairWith(
                key, own.visit(row), own.stored.buffer[row], own.scalings.get(row))) {
          rows.set(row);
          settled = oneIsEnough ? Keys.lane(key) : settled;
        }
      }
      return rows;
    }

    private ValueRows rowsOf(Part part, ValueSource.Test test) {
      return rowsOf(List.of(new Input(part.events, test.conversions())));
    }

    private ValueRows rowsOf(List<Input> inputs) {
      ValueRows rows = kept.get(inputs);
      if (rows == null) {
        if (keptRows > MOST_KEPT_ROWS) {
          kept.clear();
          keptRows = 0;
        }
        rows = new ValueRows(byDay, readsVisits);
        for (Input input : inputs) {
          Cancellation.check();
          rows.read(input.events, input.conversions, batch);
        }
        kept.put(inputs, rows);
        keptRows += rows.keys.size();
      }
      return rows;
    }
  }
}
