package org.halvern.formats.meds;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnitsInCodesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "LAB//50912//N/A|''",
        "LAB//50912//value_[1.0,2.0)|''",
        "LAB//LOINC//2160-0//N/A|''",
        "LAB//50912//mg/dL|mg/dL"
      })
  void neitherABinNorAWordForNothingIsAUnit(String code, String unit) {
    assertThat(new MedsCodes(_ -> null).of(code).unit()).isEqualTo(unit);
  }
}
