package org.halvern.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import org.halvern.language.DataChecks;
import org.halvern.language.ParsedQuery;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Times;
import org.halvern.model.query.Census;
import org.halvern.model.query.UnitPatients;
import org.junit.jupiter.api.Test;

class DataChecksTest {
  private static final long DAY = Times.SECONDS_PER_DAY;

  @Test
  void mixedUnitsAreRefusedAtTheirComparison() {
    var stored = List.of(valued("A", "mg"), valued("B", "g"), valued("B", "mg"));
    assertThatThrownBy(
            () -> checkUnits("\"A\" > 5 THEN \"B\" > 5 ANY UNIT\nTHEN \"B\" > 5", true, stored))
        .hasMessage(
            "\"B\" is stored in several units: \"g\", \"mg\". Write the unit after the number, such as \"mg\", or write ANY UNIT there to compare them all.")
        .extracting(refusal -> ((Refusal) refusal).place())
        .isEqualTo(new Refusal.Place(2, 10));
  }

  @Test
  void noUnitIsAUnitAndCodesAreJudgedTogether() {
    var stored = List.of(valued("A", "mg"), valued("A", ""), valued("B", "mg"), valued("C", "g"));
    assertThatThrownBy(() -> checkUnits("\"A\" > 5", true, stored))
        .hasMessageContaining("\"\" (none), \"mg\"");
    assertThatThrownBy(() -> checkUnits("(\"B\" OR \"C\") > 5", true, stored))
        .hasMessageStartingWith("\"B\" and \"C\" are stored in several units");
  }

  @Test
  void mixedRareUnitsAreRefusedUnlessASiteIsMissing() {
    DataChecks checks = ParsedQuery.parse("\"A\" > 5").dataChecks();
    Census census = new Census(checks.probes());
    census.addRareUnit(0, new UnitPatients("A", "mg", 30));
    census.addRareUnit(0, new UnitPatients("A", "g", 30));
    checks.checkUnits(census, /* ofAllSites= */ false);
    assertThatThrownBy(() -> checks.checkUnits(census, /* ofAllSites= */ true))
        .hasMessageContaining("several units");
  }

  @Test
  void aUnitThatIsNeverStoredIsRefusedUnlessASiteIsMissing() {
    var stored = List.of(valued("A", "[U]/L"), valued("A", "U/L"));
    checkUnits("\"A\" > 5 THEN \"A\" > 5 \"U/l\"", true, stored);
    checkUnits("\"A\" > 5 \"mg\"", false, stored);
    assertThatThrownBy(() -> checkUnits("\"A\" > 5 \"mg\"", true, stored))
        .hasMessageStartingWith("\"A\" is never stored in this unit, but in: \"U/L\", \"[U]/L\".");
  }

  @Test
  void notesNameUnitsPassedOverAndBoundsThatCannotBeCompared() {
    Event bound = valued("A", "mg").with(Details.NONE.withBound(new Bound(Bound.Kind.BELOW, 0)));
    var sites = Map.of("a", List.of(bound, valued("A", "g")));
    assertThat(notes("\"A\" > 3 \"mg\"", sites))
        .satisfiesExactly(
            note -> assertThat(note).contains("may or may not be strictly above 3"),
            note -> assertThat(note).startsWith("\"A\" also has values in \"g\""));
    assertThat(notes("\"A\" > 9 ANY UNIT", sites)).isEmpty();
  }

  @Test
  void notesAdviseByDayOnlyWhereTimesAreComparedWithDates() {
    Details dateAlone = Details.NONE.withDating(0, true);
    var sites =
        Map.of("a", List.of(at("A", DAY).with(dateAlone), at("B", 5), at("C", 5).with(dateAlone)));
    assertThat(notes("\"A\" THEN \"B\"", sites))
        .singleElement()
        .asString()
        .contains("00:00 UTC", "BY DAY");
    assertThat(notes("\"C\" THEN \"C\"", sites)).singleElement().asString().contains("moved");
    assertThat(List.of("BY DAY; \"A\" THEN \"B\"", "\"A\" AND \"B\"", "\"A\" THEN \"A\""))
        .allSatisfy(query -> assertThat(notes(query, sites)).isEmpty());
  }

