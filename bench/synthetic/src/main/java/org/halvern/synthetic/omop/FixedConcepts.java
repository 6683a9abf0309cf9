package org.halvern.synthetic.omop;

import java.util.ArrayList;
import java.util.List;

/** The concepts of visits, people, types and units. They have OMOP's ids, whatever the library. */
final class FixedConcepts {
  private static final List<Concept> DECLARED = new ArrayList<>();

  static final int INPATIENT = add(9201, "Inpatient Visit", "Visit", "Visit", "IP");
  static final int OUTPATIENT = add(9202, "Outpatient Visit", "Visit", "Visit", "OP");
  static final int EMERGENCY = add(9203, "Emergency Room Visit", "Visit", "Visit", "ER");
  static final int EMERGENCY_STAY =
      add(262, "Emergency Room and Inpatient Visit", "Visit", "Visit", "ERIP");
  static final int OFFICE = add(581477, "Office Visit", "Visit", "Visit", "OMOP4822458");
  static final int HOME = add(8536, "Home", "Visit", "CMS Place of Service", "12");
  static final int MALE = add(8507, "MALE", "Gender", "Gender", "M");
  static final int FEMALE = add(8532, "FEMALE", "Gender", "Gender", "F");
  static final int RECORD = type(32817, "EHR");
  static final int LABORATORY = type(32856, "Lab");

  private static final int WHITE = add(8527, "White", "Race", "Race", "5");

  // A concept that is listed twice is drawn twice as often.
  static final List<Integer> RACES =
      List.of(
          WHITE,
          WHITE,
          add(8516, "Black or African American", "Race", "Race", "3"),
          add(8515, "Asian", "Race", "Race", "2"),
          0);
  static final List<Integer> ETHNICITIES =
      List.of(
          add(38003563, "Hispanic or Latino", "Ethnicity", "Ethnicity", "Hispanic"),
          add(38003564, "Not Hispanic or Latino", "Ethnicity", "Ethnicity", "Not Hispanic"));
  static final List<Integer> CONDITION_TYPES =
      List.of(RECORD, RECORD, type(32840, "EHR problem list"), type(32810, "Claim"));
  static final List<Integer> DRUG_TYPES =
      List.of(
          type(32838, "EHR prescription"),
          type(32825, "EHR dispensing record"),
          type(32818, "EHR administration record"));
  static final List<Integer> STATUSES =
      List.of(0, status(32902, "Primary diagnosis"), status(32908, "Secondary diagnosis"));
  static final List<Integer> RESULTS =
      List.of(
          add(9189, "Negative", "Meas Value", "SNOMED", "260385009"),
          add(9191, "Positive", "Meas Value", "SNOMED", "10828004"));
  static final List<Integer> UNITS =
      List.of(
          unit(8840, "mg/dL"),
          unit(8753, "mmol/L"),
          unit(8554, "%"),
          unit(8713, "g/dL"),
          unit(8645, "[U]/L"),
          unit(8848, "10*3/uL"));

  static {
    add(38004446, "General Practice", "Provider", "Medicare Specialty", "01");
    add(38004456, "Internal Medicine", "Provider", "Medicare Specialty", "11");
  }

  static final List<Concept> ALL = List.copyOf(DECLARED);

  private FixedConcepts() {}

  private static int type(int id, String name) {
    return add(id, name, "Type Concept", "Type Concept", "OMOP" + id);
  }

  private static int status(int id, String name) {
    return add(id, name, "Condition Status", "Condition Status", "OMOP" + id);
  }

  private static int unit(int id, String code) {
    return add(id, code, "Unit", "UCUM", code);
  }

  private static int add(int id, String name, String domain, String vocabulary, String code) {
    DECLARED.add(new Concept(id, name, domain, vocabulary, domain, "S", code, ""));
    return id;
  }
}
