package org.halvern.language;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.language.Outline.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutlineTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEFORE IT                             | SINCE_LAST_STEP | in between
          WITHIN 2 WEEKS BEFORE IT              | BEFORE          | up to 14 days before
          BEYOND 1 HOUR AFTER IT                | AFTER           | over 1 hour after
          EVER BEFORE IT                        | BEFORE          | any time before
          ON OR AFTER IT                        | AFTER           | same instant or after
          FROM 1 DAY TO 3 DAYS BEFORE IT        | BEFORE          | 1 day to 3 days before
          FROM 0 DAYS TO 3 DAYS AFTER IT        | AFTER           | 0 to 3 days after
          FROM 7 DAYS BEFORE TO 3 DAYS AFTER IT | AROUND          | 7 days before to 3 days after
          FROM 0 DAYS TO 0 DAYS AFTER IT        | AT              | same instant
          """)
  void aGuardLiesOnItsSideOfTheStep(String window, Side side, String label) {
    var steps = (Outline.Sequence) outline("\"a\" THEN \"b\" AND NOT \"c\" " + window);
    assertThat(steps.gaps()).containsExactly("any time later");
    assertThat(((Outline.Guarded) steps.parts().getLast()).conditions())
        .containsExactly(new Outline.Condition(side, true, "no c", label));
  }

  @ParameterizedTest
  @CsvSource({
    "\"c\" WITHIN 2 WEEKS BEFORE IT, BEFORE",
    "AGE > 1, BEFORE",
    "\"c\" EVER AFTER IT, AROUND"
  })
  void aGroupOfGuardsLiesWhereItsWindowsDo(String other, Side side) {
    var step =
        (Outline.Guarded) outline("\"a\" AND AT LEAST 1 OF (\"b\" EVER BEFORE IT, " + other + ")");
    assertThat(step.conditions()).extracting(Outline.Condition::side).containsExactly(side);
  }

  @Test
  void theLastHighResultDiffersFromTheLastResultIfHigh() {
    assertThat(outline("LAST (\"a\" > 9)")).isEqualTo(new Outline.Step(Outline.Pick.LAST, "a > 9"));
    assertThat(outline("(LAST \"a\") > 9 \"%\" SINCE \"2020-01-01\""))
        .isEqualTo(new Outline.Step(Outline.Pick.LAST, "a, if > 9 % since 2020-01-01"));
  }

  @Test
  void labelsUseNamesAndShortenLists() {
    assertThat(outline("DEFINE s = \"a\" OR \"b\"; s OR \"c*\" OR \"d\" OR \"e\""))
        .isEqualTo(new Outline.Step(Outline.Pick.ANY, "s or c* or 2 more"));
  }

  private static Outline outline(String query) {
    return ParsedQuery.parse(query).outline();
  }
}
