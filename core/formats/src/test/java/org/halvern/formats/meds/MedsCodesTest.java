package org.halvern.formats.meds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wordings are those of MIMIC-IV's {@code emar.event_txt}. */
class MedsCodesTest {
  private static final String DRUG = "NDC:00003089421";

  private final MedsCodes codes =
      new MedsCodes(_ -> new Metadata(List.of("NDC//00003089421"), "", "", "", ""));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Administered",
        "Administered Bolus from IV Drip",
        "Applied in Other Location",
        "Confirmed",
        "Delayed Administered",
        "Documented in O.R. Holding",
        "Flushed",
        "Partial Administered",
        "Removed Existing / Applied New",
        "Restarted",
        "Started",
        " in Other Location",
        "UNK"
      })
  void aDoseThatWasGivenHasTheDrugsCode(String wording) {
    assertThat(codes.of("MEDICATION//Apixaban//" + wording).codes()).contains(DRUG);
    assertThat(codes.of("MEDICATION//Apixaban//" + wording + "//1").codes()).contains(DRUG);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Assessed",
        "Delayed ",
        "Delayed Not Applied",
        "Hold Dose",
        "Infusion Reconciliation",
        "Not Confirmed",
        "Not Given",
        "Not Given per Sliding Scale in Other Location",
        "Not Started",
        "Pain score re-assessment",
        "Rate Change",
        "Read",
        "Removed - Unscheduled",
        "Stopped",
        "Stopped As Directed"
      })
  void anyOtherRowOfAMedicationRecordHasOnlyItsOwnCode(String wording) {
    for (String code : List.of("MEDICATION//A//" + wording, "MEDICATION//A//" + wording + "//1")) {
      assertThat(codes.of(code).codes()).containsExactly(code);
    }
  }
}
