package org.halvern.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.language.WordingTest.refusal;
import static org.halvern.model.Times.FOREVER;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.halvern.model.Snapshot;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Query;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParsedQueryTest {
  private static final long DAY = 86_400;
  private static final Selector.Code A = new Selector.Code("A");
  private static final Selector.Code B = new Selector.Code("B");
  private static final Selector.Code C = new Selector.Code("C");
  private static final String TYPICAL =
      """
      DEFINE start = FIRST "A";
      DEFINE spike = "B" > 120;
      start, THEN WITHIN 90 DAYS -- a quarter
          spike, AND NOT "C" BEFORE IT;
      """;

  @Test
  void theRulesOfANewerReleaseAreRefused() {
    assertThatThrownBy(() -> ParsedQuery.parse("\"A\"").underRules(Snapshot.CURRENT_RULES + 1))
        .hasMessageContaining("newer release");
  }

  @Test
  void buildsTheTypicalQuery() {
    Selector spike = new Selector.Valued(B, Comparison.GREATER, 120, new Selector.Unit.Unstated());
    Pattern guarded =
        new Pattern.Guarded(
            new Pattern.Each(spike), List.of(new Guard.Between(C, new Guard.Count(false, 0))));
    Pattern sequence =
        new Pattern.Sequence(
            List.of(new Pattern.Edge(true, A, A), guarded), List.of(new Range(1, 90 * DAY)));
    assertThat(query(TYPICAL)).isEqualTo(new Query(new Cohort.Matching(sequence), false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "A" then within 1 week "B"                     | "A" THEN WITHIN 168 HOURS "B"
          "A", OR "B"                                    | (("A") OR ("B" OR "A"))
          DEFINE é_2 = "A"; DEFINE 30d = é_2; 30d        | "A"
          DEFINE months = "A"; DEFINE 7 = "B"; months THEN 7 | "A" THEN "B"
          DEFINE x = "A" OR "B"; x > 5                   | ("A" OR "B") > 5
          DEFINE x = LAST "A"; x > 5                     | (LAST "A") > 5
          DEFINE unused = "B" AND "C" BEFORE IT; "A"     | "A"
          "A">1 OR "B">2                                 | ("A" > 1) OR ("B" > 2)
          "A" > 1 OR "B"                                 | ("A" > 1) OR "B"
          FIRST "A" OR LAST "B"                          | (FIRST "A") OR (LAST "B")
          "A" OR FIRST "B"                               | "A" OR (FIRST "B")
          "A" = -0 < 1e3 > .5                            | "A" = 0 < 1000 > 0.5
          " A "                                          | "A"
          "A" AND AGE >= 18 < 65                         | "A" AND AGE >= 18 AND AGE < 65
          "A" AND "B" FROM 9 DAYS BEFORE TO 2 DAYS BEFORE IT | "A" AND "B" FROM 2 DAYS TO 9 DAYS BEFORE IT
          ("A" EXCEPT "B" EXCEPT "C")                    | ("A" EXCEPT ("B" OR "C"))
          "A" SINCE "2020-01-01T00:00"                   | "A" SINCE "2020-01-01T00:00:00.9Z"
          "A" SINCE "2020-01-01 09:30"                   | "A" SINCE "2020-01-01T04:30:00-05:00"
          BY DAY; "A" UNTIL "2020-01-01T00:00:01"        | by day; "A" UNTIL "2020-01-02"
          """)
  void meansTheSame(String one, String other) {
    assertThat(query(one)).isEqualTo(query(other));
  }

  @Test
  void acceptsTheInvisibleSpacesOfPastedText() {
    assertThat(query("\uFEFF\"A\"\u00A0THEN\u200B\r\n\t\"B\""))
        .isEqualTo(query("\"A\" THEN \"B\""));
  }

  @Test
  void readsQuotesStarsAndDashesInsideCodes() {
    assertThat(Selectors.of(query("\"a\"\"b\" THEN \"a*b--c\" THEN \"a**\" THEN \"*\"").cohort()))
        .containsExactly(
            new Selector.Code("a\"b"),
            new Selector.Code("a*b--c"),
            new Selector.Prefix("a*"),
            new Selector.Prefix(""));
  }

  @Test
  void windowsAreOffsetsFromTheirStep() {
    assertThat(offsets("WITHIN 2 DAYS BEFORE")).isEqualTo(new Range(-2 * DAY, -1));
    assertThat(offsets("BEYOND 2 DAYS BEFORE")).isEqualTo(new Range(-FOREVER, -2 * DAY - 1));
    assertThat(offsets("EVER AFTER")).isEqualTo(new Range(1, FOREVER));
    assertThat(offsets("ON OR BEFORE")).isEqualTo(new Range(-FOREVER, 0));
    assertThat(offsets("FROM 1 DAY BEFORE TO 1 MINUTE AFTER")).isEqualTo(new Range(-DAY, 60));
  }

  @Test
  void stagesFollowTheTopLevelOfTheText() {
    assertThat(labels(TYPICAL))
        .containsExactly("start", "THEN WITHIN 90 DAYS spike", "AND NOT \"C\" BEFORE IT");
    assertThat(labels("(\"A\" THEN \"B\") AND NOT \"C\" AND \"D\""))
        .containsExactly("(\"A\" THEN \"B\")", "AND NOT \"C\"", "AND \"D\"");
    assertThat(labels("\"A\" OR \"B\"")).containsExactly("\"A\" OR \"B\"");
    assertThat(ParsedQuery.parse(TYPICAL).stages().get(1).cohort())
        .isEqualTo(query("FIRST \"A\" THEN WITHIN 90 DAYS \"B\" > 120").cohort());
  }

  @Test
  void underIsExpandedWithAVocabulary() {
    ParsedQuery parsed = ParsedQuery.parse("UNDER \"A\" OR \"C\" OR \"D*\"");
    ParsedQuery expanded = parsed.expand(_ -> List.of("B", "C", "A"));

    assertThat(parsed.usesVocabulary()).isTrue();
    assertThat(Selectors.partsOf(parsed.query().cohort())).contains(new Selector.Under("A"));
    assertThat(expanded.query()).isEqualTo(query("\"A\" OR \"B\" OR \"C\" OR \"D*\""));
    assertThat(expanded.reading()).isEqualTo(parsed.reading());
    assertThat(expanded.dataChecks().probes().events())
        .containsExactly(new Selector.AnyOf(List.of(A, B, C)), C, new Selector.Prefix("D"));
  }

  @Test
  void underACodeThatNestsByPrefixNeedsItsHierarchy() {
    ParsedQuery parsed = ParsedQuery.parse("\"A\" OR UNDER \"ICD10CM:E11\"");
    assertThat(parsed.countExpansion(_ -> List.of("ICD10CM:E11.9"))).isEqualTo(2);
    assertThat(refusal(() -> parsed.expand(_ -> List.of())))
        .startsWith("1:8 The vocabulary has no hierarchy")
        .endsWith("Write the prefix \"ICD10CM:E11*\" instead.");
  }

  @Test
  void tooManyCodesAreRefusedBeforeAnyIsRead() {
    List<String> unread =
        Lists.transform(
            Collections.nCopies(6_000_000, ""),
            _ -> {
              throw new AssertionError();
            });
    assertThat(refusal(() -> ParsedQuery.parse("UNDER \"A\"").expand(_ -> unread)))
        .contains("more than 1,000,000 codes");
  }

  @Test
  void withIsStillAName() {
    assertThat(query("DEFINE with = \"A\"; with WITH \"k = v=w\"").cohort())
        .isEqualTo(
            new Cohort.Matching(new Pattern.Each(new Selector.Tagged(A, "k", Set.of("v=w")))));
  }

  @Test
  void theFirstRulesCompareUnitsAsTextAndTurnTheAgeAtTheTimeOfBirth() {
    assertThat(ParsedQuery.parse("\"A\" > 1 \"mg\" AND AGE > 3").underRules(0).query().toString())
        .contains("Exactly[text=mg]", "AT_TIME_OF_BIRTH");
  }

  private static Range offsets(String window) {
    var matching = (Cohort.Matching) query("\"A\" AND \"B\" " + window + " IT").cohort();
    return ((Guard.Around) ((Pattern.Guarded) matching.pattern()).guards().getFirst()).offsets();
  }

  private static List<String> labels(String text) {
    return ParsedQuery.parse(text).stages().stream().map(Stage::label).toList();
  }

  private static Query query(String text) {
    return ParsedQuery.parse(text).query();
  }

  @Test
  void aNamedGuardKeepsItsRowUnderANameOrAFilter() {
    String named = "(\"a\" AND \"b\" EVER BEFORE IT CALLED \"Earlier\")";
    assertThat(ParsedQuery.parse("DEFINE study = " + named + " AND NOT \"c\"; study").stages())
        .map(Stage::label)
        .containsExactly("\"a\"", "Earlier", "AND NOT \"c\"");
    assertThat(ParsedQuery.parse("(FIRST " + named + ") SINCE \"2020-01-01\"").stages())
        .map(Stage::label)
        .containsExactly("\"a\"", "Earlier", "SINCE \"2020-01-01\"");
  }
}
