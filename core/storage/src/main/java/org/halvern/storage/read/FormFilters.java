package org.halvern.storage.read;

import com.carrotsearch.hppc.IntArrayList;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.halvern.storage.segment.DetailColumns;
import org.halvern.storage.segment.SeriesTable;

/**
 * Resolves one filter for series of one segment, form by form. Few forms differ in what the filter
 * reads, so it is resolved once for those that are alike. For one thread.
 */
final class FormFilters {
  private static final int MOST_REMEMBERED = 1 << 12;

  private final EventFilter filter;
  private final SeriesTable table;
  private final DetailColumns details;
  private final TagTests tests;

  /** The sorted numbers of those that the filter reads of a form. */
  private final int[] keys;

  private final IntArrayList pairs = new IntArrayList();
  private final IntArrayList likeness = new IntArrayList();
  private final Map<IntArrayList, EventFilter> byLikeness = new HashMap<>();
  private final Map<EventFilter, EventFilter> distinct = new HashMap<>();

  FormFilters(EventFilter filter, SeriesTable table, DetailColumns details, TagTests tests) {
    this.filter = filter;
    this.table = table;
    this.details = details;
    this.tests = tests;
    var read = new BitSet();
    noteKeys(filter, read, new HashSet<>());
    int[] all = read.stream().toArray();
    keys = details.formTags.hasAny(all) ? all : new int[0];
  }

  private void noteKeys(EventFilter part, BitSet read, Set<CodeFilter> seen) {
    Consumer<EventFilter> note = inner -> noteKeys(inner, read, seen);
    switch (part) {
      case EventFilter.Both(var a, var b) -> List.of(a, b).forEach(note);
      case EventFilter.Either(var a, var b) -> List.of(a, b).forEach(note);
      case EventFilter.Not(var rejected) -> note.accept(rejected);
      case EventFilter.Tagged _, EventFilter.Measured _ ->
          Arrays.stream(tests.keysOf(part)).forEach(read::set);
      case EventFilter.UnderRowCodes(CodeFilter selector) -> {
        if (seen.add(selector) && tests.mayHaveRowCodeOf(selector)) {
          Arrays.stream(details.texts.keysOfRowCodes).forEach(read::set);
          List.of(selector.distinct).forEach(note);
        }
      }
      default -> {}
    }
  }

  EventFilter forSeries(int series) {
    int first = details.firstForm(series);
    int end = details.firstForm(series + 1);
    List<EventFilter> filters = new ArrayList<>(end - first);
    boolean differ = false;
    for (int form = first; form < end; form++) {
      filters.add(forForm(series, form));
      differ |= !filters.getLast().equals(filters.getFirst());
    }
    return differ ? new EventFilter.ByForm(filters) : filters.getFirst();
  }

  private EventFilter forForm(int series, int form) {
    pairs.elementsCount = 0;
    if (keys.length > 0) {
      details.formTags.addPairs(form, keys, pairs);
    }
    likeness.elementsCount = 0;
    likeness.add(table.unitNumber(series), details.shapeOf(form));
    likeness.add(pairs.buffer, 0, pairs.size());
    EventFilter known = byLikeness.get(likeness);
    if (known == null) {
      if (byLikeness.size() == MOST_REMEMBERED) {
        byLikeness.clear();
        distinct.clear();
      }
      known = resolve(series, form);
      byLikeness.put(IntArrayList.from(likeness.toArray()), known);
    }
    return known;
  }

  /** Equal results are mostly one instance. */
  private EventFilter resolve(int series, int form) {
    Supplier<Map<String, String>> tags = Suppliers.memoize(() -> details.texts.tagsIn(pairs));
    EventFilter resolved =
        new FilterResolver(
                details.exampleOf(form),
                () -> table.unit(series),
                (test, bound) -> tests.resolve(test, bound, tags),
                _ -> details.texts.rowCodesIn(pairs))
            .resolve(filter);
    return distinct.computeIfAbsent(resolved, _ -> resolved);
  }
}
