package org.halvern.language;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.halvern.language.grammar.QueryParser.CohortContext;
import org.halvern.language.grammar.QueryParser.LinkContext;
import org.halvern.language.grammar.QueryParser.OperandContext;
import org.halvern.language.grammar.QueryParser.TestContext;
import org.halvern.model.Refusal;

/** Refuses the forms whose meaning would hang on a precedence, and shows each reading. */
final class Ambiguity {
  private static final int READING_CHARACTERS = 600;

  private final QueryTokens source;

  Ambiguity(QueryTokens source) {
    this.source = source;
  }

  void checkOperand(OperandContext operand) {
    Token word = operand.getStart();
    if (hasPrefix(operand) && !operand.filter().isEmpty()) {
      String edge = source.excerptBefore(operand, operand.atom());
      String atom = source.excerpt(operand.atom());
      String filters = filters(operand);
      throw QueryTokens.error(
          word,
          twoReadings(
              edge + " with a filter",
              "%s (%s %s)".formatted(edge, atom, filters),
              "(%s %s) %s".formatted(edge, atom, filters)));
    }
  }

  /** FIRST, LAST or END OF. */
  private static boolean hasPrefix(OperandContext operand) {
    return operand.edge != null || operand.END_OF() != null;
  }

  void checkLinks(CohortContext chain, List<LinkContext> links) {
    LinkKind first = LinkKind.of(links.getFirst());
    for (LinkContext link : links) {
      TestContext test = link.test();
      if (test != null
          && !LinkKind.isGuard(test)
          && (test.tally() != null || (test.count() != null && test.count().AT() != null))) {
        throw QueryTokens.error(
            test.getStart(),
            "A count needs a window. Add one, as in %s EVER AFTER IT or WITHIN 30 DAYS BEFORE IT."
                .formatted(source.excerpt(link)));
      }
      if (LinkKind.of(link) != first) {
        throw mixed(chain, links, link);
      }
    }
    if (first == LinkKind.OR) {
      checkAlternatives(chain, links);
      checkExit(chain, links.getLast().operand());
    }
  }

  private void checkExit(CohortContext chain, OperandContext last) {
    ParserRuleContext clause = Exits.firstOf(chain);
    if (clause != null) {
      String exit = source.excerpt(clause.getStart(), chain.getStop());
      throw QueryTokens.error(
          clause.getStart(),
          twoReadings(
              "An exit after OR",
              "(%s) %s".formatted(source.excerptBefore(chain, clause), exit),
              "%s (%s %s)"
                  .formatted(source.excerptBefore(chain, last), source.excerpt(last), exit)));
    }
  }

  private void checkAlternatives(CohortContext chain, List<LinkContext> links) {
    OperandContext first = chain.operand();
    OperandContext last = links.getLast().operand();
    checkOperand(first);
    checkOperand(last);
    Predicate<OperandContext> filtered = operand -> !operand.filter().isEmpty();
    if (filtered.test(last) && !everyOperand(chain, links, filtered)) {
      throw QueryTokens.error(
          last.filter(0).getStart(),
          twoReadings(
              "A filter after OR",
              "(%s) %s"
                  .formatted(
                      source.excerpt(first.getStart(), last.atom().getStop()), filters(last)),
              "%s (%s)".formatted(source.excerptBefore(chain, last), source.excerpt(last))));
    }
    Predicate<OperandContext> alike =
        operand -> first.edge != null ? operand.edge != null : operand.END_OF() != null;
    if (hasPrefix(first) && !everyOperand(chain, links, alike)) {
      String prefix = source.excerptBefore(first, first.atom());
      throw QueryTokens.error(
          first.getStart(),
          twoReadings(
              prefix + " before OR",
              "%s (%s)".formatted(prefix, source.excerpt(first.atom().getStart(), chain.getStop())),
              "(%s) %s"
                  .formatted(
                      source.excerpt(first),
                      source.excerpt(links.getFirst().getStart(), chain.getStop()))));
    }
  }

  private static boolean everyOperand(
      CohortContext chain, List<LinkContext> links, Predicate<OperandContext> test) {
    return test.test(chain.operand()) && links.stream().map(LinkContext::operand).allMatch(test);
  }

