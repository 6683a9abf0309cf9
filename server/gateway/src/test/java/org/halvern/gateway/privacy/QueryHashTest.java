package org.halvern.gateway.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.language.ParsedQuery;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class QueryHashTest {
  private static long hash(String query) {
    return new QueryHash(false).of(ParsedQuery.parse(query.replace('\'', '"')).query().cohort());
  }

  @Test
  @KnownBug("the hash with parentheses")
  void parenthesesChangeNoNoiseAsWritten() {
    assertThat(hash("AS WRITTEN; UNDER 'A' OR ('B' OR 'C')"))
        .as("the hash with parentheses")
        .isEqualTo(hash("AS WRITTEN; UNDER 'A' OR 'B' OR 'C'"));
  }
}
