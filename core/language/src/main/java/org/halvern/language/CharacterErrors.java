package org.halvern.language;

import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenSource;
import org.halvern.language.grammar.QueryLexer;
import org.halvern.model.Refusal;
import org.halvern.model.query.Selectors;

/** Names the cause of characters that belong to no token, most of which arrive by pasting. */
final class CharacterErrors {
  private static final String CURLY_QUOTES = "“”„‟«»″＂";

  private CharacterErrors() {}

  /**
   * A code that ends in ” runs on to the next straight quote, which turns the rest of its line
   * inside out. So such a code is blamed first, if the line then has a quote left open.
   *
   * @param rest the tokens after this one
   */
  static Refusal at(Token token, List<Token> earlier, TokenSource rest) {
    Token last = token;
    while (last.getLine() == token.getLine()
        && last.getType() != QueryLexer.UNCLOSED
        && last.getType() != Token.EOF) {
      last = rest.nextToken();
    }
    boolean leftOpen = last.getLine() == token.getLine() && last.getType() == QueryLexer.UNCLOSED;
    Token suspect = token;
    Token runsOn = null;
    Token next = token;
    for (Token before : leftOpen ? earlier.reversed() : List.<Token>of()) {
      if (before.getLine() != token.getLine()) {
        break;
      }
      if (before.getType() == QueryLexer.QUOTED && curlyQuoteIn(before) >= 0) {
        suspect = before;
      }
      if (before.getType() == QueryLexer.QUOTED
          && before.getText().matches(".*[\\s(]\"")
          && next.getStartIndex() == before.getStopIndex() + 1) {
        runsOn = before;
      }
      next = before;
    }
    int offset = curlyQuoteIn(suspect);
    if (offset < 0 && runsOn != null) {
      return QueryTokens.error(
          runsOn,
          "This code lacks its closing quote, so it runs on to the next one. End it with \".");
    } else if (offset < 0) {
      return QueryTokens.error(
          token,
          token.getType() == QueryLexer.UNCLOSED
              ? "This quote is not closed on its line. End each code with \", and write \"\" for a quote inside it."
              : explain(token.getText()));
    }
    String text = suspect.getText();
    Refusal.Place start = QueryTokens.place(suspect);
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        explain(text.substring(offset, offset + 1)),
        new Refusal.Place(start.line(), start.column() + text.codePointCount(0, offset)));
  }

  static boolean hasCurlyQuote(String text) {
    return text.chars().anyMatch(each -> CURLY_QUOTES.indexOf(each) >= 0);
  }

  /** For quoted text that matches nothing. It is no error, since a stored code may be so. */
  static String readAsOneText(String text) {
    return QueryTokens.shorten(Selectors.quote(text))
        + " was read as one text, since curly (smart) quotes open and close nothing. Write straight double quotes.";
  }

  private static int curlyQuoteIn(Token token) {
    String text = token.getText();
    for (int i = 0; i < text.length(); i++) {
      if (CURLY_QUOTES.indexOf(text.charAt(i)) >= 0) {
        return i;
      }
    }
    return -1;
  }

  private static String explain(String text) {
    if (CURLY_QUOTES.contains(text)) {
      return text
          + " is a curly (smart) quote, as word processors write them. Write a straight double quote: \".";
    }
    return switch (text) {
      case "‘", "’" ->
          text
              + " is a curly (smart) single quote. A code stands in straight double quotes: \"RXNORM:83367\".";
      case "'", "`", "´" ->
          text + " does not quote anything here. A code stands in double quotes: \"RXNORM:83367\".";
      case "‐", "‑", "‒", "–", "—", "−" ->
          text
              + " is a typographic dash, as word processors write them. Write - for a minus sign, or -- to start a comment.";
      case "≥", "⩾", "=>" -> instead(text, ">=");
      case "≤", "⩽", "=<" -> instead(text, "<=");
      case "==" -> instead(text, "=");
      case "&&" -> instead(text, "AND");
      case "&" ->
          "& is not part of the language. Write AND or, if this is &gt;, &lt; or &quot; from a web page, the sign itself.";
      case "|", "||" -> instead(text, "OR");
      case "->", "→" -> instead(text, "THEN");
      case "!" -> instead(text, "AND NOT");
      case "[", "]", "{", "}", "（", "）" -> instead(text, "round parentheses: ( )");
      case "!=", "<>", "≠" ->
          "There is no comparison " + text + ". Write both sides: (s < 5 OR s > 5).";
      case "#", "//", "/*" -> text + " does not start a comment here. Write -- instead.";
      case ":", ".", "*", "-", "/", "%" ->
          text
              + " cannot stand outside quotes. Put a code or a unit in double quotes: \"ICD10CM:E11*\", \"mg/dL\". A name has only letters, digits and _.";
      case "\\" ->
          "\\ escapes nothing here. Write plain \" around a code, and \"\" for a quote inside it.";
      case "\uFFFD" ->
          "U+FFFD stands here for text that was not valid UTF-8. Save the query as UTF-8, or type this character again.";
      default -> {
        int character = text.codePointAt(0);
        String name = Character.getName(character);
        yield String.format(
            Locale.ROOT,
            "The character U+%04X%s cannot stand outside quotes. Delete it, or type this part again.",
            character,
            name == null ? "" : " (" + name + ")");
      }
    };
  }

  private static String instead(String found, String wanted) {
    return found + " is not part of the language. Write " + wanted + " instead.";
  }
}
