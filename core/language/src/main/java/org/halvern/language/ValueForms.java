package org.halvern.language;

import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.halvern.language.grammar.QueryParser;
import org.halvern.language.grammar.QueryParser.ChangeContext;
import org.halvern.language.grammar.QueryParser.ConversionContext;
import org.halvern.language.grammar.QueryParser.PlaceContext;
import org.halvern.model.Texts;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Conversion;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.halvern.model.query.ValueChange;

/** Gives ITS VALUE and CONVERTING their meaning. */
record ValueForms(Filters filters) {
  Selector converted(Selector of, ConversionContext words) {
    checkNotAsWritten(words.getStart());
    double factor = Literals.number(words.factor);
    if (factor <= 0) {
      throw QueryTokens.error(
          words.factor, "The factor must be above 0. Write one such as TIMES 0.0113.");
    }
    double plus = words.plus == null ? 0 : Literals.number(words.plus);
    return new Selector.Converted(
        of, new Conversion(unit(words.from), unit(words.to), factor, plus));
  }

  /** Refuses a comparison with a tag, which keeps the unit that it was stored in. */
  static void checkNotConverted(Selector of, Token at) {
    if (Selectors.has(of, Selector.Converted.class::isInstance)) {
      throw QueryTokens.error(
          at,
          "A tag is not converted, so it cannot be compared with a converted value. Put this comparison before CONVERTING.");
    }
  }

  /**
   * @param step whose value is compared
   */
  Guards.Built changed(ChangeContext words, Pattern step, Meaning.Events term) {
    Token start = words.getStart();
    checkNotAsWritten(start);
    if (!SitePlaces.hasSite(step)) {
      throw QueryTokens.error(
          start,
          "Neither TODAY nor a period has a value. Put this guard on events, before any LASTING UNTIL.");
    }
    Guard.Where where = SitePlaces.where(words.place());
    if (where != Guard.Where.SAME_SITE && where != Guard.Where.SAME_VISIT) {
      throw QueryTokens.error(
          start,
          "Values never leave their site, so only those of one site can be compared. End this guard with AT THE SAME SITE or IN THE SAME VISIT.");
    }
    Range offsets = Range.ALWAYS;
    Size size = term.size();
    for (PlaceContext place : words.place()) {
      offsets = offsets.intersection(offsets(place));
      size = size.plus(Size.PLACE).checked(place.getStart());
    }
    Selector.Unit unit =
        words.unit == null
            ? filters.origins().openUnit(start)
            : new Selector.Unit.Stated(unit(words.unit));
    Selector both =
        new Selector.AnyOf(
            Stream.concat(Patterns.heads(step), Stream.of(term.selector())).toList());
    Selector compared = new Selector.Compared(both, unit);
    filters.origins().place(compared, start);
    var change =
        new ValueChange(
            kindOf(words.way),
            Literals.comparison(words.comparison()),
            Literals.threshold(words.comparison()),
            unit);
    return new Guards.Built(
        new Guard.Changed(
            term.selector(), change, offsets, where == Guard.Where.SAME_VISIT, compared, 0),
        size);
  }

  private static Range offsets(PlaceContext place) {
    boolean fromEnd = place.window() != null && Guards.anchorOf(place.window()) == Anchor.END;
    if (fromEnd || place.ENDING() != null || place.atom() != null) {
      throw QueryTokens.error(
          place.getStart(),
          "ITS VALUE compares results by their times, and takes no end or span. Write a window such as WITHIN 7 DAYS BEFORE IT, or IN THE SAME VISIT.");
    }
    return place.window() == null ? Range.ALWAYS : Literals.offsets(place.window());
  }

  private static ValueChange.Kind kindOf(Token way) {
    return switch (way.getType()) {
      case QueryParser.ABOVE -> ValueChange.Kind.ABOVE;
      case QueryParser.BELOW -> ValueChange.Kind.BELOW;
      default -> ValueChange.Kind.TIMES;
    };
  }

  private String unit(Token quoted) {
    return Texts.composed(Literals.unit(quoted));
  }

  private void checkNotAsWritten(Token words) {
    if (filters.asWritten()) {
      throw QueryTokens.error(
          words,
          "%s has no meaning in OHDSI's tools, whose rules AS WRITTEN asks for. Leave out one of the two."
              .formatted(words.getText()));
    }
  }
}
