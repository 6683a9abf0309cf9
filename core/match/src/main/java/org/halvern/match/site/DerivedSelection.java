package org.halvern.match.site;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.match.wire.Bits;
import org.halvern.match.wire.Entries;
import org.halvern.model.AsWritten;
import org.halvern.model.Event;
import org.halvern.model.Keys;
import org.halvern.model.Timelines;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/**
 * The events of a selector that has {@link Derivation}s. Nearly every row starts as written where
 * it is stored, so instants are read as they are stored, except in a batch that has one that does
 * not.
 */
final class DerivedSelection implements Timelines.Selection {
  private static final Measure DATED = new Measure.TagNotIn(AsWritten.DATE, Set.of(AsWritten.NONE));

  /**
   * @param amended null if the site has no such event
   */
  private record Part(
      Derivation derivation, Timelines.Selection stored, Timelines.@Nullable Selection amended) {
    boolean isAmendedIn(Timelines.Batch batch) {
      LongArrayList found = new LongArrayList(0);
      if (amended != null) {
        amended.read(batch, Timelines.Extent.EXISTENCE, 0, found);
      }
      return !found.isEmpty();
    }

    boolean keepsStarts() {
      return !derivation.atEnd() && derivation.tests().isEmpty();
    }
  }

  private record Seen(boolean atEnd, Fingerprint stored) {}

  private interface Novelty {
    boolean test(int lane, Event stored, long visit);
  }

  private final List<Part> parts = new ArrayList<>();
  private final boolean byDate;
  private final DateCut cut;

  DerivedSelection(Timelines store, Selector selector, boolean byDate, DateCut cut) {
    this.cut = cut;
    this.byDate = byDate;
    for (Derivation derivation : Derivation.of(selector)) {
      Selector stored = derivation.stored();
      Selector amended = new Selector.Measured(stored, new Measure.Amended());
      boolean hasAmended = derivation.written() && store.hasEvents(amended);
      stored = hasAmended ? new Selector.Measured(cut.of(stored, amended), DATED) : cut.of(stored);
      parts.add(
          new Part(
              derivation,
              byDate ? store.selectDates(stored) : store.select(stored),
              hasAmended ? store.select(amended) : null));
    }
  }

  @Override
  public boolean mayEndEarly(Timelines.Batch batch) {
    return isAmendedIn(batch);
  }

  /** See {@link AsWritten#isAmended}. */
  private boolean isAmendedIn(Timelines.Batch batch) {
    return parts.stream().anyMatch(part -> part.isAmendedIn(batch));
  }

  @Override
  public long estimatedEvents() {
    return parts.stream().mapToLong(part -> part.stored.estimatedEvents()).sum();
  }

  @Override
  public List<Runnable> preparations() {
    return parts.stream().flatMap(part -> part.stored.preparations().stream()).toList();
  }

  @Override
  public void markPatients(int from, int to, long[] bits) {
    for (Part part : parts) {
      if (cut.hidesAny()
          ? part.keepsStarts() && part.amended == null
          : part.keepsStarts()
              || (!part.derivation.written() && part.derivation.tests().isEmpty())) {
        part.stored.markPatients(from, to, bits);
        continue;
      }
      long[] held = Bits.none(to);
      part.stored.markPatients(from, to, held);
      int[] holders = Bits.list(held, 0);
      int[] lanes = IntStream.range(0, Entries.MOST_LANES).toArray();
      for (int first = 0; first < holders.length; first += lanes.length) {
        int[] patients =
            Arrays.copyOfRange(holders, first, Math.min(holders.length, first + lanes.length));
        var batch = new Timelines.Batch(patients, lanes);
        if (part.keepsStarts() && !part.isAmendedIn(batch)) {
          IntStream.of(patients).forEach(patient -> Bits.set(bits, patient));
        } else {
          read(part, batch, (_, _, _) -> true, (lane, _) -> Bits.set(bits, patients[lane]));
        }
      }
    }
  }

  @Override
  public void read(Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
    if (parts.size() == 1 && parts.getFirst().keepsStarts() && !isAmendedIn(batch)) {
      parts.getFirst().stored.read(batch, extent, limit, keys);
      return;
    }
    Instants found = new Instants(keys, limit);
    parts.forEach(
        part ->
            read(
                part,
                batch,
                (_, _, _) -> true,
                (lane, row) -> found.add(Keys.of(lane, byDate ? row.localDate() : row.time()))));
    found.sort();
  }

  /** Appends keys that come in any order, with repeats, and stops once it has passed the limit. */
  static final class Instants {
    private final LongArrayList keys;
    private final int first;
    private final int limit;
    private boolean isFull;

    Instants(LongArrayList keys, int limit) {
      this.keys = keys;
      this.first = keys.size();
      this.limit = limit;
    }

    void add(long key) {
      if (!isFull) {
        keys.add(key);
        if (keys.size() / 2 > limit) {
          sort();
          isFull = keys.size() > limit;
        }
      }
    }

    void sort() {
      sortDistinct(keys, first);
    }
  }

  /** Sorts the keys from one place on, and drops their repeats. */
  static void sortDistinct(LongArrayList keys, int first) {
    long[] all = keys.buffer;
    Arrays.sort(all, first, keys.size());
    int end = first;
    for (int at = first; at < keys.size(); at++) {
      if (end == first || all[at] != all[end - 1]) {
        all[end++] = all[at];
      }
    }
    keys.elementsCount = end;
  }

  @Override
  public void readEvents(Timelines.Batch batch, Timelines.EventSink sink) {
    if (parts.size() == 1
        && parts.getFirst().keepsStarts()
        && parts.getFirst().derivation.written()) {
      parts.getFirst().stored.readEvents(batch, new WrittenRows(sink, isAmendedIn(batch)));
      return;
    }
    var firstParts = new FirstParts<Seen>();
    for (int i = 0; i < parts.size(); i++) {
      int number = i;
      boolean atEnd = parts.get(i).derivation.atEnd();
      read(
          parts.get(i),
          batch,
          (lane, stored, visit) ->
              parts.size() == 1
                  || firstParts.isFirst(
                      number, new Seen(atEnd, Fingerprint.of(lane, stored, visit))),
          sink);
    }
  }

  private void read(Part part, Timelines.Batch batch, Novelty isNew, Timelines.EventSink sink) {
    Derivation derivation = part.derivation;

    part.stored.readEvents(
        batch,
        (lane, row) -> {
          Event stored = row.event();
          derivation
              .apply(stored, cut)
              .filter(_ -> isNew.test(lane, stored, row.visit()))
              .ifPresent(event -> sink.accept(lane, Timelines.Row.of(event, row.visit())));
        });
  }
}
