package org.halvern.language;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.halvern.language.Outline.Condition;
import org.halvern.language.Outline.Pick;
import org.halvern.model.Times;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Exit;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;

/** Makes an {@link Outline} from the tree that will be run. */
record Outliner(Origins origins, TimeWords times, SelectorWords words) {
  private static final int BRANCHES_SHOWN = 2;

  Outline of(Cohort cohort) {
    return switch (cohort) {
      case Cohort.Matching(Pattern pattern) -> of(pattern);
      case Cohort.Union(List<Cohort> branches) -> new Outline.AnyOf(cohorts(branches));
      case Cohort.Intersection(List<Cohort> included, List<Cohort> excluded) ->
          new Outline.AllOf(cohorts(included), cohorts(excluded));
    };
  }

  private Outline of(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Each(Selector.AnyOf any) when words.isOfSeveralKinds(any) ->
          new Outline.AnyOf(any.branches().stream().map(one -> of(new Pattern.Each(one))).toList());
      case Pattern.Alternatives any when times.isOfStudy() && StudyReading.isEachPeriod(any) ->
          new Outline.Step(Pick.ANY, "observation period");
      case Pattern.Picked(boolean _, Pattern of, Pattern kept)
          when times.isOfStudy() && StudyReading.isLimited(of) && kept.equals(of) ->
          of(of);
      case Pattern.Each(Selector selector) -> new Outline.Step(Pick.ANY, label(selector));
      case Pattern.Edge(boolean first, Selector all, Selector kept) ->
          new Outline.Step(
              first ? Pick.FIRST : Pick.LAST,
              label(all)
                  + (kept.equals(all)
                      ? ""
                      : (words.rows(all, false) == null ? ", if" : ", if one")
                          + filters(kept, all)));
      case Pattern.Guarded(Pattern operand, List<Guard> guards) ->
          new Outline.Guarded(of(operand), guards.stream().map(this::condition).toList());
      case Pattern.Sequence(List<Pattern> parts, List<Range> gaps) ->
          new Outline.Sequence(
              patterns(parts), gaps.stream().map(gap -> times.brief(gap, "later")).toList());
      case Pattern.Alternatives(List<Pattern> branches) -> new Outline.AnyOf(patterns(branches));
      case Pattern.Births(Selector selector) -> new Outline.Step(Pick.ANY, label(selector));
      case Pattern.Picked(boolean first, Pattern of, Pattern kept) ->
          new Outline.Picked(
              first ? Pick.FIRST : Pick.LAST, of(of), kept.equals(of) ? "" : "if " + label(kept));
      case Pattern.Periods(
              Pattern entries,
              List<Exit> exits,
              long gap,
              Range clip,
              Range dates,
              int _,
              int _) ->
          new Outline.Periods(
              of(entries),
              exits.stream().map(this::label).toList(),
              ((gap == 0 ? "" : "joined within " + TimeWords.duration(gap))
                      + " "
                      + TimeWords.times(clip.intersection(dates)))
                  .strip());
      case Pattern.Completion(Pattern of) -> new Outline.Spanned(of(of), "its last step");
      case Pattern.Spanned(Pattern inner, long maxSeconds) ->
          new Outline.Spanned(of(inner), "all within " + TimeWords.duration(maxSeconds));
    };
  }

  private List<Outline> cohorts(List<Cohort> cohorts) {
    return cohorts.stream().map(this::of).toList();
  }

  private List<Outline> patterns(List<Pattern> patterns) {
    return patterns.stream().map(this::of).toList();
  }

  private Condition condition(Guard guard) {
    Condition plain = GuardWords.of(guard, times).band().apply(this);
    String name = origins.nameOf(guard);
    return name == null
        ? plain
        : new Condition(plain.side(), plain.forbids(), QueryTokens.shorten(name), plain.window());
  }

  private String label(Exit exit) {
    return switch (exit) {
      case Exit.Offset offset -> TimeWords.offset(offset);
      case Exit.SpanEnd(Pattern spans) -> "the end of " + label(spans);
      case Exit.Next(Pattern term) -> "the next " + label(term);
    };
  }

  OmopWords omop() {
    return words.omop();
  }

  String label(Pattern step, boolean plural) {
    String rows = step instanceof Pattern.Each(Selector each) ? words.rows(each, plural) : null;
    return rows == null ? label(step) : rows;
  }

  String label(Pattern step) {
    String events = list(Patterns.heads(step).toList());
    return switch (step) {
      case Pattern.Each each -> label(each.selector());
      case Pattern.Births births -> label(births.selector());
      case Pattern.Edge edge -> (edge.first() ? "first " : "last ") + events;
      case Pattern.Periods _ -> "periods of " + events;
      default -> "certain " + events;
    };
  }

  private String label(Selector selector) {
    String rows = words.rows(selector, false);
    if (rows != null) {
      return rows;
    }
    String name = origins.nameOf(selector);
    return name != null
        ? QueryTokens.shorten(name)
        : switch (selector) {
          case Selector.Code(String text) -> QueryTokens.shorten(text);
          case Selector.Prefix(String text) -> QueryTokens.shorten(text) + "*";
          case Selector.Under(String code, Selector.Under.Reach reach) ->
              (reach == Selector.Under.Reach.BELOW ? "" : "mapped to ")
                  + (reach == Selector.Under.Reach.MAPPED ? "" : "under ")
                  + QueryTokens.shorten(code);
          case Selector.Today _ -> "today";
          case Selector.EndOf(Selector of) -> "end of " + enclosed(of);
          case Selector.AnyOf(List<Selector> branches) -> list(branches);
          case Selector.Codes _ -> throw new IllegalArgumentException("no query writes this");
          case Selector.Except(Selector accepted, Selector rejected) ->
              enclosed(accepted) + " except " + enclosed(rejected);
          case Selector.Filtered filtered ->
              enclosed(filtered.of()) + filters(filtered, filtered.of());
        };
  }

  private String list(List<Selector> branches) {
    int hidden = branches.size() - BRANCHES_SHOWN;
    return branches.stream().limit(BRANCHES_SHOWN).map(this::enclosed).collect(joining(" or "))
        + (hidden > 0 ? " or " + Limits.grouped(hidden) + " more" : "");
  }

  private String enclosed(Selector selector) {
    boolean compound = selector instanceof Selector.AnyOf || selector instanceof Selector.Except;
    String label = QueryTokens.shorten(label(selector));
    return compound && origins.nameOf(selector) == null ? "(" + label + ")" : label;
  }

  /** The filters that lie on top of {@code base}, each after a space. */
  @SuppressWarnings("ReferenceEquality") // The analyzer wraps that very instance.
  private String filters(Selector filtered, Selector base) {
    if (filtered == base) {
      return "";
    }
    return switch (filtered) {
      case Selector.Filtered filter when words.rows(base, false) != null ->
          filters(filter.of(), base) + " " + omop().filter(filter);
      case Selector.Valued valued ->
          filters(valued.of(), base)
              + compared(valued.comparison(), valued.threshold())
              + (valued.unit() instanceof Selector.Unit.Stated(String unit)
                  ? " " + QueryTokens.shorten(unit)
                  : "");
      case Selector.Dated(Selector of, long since, long until, boolean _) ->
          filters(of, base)
              + (until == Times.FOREVER
                  ? " since " + TimeWords.time(since)
                  : " until " + TimeWords.time(until));
      case Selector.Tagged tagged ->
          filters(tagged.of(), base)
              + " with "
              + QueryTokens.shorten(tagged.key() + "=" + String.join(", ", tagged.values()));
      case Selector.Converted(Selector of, Conversion conversion) ->
          filters(of, base) + " in " + QueryTokens.shorten(conversion.to());
      case Selector.At(Selector of, String site) ->
          filters(of, base) + " at " + QueryTokens.shorten(site);
      case Selector.Measured(Selector of, Measure.HasTag tag) ->
          filters(of, base)
              + (tag.isThere() ? " with " : " without ")
              + QueryTokens.shorten(tag.key());
      case Selector.TagIn in ->
          filters(in.of(), base)
              + " where "
              + QueryTokens.shorten(in.key())
              + (in.negated() ? " not in " : " in ")
              + enclosed(in.codes());
      case Selector.Measured(Selector of, Measure.TagNumber tag) ->
          filters(of, base)
              + " where "
              + QueryTokens.shorten(tag.key())
              + compared(tag.comparison(), tag.threshold());
      case Selector.Measured(Selector of, Measure.Value value) ->
          filters(of, base)
              + compared(value.comparison(), value.number())
              + (value.times().isEmpty() ? "" : " × " + QueryTokens.shorten(value.times()));
      default -> throw new IllegalArgumentException("An edge keeps more than filters");
    };
  }

  static String compared(Comparison comparison, double threshold) {
    return switch (comparison) {
          case LESS -> " < ";
          case LESS_OR_EQUAL -> " ≤ ";
          case EQUAL -> " = ";
          case GREATER_OR_EQUAL -> " ≥ ";
          case GREATER -> " > ";
        }
        + SelectorWords.number(threshold);
  }
}
