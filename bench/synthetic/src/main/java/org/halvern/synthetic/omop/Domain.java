package org.halvern.synthetic.omop;

/** The clinical domains, with the sizes that they have in a vocabulary as large as Athena's. */
enum Domain {
  CONDITION("Condition", "SNOMED", "ICD10CM", 180_000, 500_000, 0.85, 14_000, 20),
  DRUG("Drug", "RxNorm Extension", "NDC", 2_100_000, 1_400_000, 0.75, 25_000, 15),
  PROCEDURE("Procedure", "SNOMED", "CPT4", 270_000, 250_000, 0.4, 12_000, 8),
  MEASUREMENT("Measurement", "LOINC", "Read", 200_000, 200_000, 0.03, 3_500, 10),
  OBSERVATION("Observation", "SNOMED", "Read", 250_000, 250_000, 0.05, 3_000, 4),
  DEVICE("Device", "SNOMED", "NDC", 200_000, 170_000, 0.01, 1_500, 5);

  final String label;
  final String vocabulary;
  final String sourceVocabulary;
  final int standardConcepts;
  final int sourceConcepts;

  /** The share of the invented concepts that lie below one of the library's. */
  final double anchoredShare;

  /** How many standard concepts rows use. */
  final int used;

  /** The larger it is, the less the commonest concepts stand out. */
  final int flatness;

  Domain(
      String label,
      String vocabulary,
      String sourceVocabulary,
      int standardConcepts,
      int sourceConcepts,
      double anchoredShare,
      int used,
      int flatness) {
    this.label = label;
    this.vocabulary = vocabulary;
    this.sourceVocabulary = sourceVocabulary;
    this.standardConcepts = standardConcepts;
    this.sourceConcepts = sourceConcepts;
    this.anchoredShare = anchoredShare;
    this.used = used;
    this.flatness = flatness;
  }

  @SuppressWarnings("EnumOrdinal") // The order is fixed: ids and seeds follow from it.
  int number() {
    return ordinal();
  }

  /** For a definition that was written without ATLAS, and does not say. */
  static Domain guess(String vocabulary) {
    return vocabulary.startsWith("RxNorm")
        ? DRUG
        : vocabulary.equals("LOINC") ? MEASUREMENT : CONDITION;
  }
}