  @Test
  void notesAdviseByDayInExitsErasAndPicks() {
    var sites =
        Map.of("a", List.of(at("A", DAY).with(Details.NONE.withDating(0, true)), at("A", 5)));
    assertThat(
            List.of(
                "\"A\" LASTING UNTIL THE NEXT \"A\"",
                "\"A\" JOINED WITHIN 30 DAYS",
                "(LAST \"A\") < 7",
                "FIRST (\"A\" AND AGE > 1)"))
        .allSatisfy(
            query -> assertThat(notes(query, sites)).singleElement().asString().contains("BY DAY"));
  }

  @Test
  void notesAdviseByDayWhereOnlyAnEndIsOfTheOtherKind() {
    Event dateEnd = at("A", 5).with(Details.NONE.withEnd(new End(DAY, 0, true)));
    Event timedEnd =
        at("A", 0).with(Details.NONE.withDating(0, true).withEnd(new End(5, 0, false)));
    for (Event span : List.of(dateEnd, timedEnd)) {
      var sites = Map.of("a", List.of(span));
      assertThat(
              List.of(
                  "\"A\" AND DURING \"A\"",
                  "\"A\" AND ITS END EVER AFTER IT",
                  "\"A\" AND \"A\" ENDING EVER AFTER IT",
                  "\"A\" LASTING UNTIL ITS END"))
          .allSatisfy(
              query ->
                  assertThat(notes(query, sites)).singleElement().asString().contains("BY DAY"));
      assertThat(notes("\"A\" THEN \"A\"", sites)).isEmpty();
    }
  }

  @Test
  void notesNameBoundsThatCannotBeComparedWithATag() {
    Details above = Details.NONE.withBound(new Bound(Bound.Kind.ABOVE, 0));
    var sites =
        Map.of(
            "a",
            List.of(valued("A", "mg").with(above.withTags(ImmutableSortedMap.of("high", "2")))));
    assertThat(notes("\"A\" > 3 TIMES \"high\"", sites))
        .singleElement()
        .asString()
        .contains("strictly above 3 times \"high\"");
    assertThat(notes("\"A\" > 2 TIMES \"high\"", sites)).isEmpty();
    assertThat(notes("\"A\" > 3 TIMES \"low\"", sites))
        .singleElement()
        .asString()
        .contains("no number in the tag \"low\"");
  }

  @Test
  void aLaggingSiteIsNamedUnderANegation() {
    var sites =
        Map.of(
            "a",
            List.of(at("A", 0)),
            "b",
            List.of(at("A", 31 * DAY)),
            "c",
            List.of(at("A", 31 * DAY)));
    assertThat(notes("\"A\" AND NOT \"B\"", sites))
        .singleElement()
        .asString()
        .contains("site a stop in 1970-01");
    assertThat(notes("LAST \"A\"", sites)).hasSize(1);
    assertThat(notes("\"A\" AND \"B\"", sites)).isEmpty();
  }

  @Test
  void aTagThatNoEventOfItsCodesHasIsUnmatched() {
    assertThat(unmatchedTags("'A' WITH 'table=measurement' WHERE 'n' > 9 SINCE '2020-01-01'"))
        .isEmpty();
    assertThat(unmatchedTags("'A' AND NOT ('A' WITH 'table=measurment') AND 'A' WHERE 'm' > 0"))
        .containsExactly("table=measurment", "m");
    assertThat(unmatchedTags("'A' WHERE 'type' NOT IN ('T' OR 'U') > 1 TIMES 'type'"))
        .containsExactly("type=U", "type");
    assertThat(unmatchedTags("'B' WITH 'type=T'")).containsExactly("type=T");
    assertThat(unmatchedTags("'B' WITH 'type=T' OR 'A' WITH 'type=T'")).isEmpty();
  }

