package org.halvern.synthetic.omop;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import java.util.Locale;

/** The tables of OMOP CDM 5.4 that are made, with the columns that have values or are asked for. */
public enum OmopTable {
  CONCEPT(
      "concept_id concept_name domain_id vocabulary_id concept_class_id standard_concept concept_code"
          + " valid_start_date valid_end_date invalid_reason"),
  CONCEPT_ANCESTOR(
      "ancestor_concept_id descendant_concept_id min_levels_of_separation max_levels_of_separation"),
  CONCEPT_RELATIONSHIP(
      "concept_id_1 concept_id_2 relationship_id valid_start_date valid_end_date invalid_reason"),
  PROVIDER("provider_id care_site_id specialty_concept_id"),
  PERSON(
      "person_id gender_concept_id year_of_birth month_of_birth day_of_birth race_concept_id"
          + " ethnicity_concept_id"),
  OBSERVATION_PERIOD(
      "observation_period_id person_id observation_period_start_date observation_period_end_date"
          + " period_type_concept_id"),
  DEATH("person_id death_date death_type_concept_id cause_concept_id"),
  VISIT_OCCURRENCE(
      inVisit("visit_occurrence", "visit", "visit_start")
          + " visit_end_date visit_end_datetime care_site_id discharged_to_concept_id"),
  CONDITION_OCCURRENCE(
      clinical("condition_occurrence", "condition", "condition_start")
          + " condition_end_date condition_status_concept_id"),
  DRUG_EXPOSURE(
      clinical("drug_exposure", "drug", "drug_exposure_start")
          + " drug_exposure_end_date days_supply quantity refills"),
  PROCEDURE_OCCURRENCE(clinical("procedure_occurrence", "procedure", "procedure") + " quantity"),
  MEASUREMENT(
      clinical("measurement", "measurement", "measurement")
          + " value_as_number value_as_concept_id unit_concept_id range_low range_high"),
  OBSERVATION(
      clinical("observation", "observation", "observation")
          + " value_as_number value_as_concept_id unit_concept_id"),
  DEVICE_EXPOSURE(
      clinical("device_exposure", "device", "device_exposure_start")
          + " device_exposure_end_date quantity"),
  CONDITION_ERA(era("condition") + " condition_occurrence_count"),
  DRUG_ERA(era("drug") + " drug_exposure_count gap_days"),
  // These stay empty. Some definitions name them.
  DOSE_ERA(
      "dose_era_id person_id drug_concept_id dose_era_start_date dose_era_end_date"
          + " unit_concept_id dose_value"),
  SPECIMEN("specimen_id person_id specimen_concept_id specimen_date quantity unit_concept_id"),
  VISIT_DETAIL(
      clinical("visit_detail", "visit_detail", "visit_detail_start") + " visit_detail_end_date");

  private final ImmutableList<String> columns;

  OmopTable(String columns) {
    this.columns = ImmutableList.copyOf(Splitter.on(' ').split(columns));
  }

  public ImmutableList<String> columns() {
    return columns;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Those tables are the network's, and are written as Athena does: with tabs and no quotes. */
  public boolean isVocabulary() {
    return name().startsWith("CONCEPT");
  }

  /** Whether each site that knows a patient has the same rows of them. */
  public boolean isRepeatedAtSites() {
    return this == PERSON || this == OBSERVATION_PERIOD;
  }

  private static String inVisit(String table, String domain, String start) {
    return ("%1$s_id person_id %2$s_concept_id %3$s_date %3$s_datetime %2$s_type_concept_id"
            + " provider_id %2$s_source_value %2$s_source_concept_id")
        .formatted(table, domain, start);
  }

  private static String clinical(String table, String domain, String start) {
    return inVisit(table, domain, start) + " visit_occurrence_id";
  }

  private static String era(String domain) {
    return "%1$s_era_id person_id %1$s_concept_id %1$s_era_start_date %1$s_era_end_date"
        .formatted(domain);
  }
}
