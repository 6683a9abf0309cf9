package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.halvern.language.DataChecks;
import org.halvern.language.ParsedQuery;
import org.halvern.match.plan.Planner;
import org.halvern.model.AsWritten;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.halvern.model.query.Census;
import org.halvern.reference.Reference;
import org.halvern.testkit.ListTimelines;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Worked cases of the forms that are rewritten before they run. The reference shares the analyzer's
 * rewrites, so agreeing with it is not enough.
 */
class RewritesTest {
  private static final String RISE =
      "ITS VALUE >= 1.5 TIMES 'cr' WITHIN 7 DAYS BEFORE IT AT THE SAME SITE";
  private static final String IN_MG = " CONVERTING 'umol/L' TO 'mg/dL' TIMES 0.0113";
  private static final Details DATE = Details.NONE.withDating(0, true);

  private final List<SiteEvent> events = new ArrayList<>();

  private void given(
      String patient, String code, String date, double value, String unit, Details details) {
    long time = Times.startOf(LocalDate.parse(date));
    events.add(
        new SiteEvent(
            "a",
            new Event("e" + events.size(), 1, false, patient, code, time, value, unit, details)));
  }

  private void given(String patient, String code, String date, Details details) {
    given(patient, code, date, Double.NaN, "", details);
  }

  private void givenRow(String patient, String date, String... codes) {
    for (String code : codes) {
      given(patient, code, date, codes.length == 1 ? DATE : DATE.withRowCodes(List.of(codes)));
    }
  }

  private void givenCreatinine(String patient, double... values) {
    for (int day = 0; day < values.length; day++) {
      given(patient, "cr", "2024-03-0" + (1 + day), values[day], "umol/L", DATE);
    }
  }

  private static ParsedQuery parse(String text) {
    return ParsedQuery.parse(text.replace('\'', '"'));
  }

  private void assertMembers(String text, String... expected) {
    assertEngineFinds(text, expected);
    assertThat(new Reference(parse(text).query()).members(SiteEvent.pooled(events)).keySet())
        .as("the reference on %s", text)
        .containsExactlyInAnyOrder(expected);
  }

  private void assertEngineFinds(String text, String... expected) {
    var network = new MemoryNetwork(events);
    for (Planner.Output output : Planner.Output.values()) {
      for (boolean attrition : List.of(false, true)) {
        var plan = MemoryNetwork.plan(parse(text), attrition, output);
        assertThat(MemoryNetwork.members(network.run(plan, Set.of())).keySet())
            .as("%s, %s, attrition %s", text, output, attrition)
            .containsExactlyInAnyOrder(expected);
      }
    }
  }

