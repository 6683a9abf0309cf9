package org.halvern.formats.atlas;

import java.util.List;
import org.halvern.formats.dataset.Tags;
import org.halvern.model.AsWritten;

/**
 * Selectors of one OMOP table's rows by their concepts. Circe compares ids, and a site's concept
 * table may lack an id or give it another code than the network's, so they go by the tags that keep
 * the ids. Rows that release 0.2 loaded have only codes. Each argument names a concept set.
 */
record TableRows(String table) {
  private static final String ANY = "\"*\"";
  private static final String WITHOUT_IDS = lacking(Tags.HAS_IDS);

  /** The filter that passes rows without such a mark. */
  static String lacking(String tag) {
    return " WHERE \"%s\" NOT IN \"%s\"".formatted(tag, Tags.YES);
  }

  /** The filter that passes rows whose type, unit or the like is in the set. */
  static String having(String conceptTag, String set) {
    return in(AsWritten.idOf(conceptTag), set);
  }

  /**
   * @param source empty for any
   */
  String withStandard(String standard, String source) {
    String column = " WITH \"column=standard\"";
    return either(
        of(ANY) + column + in(Tags.STANDARD_ID, standard) + in(Tags.SOURCE_ID, source),
        of(standard) + column + WITHOUT_IDS + in(Tags.SOURCE, source));
  }

  String all(String source) {
    return withSource(of(ANY) + " WHERE \"column\" IN (\"standard\" OR \"source\")", source);
  }

  String deaths(String source) {
    return withSource(of("\"PERSON:death\""), source);
  }

  /** Those whose standard or source concept is in the set. */
  String withEither(String set) {
    return either(
        of(ANY) + in(Tags.STANDARD_ID, set),
        of(ANY) + in(Tags.SOURCE_ID, set),
        of(set) + WITHOUT_IDS,
        of(ANY) + WITHOUT_IDS + in(Tags.SOURCE, set));
  }

  private static String withSource(String rows, String source) {
    return source.isEmpty()
        ? rows
        : either(rows + in(Tags.SOURCE_ID, source), rows + WITHOUT_IDS + in(Tags.SOURCE, source));
  }

  private String of(String codes) {
    return codes + " WITH \"table=" + table + "\"";
  }

  private static String in(String tag, String set) {
    return set.isEmpty() ? "" : " WHERE \"%s\" IN %s".formatted(tag, set);
  }

  private static String either(String... selectors) {
    return QueryPhrases.enclosed(QueryPhrases.either(List.of(selectors)));
  }
}
