package org.halvern.language;

import org.halvern.language.grammar.QueryParser;
import org.halvern.language.grammar.QueryParser.LinkContext;

/** The operators that cannot be mixed without parentheses. */
enum LinkKind {
  /** THEN, a guard, or ALL WITHIN. */
  SEQUENCE,
  OR,
  /** AND or AND NOT between cohorts: with no window. */
  AND,
  EXCEPT;

  static LinkKind of(LinkContext link) {
    return switch (link.getStart().getType()) {
      case QueryParser.OR -> OR;
      case QueryParser.EXCEPT -> EXCEPT;
      case QueryParser.AND -> link.window() == null && link.age() == null ? AND : SEQUENCE;
      default -> SEQUENCE;
    };
  }
}
