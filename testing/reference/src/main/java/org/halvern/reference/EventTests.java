package org.halvern.reference;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.RepeatedTags;
import org.halvern.model.Times;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Guard;
import org.halvern.model.query.NamedSexes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** Each selector of a query as a test of one event, with lists of codes held in hash sets. */
final class EventTests {
  private static final Selector EVERY_ITEM =
      new Selector.AnyOf(
          List.of(new Selector.Prefix(""), new Selector.EndOf(new Selector.Prefix(""))));

  /** A stored event, or where it ends. A selector is a test of these. */
  private record Item(Event stored, Event seen, boolean isEnd) {
    Item start() {
      return new Item(stored, stored, false);
    }

    Item withCode(String code) {
      return new Item(stored.withCode(code), seen, isEnd);
    }
  }

  /** What a selector gives for one stored event: at most that event and its end. */
  static final class Test {
    private final Predicate<Item> accepts;
    private final Predicate<Item> namesAsSex;
    private final boolean asWritten;
    private final boolean hasEnds;
    private final Supplier<Function<Item, Stream<Amount>>> amounts;

    Test(Selector selector) {
      accepts = compile(selector);
      namesAsSex = NamedSexes.in(selector).map(EventTests::compile).orElse(_ -> false);
      amounts = Suppliers.memoize(() -> amountsOf(selector));
      asWritten = selector instanceof Selector.Written;
      hasEnds = Selectors.has(selector, Selector.EndOf.class::isInstance);
    }

    Optional<Event> start(Event stored, long asOf) {
      var item = new Item(stored, stored, false);
      return accepts.test(item) ? seen(item, asOf) : Optional.empty();
    }

    Optional<Event> end(Event stored, long asOf) {
      return hasEnds
          ? seen(new Item(stored, stored, false), asOf)
              .flatMap(Event::atEnd)
              .filter(end -> accepts.test(new Item(stored, end, true)))
          : Optional.empty();
    }

    /** The values of a start or an end that it gave. Two branches may convert one differently. */
    List<Amount> amounts(Event stored, Event seen, boolean isEnd) {
      return amounts.get().apply(new Item(stored, seen, isEnd)).distinct().toList();
    }

    boolean reads(Event stored) {
      return start(stored, Times.FOREVER).isPresent() || end(stored, Times.FOREVER).isPresent();
    }

    private Optional<Event> seen(Item start, long asOf) {
      return seen(start.stored)
          .filter(event -> event.localDate() <= asOf || namesAsSex.test(start))
          .map(
              event -> {
                End end = event.details().end();
                return end != null && end.localDate() > asOf
                    ? event.with(event.details().withEnd(End.OPEN))
                    : event;
              });
    }

    private Optional<Event> seen(Event stored) {
      return asWritten
          ? Optional.of(stored).filter(AsWritten::isDated).map(AsWritten::of)
          : Optional.of(stored);
    }
  }

  private final IdentityHashMap<Selector, Test> tests = new IdentityHashMap<>();

  private final List<Test> all;
  final boolean comparesValues;

  EventTests(Cohort cohort) {
    tests.put(Guard.Age.BIRTH, new Test(Guard.Age.BIRTH));
    tests.put(Guard.Age.BIRTH_IN_OMOP, new Test(Guard.Age.BIRTH_IN_OMOP));
    for (Selector selector : Selectors.of(cohort)) {
      tests.computeIfAbsent(selector, Test::new);
    }
    all = List.copyOf(tests.values());
    comparesValues = tests.keySet().stream().anyMatch(Selector.Compared.class::isInstance);
  }

  Test of(Selector selector) {
    return requireNonNull(tests.get(selector));
  }

  boolean anyAccepts(Event event) {
    for (Test test : all) {
      if (test.reads(event)) {
        return true;
      }
    }
    return false;
  }

