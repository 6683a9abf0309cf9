package org.halvern.match.site;

import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.Cancellation;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * One way in which a selector's events get their values.
 *
 * @param stored the events, by a selector that converts and pairs nothing
 */
record ValueSource(Selector stored, List<Conversion> conversions, List<Test> tests) {
  /**
   * What each event must also pass.
   *
   * @param conversions those that had applied by then
   */
  record Test(Guard guard, boolean byDay, List<Conversion> conversions) {}

  /** The selector's events are those of any of these. It has no AT. */
  static List<ValueSource> of(Selector selector) {
    return split(StoredComparisons.beforeConversions(selector));
  }

  private static List<ValueSource> split(Selector selector) {
    if (StoredComparisons.isStored(selector)) {
      return List.of(new ValueSource(selector, List.of(), List.of()));
    }
    return switch (selector) {
      case Selector.Compared compared -> split(compared.of());
      case Selector.Filtered filter ->
          split(filter.of()).stream().map(each -> each.filtered(filter)).toList();
      case Selector.Except(Selector accepted, Selector rejected) ->
          split(accepted).stream()
              .map(each -> each.on(new Selector.Except(each.stored, rejected)))
              .toList();
      default ->
          united(
              Selectors.childrenOf(selector).stream()
                  .flatMap(each -> split(each).stream())
                  .toList());
    };
  }

  /** Their events, before any test. */
  private static Selector storedOf(List<ValueSource> sources) {
    return Selectors.anyOf(sources.stream().map(ValueSource::stored).toList());
  }

  /** Those that differ only in their events are read as one. */
  private static List<ValueSource> united(List<ValueSource> all) {
    Selector none = new Selector.AnyOf(List.of());
    return Multimaps.index(all, each -> each.on(none)).asMap().entrySet().stream()
        .map(alike -> alike.getKey().on(storedOf(List.copyOf(alike.getValue()))))
        .toList();
  }

  private ValueSource on(Selector other) {
    return new ValueSource(other, conversions, tests);
  }

  private ValueSource filtered(Selector.Filtered filter) {
    Cancellation.check();
    return switch (filter) {
      case Selector.Converted converted ->
          new ValueSource(stored, with(conversions, converted.conversion()), tests);
      case Selector.Paired paired ->
          new ValueSource(
              stored,
              conversions,
              with(tests, new Test(paired.test(), paired.byDay(), conversions)));
      default -> on(filter.on(stored));
    };
  }

  private static <T> List<T> with(List<T> items, T last) {
    return Stream.concat(items.stream(), Stream.of(last)).toList();
  }
}
