package org.halvern.gateway.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.halvern.language.ParsedQuery;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryHashTest {
  private static long hash(String query) {
    return new QueryHash(false).of(ParsedQuery.parse(query.replace('\'', '"')).query().cohort());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UNDER 'A' OR ('B' OR 'C')                | UNDER 'A' OR 'B' OR 'C'
          'P*' OR 'A' OR ('B' OR 'C')              | 'P*' OR 'A' OR 'B' OR 'C'
          ('P*' OR 'A') OR (UNDER 'B' OR 'C')      | 'P*' OR 'A' OR UNDER 'B' OR 'C'
          UNDER 'A' EXCEPT ('B' OR ('C' OR 'D'))   | UNDER 'A' EXCEPT ('B' OR 'C' OR 'D')
          UNDER 'A' OR (UNDER 'A' OR UNDER 'A')    | UNDER 'A'
          """)
  void parenthesesChangeNoNoiseAsWritten(String grouped, String plain) {
    for (String query : List.of("AS WRITTEN; %s", "AS WRITTEN; (%s) WITH 'table=drug_era'")) {
      assertThat(hash(query.formatted(grouped)))
          .isEqualTo(hash(query.formatted(plain)))
          .isNotEqualTo(hash(query.formatted(plain.replace("'A'", "'Z'"))));
    }
  }
}
