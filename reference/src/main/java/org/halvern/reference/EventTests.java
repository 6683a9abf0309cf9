package org.halvern.reference;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.model.Event;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** Each selector of a query as a test of one event, with lists of codes held in hash sets. */
final class EventTests {
  private final IdentityHashMap<Selector, Predicate<Event>> tests = new IdentityHashMap<>();

  private final List<Predicate<Event>> all;

  EventTests(Cohort cohort) {
    tests.put(Guard.Age.BIRTH, compile(Guard.Age.BIRTH));
    for (Selector selector : Selectors.of(cohort)) {
      tests.computeIfAbsent(selector, EventTests::compile);
    }
    all = List.copyOf(tests.values());
  }

  Predicate<Event> of(Selector selector) {
    return Objects.requireNonNull(tests.get(selector));
  }

  boolean anyAccepts(Event event) {
    for (Predicate<Event> test : all) {
      if (test.test(event)) {
        return true;
      }
    }
    return false;
  }

  private static Predicate<Event> compile(Selector selector) {
    return switch (selector) {
      case Selector.Code(String text) -> event -> event.code().equals(text);
      case Selector.Prefix(String text) -> event -> event.code().startsWith(text);
      case Selector.Under _ -> throw new IllegalArgumentException("UNDER was not expanded");
      case Selector.AnyOf(List<Selector> branches) -> anyOf(branches);
      case Selector.Except(Selector accepted, Selector rejected) ->
          compile(accepted).and(compile(rejected).negate());
      case Selector.Dated(Selector of, long since, long until) ->
          compile(of).and(event -> since <= event.time() && event.time() < until);
      case Selector.Valued valued -> compile(valued.of()).and(event -> passes(event, valued));
    };
  }

  private static boolean passes(Event event, Selector.Valued valued) {
    if (valued.unit() instanceof Selector.Unit.Exactly(String unit) && !event.unit().equals(unit)) {
      return false;
    }
    return event.hasValue() && valued.comparison().holds(event.value(), valued.threshold());
  }

  private static Predicate<Event> anyOf(List<Selector> branches) {
    Set<String> codes = new HashSet<>();
    List<Predicate<Event>> others = new ArrayList<>();
    for (Selector branch : branches) {
      if (branch instanceof Selector.Code(String text)) {
        codes.add(text);
      } else {
        others.add(compile(branch));
      }
    }
    return event -> {
      for (Predicate<Event> other : others) {
        if (other.test(event)) {
          return true;
        }
      }
      return codes.contains(event.code());
    };
  }
}
