package org.halvern.storage.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.Cancellation;
import org.halvern.model.NewerTags;
import org.halvern.model.Times;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.storage.state.Content;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Tail;
import org.halvern.storage.state.TailConcepts;
import org.halvern.storage.state.Visibility;
import org.jspecify.annotations.Nullable;

/** A tail at one version. */
public record TailView(Layer layer, Visibility visibility) {
  /** Looking for a code costs about as much as passing the codes of so many rows. */
  private static final int ROWS_PER_SEARCH = 16;

  /** Passes on the live rows whose codes lie in the range. */
  public void forEachLive(CodeRange range, Consumer<Tail.Row> action) {
    layer
        .tail()
        .forEachOfCodes(
            range,
            row -> {
              if (isLive(row)) {
                action.accept(row);
              }
            });
  }

  /** Of the live events, or minus {@link Times#FOREVER}. Its first look usually settles it. */
  long latestTimeBefore(long until) {
    long latest = -Times.FOREVER;
    for (int number = layer.rows() - 1; number >= 0; number--) {
      Tail.Row row = layer.tail().row(number);
      if (row.latestSoFar.time() <= latest || isEventBefore(row.latestSoFar, until)) {
        return Math.max(latest, row.latestSoFar.time());
      }
      if (row.time() > latest && isEventBefore(row, until)) {
        latest = row.time();
      }
    }
    return latest;
  }

  private boolean isEventBefore(Tail.Row row, long until) {
    return row.time() < until && !row.code().isEmpty() && isLive(row);
  }

  void forEachAccepted(CodeFilter selector, Consumer<Content> action) {
    BitSet some = candidates(selector);
    if (some == null) {
      forEachByCode(selector, action);
      return;
    }
    some.stream()
        .mapToObj(layer.tail()::row)
        .filter(this::isLive)
        .forEach(row -> offer(row, filterOf(row, selector), action));
  }

  /** A row that has its ids is not looked up in the sets, which may be abridged. */
  private static EventFilter filterOf(Tail.Row row, CodeFilter selector) {
    return selector.sets.stream().anyMatch(set -> TagSieve.mayPass(set.filter(), row))
        ? selector.filterOf(row.code())
        : selector.filterOf(row.code().getBytes(UTF_8));
  }

  /** The rows that may pass, or null if their concepts do not tell. */
  private @Nullable BitSet candidates(CodeFilter selector) {
    var union = new BitSet();
    for (EventFilter filter :
        Iterables.concat(
            Arrays.asList(selector.distinct),
            Lists.transform(selector.sets, FilteredSet::filter))) {
      Cancellation.check();
      BitSet some = candidates(filter);
      if (some == null) {
        return null;
      }
      union.or(some);
    }
    return union;
  }

  private @Nullable BitSet candidates(EventFilter filter) {
    TailConcepts concepts = layer.tail().concepts;
    return switch (filter) {
      case EventFilter.Both(var a, var b) -> {
        BitSet outer = candidates(b);
        yield outer != null ? outer : candidates(a);
      }
      case EventFilter.Either(var a, var b) -> {
        BitSet left = candidates(a);
        BitSet right = left == null ? null : candidates(b);
        if (left != null && right != null) {
          right.or(left);
        }
        yield right;
      }
      case EventFilter.Tagged tagged
          when tagged.key.equals(NewerTags.STANDARD_ID) || tagged.key.equals(NewerTags.SOURCE_ID) ->
          concepts.mayHave(tagged.ids, tagged.key.equals(NewerTags.STANDARD_ID), layer.rows());
      case EventFilter.Measured(Measure.TagNotIn(String key, var values))
          when key.equals(NewerTags.HAS_IDS) && values.contains(NewerTags.YES) ->
          concepts.withoutIds(layer.rows());
      case EventFilter.Measured(Measure.StandardConcept(boolean hasId)) when !hasId ->
          concepts.withoutIds(layer.rows());
      case EventFilter.Measured(Measure.TagNotIn(String key, var values))
          when key.equals(AsWritten.TABLE) && values.containsAll(AsWritten.TABLES) ->
          concepts.ofNoTable(layer.rows());
      case EventFilter.Measured(Measure.Amended _) -> concepts.amended(layer.rows());
      default -> null;
    };
  }

  private void forEachByCode(CodeFilter selector, Consumer<Content> action) {
    Set<String> ofSets = new TreeSet<>();
    selector.sets.forEach(set -> addCodesOf(set.codes(), ofSets));
    for (String code : ofSets) {
      EventFilter filter = selector.filterOf(code);
      forEachLive(CodeRange.of(new Selector.Code(code)), row -> offer(row, filter, action));
    }
    Consumer<Content> ofRanges =
        content -> {
          if (!ofSets.contains(content.code())) {
            action.accept(content);
          }
        };
    if (selector.ranges.length > layer.rows()) {
      forEachLive(CodeRange.EVERY_CODE, row -> offer(row, selector.filterOf(row.code()), ofRanges));
      return;
    }
    for (int i = 0; i < selector.ranges.length; i++) {
      EventFilter filter = selector.filters[i];
      forEachLive(selector.ranges[i], row -> offer(row, filter, ofRanges));
    }
  }

  /** Adds those that the tail has. */
  private void addCodesOf(Selector.Codes codes, Set<String> found) {
    Stream<CodeRange> ranges =
        (long) ROWS_PER_SEARCH * codes.set().size() > layer.rows()
            ? Stream.of(CodeRange.EVERY_CODE)
            : codes.texts().map(code -> CodeRange.of(new Selector.Code(code)));
    ranges
        .flatMap(range -> Streams.stream(layer.tail().codesIn(range)))
        .map(code -> new String(code, UTF_8))
        .filter(codes::has)
        .forEach(found::add);
  }

  private static void offer(Tail.Row row, EventFilter filter, Consumer<Content> action) {
    if (filter != EventFilter.Constant.NONE && TagSieve.mayPass(filter, row)) {
      Cancellation.check();
      Content content = row.content();
      if (FilterResolver.accepts(filter, content)) {
        action.accept(content);
      }
    }
  }

  private boolean isLive(Tail.Row row) {
    return row.number < layer.rows()
        && visibility.sees(row.born)
        && !layer.kills().isDead(row.number, visibility);
  }
}
