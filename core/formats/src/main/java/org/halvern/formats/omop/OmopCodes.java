package org.halvern.formats.omop;

import com.google.common.collect.ImmutableBiMap;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.table.CellText;
import org.halvern.formats.table.Row;

/** The code of an OMOP concept. Events and the vocabulary must both take theirs from here. */
public final class OmopCodes {
  /** Concepts that a team made itself have the like of "OMOP generated" in place of a code. */
  private static final Pattern PLACEHOLDER = Pattern.compile("(?i).* generated( .*)?");

  private static final ImmutableBiMap<Long, String> SEXES =
      ImmutableBiMap.of(8507L, Codes.MALE, 8532L, Codes.FEMALE, 8521L, Codes.OTHER_SEX);

  private OmopCodes() {}

  /** The code of the event that a gender's concept gives. */
  public static String sexOf(long gender) {
    return SEXES.getOrDefault(gender, Codes.UNKNOWN_SEX);
  }

  /** The reverse, where only one concept gives that code. */
  public static Optional<Long> genderOf(String sex) {
    return Optional.ofNullable(SEXES.inverse().get(sex));
  }

  /** For example {@code RXNORM:83367}, from {@code vocabulary_id} and {@code concept_code}. */
  public static String of(String vocabularyId, String conceptCode) {
    return CodeSystems.inVocabulary(
        vocabularyId.strip().toUpperCase(Locale.ROOT), conceptCode.strip());
  }

  /** The code of a row of the {@code concept} table. */
  static String of(Row concept) {
    String vocabulary = concept.literal("vocabulary_id");
    String code = concept.literal("concept_code");
    if (CellText.isRoundedId(code) && CodeSystems.isWellKnown(of(vocabulary, code))) {
      throw concept.bad(
          "concept_code", "concept_code was rounded by a spreadsheet; export the column as text");
    }
    boolean isPlaceholder = code.indexOf(' ') > 0 && PLACEHOLDER.matcher(code).matches();
    return vocabulary.isEmpty() || code.isEmpty() || isPlaceholder
        ? unlisted(concept.whole("concept_id"))
        : of(vocabulary, code);
  }

  /** The code that release 0.1 gave that row. */
  static String former(Row concept) {
    String vocabulary = concept.literal("vocabulary_id");
    String code = concept.literal("concept_code");
    return vocabulary.isEmpty() || code.isEmpty() || code.equals("OMOP generated")
        ? unlisted(concept.whole("concept_id"))
        : vocabulary.toUpperCase(Locale.ROOT) + ":" + code;
  }

  /** For a concept that other tables mention but the {@code concept} table does not have. */
  public static String unlisted(long conceptId) {
    return "OMOP:" + conceptId;
  }
}