  private Refusal mixed(CohortContext chain, List<LinkContext> links, LinkContext other) {
    List<Piece> pieces = new ArrayList<>();
    LinkKind firstKind = LinkKind.of(links.getFirst());
    LinkKind otherKind = LinkKind.of(other);
    pieces.add(new Piece(firstKind, "", source.excerpt(chain.operand())));
    for (LinkContext link : links) {
      OperandContext operand =
          link.test() == null
              ? link.operand()
              : LinkKind.isGuard(link.test()) ? null : link.test().operand();
      pieces.add(
          operand == null
              ? new Piece(LinkKind.of(link), source.excerpt(link), "")
              : new Piece(
                  LinkKind.of(link), source.excerptBefore(link, operand), source.excerpt(operand)));
    }
    LinkContext before = links.get(links.indexOf(other) - 1);
    String message =
        twoReadings(
            describe(before) + " followed by " + describe(other),
            reading(pieces, firstKind),
            reading(pieces, otherKind));
    LinkContext bare = firstKind == LinkKind.AND ? before : other;
    if (LinkKind.of(bare) == LinkKind.AND
        && (firstKind == LinkKind.SEQUENCE || otherKind == LinkKind.SEQUENCE)) {
      boolean afterThen =
          links.subList(0, links.indexOf(bare)).stream().anyMatch(link -> link.THEN() != null);
      message +=
          "\nThe %s cannot run as it stands. Inside a sequence or under a guard, AND needs a window, as in %s %s."
              .formatted(
                  firstKind == LinkKind.AND ? "first" : "second",
                  source.excerpt(bare),
                  afterThen
                      ? "BEFORE IT (since the step before) or EVER BEFORE IT"
                      : "EVER BEFORE IT");
    }
    return QueryTokens.error(other.getStart(), message);
  }

  private static String describe(LinkContext link) {
    return switch (LinkKind.of(link)) {
      case SEQUENCE -> link.THEN() != null ? "THEN" : link.ALL() != null ? "ALL WITHIN" : "a guard";
      case OR -> "OR";
      case AND -> "AND with no window";
      case EXCEPT -> "EXCEPT";
    };
  }

  /** A link as text. A guard or ALL WITHIN is all operator, and has no operand to regroup. */
  private record Piece(LinkKind kind, String operator, String operand) {}

  /** The chain with {@code tightest} grouped first, then other kinds until one is left. */
  private static String reading(List<Piece> chain, LinkKind tightest) {
    List<Piece> pieces = group(chain, tightest);
    for (LinkKind kind : List.of(LinkKind.EXCEPT, LinkKind.SEQUENCE, LinkKind.AND)) {
      if (pieces.stream().skip(1).map(Piece::kind).distinct().count() > 1) {
        pieces = group(pieces, kind);
      }
    }
    return QueryTokens.shorten(join(pieces), READING_CHARACTERS);
  }

  private static List<Piece> group(List<Piece> pieces, LinkKind kind) {
    List<Piece> grouped = new ArrayList<>(List.of(pieces.getFirst()));
    int next = 1;
    while (next < pieces.size()) {
      int end = next;
      while (end < pieces.size() && pieces.get(end).kind() == kind) {
        end++;
      }
      if (end == next) {
        grouped.add(pieces.get(next++));
        continue;
      }
      List<Piece> guards = new ArrayList<>();
      while (grouped.getLast().operand().isEmpty()) {
        guards.add(grouped.removeLast());
      }
      Piece left = grouped.removeLast();
      String step = guards.isEmpty() ? left.operand() : enclose(left.operand(), guards.reversed());
      grouped.add(
          new Piece(left.kind(), left.operator(), enclose(step, pieces.subList(next, end))));
      next = end;
    }
    // Parentheses around the whole chain would say nothing.
    if (grouped.size() == 1) {
      String whole = grouped.getFirst().operand();
      return List.of(new Piece(kind, "", whole.substring(1, whole.length() - 1)));
    }
    return grouped;
  }

  private static String enclose(String operand, List<Piece> links) {
    return "(" + QueryTokens.shorten(operand + " " + join(links), READING_CHARACTERS / 2) + ")";
  }

  private static String join(List<Piece> pieces) {
    return String.join(
        " ",
        pieces.stream().map(piece -> (piece.operator() + " " + piece.operand()).strip()).toList());
  }

  private String filters(OperandContext operand) {
    return source.excerpt(operand.filter(0).getStart(), operand.getStop());
  }

  private static String twoReadings(String what, String one, String other) {
    String subject = Character.toUpperCase(what.charAt(0)) + what.substring(1);
    return one.equals(other)
        ? "%s needs parentheses. Write:\n  %s".formatted(subject, one)
        : "%s can be read in two ways. Write the one you mean, with its parentheses:\n  %s\n  %s"
            .formatted(subject, one, other);
  }
}
