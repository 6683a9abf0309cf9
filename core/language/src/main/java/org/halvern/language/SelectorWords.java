package org.halvern.language;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.model.Times;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.jspecify.annotations.Nullable;

/**
 * Selectors in plain words, as they would follow "an event". A name is spelled out at its first use
 * only, and a long list shows its first codes, but every filter is shown.
 */
final class SelectorWords {
  private static final int CODES_SHOWN = 8;

  private final Origins origins;
  private final boolean asWritten;
  private final OmopWords omop;
  private final Set<String> namesExplained = new HashSet<>();
  private boolean comparedValues;
  private boolean namedDescendants;

  SelectorWords(Origins origins, boolean asWritten) {
    this.origins = origins;
    this.asWritten = asWritten;
    omop = new OmopWords(origins, this::spelledOut, this::filter);
  }

  OmopWords omop() {
    return omop;
  }

  /** What one of its events is called, or several. It has no article. */
  String noun(Selector selector, boolean plural) {
    String rows = rows(selector, plural);
    return rows == null ? (plural ? "events " : "event ") + of(selector) : rows;
  }

  /** The same, or null unless it is of OMOP's rows. A name's filters are not repeated. */
  @Nullable String rows(Selector selector, boolean plural) {
    return asWritten
            && (origins.nameOf(selector) == null || CriterionRows.unfiltered(selector) != null)
        ? omop.noun(selector, plural)
        : null;
  }

  /** Whether it joins several kinds of OMOP's rows, which are better listed one by one. */
  boolean isOfSeveralKinds(Selector.AnyOf any) {
    return asWritten
        && origins.nameOf(any) == null
        && CriterionRows.of(any, origins) == null
        && any.branches().stream().allMatch(one -> CriterionRows.of(one, origins) != null);
  }

  boolean namedDescendants() {
    return namedDescendants;
  }

  boolean comparedValues() {
    return comparedValues;
  }

  String of(Selector selector) {
    String name = origins.nameOf(selector);
    if (name == null) {
      return spelledOut(selector);
    }
    String words = "of " + QueryTokens.shorten(name);
    return namesExplained.add(name) ? words + " (" + spelledOut(selector) + ")" : words;
  }

  /** The filters that lie on top of {@code base} in {@code filtered}; empty if there are none. */
  @SuppressWarnings("ReferenceEquality") // The analyzer wraps that very instance.
  String filtersAdded(Selector filtered, Selector base) {
    List<String> filters = new ArrayList<>();
    for (Selector layer = filtered; layer != base; ) {
      Selector.Filtered filter = (Selector.Filtered) layer;
      filters.add(asWritten ? omop.filter(filter) : filter(filter));
      layer = filter.of();
    }
    return String.join(" and ", filters.reversed());
  }

  private String spelledOut(Selector selector) {
    String rows = asWritten ? omop.noun(selector, false) : null;
    if (rows != null) {
      return "that is " + OmopWords.withArticle(rows);
    }
    namedDescendants |=
        selector instanceof Selector.Under under && under.reach() == Selector.Under.Reach.BELOW;
    return switch (selector) {
      case Selector.Code(String text) -> "with code " + quoted(text);
      case Selector.Prefix(String text) ->
          text.isEmpty() ? "with any code" : "with a code starting " + quoted(text);
      case Selector.Under(String code, Selector.Under.Reach reach) ->
          (reach == Selector.Under.Reach.BELOW ? "with code " : "with a code that maps to ")
              + quoted(code)
              + (reach == Selector.Under.Reach.MAPPED ? "" : " or one below it in the vocabulary");
      case Selector.Today today -> "that stands for today (" + AsOf.inWords(today.date()) + ")";
      case Selector.EndOf(Selector of) -> "that is the end of a span " + enclosed(of);
      case Selector.AnyOf(List<Selector> branches) -> list(branches);
      case Selector.Codes _ -> throw new IllegalArgumentException("no query writes this");
      case Selector.Except(Selector accepted, Selector rejected) ->
          enclosed(accepted) + " other than one " + enclosed(rejected);
      case Selector.Filtered filter -> filtered(filter.of()) + " and " + filter(filter);
    };
  }

