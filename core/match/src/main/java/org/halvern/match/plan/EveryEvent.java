package org.halvern.match.plan;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * Forms of a pattern that has {@code "*"}. A step that must settle births is no plain one, so sites
 * would send all of its events. Only the few patients with births of two precisions need that.
 */
public final class EveryEvent implements Guard.Parts {
  private static final Selector ALL = new Selector.Prefix("");

  private final UnaryOperator<Selector> change;

  /** Parts that are shared stay so. Copies would double with each FIRST that has a filter. */
  private final IdentityHashMap<Pattern, Pattern> done = new IdentityHashMap<>();

  private boolean found;

  private EveryEvent(UnaryOperator<Selector> change) {
    this.change = change;
  }

  static boolean isIn(Pattern pattern) {
    var search = new EveryEvent(selector -> selector);
    var _ = search.term(pattern);
    return search.found;
  }

  /** The pattern as if no birth yielded to another. */
  public static Pattern withAllBirths(Pattern pattern) {
    return new EveryEvent(selector -> selector).term(pattern);
  }

  /** The pattern as if every vague birth did. */
  static Pattern withoutVagueBirths(Pattern pattern) {
    return new EveryEvent(EveryEvent::withoutVagueBirths).term(pattern);
  }

  private static Selector withoutVagueBirths(Selector selector) {
    return selector instanceof Selector.Today today
        ? today.on(withoutVagueBirths(today.of()))
        : new Selector.Except(selector, Births.VAGUE);
  }

  /** The pattern among those whose births may yield, so that sites pass over the others. */
  static Pattern whereBirthsMayYield(Pattern pattern, List<Selector> finer) {
    return switch (pattern) {
      case Pattern.Sequence(List<Pattern> parts, List<Range> gaps) ->
          new Pattern.Sequence(
              Stream.concat(
                      Stream.of(whereBirthsMayYield(parts.getFirst(), finer)),
                      parts.stream().skip(1))
                  .toList(),
              gaps);
      case Pattern.Alternatives(List<Pattern> branches) ->
          new Pattern.Alternatives(
              branches.stream().map(branch -> whereBirthsMayYield(branch, finer)).toList());
      case Pattern.Spanned(Pattern inner, long maxSeconds) ->
          new Pattern.Spanned(whereBirthsMayYield(inner, finer), maxSeconds);
      case Pattern.Periods periods ->
          periods.with(whereBirthsMayYield(periods.entries(), finer), periods.exits());
      default -> new Pattern.Guarded(pattern, List.of(has(Births.VAGUE), hasAny(finer)));
    };
  }

  private static Guard hasAny(List<Selector> births) {
    List<Guard> guards = births.stream().map(EveryEvent::has).toList();
    return guards.size() == 1
        ? guards.getFirst()
        : new Guard.Some(new Guard.Count(true, 1), guards);
  }

  private static Guard has(Selector births) {
    return new Guard.Around(births, new Guard.Count(true, 1), Range.ALWAYS);
  }

  @Override
  public Selector selector(Selector term) {
    return term;
  }

  @Override
  public Pattern term(Pattern pattern) {
    Pattern form = done.get(pattern);
    if (form == null) {
      form = rebuilt(pattern);
      done.put(pattern, form);
    }
    return form;
  }

  private Pattern rebuilt(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Births(Selector selector) when Selectors.has(selector, ALL::equals) -> {
        found = true;
        yield new Pattern.Each(change.apply(selector));
      }
      case Pattern.Each _, Pattern.Edge _, Pattern.Births _ -> pattern;
      case Pattern.Picked(boolean first, Pattern of, Pattern kept) -> {
        Pattern all = term(of);
        Pattern some = kept.equals(of) ? all : term(kept);
        yield all instanceof Pattern.Each each && some instanceof Pattern.Each other
            ? new Pattern.Edge(first, each.selector(), other.selector())
            : new Pattern.Picked(first, all, some);
      }
      case Pattern.Guarded(Pattern operand, List<Guard> guards) ->
          new Pattern.Guarded(
              term(operand), guards.stream().map(guard -> simplest(guard.map(this))).toList());
      default -> Patterns.map(pattern, this);
    };
  }

  /** The kind of guard that the language gives a plain selector. */
  private static Guard simplest(Guard guard) {
    return switch (guard) {
      case Guard.Intervening(Pattern.Each term, Guard.Count count, Guard.Tally tally)
          when tally == Guard.Tally.INSTANTS ->
          new Guard.Between(term.selector(), count);
      case Guard.Counted counted
          when counted.term() instanceof Pattern.Each term && isAround(counted) ->
          new Guard.Around(
              term.selector(), counted.count(), counted.windows().getFirst().offsets());
      case Guard.Some(Guard.Count count, List<Guard> guards) ->
          new Guard.Some(count, guards.stream().map(EveryEvent::simplest).toList());
      default -> guard;
    };
  }

  private static boolean isAround(Guard.Counted guard) {
    return guard.tally() == Guard.Tally.INSTANTS
        && guard.where() == Guard.Where.ANYWHERE
        && guard.clips().isEmpty()
        && guard.windows().size() == 1
        && guard.windows().getFirst().edge() == Anchor.START
        && !guard.readsEnd();
  }
}
