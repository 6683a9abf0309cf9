package org.halvern.formats.omop;

import java.util.List;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Fact;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.table.Mended;
import org.halvern.formats.table.Row;

/** The columns that say what a row is of: its standard concept, source concept and source value. */
record RowCodes(String domain, String concept, String sourceConcept, String sourceValue) {
  private static final String NO_CONCEPT = OmopCodes.unlisted(0);

  RowCodes(String domain) {
    this(domain, domain + "_concept_id", domain + "_source_concept_id", domain + "_source_value");
  }

  List<String> columns() {
    return List.of(concept, sourceConcept, sourceValue, "value_as_number");
  }

  boolean isEmpty(Row row) {
    return row.whole(concept) == 0 && row.whole(sourceConcept) == 0 && sourceText(row).isEmpty();
  }

  /** NA may be sodium beside a number. Elsewhere it is how R writes that there is no value. */
  String sourceText(Row row) {
    String text = row.literal(sourceValue);
    boolean isSodium = text.equals("NA") && !Double.isNaN(row.number("value_as_number"));
    return isSodium ? text : row.text(sourceValue);
  }

  /**
   * Gives the fact the row's codes, at least one. The source's concept is an event too, since that
   * is the code which FHIR would have given.
   *
   * @param qualifier stands before each code
   * @param withSource false if the source concept is not what happened
   */
  void addTo(
      Fact fact, String qualifier, boolean withSource, Row row, Entry entry, Concepts concepts) {
    long standard = row.whole(concept);
    long source = row.whole(sourceConcept);
    fact.tag(Tags.SOURCE, concepts.code(source))
        .tag(Tags.HAS_IDS, Tags.YES)
        .tag(Tags.STANDARD_ID, concepts.byId(standard))
        .tag(Tags.SOURCE_ID, concepts.byId(source));
    addCodes(fact, qualifier, withSource, row, entry, concepts);
    addIdIfCodeIsReused(fact, qualifier, standard, concepts);
    if (withSource || standard == 0) {
      addIdIfCodeIsReused(fact, qualifier, source, concepts);
    }
  }

  /** The vocabulary knows such a concept by its id alone. */
  private static void addIdIfCodeIsReused(
      Fact fact, String qualifier, long concept, Concepts concepts) {
    if (Mended.in03(concepts.reusesCode(concept), false)) {
      fact.code(qualifier + OmopCodes.unlisted(concept), "", "");
    }
  }

  private void addCodes(
      Fact fact, String qualifier, boolean withSource, Row row, Entry entry, Concepts concepts) {
    long standard = row.whole(concept);
    long source = row.whole(sourceConcept);
    // Release 0.1 gave no event for a death's cause, nor for a visit's source concept.
    boolean gaveSource = !domain.equals("cause") && !domain.startsWith("visit");
    String formerSource = gaveSource ? concepts.former(source) : "";
    if (standard != 0) {
      fact.code(
          qualified(qualifier, concepts.code(standard, entry)),
          Tags.STANDARD,
          domain.equals("cause") ? "" : concepts.former(standard));
      if (withSource && concepts.listed(source) != null) {
        fact.code(qualified(qualifier, concepts.code(source)), Tags.SOURCE, formerSource);
      }
      return;
    }
    fact.tag(Tags.STANDARD, NO_CONCEPT);
    String text = sourceText(row);
    if (source != 0) {
      fact.code(qualified(qualifier, concepts.code(source, entry)), Tags.SOURCE, formerSource);
    } else if (!text.isEmpty() && !domain.startsWith("visit")) {
      entry.note("it has no concept, so its source value is the code");
      fact.code(
          qualifier + CodeSystems.unmapped(domain, text),
          Tags.SOURCE,
          gaveSource ? "SOURCE:" + text : "");
    } else {
      entry.note("it has no concept, so the code is " + NO_CONCEPT);
      fact.code(qualifier + NO_CONCEPT, Tags.SOURCE, "");
    }
  }

  private static String qualified(String qualifier, String code) {
    return qualifier.isEmpty() ? code : qualifier + code;
  }
}
