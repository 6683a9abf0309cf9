package org.halvern.formats.omop;

import java.util.Locale;
import org.halvern.formats.table.Row;

/** The code of an OMOP concept. Events and the vocabulary must both take theirs from here. */
public final class OmopCodes {
  /** Many concepts that OHDSI made itself have this in place of a code, and must stay apart. */
  private static final String PLACEHOLDER = "OMOP generated";

  private OmopCodes() {}

  /** For example {@code RXNORM:83367}, from {@code vocabulary_id} and {@code concept_code}. */
  public static String of(String vocabularyId, String conceptCode) {
    return vocabularyId.strip().toUpperCase(Locale.ROOT) + ":" + conceptCode.strip();
  }

  /** The code of a row of the {@code concept} table. */
  static String of(Row concept) {
    String vocabulary = concept.literal("vocabulary_id");
    String code = concept.literal("concept_code");
    return vocabulary.isEmpty() || code.isEmpty() || code.equals(PLACEHOLDER)
        ? unlisted(concept.whole("concept_id"))
        : of(vocabulary, code);
  }

  /** For a concept that other tables mention but the {@code concept} table does not have. */
  public static String unlisted(long conceptId) {
    return "OMOP:" + conceptId;
  }
}
