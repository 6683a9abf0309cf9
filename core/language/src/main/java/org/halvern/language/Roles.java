package org.halvern.language;

import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.halvern.language.Meaning.Events;
import org.halvern.language.Meaning.Matches;
import org.halvern.language.Meaning.Patients;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;
import org.halvern.model.query.Selector;

/** Refuses a phrase that cannot serve where it stands, and says why. */
record Roles(QueryTokens source) {
  /** Refuses what is not one instant by itself. */
  Matches step(Meaning meaning, ParserRuleContext phrase, String role) {
    if (meaning instanceof Patients || (meaning instanceof Matches matches && matches.hasThen())) {
      throw QueryTokens.error(
          phrase.getStart(),
          "Only a selector or a guarded step may %s, and %s holds %s. Write one step, and the others as its guards: (a AND b WITHIN 30 DAYS AFTER IT)."
              .formatted(role, source.excerpt(phrase), whyNoSelector(meaning)));
    }
    // It has no step before it, and this refuses a bare BEFORE IT for that.
    meaning.asCohort();
    return meaning.asMatches(phrase.getStart());
  }

  Matches spans(Meaning meaning, ParserRuleContext phrase) {
    Matches spans = meaning.asMatches(phrase.getStart());
    if (!isOfSpans(spans.pattern())) {
      throw QueryTokens.error(
          phrase.getStart(),
          "Spans are a selector's events, or periods, and %s is neither. Say how long it lasts: (... LASTING UNTIL ITS END)."
              .formatted(source.excerpt(phrase)));
    }
    return new Matches(asSpans(spans.pattern()), false, null, spans.size());
  }

  /** A birth is no span, so none need yield. */
  private static Pattern asSpans(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Births(Selector selector) -> new Pattern.Each(selector);
      case Pattern.Alternatives any ->
          new Pattern.Alternatives(any.branches().stream().map(Roles::asSpans).toList());
      default -> pattern;
    };
  }

  private static boolean isOfSpans(Pattern pattern) {
    return pattern instanceof Pattern.Alternatives(List<Pattern> branches)
        ? branches.stream().allMatch(Roles::isOfSpans)
        : (pattern instanceof Pattern.Each && !Patterns.startsWithToday(pattern))
            || pattern instanceof Pattern.Births
            || pattern instanceof Pattern.Periods;
  }

  Events selector(Meaning meaning, ParserRuleContext phrase, String role) {
    if (meaning instanceof Events events) {
      return events;
    }
    throw QueryTokens.error(
        phrase.getStart(),
        "Only a selector may %s, and %s holds %s. Write a code, an OR of codes, or one of those with comparisons."
            .formatted(role, source.excerpt(phrase), whyNoSelector(meaning)));
  }

  private static String whyNoSelector(Meaning meaning) {
    if (!(meaning instanceof Matches matches)) {
      return "AND";
    }
    Pattern pattern = matches.pattern();
    if (Patterns.startsWithToday(pattern)) {
      return "TODAY, which is no event";
    }
    if (pattern instanceof Pattern.Alternatives(List<Pattern> branches)) {
      pattern =
          branches.stream()
              .filter(b -> !(b instanceof Pattern.Each || b instanceof Pattern.Births))
              .findFirst()
              .orElse(pattern);
    }
    return matches.hasThen()
        ? "THEN"
        : switch (pattern) {
          case Pattern.Edge edge -> edge.first() ? "FIRST" : "LAST";
          case Pattern.Picked picked -> picked.first() ? "FIRST" : "LAST";
          case Pattern.Periods _ -> "periods";
          case Pattern.Completion _ -> "COMPLETION OF";
          case Pattern.Guarded _ -> "a guard";
          default -> "a pattern";
        };
  }
}
