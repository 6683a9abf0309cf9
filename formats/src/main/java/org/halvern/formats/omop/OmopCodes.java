package org.halvern.formats.omop;

import java.util.Locale;

/** The code of an OMOP concept. Events and the vocabulary must both take theirs from here. */
public final class OmopCodes {
  private OmopCodes() {}

  /** For example {@code RXNORM:83367}, from {@code vocabulary_id} and {@code concept_code}. */
  public static String of(String vocabularyId, String conceptCode) {
    return vocabularyId.strip().toUpperCase(Locale.ROOT) + ":" + conceptCode.strip();
  }

  /** For a concept that other tables mention but the {@code concept} table does not have. */
  public static String unlisted(long conceptId) {
    return "OMOP:" + conceptId;
  }
}
