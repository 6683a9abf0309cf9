package org.halvern.match.site;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.Event;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.halvern.model.query.Trait;

/**
 * One way in which a selector's events come from stored ones.
 *
 * @param stored what the store is asked for
 * @param written whether those are then read {@link AsWritten}
 * @param atEnd whether their ends then stand for them
 * @param tests the filters of dates and traits that apply after that
 */
record Derivation(Selector stored, boolean written, boolean atEnd, List<Predicate<Event>> tests) {
  static boolean isNeededFor(Selector selector) {
    return Selectors.has(
        selector,
        part ->
            part instanceof Selector.EndOf
                || part instanceof Selector.Written
                || part instanceof Selector.Today);
  }

  /** The selector's events are those of any of these. */
  static List<Derivation> of(Selector selector) {
    return of(selector, false);
  }

  private static List<Derivation> of(Selector selector, boolean written) {
    if (selector instanceof Selector.Written(Selector of)) {
      return of(of, true);
    }
    if (!isNeededFor(selector)) {
      return List.of(new Derivation(selector, written, false, List.of()));
    }
    return switch (selector) {
      case Selector.AnyOf any ->
          united(any.branches().stream().flatMap(branch -> of(branch, written).stream()).toList());
      case Selector.Except except -> {
        List<Derivation> rejected = of(except.rejected(), written);
        yield of(except.accepted(), written).stream().map(each -> each.except(rejected)).toList();
      }
      case Selector.EndOf(Selector spans) ->
          of(spans, written).stream()
              .filter(each -> !each.atEnd)
              .map(
                  each ->
                      new Derivation(
                          each.written
                              ? each.stored
                              : new Selector.Having(each.stored, Trait.ENDED),
                          each.written,
                          true,
                          List.of()))
              .toList();
      // Inside an OR, only its holders are asked for.
      case Selector.Today today -> of(today.of(), written);
      case Selector.Filtered filter ->
          of(filter.of(), written).stream().map(each -> each.filtered(filter, written)).toList();
      case Selector.Named _, Selector.Codes _, Selector.Under _ ->
          throw new IllegalArgumentException("it is stored");
    };
  }

  /** Those that differ only in what is stored are read as one. */
  private static List<Derivation> united(List<Derivation> all) {
    Map<Derivation, List<Selector>> alike = new LinkedHashMap<>();
    Selector none = new Selector.AnyOf(List.of());
    all.forEach(
        each -> alike.computeIfAbsent(each.on(none), _ -> new ArrayList<>()).add(each.stored));
    return alike.entrySet().stream()
        .map(way -> way.getKey().on(new Selector.AnyOf(way.getValue())))
        .toList();
  }

  Derivation on(Selector other) {
    return new Derivation(other, written, atEnd, tests);
  }

  /** The language refuses an EXCEPT of ends by their time, so those have no tests. */
  private Derivation except(List<Derivation> rejected) {
    List<Selector> removed =
        rejected.stream().filter(other -> atEnd || !other.atEnd).map(Derivation::stored).toList();
    return on(new Selector.Except(stored, new Selector.AnyOf(removed)));
  }

  /**
   * @param isInsideWritten whether the filter applies before the events are read as written
   */
  private Derivation filtered(Selector.Filtered filter, boolean isInsideWritten) {
    if (!atEnd && (isInsideWritten || !written)) {
      return on(filter.on(stored));
    }
    return switch (filter) {
      case Selector.Having having -> tested(having.trait()::isOf);
      case Selector.Dated(Selector _, long since, long until, boolean byDate) ->
          tested(
              event -> {
                long time = byDate ? event.localDate() : event.time();
                return since <= time && time < until;
              });
      default -> on(filter.on(stored));
    };
  }

  private Derivation tested(Predicate<Event> test) {
    return new Derivation(
        stored, written, atEnd, Stream.concat(tests.stream(), Stream.of(test)).toList());
  }

  Optional<Event> apply(Event event, DateCut cut) {
    Event seen = written ? AsWritten.of(event) : event;
    return (atEnd ? seen.atEnd() : Optional.of(seen))
        .filter(
            each ->
                (cut.shows(seen.localDate()) && cut.shows(each.localDate()))
                    || (!atEnd && cut.spares(seen.code())))
        .filter(each -> tests.stream().allMatch(test -> test.test(each)));
  }
}
