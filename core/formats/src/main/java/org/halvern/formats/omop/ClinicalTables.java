package org.halvern.formats.omop;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Fact;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.When;
import org.halvern.model.Qualifiers;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows are each one concept at one time, and its columns.
 *
 * @param conceptTags by tag, the column whose concept it keeps
 */
record ClinicalTables(
    String table, RowCodes codes, OmopTimes start, OmopTimes end, Map<String, String> conceptTags) {
  static final List<ClinicalTables> TABLES =
      List.of(
          span(
              "condition_occurrence",
              "condition",
              "condition",
              Map.of(Tags.STATUS, "condition_status_concept_id")),
          span("drug_exposure", "drug", "drug_exposure", Map.of()),
          instant("procedure_occurrence", "procedure", Map.of("modifier", "modifier_concept_id")),
          span("device_exposure", "device", "device_exposure", Map.of()),
          instant("measurement", "measurement", Map.of()),
          instant("observation", "observation", Map.of("qualifier", "qualifier_concept_id")),
          instant("specimen", "specimen", Map.of(Tags.STATUS, "disease_status_concept_id")),
          span("condition_era", "condition", "condition_era", Map.of()),
          span("drug_era", "drug", "drug_era", Map.of()),
          span("dose_era", "drug", "dose_era", Map.of()));

  /**
   * A status, as a code or in the source's words, of a diagnosis that the patient does not have.
   */
  private static final Set<String> RULED_OUT =
      Set.of(
          "snomed:410516002", // Known absent
          "snomed:315215002", // Disorder excluded
          "snomed:723511001", // Refuted
          "ruled out",
          "refuted",
          "excluded",
          "entered in error");

  /** Likewise of one that is only being considered. */
  private static final Set<String> CONSIDERED =
      Set.of("snomed:47965005", "differential", "differential diagnosis", "rule out", "r/o");

  /** Observations whose value is the disease or drug, with the qualifier that the value gets. */
  private static final Map<Long, String> ABOUT_THEIR_VALUE =
      Map.of(
          4167217L, Qualifiers.FAMILY, // Family history of clinical finding
          4210989L, Qualifiers.FAMILY, // Family history with explicit context
          439224L, Qualifiers.ALLERGY, // Allergy to drug
          43530807L, Qualifiers.ALLERGY, // Allergic disposition
          1340204L, "", // History of event
          4214956L, ""); // History of clinical finding in subject

  /** Such ICD codes themselves say "history of" or "allergy to". */
  private static final Pattern SAYS_ITS_CONTEXT = Pattern.compile("ICD10\\w*:Z.*|ICD9CM:V.*");

  private static final int MAX_DAYS_SUPPLY = 36_500;

  private static ClinicalTables span(
      String table, String domain, String times, Map<String, String> tags) {
    return new ClinicalTables(
        table,
        new RowCodes(domain),
        new OmopTimes(times + "_start"),
        new OmopTimes(times + "_end"),
        tags);
  }

  /** Only a procedure has an end, from CDM 5.4 on. */
  private static ClinicalTables instant(String table, String domain, Map<String, String> tags) {
    return new ClinicalTables(
        table, new RowCodes(domain), new OmopTimes(domain), new OmopTimes(domain + "_end"), tags);
  }

  /** Those that {@link #fill} may read, besides the codes and the start. */
  List<String> columns() {
    List<String> own =
        switch (table) {
          case "measurement", "observation" -> OmopResults.COLUMNS;
          case "condition_occurrence" -> List.of("condition_status_source_value");
          case "drug_exposure" -> List.of("days_supply", "verbatim_end_date");
          case "dose_era" -> List.of("dose_value");
          case "condition_era" -> List.of("condition_occurrence_count");
          case "drug_era" -> List.of("drug_exposure_count", "gap_days");
          default -> List.of();
        };
    return Columns.of(
        end.columns(),
        conceptTags.values().stream().sorted().toList(),
        List.of("measurement_time", "unit_concept_id", "unit_source_value"),
        own);
  }

  boolean isEra() {
    return table.endsWith("_era");
  }

  void fill(Row row, Entry entry, Concepts concepts) {
    When first = start.of(row);
    Fact fact = entry.add(OmopTimes.withClock(first, row, "measurement_time"));
    conceptTags.forEach((tag, column) -> concepts.tag(fact::tag, tag, row.whole(column)));
    concepts.tag(fact::tag, Tags.UNIT, row.whole("unit_concept_id"));
    When written = end.of(row);
    fact.until(table.equals("drug_exposure") ? drugEnd(first, written, row, fact) : written);
    boolean withSource = true;
    switch (table) {
      case "measurement" -> OmopResults.addTo(fact, row, concepts);
      case "observation" -> {
        OmopResults.addTo(fact, row, concepts);
        withSource = observe(row, fact, concepts);
      }
      case "dose_era" -> OmopResults.addDose(fact, row, concepts);
      case "condition_era" -> fact.tag(Tags.ERA_COUNT, number(row, "condition_occurrence_count"));
      case "drug_era" ->
          fact.tag(Tags.ERA_COUNT, number(row, "drug_exposure_count"))
              .tag("gap_days", number(row, "gap_days"));
      default -> {}
    }
    codes.addTo(
        fact,
        isEra() ? Qualifiers.ERA : qualifier(row, concepts),
        withSource,
        row,
        entry,
        concepts);
    double number = row.number("value_as_number");
    fact.formerly(start.former(row, first), number, Double.isNaN(number) ? "" : concepts.unit(row));
  }

  private String qualifier(Row row, Concepts concepts) {
    if (!table.equals("condition_occurrence")) {
      return "";
    }
    String concept = concepts.code(row.whole("condition_status_concept_id"));
    for (String status : List.of(concept, row.text("condition_status_source_value"))) {
      String words = Ascii.toLowerCase(status).replace('-', ' ').replace('_', ' ');
      if (RULED_OUT.contains(words) || CONSIDERED.contains(words)) {
        return RULED_OUT.contains(words) ? Qualifiers.RULED_OUT : Qualifiers.PROPOSED;
      }
    }
    return "";
  }

  /** Returns whether the source concept is what was observed, and not the disease or drug named. */
  private boolean observe(Row row, Fact fact, Concepts concepts) {
    long value = row.whole("value_as_concept_id");
    long source = row.whole(codes.sourceConcept());
    String qualifier = ABOUT_THEIR_VALUE.get(row.whole(codes.concept()));
    if (qualifier == null) {
      return source != value;
    } else if (value != 0 && !qualifier.isEmpty()) {
      fact.code(qualifier + concepts.code(value), "", "");
    }
    return SAYS_ITS_CONTEXT.matcher(concepts.code(source)).matches();
  }

  /** With no end, the source's own if it had one, or else the last day of the supply. */
  private @Nullable When drugEnd(@Nullable When first, @Nullable When written, Row row, Fact fact) {
    double days = row.number("days_supply");
    fact.tag(Tags.DAYS_SUPPLY, Tags.number(days));
    if (written != null) {
      return written;
    }
    When inferred = OmopTimes.dateCell(row, "verbatim_end_date");
    if (inferred == null
        && first != null
        && !first.isPartial()
        && days >= 1
        && days <= MAX_DAYS_SUPPLY) {
      inferred = When.day(first.date() + ((long) Math.ceil(days) - 1) * SECONDS_PER_DAY);
    }
    if (inferred != null) {
      fact.tag(Tags.WRITTEN_END, Tags.NONE);
    }
    return inferred;
  }

  private static String number(Row row, String column) {
    return Tags.number(row.number(column));
  }
}
