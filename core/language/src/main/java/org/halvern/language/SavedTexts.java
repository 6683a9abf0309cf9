package org.halvern.language;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.halvern.language.grammar.QueryParser;
import org.halvern.model.DefinitionLibrary;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;

/**
 * The saved definitions that a query uses, itself or through others. They are fetched before it is
 * parsed, so that parsing never waits. Immutable.
 */
public final class SavedTexts {
  public static final SavedTexts NONE = new SavedTexts();

  private static final Pattern KEYWORD = Pattern.compile("SAVED", Pattern.CASE_INSENSITIVE);

  private final Map<SavedDefinition.Id, String> texts = new LinkedHashMap<>();
  private long characters;

  private SavedTexts() {}

  /**
   * Asks the library once for each level of definitions, and not at all if the query uses none.
   *
   * @param charge is shown each text as it arrives, and may refuse
   */
  public static SavedTexts usedBy(
      String query, DefinitionLibrary library, Consumer<String> charge) {
    SavedTexts saved = new SavedTexts();
    saved.characters = query.length();
    Map<String, Token> level = referencesIn(query);
    while (!level.isEmpty()) {
      level = saved.fetch(level, library, charge);
    }
    return saved;
  }

  /** Takes and gives references as written, each with the query's own token that leads to it. */
  private Map<String, Token> fetch(
      Map<String, Token> references, DefinitionLibrary library, Consumer<String> charge) {
    Map<SavedDefinition.Id, Token> wanted = new LinkedHashMap<>();
    references.forEach(
        (written, at) -> {
          SavedDefinition.Id id =
              SavedDefinition.Id.parse(written)
                  .orElseThrow(() -> QueryTokens.error(at, library.whyUnknown(written)));
          if (!texts.containsKey(id)) {
            wanted.put(id, at);
          }
          if (texts.size() + wanted.size() > Limits.SAVED_DEFINITIONS) {
            throw past(at, Limits.SAVED_DEFINITIONS, "saved definitions");
          }
        });
    Map<String, Token> next = new LinkedHashMap<>();
    library.find(
        List.copyOf(wanted.keySet()),
        found -> {
          Token at = requireNonNull(wanted.remove(found.id()));
          characters += found.query().length();
          if (characters > Limits.CHARACTERS) {
            throw past(at, Limits.CHARACTERS, "characters");
          }
          charge.accept(found.query());
          texts.put(found.id(), found.query());
          referencesIn(found.query()).keySet().forEach(inner -> next.putIfAbsent(inner, at));
        });
    wanted.forEach(
        (missing, at) -> {
          throw QueryTokens.error(at, library.whyUnknown(missing.toString()));
        });
    return next;
  }

  /** Refuses to save a query that no other could use, since it would itself be one too many. */
  public void requireRoomForTheirUser() {
    if (texts.size() >= Limits.SAVED_DEFINITIONS) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "A query may use %s saved definitions. This one uses as many, so no query could use it."
              .formatted(Limits.grouped(Limits.SAVED_DEFINITIONS)));
    }
  }

  private static Refusal past(Token at, int limit, String what) {
    return QueryTokens.error(
        at,
        "With all the definitions that it uses, the query has more than %s %s, which is the limit. Split it into several queries."
            .formatted(Limits.grouped(limit), what));
  }

  private static Map<String, Token> referencesIn(String query) {
    Map<String, Token> references = new LinkedHashMap<>();
    if (KEYWORD.matcher(query).find()) {
      new QueryTokens(query)
          .quotedAfter(QueryParser.SAVED)
          .forEach(quoted -> references.putIfAbsent(Literals.text(quoted), quoted));
    }
    return references;
  }

  static boolean isKeyword(Token word) {
    return KEYWORD.matcher(word.getText()).matches();
  }

  String textOf(Token reference) {
    return SavedDefinition.Id.parse(Literals.text(reference))
        .map(texts::get)
        .orElseThrow(
            () ->
                QueryTokens.error(
                    reference, "Saved definitions cannot be looked up here. Write out its text."));
  }

  public Map<SavedDefinition.Id, String> byId() {
    return Collections.unmodifiableMap(texts);
  }

  /** The query with each definition below it as a comment. It says all, and can still be run. */
  public String appendedTo(String query) {
    StringBuilder whole = new StringBuilder(query);
    texts.forEach(
        (id, text) -> {
          whole.append("\n-- SAVED \"").append(id).append("\" is:");
          text.lines().forEach(line -> whole.append("\n--   ").append(line));
        });
    return whole.toString();
  }
}