  private static Predicate<Item> compile(Selector selector) {
    return switch (selector) {
      case Selector.Code(String text) -> item -> !item.isEnd && item.stored.code().equals(text);
      case Selector.Prefix(String text) ->
          item -> !item.isEnd && item.stored.code().startsWith(text);
      case Selector.Codes codes -> {
        Set<String> texts = codes.texts().collect(Collectors.toSet());
        yield item -> !item.isEnd && texts.contains(item.stored.code());
      }
      case Selector.Under _, Selector.TagIn _ ->
          throw new IllegalArgumentException("the query was not expanded");
      case Selector.AnyOf(List<Selector> branches) -> anyOf(branches);
      case Selector.Except(Selector accepted, Selector rejected) -> {
        Predicate<Item> removes = underAnyCode(compile(rejected));
        yield compile(accepted)
            .and(item -> !removes.test(item) && !(item.isEnd && removes.test(item.start())));
      }
      case Selector.EndOf(Selector of) -> {
        Predicate<Item> spans = compile(of);
        yield item -> item.isEnd && spans.test(item.start());
      }
      case Selector.Written(Selector of) -> compile(of);
      case Selector.Today today -> compile(today.of());
      case Selector.At at -> filtered(at, event -> StepMatch.siteOf(event).equals(at.site()));
      case Selector.Converted converted -> compile(converted.of());
      case Selector.Compared compared -> compile(compared.of());
      case Selector.Paired _, Selector.Hidden _ ->
          throw new IllegalArgumentException("only a plan has this");
      case Selector.Valued valued when converts(valued) -> {
        Function<Item, Stream<Amount>> passing = amountsOf(valued);
        yield item -> passing.apply(item).findAny().isPresent();
      }
      case Selector.Valued valued -> filtered(valued, event -> passes(event, valued));
      case Selector.Dated dated -> filtered(dated, event -> passes(event, dated));
      case Selector.Tagged tagged -> filtered(tagged, event -> passes(event, tagged));
      case Selector.Having having -> filtered(having, having.trait()::isOf);
      case Selector.Measured measured -> filtered(measured, measured.measure()::passes);
    };
  }

  private static boolean converts(Selector selector) {
    return Selectors.has(selector, Selector.Converted.class::isInstance);
  }

  /** An item's value by each way in which the selector accepts it. */
  private static Function<Item, Stream<Amount>> amountsOf(Selector selector) {
    if (!converts(selector)) {
      return where(selector, item -> Stream.of(Amount.of(item.stored)));
    }
    if (selector instanceof Selector.AnyOf(List<Selector> branches)) {
      var ways = branches.stream().map(EventTests::amountsOf).toList();
      return item -> ways.stream().flatMap(way -> way.apply(item));
    }
    var inner = amountsOf(Selectors.childrenOf(selector).getFirst());
    return switch (selector) {
      case Selector.Converted converted ->
          item -> inner.apply(item).map(amount -> amount.converted(converted.conversion()));
      case Selector.Valued valued ->
          item -> inner.apply(item).filter(amount -> amount.passes(valued));
      case Selector.EndOf _ -> item -> item.isEnd ? inner.apply(item.start()) : Stream.empty();
      case Selector.Except except ->
          where(new Selector.Except(EVERY_ITEM, except.rejected()), inner);
      default -> where(((Selector.Filtered) selector).on(EVERY_ITEM), inner);
    };
  }

  private static Function<Item, Stream<Amount>> where(
      Selector selector, Function<Item, Stream<Amount>> amounts) {
    Predicate<Item> accepts = compile(selector);
    return item -> accepts.test(item) ? amounts.apply(item) : Stream.empty();
  }

  private static Predicate<Item> filtered(Selector.Filtered filter, Predicate<Event> test) {
    return compile(filter.of()).and(item -> test.test(item.seen));
  }

  private static Predicate<Item> underAnyCode(Predicate<Item> test) {
    return item ->
        test.test(item)
            || item.stored.details().rowCodes().stream().map(item::withCode).anyMatch(test);
  }

  private static boolean passes(Event event, Selector.Valued valued) {
    return event.hasValue()
        && valued.unit().admits(event.unit())
        && event.details().bound().passes(event.value(), valued.comparison(), valued.threshold());
  }

  private static boolean passes(Event event, Selector.Dated dated) {
    long time = dated.byDate() ? event.localDate() : event.time();
    return dated.since() <= time && time < dated.until();
  }

  private static boolean passes(Event event, Selector.Tagged tagged) {
    return RepeatedTags.hasAny(event.details().tags(), tagged.key(), tagged.values());
  }

  private static Predicate<Item> anyOf(List<Selector> branches) {
    Set<String> codes = new HashSet<>();
    List<Predicate<Item>> others = new ArrayList<>();
    for (Selector branch : branches) {
      if (branch instanceof Selector.Code(String text)) {
        codes.add(text);
      } else {
        others.add(compile(branch));
      }
    }
    return item -> {
      for (Predicate<Item> other : others) {
        if (other.test(item)) {
          return true;
        }
      }
      return !item.isEnd && codes.contains(item.stored.code());
    };
  }
}
