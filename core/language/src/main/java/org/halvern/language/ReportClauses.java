package org.halvern.language;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.halvern.language.grammar.QueryParser;
import org.halvern.language.grammar.QueryParser.AtomContext;
import org.halvern.language.grammar.QueryParser.OperandContext;
import org.halvern.language.grammar.QueryParser.ReportContext;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.CohortReport;

/** Gives a query's REPORTs their meaning. */
record ReportClauses(Analyzer analyzer, Filters filters) {
  /** The words of a guard that read more of its step than an instant. */
  private static final Set<Integer> OF_AN_EVENT =
      Set.of(
          QueryParser.ITS_END,
          QueryParser.ITS_VALUE,
          QueryParser.IN_THE_SAME_VISIT,
          QueryParser.AT_THE_SAME_SITE,
          QueryParser.ELSEWHERE);

  private static final int LONGEST_NAME = 200;

  List<CohortReport> of(List<ReportContext> clauses, Meaning cohort) {
    if (clauses.size() > CohortReport.MOST) {
      throw QueryTokens.error(
          clauses.get(CohortReport.MOST).getStart(),
          "The query has more than %d reports, which is the limit. Split them over several queries."
              .formatted(CohortReport.MOST));
    }
    List<CohortReport> reports = new ArrayList<>();
    Set<String> names = new HashSet<>();
    Size size = Size.NOTHING;
    for (ReportContext clause : clauses) {
      String name = nameOf(clause.QUOTED().getSymbol(), names);
      if (clause.test() != null) {
        Guards.Built guard = guardOf(clause);
        reports.add(new CohortReport.Row(name, guard.asOne()));
        size = size.beside(guard.size());
      } else {
        Meaning.Matches outcome = outcomeOf(clause, cohort.asCohort());
        reports.add(
            new CohortReport.TimeTo(
                name, outcome.pattern(), analyzer.today(clause.TIME_TO().getSymbol())));
        size = size.beside(outcome.size());
      }
      var _ = size.beside(cohort.size()).checked(clause.getStart());
    }
    return List.copyOf(reports);
  }

  private static String nameOf(Token quoted, Set<String> taken) {
    String name = Literals.text(quoted);
    if (name.isEmpty() || name.length() > LONGEST_NAME) {
      throw QueryTokens.error(
          quoted,
          "A report's name has from 1 to %d characters. Write one such as \"Aged 65 or over\"."
              .formatted(LONGEST_NAME));
    }
    if (!taken.add(name)) {
      throw QueryTokens.error(quoted, "An earlier report has this name. Give each its own.");
    }
    return name;
  }

  private Guards.Built guardOf(ReportContext clause) {
    checkReadsOnlyAnInstant(clause.test());
    Guards.Built guard = new Guards(analyzer, filters, CohortReport.INDEX).of(clause.test());
    if (guard.looksBack() != null) {
      throw QueryTokens.error(
          guard.looksBack(),
          "BEFORE IT alone means since the step before, and a report has none. Write EVER BEFORE IT, or a range such as WITHIN 365 DAYS BEFORE IT.");
    }
    return guard;
  }

  /** A term may have guards of its own, whose IT is an event. */
  private static void checkReadsOnlyAnInstant(ParseTree phrase) {
    if (phrase instanceof TerminalNode word && OF_AN_EVENT.contains(word.getSymbol().getType())) {
      throw QueryTokens.error(
          word.getSymbol(),
          "In a report, IT is the index, which is only an instant and has no end, value, visit or site. Put %s in a guard on the event itself: REPORT (a AND ...) FROM 0 DAYS TO 0 DAYS AFTER IT."
              .formatted(word.getText()));
    }
    if (!(phrase instanceof OperandContext || phrase instanceof AtomContext)) {
      for (int child = 0; child < phrase.getChildCount(); child++) {
        checkReadsOnlyAnInstant(phrase.getChild(child));
      }
    }
  }

  private Meaning.Matches outcomeOf(ReportContext clause, Cohort cohort) {
    Token words = clause.TIME_TO().getSymbol();
    if (!filters.byDay()) {
      throw QueryTokens.error(words, "TIME TO counts whole days. Start the query with BY DAY;");
    }
    if (cohort.periods().isEmpty()) {
      throw QueryTokens.error(
          words,
          "TIME TO needs to know how long each member is followed. End the cohort with exits, such as LASTING UNTIL THE END OF \"OBSERVATION:period\".");
    }
    return analyzer.step(clause.atom(), "follow TIME TO");
  }
}