  private List<String> notesOnUnits(String text) {
    DataChecks checks = parse(text).dataChecks();
    Census census = new MemoryNetwork(events).run(parse(text).text()).census(checks.probes());
    checks.checkUnits(census, true);
    return checks.notes(census);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void conversionsInNestedExceptsDoNotMultiply() {
    givenCreatinine("high", 400);
    givenCreatinine("low", 40);
    for (String level :
        List.of(
            "(('cr'" + IN_MG + " > 1 'mg/dL') EXCEPT %s)",
            "((('cr'" + IN_MG + " OR 'x') EXCEPT %s) > 1 'mg/dL')")) {
      String text = "'none'";
      for (int depth = 0; depth < 31; depth++) {
        text = level.formatted(text);
      }
      assertEngineFinds(text, "high");
    }
  }

  @Test
  void aConversionDoesNotReachAGuardBeforeIt() {
    givenCreatinine("severe", 100, 400);
    givenCreatinine("mild", 80, 130);
    givenCreatinine("steady", 400, 410);
    for (String step :
        List.of(
            "(FIRST ('cr' AND %s))",
            "(LAST (FIRST ('cr' AND %s)))",
            "(FIRST ('cr' AND ANY OF (%s, AGE > 200)))",
            "(FIRST (('cr' AND %s) OR (FIRST 'x')))",
            "(FIRST COMPLETION OF ('cr' THEN 'cr' AND %s))")) {
      String converted = step.formatted(RISE) + IN_MG;
      assertMembers(converted, "severe", "mild");
      assertMembers(converted + " >= 4 'mg/dL'", "severe");
      assertMembers(converted + " > 1 CONVERTING 'mg/dL' TO 'mg/L' TIMES 10 >= 40", "severe");
      assertMembers(
          "(%s) AND ITS VALUE >= 3 ABOVE 'cr'%s EVER BEFORE IT AT THE SAME SITE"
              .formatted(converted, IN_MG),
          "severe");
    }
  }

  @Test
  void theUnitsOfAllBranchesUnderOneComparisonAreJudgedTogether() {
    given("normal", "a", "2024-01-01", 90, "mg/dL", DATE);
    given("high", "b", "2024-01-01", 12, "mmol/L", DATE);
    String last = "(LAST ((LAST 'a') OR ('b' AND NOT 'x' AT ANY TIME))) >= 7";
    assertThatThrownBy(() -> notesOnUnits(last)).hasMessageContaining("several units");
    assertThat(notesOnUnits(last + " 'mmol/L'")).singleElement().asString().contains("mg/dL");
    assertThat(notesOnUnits("AS WRITTEN; " + last))
        .singleElement()
        .asString()
        .contains("several units");
    assertThat(notesOnUnits("(LAST 'a') >= 7 OR (LAST 'b') >= 7")).isEmpty();
    assertMembers(last + " 'mmol/L'", "high");
  }

  @Test
  void aRowHasOneCodeInAllBranchesOfACount() {
    givenRow("one", "2024-01-01", "S1", "I1");
    givenRow("again", "2024-01-01", "S1", "I1");
    givenRow("again", "2024-02-01", "S1", "I2");
    givenRow("two", "2024-01-01", "S1");
    givenRow("two", "2024-01-01", "I1");
    givenRow("mixed", "2024-01-01", "X", "S1", "I1");
    givenRow("mixed", "2024-02-01", "X", "I1");
    for (String term :
        List.of(
            "'S*' OR 'I*'",
            "('S*' AND NOT 'x' AT ANY TIME) OR ('I*' AND NOT 'y' AT ANY TIME)",
            "(FIRST 'S*') OR (LAST 'I*')",
            "((FIRST 'S*') OR 'I*') AND NOT 'x' AT ANY TIME")) {
      for (String header : List.of("", "AS WRITTEN; ")) {
        assertMembers(
            header + "'S1' AND AT LEAST 2 CODES OF (%s) AT ANY TIME".formatted(term),
            "two",
            "mixed");
      }
    }
  }

  @Test
  void asOfClipsOnlyTheCohortsOwnPeriods() {
    given("p", "seen", "2020-01-01", DATE);
    String enrolled =
        "AS OF '2024-06-30'; DEFINE e = 'seen' LASTING UNTIL THE NEXT 'x' CLIPPED FROM '2025-01-01'; ";
    for (String header : List.of("", "BY DAY; ")) {
      assertMembers(header + enrolled + "e AND 'seen' EVER BEFORE IT", "p");
      assertMembers(header + enrolled + "e AND 'seen'");
    }
  }

  @Test
  void aRowThatEndsBeforeItStartsHasNoPeriodAsOfAnyDate() {
    given("tidy", "rx", "2020-03-01", DATE);
    given(
        "backward",
        "rx",
        "2020-03-01",
        DATE.withTags(
            ImmutableSortedMap.of(AsWritten.TABLE, "drug_exposure", AsWritten.END, "2020-02-29")));
    for (String asOf : List.of("", "AS OF '2024-06-30'; ")) {
      assertMembers("AS WRITTEN; BY DAY; " + asOf + "'rx' LASTING UNTIL ITS END", "tidy");
    }
  }

  @Test
  void aMistypedExclusionIsListedAsWrittenToo() {
    givenRow("p", "2024-01-01", "a");
    givenRow("p", "2024-01-02", "b");
    for (String header : List.of("", "AS WRITTEN; ")) {
      ParsedQuery query = parse(header + "('a' OR 'b') EXCEPT 'typo'");
      Census census =
          new MemoryNetwork(events).run(query.text()).census(query.dataChecks().probes());
      assertThat(query.dataChecks().unmatchedCodes(census)).containsExactly("typo");
      assertThat(query.writtenCodes()).containsOnlyKeys("a", "b", "typo");
    }
  }

  @Test
  void aVagueBirthYieldsToOneThatAsOfHides() {
    Details year = DATE.withTags(ImmutableSortedMap.of("precision", "year"));
    Details month = DATE.withTags(ImmutableSortedMap.of("precision", "month"));
    List.of("march", "november", "december", "vague", "scanned")
        .forEach(patient -> given(patient, "PERSON:birth", "2023-01-01", year));
    events.replaceAll(placed -> new SiteEvent("b", placed.event()));
    given("march", "PERSON:birth", "2023-03-05", DATE);
    given("november", "PERSON:birth", "2023-11-20", DATE);
    given("december", "PERSON:birth", "2023-12-01", month);
    given("vague", "PERSON:birth", "2024-02-01", DATE);
    given("scanned", "PERSON:birth", "2023-11-20", DATE);
    given("scanned", "scan", "2023-06-01", DATE);
    for (String header : List.of("AS OF '2023-06-30'; ", "BY DAY; AS OF '2023-06-30'; ")) {
      assertMembers(header + "'PERSON:birth'", "march", "vague");
      assertMembers(header + "TODAY AND AGE < 1", "march", "vague");
      assertMembers(header + "'*'", "march", "vague", "scanned");
      assertMembers(header + "TODAY", "march", "vague", "scanned");
      assertMembers(header + "'scan' AND AGE < 1");
      assertMembers(header + "'scan' AND NOT '*' EVER BEFORE IT", "scanned");
      var plan = MemoryNetwork.plan(parse(header + "TODAY"), false, Planner.Output.BREAKDOWN);
      assertThat(Breakdowns.found(new MemoryNetwork(events).run(plan, Set.of())))
          .containsEntry("AGE 0", 2L)
          .containsEntry("AGE -1", 1L);
    }
  }

  @Test
  void aConceptThatIsFoundByItsIdIsNotUnmatched() {
    given(
        "p",
        "recoded",
        "2024-01-01",
        DATE.withTags(ImmutableSortedMap.of("standard_id", "OMOP:1", "table", "drug_exposure")));
    ParsedQuery query =
        parse(
            "AS WRITTEN; DEFINE s = 'OMOP:1' OR 'OMOP:2'; ('*' WITH 'table=drug_exposure' WHERE 'standard_id' IN s) OR s");
    Census census = new MemoryNetwork(events).run(query.text()).census(query.dataChecks().probes());
    assertThat(query.dataChecks().unmatchedCodes(census)).containsExactly("OMOP:2");
    assertThat(ListTimelines.accepts(query.coveredCodes().get("OMOP:1"), events.getFirst().event()))
        .isTrue();
  }
}
