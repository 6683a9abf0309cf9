package org.halvern.formats.omop;

import java.util.Set;
import org.halvern.formats.dataset.Codes;

/** What the standard visit concepts mean. They go by id, since many folders do not list them. */
final class VisitKinds {
  private static final Set<Long> INPATIENT =
      Set.of(
          9201L, // Inpatient Visit
          262L, // Emergency Room and Inpatient Visit
          8717L, // Inpatient Hospital
          8892L, // Other Inpatient Care
          8920L, // Comprehensive Inpatient Rehabilitation Facility
          8971L, // Inpatient Psychiatric Facility
          581383L, // Inpatient Cardiac Care Facility, which MIMIC also uses for an ordinary ward
          581384L); // Inpatient Nursery

  private static final Set<Long> EMERGENCY =
      Set.of(
          9203L, // Emergency Room Visit
          262L, // Emergency Room and Inpatient Visit
          8870L, // Emergency Room - Hospital
          581381L); // Emergency Room Critical Care Facility

  private static final Set<Long> OUTPATIENT =
      Set.of(
          9202L, // Outpatient Visit
          8756L, // Outpatient Hospital
          8782L, // Urgent Care Facility
          8883L, // Ambulatory Surgical Center
          581380L, // Outpatient Critical Care Facility
          581477L, // Office Visit
          38004207L); // Ambulatory Clinic / Center

  private static final Set<Long> INTENSIVE_CARE =
      Set.of(
          32037L, // Intensive Care
          581379L, // Inpatient Critical Care Facility
          581382L, // Inpatient Intensive Care Facility
          4148981L, // Intensive care unit
          40481392L, // Its medical kind
          4305366L, // Surgical
          4149943L, // Cardiac
          763903L); // Trauma

  private VisitKinds() {}

  static String of(long concept) {
    if (INPATIENT.contains(concept) || isIntensiveCare(concept)) {
      return Codes.ADMISSION;
    }
    if (isEmergency(concept)) {
      return Codes.EMERGENCY;
    }
    return OUTPATIENT.contains(concept) ? Codes.OUTPATIENT : Codes.OTHER_VISIT;
  }

  static boolean isEmergency(long concept) {
    return EMERGENCY.contains(concept);
  }

  static boolean isIntensiveCare(long concept) {
    return INTENSIVE_CARE.contains(concept);
  }
}
