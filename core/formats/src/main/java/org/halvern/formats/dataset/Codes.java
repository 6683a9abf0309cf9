package org.halvern.formats.dataset;

import com.google.common.base.Ascii;
import org.halvern.model.query.Guard;

/** The codes of what formats hold as columns and not as concepts. */
public final class Codes {
  public static final String BIRTH = Guard.Age.BIRTH_CODE;
  public static final String DEATH = "PERSON:death";
  public static final String MALE = "PERSON:sex:male";
  public static final String FEMALE = "PERSON:sex:female";
  public static final String OTHER_SEX = "PERSON:sex:other";
  public static final String UNKNOWN_SEX = "PERSON:sex:unknown";
  public static final String OBSERVATION_PERIOD = "OBSERVATION:period";
  public static final String OBSERVATION_START = "OBSERVATION:start";
  public static final String OBSERVATION_END = "OBSERVATION:end";
  public static final String ADMISSION = "ADT:admission";
  public static final String STAY = "ADT:stay";
  public static final String DISCHARGE = "ADT:discharge";
  public static final String ICU_TRANSFER = "ADT:icu_transfer";
  public static final String EMERGENCY = "ADT:emergency";
  public static final String OUTPATIENT = "ADT:outpatient";
  public static final String OTHER_VISIT = "ADT:other_visit";

  /** "Admission to intensive care unit", which any format may hold as a procedure or visit type. */
  static final String SNOMED_ICU_ADMISSION = "SNOMED:305351004";

  private Codes() {}

  /** The sex that a word or its initial names. */
  public static String sex(String word) {
    return switch (Ascii.toLowerCase(word)) {
      case "m", "male" -> MALE;
      case "f", "female" -> FEMALE;
      case "o", "other" -> OTHER_SEX;
      default -> UNKNOWN_SEX;
    };
  }
}