  @Test
  void aTagThatIsRightInOneSelectorIsStillUnmatchedInAnother() {
    String right = "('A' WITH 'type=T')";
    String wrong = "('B' WITH 'type=T')";
    for (String query :
        List.of(
            right + " AND NOT " + wrong,
            right + " AND NOT " + wrong + " WITHIN 3 DAYS AFTER IT",
            wrong + " THEN " + right + " THEN " + wrong)) {
      assertThat(unmatchedTags(query)).as(query).containsExactly("type=T");
    }
    assertThat(unmatchedTags(right + " THEN " + right)).isEmpty();
  }

  @Test
  void asWrittenOnlyATagThatOmopCannotHaveIsUnmatched() {
    assertThat(unmatchedTags("AS WRITTEN; 'A' WITH 'table=death' WHERE 'type_id' IN 'U'"))
        .isEmpty();
    assertThat(unmatchedTags("AS WRITTEN; 'A' WITH 'table=deth' WHERE 'days_suply' > 1"))
        .containsExactly("table=deth", "days_suply");
  }

  @Test
  void aTypeThatMayBeEmptyIsNotTakenForOneOutsideAList() {
    DataChecks checks =
        ParsedQuery.parse(
                "BY DAY; AS WRITTEN; 'A' WITH 'table=measurement' WHERE 'empty_type' NOT IN 'yes'"
                    .replace('\'', '"'))
            .dataChecks();
    var old = ImmutableSortedMap.of("table", "measurement");
    var marked = ImmutableSortedMap.of("table", "measurement", "has_ids", "yes");

    checks.checkConcepts(
        census(checks, Map.of("a", List.of(at("A", 0).with(Details.NONE.withTags(marked))))));
    Census ofOld =
        census(checks, Map.of("a", List.of(at("A", 0).with(Details.NONE.withTags(old)))));
    assertThatThrownBy(() -> checks.checkConcepts(ofOld)).hasMessageContaining("empty type");
  }

  private static List<String> unmatchedTags(String query) {
    var tags = ImmutableSortedMap.of("table", "measurement", "type", "T", "n", "1");
    var stored = List.of(at("A", 0).with(Details.NONE.withTags(tags)), at("B", 0));
    DataChecks checks = ParsedQuery.parse(query.replace('\'', '"')).dataChecks();
    return checks.unmatchedTags(census(checks, Map.of("a", stored)));
  }

  private static void checkUnits(String query, boolean ofAllSites, List<Event> events) {
    DataChecks checks = ParsedQuery.parse(query).dataChecks();
    checks.checkUnits(census(checks, Map.of("a", events)), ofAllSites);
  }

  private static List<String> notes(String query, Map<String, List<Event>> sites) {
    DataChecks checks = ParsedQuery.parse(query).dataChecks();
    return checks.notes(census(checks, sites));
  }

  private static Census census(DataChecks checks, Map<String, List<Event>> sites) {
    var probes = checks.probes();
    Census census = new Census(probes);
    sites.forEach(
        (site, events) -> {
          ListTimelines stored = ListTimelines.of(List.of(events));
          for (int probe = 0; probe < probes.events().size(); probe++) {
            if (stored.hasEvents(probes.events().get(probe))) {
              census.addFound(probe);
            }
          }
          for (int probe = 0; probe < probes.units().size(); probe++) {
            for (var unit : stored.units(probes.units().get(probe)).entrySet()) {
              census.addUnit(probe, unit.getKey(), unit.getValue());
            }
          }
          census.addLatestTime(site, stored.latestTime());
        });
    return census;
  }

  private static Event valued(String code, String unit) {
    return new Event("e", 1, false, "p", code, 0, 5, unit);
  }

  private static Event at(String code, long time) {
    return new Event("e", 1, false, "p", code, time, Double.NaN, "");
  }
}
