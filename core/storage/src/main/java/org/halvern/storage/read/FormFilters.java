package org.halvern.storage.read;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntByteHashMap;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.model.AsWritten;
import org.halvern.model.Cancellation;
import org.halvern.model.NewerTags;
import org.halvern.model.query.Measure;
import org.halvern.storage.segment.ConceptTags;
import org.halvern.storage.segment.DetailColumns;
import org.halvern.storage.segment.Segment;

/**
 * Resolves one filter for series of one segment. Forms are nearly as many as rows, but few differ
 * in what the filter reads, so it is resolved once for those that are alike. For one thread.
 */
final class FormFilters {
  private static final int MOST_REMEMBERED = 1 << 12;

  private final EventFilter filter;
  private final Segment segment;

  // What the filter reads of a form.
  private final Set<String> keys = new HashSet<>();
  private boolean readsShape;
  private boolean readsAnything;
  private final Set<CodeFilter> underRowCodes = new HashSet<>();

  /** A bit for each of the keys, if it reads only concepts' tags. Otherwise -1. */
  private final int conceptKeys;

  /** For each tag that has been met, 1 if it is read, or else 0. */
  private final IntByteHashMap readWords = new IntByteHashMap();

  private final IntArrayList likeness = new IntArrayList();
  private final Map<IntArrayList, EventFilter> byLikeness = new HashMap<>();
  private final Map<EventFilter, EventFilter> distinct = new HashMap<>();

  FormFilters(EventFilter filter, Segment segment) {
    this.filter = filter;
    this.segment = segment;
    noteReads(filter);
    int bits = readsShape || readsAnything || !underRowCodes.isEmpty() ? -1 : 0;
    for (String key : keys) {
      int number = ConceptTags.numberOf(key);
      bits |= number == ConceptTags.NONE ? -1 : 1 << number;
    }
    conceptKeys = bits;
  }

  private void noteReads(EventFilter part) {
    switch (part) {
      case EventFilter.Constant _,
          EventFilter.Values _,
          EventFilter.Period _,
          EventFilter.UnitIs _ -> {}
      case EventFilter.Both(var a, var b) -> List.of(a, b).forEach(this::noteReads);
      case EventFilter.Either(var a, var b) -> List.of(a, b).forEach(this::noteReads);
      case EventFilter.Not(var rejected) -> noteReads(rejected);
      case EventFilter.Dates _, EventFilter.Compared _, EventFilter.Has _ -> readsShape = true;
      case EventFilter.Tagged tagged -> keys.add(tagged.key);
      case EventFilter.Measured(Measure.TagNotIn test) -> keys.add(test.key());
      case EventFilter.Measured(Measure.TagNumber test) -> keys.add(test.key());
      case EventFilter.Measured(Measure.TagOrElse test) ->
          keys.addAll(List.of(test.key(), test.other()));
      case EventFilter.Measured(Measure.StandardConcept _) ->
          keys.addAll(List.of(AsWritten.COLUMN, NewerTags.HAS_IDS));
      case EventFilter.Measured(Measure.Value test) -> {
        readsShape = true;
        keys.addAll(List.of(test.times(), AsWritten.VALUE));
      }
      case EventFilter.Measured(Measure.Amended _) ->
          keys.addAll(List.of(AsWritten.DATE, AsWritten.END, AsWritten.DAYS_SUPPLY));
      case EventFilter.UnderRowCodes(CodeFilter selector) -> {
        if (underRowCodes.add(selector)) {
          List.of(selector.distinct).forEach(this::noteReads);
        }
      }
      default -> readsAnything = true;
    }
  }

  EventFilter forSeries(int series) {
    DetailColumns details = segment.details;
    if (details == null) {
      return FilterResolver.withoutDetails(filter, segment.series.unit(series));
    }
    if (byLikeness.size() + distinct.size() > MOST_REMEMBERED) {
      byLikeness.clear();
      distinct.clear();
    }
    boolean isUniform = conceptKeys != -1 && details.tagIndex.isUniform(series, conceptKeys);
    int forms = isUniform ? 1 : details.formCount(series);
    List<EventFilter> filters = new ArrayList<>(forms);
    boolean differ = false;
    for (int form = 0; form < forms; form++) {
      filters.add(forForm(details, series, form));
      differ |= !filters.getLast().equals(filters.getFirst());
    }
    return differ ? new EventFilter.ByForm(filters) : filters.getFirst();
  }

  private EventFilter forForm(DetailColumns details, int series, int form) {
    if (readsAnything) {
      return resolve(details, series, form);
    }
    details.tagWords(series, form, likeness);
    int kept = 0;
    for (int i = 0; i < likeness.size(); i++) {
      likeness.buffer[kept] = likeness.buffer[i];
      kept += oneIfRead(details, likeness.buffer[i]);
    }
    likeness.elementsCount = kept;
    // No word is negative, so this parts the tags from what follows.
    likeness.add(~segment.series.unitNumber(series));
    if (!underRowCodes.isEmpty()) {
      details.addRowCodeWords(series, form, likeness);
    }
    if (readsShape) {
      details.addShape(series, form, likeness);
    }
    EventFilter known = byLikeness.get(likeness);
    if (known == null) {
      known = resolve(details, series, form);
      byLikeness.put(IntArrayList.from(likeness.toArray()), known);
    }
    return known;
  }

  private byte oneIfRead(DetailColumns details, int word) {
    byte known = readWords.getOrDefault(word, (byte) -1);
    if (known < 0) {
      known = (byte) (details.isTagOf(word, keys) ? 1 : 0);
      readWords.put(word, known);
    }
    return known;
  }

  /** Equal results are one instance. */
  private EventFilter resolve(DetailColumns details, int series, int form) {
    Cancellation.check();
    EventFilter resolved =
        FilterResolver.forForm(
            filter,
            details.shape(series, form),
            () -> segment.series.unit(series),
            Suppliers.memoize(() -> details.variant(series, form)));
    return distinct.computeIfAbsent(resolved, _ -> resolved);
  }
}
