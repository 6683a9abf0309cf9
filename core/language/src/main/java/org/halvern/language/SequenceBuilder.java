package org.halvern.language;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.halvern.language.Meaning.Matches;
import org.halvern.language.grammar.QueryParser.LinkContext;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.jspecify.annotations.Nullable;

/** Gathers a sequence link by link. After each link it is a whole pattern, as attrition needs. */
final class SequenceBuilder {
  private final List<Pattern> earlierSteps = new ArrayList<>();
  private final List<Range> gaps = new ArrayList<>();
  private final List<Guard> guards = new ArrayList<>();
  private Matches operand;
  private @Nullable Token looksBack;
  private @Nullable Long maxSeconds;
  private Size size;

  SequenceBuilder(Matches first) {
    operand = first;
    looksBack = first.looksBack();
    size = first.size();
  }

  void checkOpen(Token link) {
    if (maxSeconds != null) {
      throw QueryTokens.error(
          link,
          "ALL WITHIN ends its sequence. Move it to the end, or put its steps in parentheses: (a THEN b ALL WITHIN 30 DAYS) THEN c.");
    }
  }

  void then(LinkContext link, Matches next) {
    earlierSteps.add(step());
    gaps.add(Literals.gap(link.range()));
    guards.clear();
    operand = next;
    size = size.plus(next.size()).checked(link.getStart());
  }

  void guard(LinkContext link, Guards.Built built) {
    if (operand.hasThen()) {
      throw QueryTokens.error(
          link.getStart(),
          "A guard needs one instant, and the operand before it contains THEN. Put the guard inside the parentheses, after the step that it is about: (a THEN b AND NOT c BEFORE IT).");
    }
    if (built.guards().stream().anyMatch(Guard::readsSite)) {
      SitePlaces.checkHasSite(operand.pattern(), link.getStart());
    }
    guards.addAll(built.guards());
    size = size.plus(built.size()).checked(link.getStart());
    if (earlierSteps.isEmpty() && looksBack == null) {
      looksBack = built.looksBack();
    }
  }

  /** What the next guard would follow. */
  Pattern operand() {
    return operand.pattern();
  }

  void allWithin(long seconds) {
    maxSeconds = seconds;
  }

  Matches matches() {
    Pattern pattern = step();
    if (!earlierSteps.isEmpty()) {
      List<Pattern> parts = new ArrayList<>(earlierSteps);
      parts.add(pattern);
      pattern = new Pattern.Sequence(List.copyOf(parts), List.copyOf(gaps));
    }
    if (maxSeconds != null) {
      pattern = new Pattern.Spanned(pattern, maxSeconds);
    }
    return new Matches(pattern, operand.hasThen() || !earlierSteps.isEmpty(), looksBack, size);
  }

  private Pattern step() {
    return guards.isEmpty()
        ? operand.pattern()
        : new Pattern.Guarded(operand.pattern(), List.copyOf(guards));
  }
}
