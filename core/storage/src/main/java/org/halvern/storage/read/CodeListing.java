package org.halvern.storage.read;

import com.carrotsearch.hppc.IntHashSet;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.halvern.storage.CodeUsage;
import org.halvern.storage.CodeVisitor;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.segment.SeriesTable;
import org.halvern.storage.state.Tail;
import org.jspecify.annotations.Nullable;

/**
 * Lists a view's codes and their events by merging its sorted series, so that it holds one code at
 * a time.
 */
public final class CodeListing {
  /** The rows of one code and unit in one segment, or in the tails. */
  private record Part(Key key, long events, long patients, Consumer<Tally> readLive) {}

  record Key(String code, String unit) implements Comparable<Key> {
    /** The order of a segment's series. */
    @Override
    public int compareTo(Key other) {
      return code.equals(other.code) ? byBytes(unit, other.unit) : byBytes(code, other.code);
    }

    /** UTF-8 sorts as code points do. */
    private static int byBytes(String a, String b) {
      int shared = Math.min(a.length(), b.length());
      for (int i = 0; i < shared; i++) {
        if (a.charAt(i) != b.charAt(i)) {
          return Integer.compare(a.codePointAt(i), b.codePointAt(i));
        }
      }
      return Integer.compare(a.length(), b.length());
    }
  }

  private final CodeVisitor visitor;
  private final int[] patients = new int[PackedColumn.BLOCK];
  private final int[] moments = new int[PackedColumn.BLOCK];
  private final long[] times = new long[PackedColumn.BLOCK];
  private final Iterator<Part> parts;
  private @Nullable Part next;

  public CodeListing(List<SegmentView> segments, List<TailView> tails, CodeVisitor visitor) {
    this.visitor = visitor;
    List<Iterator<Part>> sources = new ArrayList<>(List.of(partsOf(tails)));
    for (SegmentView view : segments) {
      sources.add(
          IntStream.range(0, view.segment.series.size())
              .mapToObj(series -> part(view, series))
              .filter(part -> !part.key.code.isEmpty())
              .iterator());
    }
    parts = Iterators.mergeSorted(sources, Comparator.comparing(Part::key));
    next = Iterators.getNext(parts, null);
  }

  /** Passes on each code that has a live event, once. */
  public void visitAll() {
    while (next != null) {
      CodeUsage usage = nextCode(next.key.code);
      if (usage.patients() > 0) {
        visitor.endCode(usage);
      }
    }
  }

  private CodeUsage nextCode(String code) {
    Map<String, Long> units = new HashMap<>();
    Tally ofCode = new Tally();
    while (next != null && next.key.code.equals(code)) {
      Key key = next.key;
      Tally ofUnit = new Tally();
      while (next != null && next.key.equals(key)) {
        ofUnit.add(next);
        next = Iterators.getNext(parts, null);
      }
      if (ofUnit.patients() > 0) {
        ofCode.add(ofUnit);
        keepIfCommon(units, key.unit, ofUnit.patients());
      }
    }
    return new CodeUsage(code, units, ofCode.events, ofCode.patients());
  }

  private static void keepIfCommon(Map<String, Long> units, String unit, long patients) {
    if (!unit.isEmpty()) {
      units.put(unit, patients);
    }
    if (units.size() > CodeUsage.MOST_UNITS) {
      units.remove(Collections.min(units.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
  }

  private Part part(SegmentView view, int series) {
    SeriesTable table = view.segment.series;
    int from = table.firstRow(series);
    int to = table.firstRow(series + 1);
    return new Part(
        new Key(table.codes.get(series), table.unit(series)),
        to - from,
        table.patients(series),
        tally -> read(view, from, to, tally));
  }

  private void read(SegmentView view, int from, int to, Tally tally) {
    for (int block = SegmentView.firstBlock(from);
        block < SegmentView.endBlock(from, to);
        block++) {
      long lanes = view.accepted(EventFilter.Constant.ALL, block, from, to);
      if (lanes != 0) {
        view.segment.patients.read(block, lanes, patients);
        int count = view.segment.postings.read(block, lanes, moments, 0);
        view.segment.moments.times.getAll(moments, count, times);
        for (int i = 0; i < count; i++) {
          visit(patients[i], times[i], tally);
        }
      }
    }
  }

  private void visit(int patient, long time, Tally tally) {
    tally.addLive(patient);
    visitor.event(patient, time);
  }

  private Iterator<Part> partsOf(List<TailView> tails) {
    Map<Key, List<Tail.Row>> rowsByKey = new TreeMap<>();
    for (TailView tail : tails) {
      tail.forEachLive(
          CodeRange.EVERY_CODE,
          row ->
              rowsByKey
                  .computeIfAbsent(
                      new Key(row.content().code(), row.content().unit()), _ -> new ArrayList<>(1))
                  .add(row));
    }
    return Iterators.transform(
        rowsByKey.entrySet().iterator(),
        rows ->
            new Part(
                rows.getKey(),
                rows.getValue().size(),
                rows.getValue().stream().mapToInt(row -> row.patient).distinct().count(),
                tally ->
                    rows.getValue()
                        .forEach(row -> visit(row.patient, row.content().time(), tally))));
  }

  private static final class Tally {
    private final IntHashSet some = new IntHashSet();
    private long roughPatients;
    private long events;

    void add(Part part) {
      events += part.events;
      roughPatients += part.patients;
      part.readLive.accept(this);
    }

    void add(Tally other) {
      events += other.events;
      roughPatients += other.patients();
      some.addAll(other.some);
    }

    void addLive(int patient) {
      if (some.size() < CodeUsage.EXACT_BELOW) {
        some.add(patient);
      }
    }

    long patients() {
      return some.size() < CodeUsage.EXACT_BELOW ? some.size() : roughPatients;
    }
  }
}
