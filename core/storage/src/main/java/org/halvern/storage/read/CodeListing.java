package org.halvern.storage.read;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.halvern.storage.CodeUsage;
import org.halvern.storage.segment.SeriesTable;
import org.jspecify.annotations.Nullable;

/** Lists a view's codes by merging its sorted series, so that it holds one code at a time. */
public final class CodeListing {
  /** The rows of one code and unit in one segment, or in the tails. */
  private record Part(Key key, long events, long patients, LivePatients live) {}

  /** Adds patients with a live row, until the set has enough. */
  private interface LivePatients {
    void addTo(Set<Integer> patients);
  }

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

  private final Iterator<Part> parts;
  private @Nullable Part next;

  public CodeListing(List<SegmentView> segments, List<TailView> tails) {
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
  public void forEach(Consumer<CodeUsage> action) {
    while (next != null) {
      CodeUsage usage = nextCode(next.key.code);
      if (usage.patients() > 0) {
        action.accept(usage);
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
        ofCode.add(new Part(key, ofUnit.events, ofUnit.patients(), ofUnit::copyTo));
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

  private static Part part(SegmentView view, int series) {
    SeriesTable table = view.segment.series;
    int from = table.firstRow(series);
    int to = table.firstRow(series + 1);
    LivePatients live =
        found -> view.addPatients(series, EventFilter.Constant.ALL, found, CodeUsage.EXACT_BELOW);
    return new Part(
        new Key(table.codes.get(series), table.unit(series)),
        to - from,
        table.patients(series),
        live);
  }

  private static Iterator<Part> partsOf(List<TailView> tails) {
    Map<Key, List<Integer>> patientsOfRows = new TreeMap<>();
    for (TailView tail : tails) {
      tail.forEachLive(
          CodeRange.EVERY_CODE,
          row ->
              patientsOfRows
                  .computeIfAbsent(
                      new Key(row.content().code(), row.content().unit()), _ -> new ArrayList<>(1))
                  .add(row.patient));
    }
    return Iterators.transform(
        patientsOfRows.entrySet().iterator(),
        rows -> {
          Set<Integer> patients = new HashSet<>(rows.getValue());
          return new Part(
              rows.getKey(),
              rows.getValue().size(),
              patients.size(),
              found -> found.addAll(patients));
        });
  }

  private static boolean wantsMore(Set<Integer> patients) {
    return patients.size() < CodeUsage.EXACT_BELOW;
  }

  private static final class Tally {
    private final Set<Integer> some = new HashSet<>();
    private long roughPatients;
    private long events;

    void add(Part part) {
      events += part.events;
      roughPatients += part.patients;
      if (wantsMore(some)) {
        part.live.addTo(some);
      }
    }

    void copyTo(Set<Integer> patients) {
      patients.addAll(some);
    }

    long patients() {
      return wantsMore(some) ? some.size() : roughPatients;
    }
  }
}
