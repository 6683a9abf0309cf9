package org.halvern.storage.read;

import com.google.common.collect.Maps;
import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.model.AsWritten;
import org.halvern.model.Bound;
import org.halvern.model.NewerTags;
import org.halvern.model.RepeatedTags;
import org.halvern.model.query.Measure;
import org.halvern.storage.codec.TextDictionary;
import org.halvern.storage.segment.ConceptTags;
import org.halvern.storage.segment.DetailColumns;
import org.jspecify.annotations.Nullable;

/**
 * Decides filters that read tags, which are <i>tests</i>, for the forms of one segment. What
 * depends on a row's own tags is left to an {@link InSets}. For one thread.
 */
final class TagTests {
  private static final int MOST_REMEMBERED = 1 << 12;

  /** More values are not looked up in the dictionary, but asked about as rows have them. */
  private static final int MOST_LOOKED_UP = 1 << 10;

  private final DetailColumns details;
  private final IdentityHashMap<EventFilter, Test> tests = new IdentityHashMap<>(4);
  private int heapBytes;

  TagTests(DetailColumns details) {
    this.details = details;
  }

  /** What the filters that it has made may come to. */
  int heapBytes() {
    return heapBytes;
  }

  /** The sorted numbers of the keys that the test reads. */
  int[] keysOf(EventFilter test) {
    return of(test).keys;
  }

  /** Whether the dictionaries alone show that no row has the tag with one of the values. */
  boolean isAbsent(EventFilter.Tagged tagged) {
    Test test = of(tagged);
    return test.keys.length == 0 || (test.values != null && test.values.length == 0);
  }

  /** False only if the selector accepts none of the segment's row codes. */
  boolean mayHaveRowCodeOf(CodeFilter selector) {
    return details.formTags.hasAny(details.texts.keysOfRowCodes)
        && (selector.ranges.length > MOST_LOOKED_UP
            || Arrays.stream(selector.ranges)
                .map(range -> Arrays.copyOf(range.from, Arrays.mismatch(range.from, range.to)))
                .anyMatch(details.texts::mayHaveRowCode));
  }

  /**
   * @param formTags asked for only if the verdict depends on them
   */
  EventFilter resolve(EventFilter filter, Bound bound, Supplier<Map<String, String>> formTags) {
    Test test = of(filter);
    EventFilter resolved = resolve(test, bound, formTags);
    return filter instanceof EventFilter.Measured(Measure.TagNotIn _)
        ? EventFilter.not(resolved)
        : resolved;
  }

  private EventFilter resolve(Test test, Bound bound, Supplier<Map<String, String>> formTags) {
    Map<String, String> ofForm = test.readsForms ? formTags.get() : Map.of();
    if (!test.readsRows) {
      return FilterResolver.forTags(test.filter, ofForm, bound);
    }
    if (test.open.size() == MOST_REMEMBERED) {
      test.open.clear();
    }
    var context =
        new InSets.Context(
            Map.copyOf(Maps.filterKeys(ofForm, test::reads)),
            test.readsBound() ? bound : Bound.EXACT);
    return test.open.computeIfAbsent(
        context,
        _ -> {
          var open = new InSets(details, test.filter, test.keys, test.values, context);
          heapBytes = IntMath.saturatedAdd(heapBytes, open.heapBytes());
          return new EventFilter.ByRowTags(open);
        });
  }

  private Test of(EventFilter filter) {
    return tests.computeIfAbsent(filter, Test::new);
  }

  /** Null if it may read any. */
  private static @Nullable List<String> tagsReadBy(EventFilter test) {
    return switch (test) {
      case EventFilter.Tagged tagged -> List.of(tagged.key);

      case EventFilter.Measured(Measure.HasTag measure) -> List.of(measure.key());
      case EventFilter.Measured(Measure.TagNumber measure) -> List.of(measure.key());
      case EventFilter.Measured(Measure.TagOrElse measure) ->
          List.of(measure.key(), measure.other());
      case EventFilter.Measured(Measure.RowWithout measure) ->
          List.of(AsWritten.TABLE, measure.key(), measure.other());
      case EventFilter.Measured(Measure.StandardConcept _) ->
          List.of(AsWritten.COLUMN, NewerTags.HAS_IDS);
      case EventFilter.Measured(Measure.Value measure) ->
          measure.times().isEmpty()
              ? List.of(AsWritten.VALUE)
              : List.of(measure.times(), AsWritten.VALUE);
      case EventFilter.Measured(Measure.Amended _) -> ConceptTags.AMENDING;
      default -> null;
    };
  }

  /** What one test reads of the segment. */
  private final class Test {
    /** For a tag that must have none of some values, the opposite. */
    final EventFilter filter;

    final @Nullable List<String> tags;
    final int[] keys;
    final boolean readsForms;
    final boolean readsRows;

    /** The sorted numbers of the values that it asks rows for, if they were looked up. */
    final int @Nullable [] values;

    final Map<InSets.Context, EventFilter> open = new HashMap<>();

    Test(EventFilter asked) {
      filter =
          asked instanceof EventFilter.Measured(Measure.TagNotIn(String key, var rejected))
              ? new EventFilter.Tagged(key, rejected)
              : asked;
      tags = tagsReadBy(filter);
      IntStream numbers =
          tags == null
              ? IntStream.range(0, details.texts.keyCount())
              : tags.stream().flatMapToInt(details.texts::keysOf);
      keys = numbers.sorted().toArray();
      readsForms = details.formTags.hasAny(keys);
      readsRows = details.rowTags.hasAny(keys);
      values =
          filter instanceof EventFilter.Tagged tagged
                  && tagged.conceptKey == ConceptTags.NONE
                  && tagged.values.size() <= MOST_LOOKED_UP
              ? tagged.values.stream()
                  .mapToInt(details.texts.values::find)
                  .filter(value -> value != TextDictionary.ABSENT)
                  .sorted()
                  .toArray()
              : null;
    }

    boolean reads(String storedKey) {
      return tags == null || tags.stream().anyMatch(tag -> RepeatedTags.isOf(storedKey, tag));
    }

    boolean readsBound() {
      return filter instanceof EventFilter.Measured(Measure.Value _);
    }
  }
}
