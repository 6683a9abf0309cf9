package org.halvern.language;

import static org.halvern.language.Limits.grouped;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.halvern.language.grammar.QueryLexer;
import org.halvern.language.grammar.QueryParser;
import org.halvern.model.Refusal;

/** A query's tokens: parses them, and quotes stretches of them for errors and labels. */
final class QueryTokens {
  private static final int EXCERPT_CHARACTERS = 160;

  private final List<Token> tokens;

  /** Refuses bad characters, and whatever would make the parser use much stack or memory. */
  QueryTokens(String text) {
    if (text.length() > Limits.CHARACTERS) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "The query is longer than %s characters, which is the limit. Shorten code lists with prefixes or UNDER."
              .formatted(grouped(Limits.CHARACTERS)),
          new Refusal.Place(1, 1));
    }
    List<Token> words = new ArrayList<>();
    QueryLexer lexer = new QueryLexer(CharStreams.fromString(text));
    int depth = 0;
    Token token;
    do {
      token = lexer.nextToken();
      switch (token.getType()) {
        case QueryLexer.STRAY, QueryLexer.FOREIGN, QueryLexer.UNCLOSED ->
            throw CharacterErrors.at(token, words, lexer);
        case QueryLexer.OPEN -> depth++;
        case QueryLexer.CLOSE -> depth--;
        default -> {}
      }
      if (depth > Limits.NESTING) {
        throw Size.tooDeep(token);
      }
      if (words.size() > Limits.TOKENS) {
        throw error(
            token,
            "The query has more than %s words, codes and signs, which is the limit. Shorten code lists with prefixes or UNDER."
                .formatted(grouped(Limits.TOKENS)));
      }
      words.add(token);
    } while (token.getType() != Token.EOF);
    tokens = Phrases.in(words);
    for (int at = 1; at < tokens.size(); at++) {
      if (tokens.get(at).getType() == QueryParser.COMPLETION_OF
          && tokens.get(at - 1).getType() == QueryParser.COMPLETION_OF) {
        throw error(tokens.get(at), "COMPLETION OF stands twice. Write it once.");
      }
    }
  }

  QueryParser.QueryContext parse() {
    QueryParser parser = new QueryParser(new CommonTokenStream(new ListTokenSource(tokens)));
    parser.removeErrorListeners();
    parser.addErrorListener(new SyntaxErrors());
    return parser.query();
  }

  /** The quoted texts that follow a keyword. */
  List<Token> quotedAfter(int keyword) {
    return IntStream.range(1, tokens.size())
        .filter(at -> tokens.get(at - 1).getType() == keyword)
        .mapToObj(tokens::get)
        .filter(token -> token.getType() == QueryLexer.QUOTED)
        .toList();
  }

  String excerpt(ParserRuleContext phrase) {
    return excerpt(phrase.getStart(), phrase.getStop());
  }

  /** The tokens from first to last on one line, without comments, and shortened if long. */
  String excerpt(Token first, Token last) {
    StringBuilder text = new StringBuilder(first.getText());
    for (int i = first.getTokenIndex() + 1; i <= last.getTokenIndex(); i++) {
      if (tokens.get(i).getStartIndex() > tokens.get(i - 1).getStopIndex() + 1) {
        text.append(' ');
      }
      text.append(tokens.get(i).getText());
    }
    return shorten(text.toString());
  }

  /** The tokens of {@code phrase} that come before its {@code part}. */
  String excerptBefore(ParserRuleContext phrase, ParserRuleContext part) {
    return excerpt(phrase.getStart(), tokens.get(part.getStart().getTokenIndex() - 1));
  }

  static String shorten(String text) {
    return shorten(text, EXCERPT_CHARACTERS);
  }

  /** Leaves out the middle of a long text, between words where it can. */
  static String shorten(String text, int maxCharacters) {
    if (text.codePointCount(0, text.length()) <= maxCharacters) {
      return text;
    }
    String head = text.substring(0, text.offsetByCodePoints(0, maxCharacters / 2));
    String tail = text.substring(text.offsetByCodePoints(text.length(), -maxCharacters / 3));
    int lastSpace = head.lastIndexOf(' ');
    return (lastSpace > 0 ? head.substring(0, lastSpace) : head)
        + " ... "
        + tail.substring(tail.indexOf(' ') + 1);
  }

  static Refusal.Place place(Token token) {
    return new Refusal.Place(token.getLine(), token.getCharPositionInLine() + 1);
  }

  static Refusal error(Token at, String message) {
    return new Refusal(Refusal.Kind.BAD_INPUT, message, place(at));
  }
}
