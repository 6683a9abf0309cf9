package org.halvern.formats.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.formats.Notation.DecimalMark.COMMA;
import static org.halvern.formats.Notation.DecimalMark.POINT;

import org.halvern.formats.Notation.DecimalMark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextResultsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          95 sec              | 95 sec
          >150 s              | >150 s
          95s                 | 95 s
          13.2 Seconds        | 13.2 Seconds
          < or = 0.5 ng/mL FEU | <=0.5 ng/mL FEU
          1,250 mg/dL         | 1250 mg/dL
          >10,000,000 copies/mL | >1.0E7 copies/mL
          250 000 /uL         | 250000 /uL
          5,5 mmol/L          | 5.5 mmol/L
          1.2E3               | 1200
          +1.5                | 1.5
          −2                  | -2
          120 mm Hg           | 120 mm Hg
          120 mm[Hg]          | 120 mm[Hg]
          38.2 °C             | 38.2 °C
          4.5 x10^9/L         | 4.5 x10^9/L
          4.5 10*3/uL         | 4.5 10*3/uL
          88 fL               | 88 fL
          6.5%                | 6.5 %
          3 /100 WBC          | 3 /100 WBC
          """)
  void oneNumberIsAValue(String text, String expected) {
    assertThat(read(text, POINT)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2+",
        "1:40",
        "120/80",
        "5-10",
        "3 colonies",
        "2nd",
        "3C",
        "1 of 3",
        "1,2,3",
        "1.2.3",
        "5 mg twice",
        "2020-01-01",
        "12/05/2020",
        "1e999",
        "2 N/A",
        "see 5"
      })
  void otherTextIsNone(String text) {
    assertThat(TextResults.amount(text, POINT)).isNull();
  }

  @Test
  void theDecimalMarkDecidesBetweenTwoReadings() {
    assertThat(read("1,200", POINT)).isEqualTo("1200");
    assertThat(read("1,200", COMMA)).isEqualTo("1.2");
  }

  private static String read(String text, DecimalMark mark) {
    TextResults.Amount amount = TextResults.amount(text, mark);
    return amount == null ? "none" : (amount.value().text() + " " + amount.unit()).strip();
  }
}
