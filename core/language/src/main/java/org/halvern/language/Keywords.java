package org.halvern.language;

import java.util.List;
import java.util.stream.IntStream;
import org.halvern.language.grammar.QueryLexer;

/** The grammar's words, for an editor to colour and complete. */
public final class Keywords {
  private Keywords() {}

  /** The words that can never be names, without the units of time. */
  public static List<String> reserved() {
    return IntStream.rangeClosed(1, QueryLexer.VOCABULARY.getMaxTokenType())
        .mapToObj(QueryLexer.VOCABULARY::getLiteralName)
        .filter(literal -> literal != null && literal.matches("'[A-Z]+'"))
        .map(literal -> literal.replace("'", ""))
        .sorted()
        .toList();
  }

  /** Keywords whose words may also be names. Those with most words come first. */
  public static List<String> phrases() {
    return Phrases.ALL.stream().map(phrase -> String.join(" ", phrase.words())).toList();
  }
}
