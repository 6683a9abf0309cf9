package org.halvern.match.site;

import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.model.Cancellation;
import org.halvern.model.Units;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.jspecify.annotations.Nullable;

/**
 * One way in which a selector's events get their values.
 *
 * @param stored the events, by a selector that converts and pairs nothing
 * @param unit the one that they are all stored in, if a comparison has told them apart by that
 */
record ValueSource(
    Selector stored, List<Conversion> conversions, @Nullable String unit, List<Test> tests) {
  /**
   * What each event must also pass.
   *
   * @param conversions those that had applied by then
   */
  record Test(Guard guard, boolean byDay, List<Conversion> conversions) {}

  /** The selector's events are those of any of these. It has no AT. */
  static List<ValueSource> of(Selector selector) {
    if (!Selectors.has(selector, Selector.AtHome.class::isInstance)) {
      return List.of(plain(selector));
    }
    return switch (selector) {
      case Selector.Compared compared -> of(compared.of());
      case Selector.Filtered filter ->
          of(filter.of()).stream().flatMap(each -> each.filtered(filter)).toList();
      case Selector.Except except -> {
        Selector rejected = storedOf(of(except.rejected()));
        yield of(except.accepted()).stream()
            .map(each -> each.on(new Selector.Except(each.stored, rejected)))
            .toList();
      }
      default ->
          united(
              Selectors.childrenOf(selector).stream().flatMap(each -> of(each).stream()).toList());
    };
  }

  /** Their events, before any test. */
  static Selector storedOf(List<ValueSource> sources) {
    return anyOf(sources.stream().map(ValueSource::stored).toList());
  }

  private static ValueSource plain(Selector stored) {
    return new ValueSource(stored, List.of(), null, List.of());
  }

  private static Selector anyOf(List<Selector> selectors) {
    return selectors.size() == 1 ? selectors.getFirst() : new Selector.AnyOf(selectors);
  }

  /** Those that differ only in their events are read as one. */
  private static List<ValueSource> united(List<ValueSource> all) {
    Selector none = new Selector.AnyOf(List.of());
    return Multimaps.index(all, each -> each.on(none)).asMap().entrySet().stream()
        .map(alike -> alike.getKey().on(storedOf(List.copyOf(alike.getValue()))))
        .toList();
  }

  private ValueSource on(Selector other) {
    return new ValueSource(other, conversions, unit, tests);
  }

  private Stream<ValueSource> filtered(Selector.Filtered filter) {
    Cancellation.check();
    return switch (filter) {
      case Selector.Converted converted ->
          Stream.of(
              new ValueSource(stored, with(conversions, converted.conversion()), unit, tests));
      case Selector.Paired paired ->
          Stream.of(
              new ValueSource(
                  stored,
                  conversions,
                  unit,
                  with(tests, new Test(paired.test(), paired.byDay(), conversions))));
      case Selector.Valued valued when !conversions.isEmpty() ->
          unit == null ? byUnit(valued) : inUnit(unit, valued);
      default -> Stream.of(on(filter.on(stored)));
    };
  }

  /** Each unit that is converted has its own threshold. The others keep the query's. */
  private Stream<ValueSource> byUnit(Selector.Valued test) {
    List<String> converted =
        List.copyOf(
            conversions.stream()
                .collect(
                    Collectors.toMap(
                        each -> Units.canonical(each.from()),
                        Conversion::from,
                        (one, _) -> one,
                        TreeMap::new))
                .values());
    Stream<ValueSource> sources = converted.stream().flatMap(from -> inUnit(from, test));
    Selector.Unit others = new Selector.Unit.OtherThan(converted);
    String named =
        switch (test.unit()) {
          case Selector.Unit.Stated(String text) -> text;
          case Selector.Unit.Exactly(String text) -> text;
          default -> null;
        };
    if (named != null && !others.admits(named)) {
      return sources;
    }
    Selector rest =
        new Selector.Valued(
            stored, test.comparison(), test.threshold(), named == null ? others : test.unit());
    return Stream.concat(sources, Stream.of(new ValueSource(rest, List.of(), null, tests)));
  }

  private Stream<ValueSource> inUnit(String storedUnit, Selector.Valued test) {
    return new Scaling(storedUnit, conversions)
        .asStored(test, stored, new Selector.Unit.Stated(storedUnit)).stream()
            .map(passing -> new ValueSource(passing, conversions, storedUnit, tests));
  }

  private static <T> List<T> with(List<T> items, T last) {
    return Stream.concat(items.stream(), Stream.of(last)).toList();
  }
}