  private String list(List<Selector> branches) {
    List<String> words = new ArrayList<>();
    int codes = 0;
    for (Selector branch : branches) {
      boolean isCode = branch instanceof Selector.Named || branch instanceof Selector.Under;
      if (!isCode || ++codes <= CODES_SHOWN) {
        words.add(enclosed(branch));
      }
    }
    if (codes > CODES_SHOWN) {
      words.add(
          "with one of the list's " + Limits.grouped(codes - CODES_SHOWN) + " further entries");
    }
    return String.join(" or ", words);
  }

  private String filtered(Selector selector) {
    return selector instanceof Selector.Filtered && !(selector instanceof Selector.EndOf)
        ? of(selector)
        : enclosed(selector);
  }

  private String enclosed(Selector selector) {
    return selector instanceof Selector.Named || origins.nameOf(selector) != null
        ? of(selector)
        : "[" + of(selector) + "]";
  }

  private String filter(Selector.Filtered filter) {
    return switch (filter) {
      case Selector.Valued valued ->
          value(valued.comparison(), valued.threshold()) + unit(valued.unit());
      case Selector.Dated dated -> date(dated);
      case Selector.Converted(Selector _, Conversion conversion) ->
          "with any value in %s taken as %s times itself%s in %s"
              .formatted(
                  quoted(conversion.from()),
                  number(conversion.factor()),
                  conversion.plus() == 0 ? "" : " plus " + number(conversion.plus()),
                  quoted(conversion.to()));
      case Selector.At at -> "stored at the site " + quoted(at.site());
      case Selector.Tagged tagged ->
          "tagged " + quoted(tagged.key() + "=" + String.join(", ", tagged.values()));
      case Selector.TagIn in ->
          "whose tag %s is %sthe code of an event %s"
              .formatted(
                  quoted(in.key()), in.negated() ? "absent or not " : "", enclosed(in.codes()));
      case Selector.Measured(Selector _, Measure.HasTag tag) ->
          (tag.isThere() ? "with a tag " : "with no tag ") + quoted(tag.key());
      case Selector.Measured(Selector _, Measure.TagNumber tag) ->
          "whose tag %s is a number %s"
              .formatted(quoted(tag.key()), compared(tag.comparison(), tag.threshold()));
      case Selector.Measured(Selector _, Measure.Value value) ->
          value(value.comparison(), value.number())
              + (value.times().isEmpty()
                  ? unit(value.unit())
                  : " times its own tag " + quoted(value.times()));
      case Selector.Having _,
          Selector.Compared _,
          Selector.Paired _,
          Selector.Measured _,
          Selector.EndOf _,
          Selector.Written _,
          Selector.Hidden _,
          Selector.Today _ ->
          throw new IllegalArgumentException("no query writes this as a filter");
    };
  }

  private String value(Comparison comparison, double threshold) {
    comparedValues = true;
    return "with a value " + compared(comparison, threshold);
  }

  static String unit(Selector.Unit unit) {
    return switch (unit) {
      case Selector.Unit.Unstated _ -> "";
      case Selector.Unit.OtherThan _ -> throw new IllegalArgumentException("no query writes this");
      case Selector.Unit.Any _ -> " in any unit";
      case Selector.Unit.Stated(String text) -> unit(text);
      case Selector.Unit.Exactly(String text) -> unit(text) + ", spelled just so";
    };
  }

  private static String unit(String text) {
    return text.isEmpty() ? " without a unit" : " in the unit " + quoted(text);
  }

  private static String date(Selector.Dated dated) {
    boolean since = dated.until() == Times.FOREVER;
    Instant bound = Instant.ofEpochSecond(since ? dated.since() : dated.until());
    if (dated.byDate()) {
      return (since ? "with a local date on or after " : "with a local date strictly before ")
          + LocalDate.ofInstant(bound, ZoneOffset.UTC);
    }
    return (since ? "dated at or after " : "dated strictly before ") + bound;
  }

  static String compared(Comparison comparison, double threshold) {
    return switch (comparison) {
          case LESS -> "strictly below ";
          case LESS_OR_EQUAL -> "at most ";
          case EQUAL -> "exactly ";
          case GREATER_OR_EQUAL -> "at least ";
          case GREATER -> "strictly above ";
        }
        + number(threshold);
  }

  static String number(double value) {
    BigDecimal decimal = BigDecimal.valueOf(value).stripTrailingZeros();
    return Math.abs(decimal.scale()) <= 12 ? decimal.toPlainString() : decimal.toString();
  }

  private static String quoted(String text) {
    return Selectors.quote(QueryTokens.shorten(text));
  }
}
