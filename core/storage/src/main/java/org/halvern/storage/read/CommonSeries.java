package org.halvern.storage.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.Arrays;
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
import org.halvern.model.Cancellation;
import org.halvern.model.Timelines;
import org.halvern.model.query.Threshold;
import org.halvern.model.query.UnitPatients;
import org.halvern.storage.segment.SeriesTable;

/**
 * Finds which of a selector's codes and units many patients have in a view. It merges the sorted
 * series, so that it holds one code at a time, and reads each only until it has enough patients.
 */
public record CommonSeries(VersionLayers layers, CodeFilter selector, Threshold threshold) {
  /** The accepted rows of one key in one segment, or tail. */
  private record Part(CodeListing.Key key, Consumer<Set<Integer>> addPatients) {}

  public boolean hasCode() {
    return !firstCodes(/* byUnit= */ false, 1).isEmpty();
  }

  /** See {@link Timelines#commonUnits}. */
  public Map<String, String> units() {
    return firstCodes(/* byUnit= */ true, Timelines.MOST_UNITS);
  }

  /** See {@link Timelines#rareUnits}. */
  public List<UnitPatients> rareUnits() {
    List<UnitPatients> rare = new ArrayList<>();
    PeekingIterator<Part> parts = sortedParts(/* byUnit= */ true);
    while (rare.size() < Timelines.MOST_RARE_UNITS && parts.hasNext()) {
      Cancellation.check();
      CodeListing.Key key = requireNonNull(parts.peek()).key;
      Set<Integer> patients = new HashSet<>();
      while (parts.hasNext() && requireNonNull(parts.peek()).key.equals(key)) {
        requireNonNull(parts.next()).addPatients.accept(patients);
      }
      if (!patients.isEmpty()) {
        rare.add(new UnitPatients(key.code(), key.unit(), patients.size()));
      }
    }
    return rare;
  }

  private PeekingIterator<Part> sortedParts(boolean byUnit) {
    List<Iterator<Part>> sources = new ArrayList<>();
    layers.tails.forEach(tail -> sources.add(partsOf(tail, byUnit)));
    layers.segments.forEach(view -> sources.add(partsOf(view, byUnit)));
    return Iterators.peekingIterator(
        Iterators.mergeSorted(sources, Comparator.comparing(Part::key)));
  }

  /** By unit, which is "" for every row unless {@code byUnit}. */
  private Map<String, String> firstCodes(boolean byUnit, int most) {
    Iterator<Part> parts = sortedParts(byUnit);
    Map<String, String> codes = new HashMap<>();
    Set<Integer> patients = new HashSet<>();
    var key = new CodeListing.Key("", "");
    while (codes.size() < most && parts.hasNext()) {
      Cancellation.check();
      Part part = parts.next();
      if (!part.key.equals(key)) {
        key = part.key;
        patients.clear();
      }
      if (!codes.containsKey(key.unit())) {
        part.addPatients.accept(patients);
        if (patients.size() >= threshold.least() && patients.size() >= threshold.of(key.code())) {
          codes.put(key.unit(), key.code());
        }
      }
    }
    return codes;
  }

  private Iterator<Part> partsOf(SegmentView view, boolean byUnit) {
    SeriesTable table = view.segment.series;
    var runs = new SeriesRuns(view.segment, selector);
    // With flatMap, the iterator would make all of a run's parts at once.
    return Iterators.concat(
        IntStream.range(0, runs.size())
            .mapToObj(
                run ->
                    IntStream.range(runs.firstSeries(run), runs.endSeries(run))
                        .filter(series -> !byUnit || table.hasValues(series))
                        .mapToObj(series -> part(view, series, runs.filter(run), byUnit))
                        .iterator())
            .iterator());
  }

  private Part part(SegmentView view, int series, EventFilter filter, boolean byUnit) {
    SeriesTable table = view.segment.series;
    EventFilter wanted = byUnit ? EventFilter.both(filter, CodeCatalog.ANY_VALUE) : filter;
    return new Part(
        new CodeListing.Key(table.codes.get(series), byUnit ? table.unit(series) : ""),
        patients -> view.addPatients(series, wanted, patients, enough()));
  }

  private Iterator<Part> partsOf(TailView tail, boolean byUnit) {
    if (!selector.sets.isEmpty()) {
      return Iterators.concat(
          Iterators.transform(
              tail.layer().tail().codesIn(CodeRange.EVERY_CODE),
              code -> partsOf(tail, code, selector.filterOf(new String(code, UTF_8)), byUnit)));
    }
    return Iterators.concat(
        IntStream.range(0, selector.ranges.length)
            .mapToObj(
                at ->
                    Iterators.concat(
                        Iterators.transform(
                            tail.layer().tail().codesIn(selector.ranges[at]),
                            code -> partsOf(tail, code, selector.filters[at], byUnit))))
            .iterator());
  }

  private Iterator<Part> partsOf(TailView tail, byte[] code, EventFilter filter, boolean byUnit) {
    if (filter == EventFilter.Constant.NONE) {
      return Collections.emptyIterator();
    }
    Map<CodeListing.Key, Set<Integer>> holders = new TreeMap<>();
    tail.forEachLive(
        new CodeRange(code, Arrays.copyOf(code, code.length + 1)),
        row -> {
          var content = row.content();
          if (!(byUnit && Double.isNaN(content.value()))
              && FilterResolver.accepts(filter, content)) {
            var key = new CodeListing.Key(content.code(), byUnit ? content.unit() : "");
            Set<Integer> some = holders.computeIfAbsent(key, _ -> new HashSet<>());
            if (some.size() < enough()) {
              some.add(row.patient);
            }
          }
        });
    return Iterators.transform(
        holders.entrySet().iterator(),
        each -> new Part(each.getKey(), patients -> patients.addAll(each.getValue())));
  }

  private int enough() {
    return threshold.least() + threshold.spread();
  }
}
