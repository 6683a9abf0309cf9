package org.halvern.formats.omop;

import java.util.Set;
import org.halvern.formats.dataset.Codes;

/** What the standard visit concepts mean. They go by id, since many folders do not list them. */
final class VisitKinds {
  /** Inpatient Visit, Emergency Room and Inpatient Visit, Inpatient Hospital. */
  private static final Set<Long> INPATIENT = Set.of(9201L, 262L, 8717L);

  /** Emergency Room Visit, Emergency Room and Inpatient Visit, Emergency Room - Hospital. */
  private static final Set<Long> EMERGENCY = Set.of(9203L, 262L, 8870L);

  /** Outpatient, outpatient hospital, clinic, office, ambulatory surgery, urgent care. */
  private static final Set<Long> OUTPATIENT =
      Set.of(9202L, 8756L, 38004207L, 581477L, 8883L, 8782L);

  /**
   * Intensive Care, critical care facility; and the general, medical, surgical, cardiac and trauma
   * units.
   */
  private static final Set<Long> INTENSIVE_CARE =
      Set.of(32037L, 581379L, 4148981L, 40481392L, 4305366L, 4149943L, 763903L);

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
