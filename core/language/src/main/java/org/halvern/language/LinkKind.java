package org.halvern.language;

import org.halvern.language.grammar.QueryParser;
import org.halvern.language.grammar.QueryParser.LinkContext;
import org.halvern.language.grammar.QueryParser.TestContext;

/** The operators that cannot be mixed without parentheses. */
enum LinkKind {
  /** THEN, a guard, or ALL WITHIN. */
  SEQUENCE,
  OR,
  /** AND or AND NOT between cohorts: with no window. */
  AND,
  EXCEPT;

  /** An operand that has at most a count and a tally is a cohort. All else after AND is a guard. */
  static boolean isGuard(TestContext test) {
    return !test.children.stream()
        .allMatch(
            part ->
                part instanceof QueryParser.OperandContext
                    || part instanceof QueryParser.CountContext
                    || part instanceof QueryParser.TallyContext);
  }

  static LinkKind of(LinkContext link) {
    return switch (link.getStart().getType()) {
      case QueryParser.OR -> OR;
      case QueryParser.EXCEPT -> EXCEPT;
      case QueryParser.AND -> isGuard(link.test()) ? SEQUENCE : AND;
      default -> SEQUENCE;
    };
  }
}
