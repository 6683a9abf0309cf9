package org.halvern.language;

import java.util.List;
import org.antlr.v4.runtime.Token;
import org.halvern.language.grammar.QueryParser;
import org.halvern.language.grammar.QueryParser.PlaceContext;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;

/** Checks the places and counts that go by the site of an event. */
final class SitePlaces {
  private SitePlaces() {}

  /** What a guard's places come to. A visit belongs to one site. */
  static Guard.Where where(List<PlaceContext> places) {
    Guard.Where all = Guard.Where.ANYWHERE;
    for (PlaceContext place : places) {
      if (place.where == null) {
        continue;
      }
      Guard.Where where =
          switch (place.where.getType()) {
            case QueryParser.ELSEWHERE -> Guard.Where.ELSEWHERE;
            case QueryParser.AT_THE_SAME_SITE -> Guard.Where.SAME_SITE;
            default -> Guard.Where.SAME_VISIT;
          };
      if (all != Guard.Where.ANYWHERE
          && (all == Guard.Where.ELSEWHERE) != (where == Guard.Where.ELSEWHERE)) {
        throw QueryTokens.error(
            place.where,
            "Nothing is both ELSEWHERE and at the same site or in the same visit. Keep one of the two, or write two guards.");
      }
      all = all == Guard.Where.SAME_VISIT ? all : where;
    }
    return all;
  }

  /** Whether each of the step's matches is an event that some site holds. */
  static boolean hasSite(Pattern step) {
    return !Patterns.startsWith(step, Pattern.Periods.class::isInstance)
        && !Patterns.startsWithToday(step);
  }

  static void checkHasSite(Pattern step, Token at) {
    if (!hasSite(step)) {
      throw QueryTokens.error(
          at,
          "This guard compares sites, and neither TODAY nor a period has one. Put the guard on events, before any LASTING UNTIL.");
    }
  }
}
