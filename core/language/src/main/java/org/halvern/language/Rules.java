package org.halvern.language;

import java.util.stream.Stream;
import org.halvern.model.Qualifiers;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.model.Texts;
import org.halvern.model.query.TimeScale;

/** What depends on the release that made a snapshot: see {@link Snapshot#rules}. */
record Rules(int version) {
  Rules {
    if (version > Snapshot.CURRENT_RULES) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "a newer release made this snapshot, and reads queries by other rules; upgrade this gateway or command");
    }
  }

  /** Those of release 0.1.0, which knew no units' spellings, local dates or qualifiers. */
  boolean areFirst() {
    return version == 0;
  }

  TimeScale scale(boolean byDay) {
    return byDay ? TimeScale.BY_DAY : version < 2 ? TimeScale.INSTANTS : TimeScale.LOCAL_DATES;
  }

  /** A query's text as it is stored. */
  String composed(String text) {
    return version < 2 ? text : Texts.composed(text);
  }

  /** A tag's key as it is stored. */
  String key(String text) {
    return version < 2 ? text : Texts.composed(Texts.PADDING.trimFrom(text));
  }

  /** The stored texts that a query's text finds. */
  Stream<String> spellings(String text) {
    return spellings(text, Texts.PADDING.trimFrom(text));
  }

  /** A space at a prefix's end lies inside the codes that it finds. */
  Stream<String> spellingsOfPrefix(String text) {
    return spellings(text, Texts.PADDING.trimLeadingFrom(text));
  }

  /** The text as typed stays among them, since earlier releases stored some so. */
  private Stream<String> spellings(String text, String trimmed) {
    if (version < 2) {
      return Stream.of(text);
    }
    return trimmed.isEmpty() || trimmed.equals(text)
        ? Texts.spellings(text)
        : Stream.concat(Texts.spellings(trimmed), Texts.spellings(text));
  }

  /** Whether AGE BY YEAR, as written, passes over births that are no row of OMOP's person. */
  boolean takesWrittenBirthsFromOmop() {
    return version >= 2;
  }

  /** Whether CODES OF, as written, counts rows' standard concepts. */
  boolean countsWrittenConceptsById() {
    return version >= 2;
  }

  /** Whether a prefix or an OR drops a vague birth too, and not only the code by itself. */
  boolean findsBirthsInAnySpelling() {
    return version >= 2;
  }

  String qualifierOf(String code) {
    return areFirst() ? "" : Qualifiers.of(code);
  }
}
