package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.google.common.collect.ImmutableSortedMap;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Member;
import org.halvern.match.plan.Planner;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Offsets;
import org.halvern.model.Period;
import org.halvern.model.Snapshot;
import org.halvern.reference.Reference;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;

/** Worked cases of ends, ages and clips, which both the engine and the reference must give. */
class LocalDatesTest {
  private final List<SiteEvent> events = new ArrayList<>();
  private int rules = Snapshot.CURRENT_RULES;

  private static End point(String text) {
    if (text.equals("open")) {
      return End.OPEN;
    }
    if (!text.contains("T")) {
      return new End(LocalDate.parse(text).toEpochDay() * SECONDS_PER_DAY, 0, true);
    }
    OffsetDateTime time = OffsetDateTime.parse(text);
    long shift =
        time.toLocalDate().toEpochDay() - Math.floorDiv(time.toEpochSecond(), SECONDS_PER_DAY);
    int offset =
        Offsets.stored(time.toEpochSecond(), (int) shift, time.getOffset().getTotalSeconds());
    return new End(time.toEpochSecond(), (int) shift, false, offset);
  }

  /**
   * Each event is "patient code time", and then perhaps an end. They alternate between two sites.
   */
  private void given(String... lines) {
    for (String line : lines) {
      String[] words = line.split(" ", -1);
      End start = point(words[2]);
      Details details =
          Details.NONE
              .withDating(start.dayShift(), start.dateAlone(), start.offset())
              .withEnd(words.length > 3 ? point(words[3]) : null);
      events.add(
          new SiteEvent(
              "site" + events.size() % 2,
              new Event(
                  "e" + events.size(),
                  1,
                  false,
                  words[0],
                  words[1],
                  start.time(),
                  Double.NaN,
                  "",
                  details)));
    }
  }

  private Map<String, Member> answer(String text) {
    ParsedQuery query = ParsedQuery.parse(text.replace('\'', '"')).underRules(rules);
    Map<String, Member> members =
        MemoryNetwork.members(
            new MemoryNetwork(events)
                .run(
                    MemoryNetwork.plan(query, true, Planner.Output.BREAKDOWN_AND_INDEX), Set.of()));
    assertThat(new Reference(query.query()).members(SiteEvent.pooled(events)).keySet())
        .as("the reference")
        .isEqualTo(members.keySet());
    return members;
  }

  private void assertMembers(String text, String... expected) {
    assertThat(answer(text).keySet()).as(text).containsExactlyInAnyOrder(expected);
  }

  private static String date(long time) {
    return Instant.ofEpochSecond(time).toString().substring(0, "yyyy-mm-dd".length());
  }

  private static String dates(Period period) {
    return date(period.startDate()) + " " + date(period.endDate());
  }

  @Test
  void anOpenEndStaysOpenUnderAnyOffset() {
    given(
        "open drug 2020-02-01 open",
        "open seen 2020-01-01 open",
        "over drug 2020-02-01 2020-03-01",
        "over seen 2020-01-01 open");
    for (rules = 1; rules <= Snapshot.CURRENT_RULES; rules++) {
      assertMembers(
          "'drug' AND DURING 'seen' FROM 0 DAYS BEFORE TO 30 DAYS AFTER ITS END", "open", "over");
      assertMembers(
          "'drug' AND 'seen' ENDING NO EARLIER THAN 30 DAYS AFTER ITS END", "open", "over");
      assertMembers(
          "'drug' AND DURING ('seen' LASTING UNTIL 30 DAYS BEFORE ITS END) FROM 0 DAYS BEFORE TO 0 DAYS AFTER ITS END",
          "open",
          "over");
      assertMembers("'seen' AND 'drug' ENDING EVER BEFORE ITS END", "over");
    }
  }

  @Test
  void twoDatesAloneAreWholeDaysApart() {
    given("p stay 2024-03-01 2024-03-04", "p in 2024-03-05");
    assertMembers("'stay' AND ITS END NO LATER THAN 3 DAYS AFTER IT", "p");
    assertMembers("'stay' AND ITS END NO LATER THAN 2 DAYS AFTER IT");
    assertMembers("'stay' AND 'in' FROM 1 DAYS TO 30 DAYS AFTER ITS END", "p");
    assertMembers("'in' AND 'stay' ENDING FROM 1 DAYS TO 30 DAYS BEFORE IT", "p");
    assertThat(answer("'stay' LASTING UNTIL ITS END").get("p").periods())
        .map(period -> period.end() - period.start())
        .containsExactly(3 * SECONDS_PER_DAY);
  }

  @Test
  void anEndThatIsADateAloneHoldsItsWholeLocalDay() {
    Map.of(
            "noon", "2024-03-04T12:00Z",
            "westEvening", "2024-03-04T17:00-08:00",
            "eastMorning", "2024-03-04T09:00+11:00",
            "eastNextDay", "2024-03-05T09:00+11:00",
            "westNextDay", "2024-03-05T17:00-08:00")
        .forEach(
            (patient, time) ->
                given(patient + " stay 2024-03-01 2024-03-04", patient + " test " + time));
    for (String query :
        List.of(
            "'test' AND DURING 'stay'",
            "'test' AND DURING ('stay' JOINED WITHIN 1 DAY)",
            "'test' AND 'stay' ENDING ON OR AFTER IT",
            "'stay' AND 'test' NO LATER THAN 0 DAYS AFTER ITS END",
            "'stay' AND 'test' IN THE SAME SPAN OF 'stay'",
            "'stay' AND NOT 'test' WITHIN 1 DAY AFTER ITS END")) {
      assertMembers(query, "noon", "westEvening", "eastMorning");
    }
  }

  @Test
  void anAgeTurnsWithTheLocalDateAndIsNeverNegativeAfterBirth() {
    given(
        "eve PERSON:birth 1954-03-11", "eve dx 2024-03-10T17:00-07:00",
        "birthday PERSON:birth 1954-03-11", "birthday dx 2024-03-11T08:00+09:00",
        "newborn PERSON:birth 2020-06-02T05:00+09:00", "newborn dx 2020-06-02T05:05+09:00",
        "inUtc PERSON:birth 2020-06-02T05:00+09:00", "inUtc dx 2020-06-01T20:05Z",
        "unborn PERSON:birth 2020-06-02T05:00+09:00", "unborn dx 2020-06-01T05:00+09:00");
    assertMembers("'dx' AND AGE >= 70", "birthday");
    assertMembers("'dx' AND AGE = 0", "newborn", "inUtc");
    assertMembers("'dx' AND AGE < 0", "unborn");
    var plan = MemoryNetwork.plan(ParsedQuery.parse("\"dx\""), false, Planner.Output.BREAKDOWN);
    assertThat(Breakdowns.found(new MemoryNetwork(events).run(plan, Set.of())))
        .containsAllEntriesOf(Map.of("AGE -1", 1L, "AGE 0", 2L, "AGE 60", 1L, "AGE 70", 1L));
  }

  @Test
  void aBirthThatAsOfHidesGivesNoAgeToALaterIndex() {
    given("p PERSON:birth 2020-01-03", "p stay 2020-01-01 open");
    String text =
        "AS OF '2020-01-02'; ('stay' CLIPPED FROM '2020-01-04') AND DURING 'stay'"
            .replace('\'', '"');
    assertMembers(text + " AND AGE >= 0");
    var plan = MemoryNetwork.plan(ParsedQuery.parse(text), false, Planner.Output.BREAKDOWN);
    assertThat(Breakdowns.found(new MemoryNetwork(events).run(plan, Set.of())))
        .containsEntry("AGE -1", 1L);
  }

  @Test
  void asOfHidesNoSexThatIsNamed() {
    given("p PERSON:sex:female 2022-03-01", "p dx 2020-04-01", "unborn PERSON:sex:male 2023-01-01");
    String asOf = "AS OF '2021-12-31'; ";
    assertMembers(asOf + "'dx' AND 'PERSON:sex:female' EVER AFTER IT", "p");
    assertMembers(asOf + "'PERSON:sex:*' OR 'other'", "p", "unborn");
    assertMembers(asOf + "'dx' AND 'PERSON:*' EVER AFTER IT", "p");
    assertMembers(asOf + "'*'", "p");
    var query = ParsedQuery.parse((asOf + "'dx'").replace('\'', '"'));
    var plan = MemoryNetwork.plan(query, false, Planner.Output.BREAKDOWN);
    assertThat(Breakdowns.found(new MemoryNetwork(events).run(plan, Set.of())))
        .containsEntry("SEX 0", 1L);
  }

  @Test
  void aYearOfBirthYieldsToAFullDateHoweverTheSelectorIsSpelled() {
    given("both PERSON:birth 2005-11-20", "both dx 2005-06-01", "year dx 2005-06-01");
    givenYearAlone("both", "PERSON:birth");
    givenYearAlone("year", "PERSON:birth");
    givenYearAlone("both", "vague");
    for (String births :
        List.of(
            "'PERSON:birth'", "'PERSON:*'", "('PERSON:birth' OR 'x')", "('P*' EXCEPT 'vague')")) {
      assertMembers(births + " THEN 'dx'", "year");
      assertMembers("'dx' AND " + births + " EVER BEFORE IT", "year");
    }
    assertMembers("('P*' OR 'vague') THEN 'dx'", "both", "year");
    rules = 1;
    assertMembers("'PERSON:*' THEN 'dx'", "both", "year");
  }

  @Test
  void aVagueBirthCountsFromItsFirstDayWhateverDayIsWritten() {
    givenVague("year", "PERSON:birth", "1980-07-01", "year");
    givenVague("month", "PERSON:birth", "1980-03-15", "month");
    givenVague("later", "PERSON:birth", "1980-04-15", "month");
    given("year dx 2020-03-01", "month dx 2020-03-01", "later dx 2020-03-31");
    for (String header : List.of("", "BY DAY; ")) {
      assertMembers(header + "'dx' AND AGE = 40", "year", "month");
      assertMembers(header + "'dx' AND AGE = 39", "later");
    }
  }

  @Test
  void aYearOfBirthYieldsToAFullDateAmongAllEvents() {
    given("both PERSON:birth 2005-11-20", "both dx 2005-06-01");
    givenYearAlone("both", "PERSON:birth");
    given("year dx 2005-06-01", "earlier PERSON:birth 2004-11-20", "earlier dx 2005-06-01");
    givenYearAlone("year", "PERSON:birth");
    givenYearAlone("earlier", "PERSON:birth");
    assertMembers("'*' THEN 'dx'", "year", "earlier");
    assertMembers("'dx' AND NOT '*' EVER BEFORE IT", "both");
    assertMembers("'dx' AND AT LEAST 2 '*' EVER BEFORE IT", "earlier");
    assertThat(date(answer("FIRST '*'").get("both").index())).isEqualTo("2005-06-01");
    rules = 1;
    assertMembers("'*' THEN 'dx'", "both", "year", "earlier");
  }

  @Test
  void aMatchOfAllEventsIsCertainUnlessItNeedsAVagueBirth() {
    given("plain a 2005-01-01", "plain other 2001-01-01", "plain dx 2005-06-01");
    given("vague other 2006-01-01", "vague dx 2005-06-01");
    givenYearAlone("vague", "PERSON:birth");
    var plan =
        MemoryNetwork.plan(ParsedQuery.parse("\"*\" THEN \"dx\""), false, Planner.Output.NONE);
    assertThat(MemoryNetwork.members(new MemoryNetwork(events).run(plan, Set.of("site1"))))
        .containsOnlyKeys("plain");
  }

  @Test
  void aSpanAtAnotherSiteEndsAPeriodThatWouldBeOpenWithoutIt() {
    given("p D 2020-01-21", "p B 2020-01-01 2020-02-10", "p C 2020-04-23");
    String during = "DURING ('D' LASTING UNTIL THE END OF 'B')";
    assertThat(answer("BY DAY; 'C' AND " + during)).isEmpty();
    assertThat(answer("BY DAY; 'C' AND NOT " + during)).containsOnlyKeys("p");
    ParsedQuery query = ParsedQuery.parse(("BY DAY; 'C' AND " + during).replace('\'', '"'));
    var plan = MemoryNetwork.plan(query, false, Planner.Output.NONE);
    assertThat(new MemoryNetwork(events).run(plan, Set.of("site1")).certain()).isZero();
  }

  @Test
  void anExitWithADateAloneAtAnotherSiteMayHoldMoreThanALaterTime() {
    given(
        "p B 2019-12-30",
        "p E 2020-01-02",
        "p A 2020-01-01 2020-01-02",
        "p other 2020-01-01",
        "p E 2020-01-02T10:00Z");
    // With an even number of events a store takes all codes for rare, and gives its own verdict.
    given("q other 2020-01-01", "r other 2020-01-01", "s other 2020-01-01");
    String during =
        "DURING ('B' LASTING UNTIL THE NEXT 'E') FROM 0 DAYS BEFORE TO 0 DAYS AFTER ITS END";
    assertThat(answer("'A' AND " + during)).containsOnlyKeys("p");
    assertThat(new MemoryNetwork(events).run(("'A' AND " + during).replace('\'', '"')).count())
        .isOne();
  }

  @Test
  void whoFailsOneStageOfAttritionIsNotTriedOnTheNextWithHalfTheirEvents() {
    for (String line :
        List.of(
            "early B 2020-01-01",
            "early C 2020-02-01 2020-02-02",
            "early S 2020-02-01 2020-02-05",
            "member C 2020-02-01 2020-02-02",
            "member S 2020-02-01 2020-02-05")) {
      given(line, "filler other 2020-01-01");
    }
    String text =
        "FIRST (('C' AND ITS END EVER AFTER IT) OR 'B') AND DURING 'S'"
            + " AND ITS END NO LATER THAN 9 DAYS AFTER IT";
    var plan =
        MemoryNetwork.plan(ParsedQuery.parse(text.replace('\'', '"')), true, Planner.Output.NONE);
    assertThat(new MemoryNetwork(events).run(plan, Set.of()).stageCounts())
        .containsExactly(2L, 1L, 1L);
  }

  @Test
  void whoIsDuringAnEraIsCertainWhileASiteIsMissing() {
    given(
        "p drug 2020-01-01 2020-01-10",
        "p other 2020-01-01",
        "p drug 2020-01-30 2020-02-10",
        "p other 2020-01-02",
        "p dx 2020-01-20");
    for (String scale : List.of("", "BY DAY; ")) {
      String text = scale + "\"dx\" AND DURING (\"drug\" JOINED WITHIN 30 DAYS)";
      var plan = MemoryNetwork.plan(ParsedQuery.parse(text), false, Planner.Output.NONE);
      assertThat(new MemoryNetwork(events).run(plan, Set.of("site1")).certain()).isOne();
    }
  }

  private void givenYearAlone(String patient, String code) {
    givenVague(patient, code, "2005-01-01", "year");
  }

  private void givenVague(String patient, String code, String date, String precision) {
    Details vague =
        Details.NONE.withDating(0, true).withTags(ImmutableSortedMap.of("precision", precision));
    events.add(
        new SiteEvent(
            "site0",
            new Event(
                patient + code,
                1,
                false,
                patient,
                code,
                point(date).time(),
                Double.NaN,
                "",
                vague)));
  }

  @Test
  void aClipToDatesGoesByLocalDates() {
    given(
        "lastEvening a 2022-12-31T20:30-06:00",
        "nextMorning a 2023-01-01T08:00+11:00",
        "eve a 2021-12-31T20:30-06:00",
        "firstMorning a 2022-01-01T08:00+11:00");
    assertMembers(
        "'a' LASTING UNTIL IT CLIPPED FROM '2022-01-01' TO '2022-12-31'",
        "lastEvening",
        "firstMorning");
    Map<String, Member> members =
        answer("'a' LASTING UNTIL 30 DAYS AFTER IT CLIPPED FROM '2022-01-01' TO '2022-12-31'");
    assertThat(members.get("eve").periods())
        .map(LocalDatesTest::dates)
        .containsExactly("2022-01-01 2022-01-30");
    assertThat(members.get("lastEvening").periods())
        .map(LocalDatesTest::dates)
        .containsExactly("2022-12-31 2022-12-31");
  }

  @Test
  void aClipGoesByTheEntrysDateWhereItsExitHasAnEarlierOne() {
    given("p drug 2021-01-01", "p bleed 2020-12-31T21:00-05:00");
    assertMembers("'drug' LASTING UNTIL THE NEXT 'bleed' CLIPPED TO '2020-12-31'");
    assertMembers("'drug' LASTING UNTIL THE NEXT 'bleed' CLIPPED FROM '2021-01-01'", "p");
  }

  @Test
  void soDoesTheClipOfAJoinedPeriod() {
    given("p drug 2020-12-01", "p drug 2021-01-01", "p bleed 2020-12-31T21:00-05:00");
    assertThat(answer("'drug' LASTING UNTIL THE NEXT 'bleed' CLIPPED FROM '2021-01-01'"))
        .as("the joined period has lost its last entry's date")
        .containsOnlyKeys("p");
  }

  @Test
  void aClipGivesNoPeriodTwice() {
    given("p stay 2020-12-28T12:00+11:00 2021-01-01T08:00+11:00", "p stay 2021-01-01 2021-01-01");
    assertThat(answer("'stay' CLIPPED FROM '2021-01-01'").values())
        .flatMap(Member::periods)
        .map(Period::start)
        .as("the clip has made two periods equal")
        .doesNotHaveDuplicates();
  }

  @Test
  void aJoinedPeriodReachesTheDateOfEachEntry() {
    given("p drug 2020-12-31", "p bleed 2020-12-31", "p drug 2020-12-31T20:00-05:00");
    given("p drug 2021-01-01", "p bleed 2020-12-31T21:00-05:00");
    given("p stay 2020-12-31 2021-01-01", "p stay 2021-01-01T05:00Z 2021-01-01");
    for (String query :
        List.of(
            "'drug' LASTING UNTIL THE NEXT 'bleed'",
            "'stay' LASTING UNTIL 12 HOURS BEFORE ITS END")) {
      assertThat(answer(query).get("p").periods())
          .map(LocalDatesTest::dates)
          .containsExactly("2020-12-31 2021-01-01");
    }
  }

  @Test
  void aClipDoesNotUniteTwoStaysOfOneMorning() {
    given(
        "p stay 2020-12-28T12:00+11:00 2021-01-01T08:00+11:00",
        "p stay 2021-01-01T09:00+11:00 2021-01-05T10:00+11:00",
        "p first 2021-01-01T07:30+11:00",
        "p between 2021-01-01T08:30+11:00",
        "p second 2021-01-01T09:30+11:00");
    String stays = "('stay' CLIPPED FROM '2021-01-01')";
    assertMembers("'first' AND DURING " + stays, "p");
    assertMembers("'between' AND DURING " + stays);
    assertMembers("'second' AND DURING " + stays, "p");
    assertMembers("'first' AND 'second' IN THE SAME SPAN OF " + stays);
    assertMembers("'second' AND 'first' IN THE SAME SPAN OF " + stays);
    assertThat(answer(stays).get("p").periods()).hasSize(2);
  }

  @Test
  void aClipThatCutsNothingLeavesWhatAJoinedPeriodHolds() {
    given(
        "p stay 2020-12-28 2020-12-31",
        "p stay 2020-12-29T12:00-08:00 2020-12-31T20:00-08:00",
        "p dx 2021-01-01",
        "q stay 2020-12-28 2020-12-31",
        "q stay 2020-12-29T12:00-05:00 2021-01-01T00:30-05:00",
        "q dx 2020-12-31T23:00-08:00");
    for (String clip : List.of("", " CLIPPED FROM '2020-01-01' TO '2021-12-31'")) {
      assertMembers("'dx' AND DURING ('stay' LASTING UNTIL ITS END" + clip + ")", "p", "q");
    }
  }

  @Test
  void aPartThatEndsOnTheLastEveningAddsNoDayToAClippedPeriod() {
    given(
        "p stay 2021-01-01 2021-01-10",
        "p stay 2021-01-02T12:00-08:00 2021-01-03T20:00-08:00",
        "p dx 2021-01-04");
    assertMembers("'dx' AND DURING ('stay' CLIPPED TO '2021-01-03')");
  }

  @Test
  void norDoesThatPartAlone() {
    given("p stay 2021-01-02T12:00-08:00 2021-01-03T20:00-08:00", "p dx 2021-01-04");
    assertThat(answer("'dx' AND DURING ('stay' CLIPPED TO '2021-01-03')"))
        .as("the date after the clip")
        .isEmpty();
  }

  @Test
  void noFormSeesTheDateAfterAClipAndAllSeeItsLastEvening() {
    Map.of(
            "date", "2021-01-03",
            "evening", "2021-01-03T22:00-05:00",
            "night", "2021-01-03T21:00-08:00",
            "next", "2021-01-04")
        .forEach(
            (patient, time) ->
                given(
                    patient + " stay 2021-01-02T12:00-08:00 2021-01-03T20:00-08:00",
                    patient + " earlier 2020-01-01 2020-01-02",
                    patient + " later 2021-02-01",
                    patient + " dx " + time));
    String clipped = "('stay' CLIPPED TO '2021-01-03')";
    for (String spans :
        List.of(
            clipped,
            "('earlier' OR " + clipped + ")",
            "(('earlier' CLIPPED TO '2021-12-31') OR " + clipped + ")")) {
      assertMembers("'dx' AND DURING " + spans, "date", "evening");
      assertMembers("'dx' AND 'stay' IN THE SAME SPAN OF " + spans, "date", "evening");
      assertMembers("'stay' AND 'dx' WHOLLY IN THE SAME SPAN OF " + spans, "date", "evening");
      assertMembers(
          "'later' AND DURING ('dx' LASTING UNTIL THE END OF " + spans + ")", "night", "next");
    }
  }

  @Test
  void aClipHoldsNoEveningBeforeItsFirstDateInAnotherZone() {
    given("p stay 2020-03-02T00:00+01:00 2020-03-03T12:00+01:00", "p dx 2020-03-01T21:00-05:00");
    assertThat(answer("'dx' AND DURING ('stay' CLIPPED FROM '2020-03-02')"))
        .as("the date before the clip")
        .isEmpty();
  }

  @Test
  void noFormSeesTheDateBeforeAClipAndAllSeeItsFirstMorning() {
    Map.of(
            "date", "2020-03-02",
            "morning", "2020-03-02T00:30-05:00",
            "early", "2020-03-02T03:00+11:00",
            "eve", "2020-03-01T21:00-05:00")
        .forEach(
            (patient, time) ->
                given(
                    patient + " stay 2020-03-02T00:00+01:00 2020-03-03T12:00+01:00",
                    patient + " earlier 2020-01-01 2020-01-02",
                    patient + " later 2021-02-01",
                    patient + " dx " + time));
    String clipped = "('stay' CLIPPED FROM '2020-03-02')";
    for (String spans :
        List.of(
            clipped,
            "('earlier' OR " + clipped + ")",
            "(('earlier' CLIPPED TO '2020-12-31') OR " + clipped + ")")) {
      assertMembers("'dx' AND DURING " + spans, "date", "morning");
      assertMembers("'dx' AND 'stay' IN THE SAME SPAN OF " + spans, "date", "morning");
      assertMembers("'stay' AND 'dx' WHOLLY IN THE SAME SPAN OF " + spans, "date", "morning");
      assertMembers(
          "'later' AND DURING ('dx' LASTING UNTIL THE END OF " + spans + ")", "early", "eve");
    }
  }

  @Test
  void aClipsLastDateLastsThroughEveryWrapper() {
    for (String day : List.of("03", "04")) {
      given(
          day + " stay 2021-01-02T12:00-08:00 2021-01-03T20:00-08:00",
          day + " visit 2021-01-02T08:00-08:00 2021-01-02T09:00-08:00",
          day + " dx 2021-01-" + day,
          day + " later 2021-02-01");
    }
    assertWrappersHoldOnly("03", "04", "TO '2021-01-03'", "TO '2022-12-31'");
  }

  @Test
  void aClipsFirstDateLastsThroughEveryWrapper() {
    for (String day : List.of("01", "02")) {
      given(
          day + " stay 2020-03-02T00:00+01:00 2020-03-03T12:00+01:00",
          day + " visit 2020-03-03T15:00+01:00 2020-03-03T16:00+01:00",
          day + " dx 2020-03-" + day + "T21:00-05:00",
          day + " later 2021-02-01");
    }
    assertWrappersHoldOnly("02", "01", "FROM '2020-03-02'", "FROM '2019-01-01'");
  }

  private void assertWrappersHoldOnly(String inside, String outside, String clip, String wide) {
    String head = "DEFINE s = 'stay' CLIPPED " + clip + "; ";
    for (String spans :
        List.of(
            "(s JOINED WITHIN 30 DAYS)",
            "(s CLIPPED FROM '2019-01-01')",
            "(s CLIPPED TO '2022-12-31')",
            "((FIRST s) LASTING UNTIL ITS END)",
            "((s AND 'later' EVER AFTER IT) LASTING UNTIL ITS END)",
            "((s THEN 'later') LASTING UNTIL ITS END)",
            "((s OR 'visit') JOINED WITHIN 30 DAYS)",
            "(s OR ('visit' CLIPPED " + wide + "))")) {
      assertMembers(head + "'dx' AND DURING " + spans, inside);
      assertMembers(head + "'dx' AND 'stay' IN THE SAME SPAN OF " + spans, inside);
      assertMembers(head + "'stay' AND 'dx' WHOLLY IN THE SAME SPAN OF " + spans, inside);
      assertMembers(
          head + "'later' AND DURING ('dx' LASTING UNTIL THE END OF " + spans + ")", outside);
    }
  }

  @Test
  void anotherBranchOrAJoinedGapOrALaterExitHoldsTheDateBesideAClip() {
    for (String patient : List.of("alone", "branch", "gap")) {
      given(
          patient + " stay 2021-01-02T12:00-08:00 2021-01-03T20:00-08:00",
          patient + " dx 2021-01-04");
    }
    given("branch visit 2021-01-04 2021-01-04", "gap visit 2021-01-04T06:00Z 2021-01-04T07:00Z");
    String during = "DEFINE s = 'stay' CLIPPED TO '2021-01-03'; 'dx' AND DURING ";
    assertMembers(during + "(s OR 'visit')", "branch");
    assertMembers(during + "((s OR 'visit') JOINED WITHIN 1 DAY)", "branch", "gap");
    assertMembers(during + "(s LASTING UNTIL 1 DAY AFTER ITS END)", "alone", "branch", "gap");
  }

  @Test
  void aSpanDoesNotShareTheDateAfterItsClipWithTheNextSpan() {
    given(
        "p old 2021-01-01T12:00-08:00 2021-01-03T20:00-08:00",
        "p new 2020-12-01 2021-02-01",
        "p early 2021-01-02",
        "p dx 2021-01-04",
        "p late 2021-01-10");
    assertSharesASpanOnlyWith(
        "late", "early", "(('old' CLIPPED TO '2021-01-03') OR ('new' CLIPPED FROM '2021-01-04'))");
  }

  @Test
  void aSpanDoesNotShareTheDateBeforeItsClipWithTheSpanBefore() {
    given(
        "p old 2021-01-01 2021-01-03",
        "p new 2021-01-04T00:00+01:00 2021-02-01",
        "p early 2021-01-02",
        "p dx 2021-01-03T21:00-05:00",
        "p late 2021-01-10");
    assertSharesASpanOnlyWith("early", "late", "('old' OR ('new' CLIPPED FROM '2021-01-04'))");
  }

  private void assertSharesASpanOnlyWith(String same, String other, String spans) {
    for (String form : List.of("'%s' AND 'dx'", "'dx' AND '%s'")) {
      assertMembers(form.formatted(same) + " IN THE SAME SPAN OF " + spans, "p");
      assertMembers(form.formatted(other) + " IN THE SAME SPAN OF " + spans);
    }
  }

  @Test
  void periodsThatAreJoinedOrClippedAgainHoldAllThatTheyDid() {
    given(
        "p stay 2020-12-28 2020-12-31",
        "p stay 2020-12-30T12:00-05:00 2021-01-01T00:30-05:00",
        "p dx 2020-12-31T23:00-08:00");
    for (String more : List.of("", " JOINED WITHIN 1 DAY", " CLIPPED TO '2022-01-01'")) {
      assertMembers("'dx' AND DURING (('stay' CLIPPED FROM '2019-01-01')" + more + ")", "p");
      assertMembers("'dx' AND DURING ((('stay' LASTING UNTIL ITS END) OR 'x')" + more + ")", "p");
    }
  }

  @Test
  void anOrHoldsNoDateThatLiesInNeitherOfItsSpans() {
    given(
        "p stay 2020-02-28 2020-03-02",
        "p visit 2020-03-02T22:00-05:00 2020-03-02T23:00-05:00",
        "p inside 2020-03-02",
        "p lab 2020-03-03",
        "p span:1 2020-02-28 2020-03-02",
        "p span:1 2020-03-02T22:00-05:00 2020-03-02T23:00-05:00");
    for (String spans :
        List.of(
            "('stay' OR 'visit')",
            "'span:1'",
            "('span:1' LASTING UNTIL ITS END)",
            "(FIRST ('span:1' CLIPPED TO '2021-01-01') LASTING UNTIL ITS END)")) {
      for (String window : List.of("", " FROM 2 DAYS BEFORE TO 0 DAYS AFTER IT")) {
        assertMembers("'inside' AND DURING " + spans + window, "p");
        assertMembers("'lab' AND DURING " + spans + window);
        assertMembers("'lab' AND NOT DURING " + spans + window, "p");
      }
      assertMembers("'inside' AND DURING " + spans + " FROM 0 DAYS BEFORE TO 1 DAY AFTER IT");
      assertMembers("'inside' AND 'lab' IN THE SAME SPAN OF " + spans);
      assertMembers("'lab' AND 'inside' IN THE SAME SPAN OF " + spans);
    }
  }

  @Test
  void hoursFromADateAloneDoNotFallBetweenADatedSpanAndATimedOne() {
    given(
        "both stay 2020-02-20 2020-03-02",
        "both stay 2020-03-02T20:00Z 2020-03-10T12:00Z",
        "both lab 2020-03-02",
        "both dx 2020-03-03",
        "dated stay 2020-02-20 2020-03-02",
        "dated lab 2020-03-02",
        "dated dx 2020-03-03",
        "short stay 2020-02-20 2020-03-02",
        "short stay 2020-03-02T02:00Z 2020-03-02T03:00Z",
        "short lab 2020-03-02");
    for (String spans : List.of("'stay'", "('stay' CLIPPED FROM '2020-03-01')")) {
      for (String length : List.of("6 HOURS", "21 HOURS", "1 DAY")) {
        String after = " FROM 0 DAYS BEFORE TO " + length + " AFTER IT";
        assertMembers("'lab' AND DURING " + spans + after, "both");
        assertMembers("'lab' AND NOT DURING " + spans + after, "dated", "short");
        assertMembers(
            "'dx' AND DURING " + spans + " FROM " + length + " BEFORE TO 0 DAYS AFTER IT", "both");
      }
    }
  }

  @Test
  void aPeriodUntilTheEndOfASpanHoldsWhatEachOfItsEndsDoes() {
    given(
        "p stay 2020-12-28 2020-12-31",
        "p stay 2020-12-30T12:00-05:00 2021-01-01T00:30-05:00",
        "p drug 2020-12-29",
        "p dx 2020-12-31T23:00-08:00");
    assertMembers("'dx' AND DURING ('drug' LASTING UNTIL THE END OF 'stay')", "p");
  }

  @Test
  void aPeriodUntilTheEndOfAClippedSpanHoldsNoLaterDate() {
    given(
        "p stay 2021-01-01T12:00-08:00 2021-01-03T20:00-08:00",
        "p drug 2021-01-02",
        "p dx 2021-01-04");
    assertMembers(
        "'dx' AND DURING ('drug' LASTING UNTIL THE END OF ('stay' CLIPPED TO '2021-01-03'))");
  }

  @Test
  void aClipToATimeHoldsNoLaterTimeOfASpansLastDate() {
    given("p stay 2020-03-01 2020-03-05", "p dx 2020-03-05T22:00-05:00");
    assertMembers("'dx' AND DURING ('stay' CLIPPED TO '2020-03-06T00:00Z')");
  }

  @Test
  void aPeriodThatIsPickedHoldsAllThatItDid() {
    given(
        "p stay 2020-12-28 2020-12-31",
        "p stay 2020-12-30T12:00-05:00 2021-01-01T00:30-05:00",
        "p dx 2020-12-31T23:00-08:00");
    String head = "DEFINE era = 'stay' LASTING UNTIL ITS END; 'dx' AND DURING ";
    assertMembers(head + "era", "p");
    assertThat(answer(head + "((FIRST era) LASTING UNTIL ITS END)"))
        .as("the first period")
        .containsKey("p");
  }

  @Test
  void aDateAloneSharesASpanWithTheEveningOfAnUnclippedPart() {
    given(
        "p stay 2020-03-01 2020-03-06",
        "p visit 2020-03-02T21:00-05:00 2020-03-03T09:00-05:00",
        "p lab 2020-03-02T22:00-05:00",
        "p dx 2020-03-03");
    String place = " IN THE SAME SPAN OF (('stay' CLIPPED FROM '2020-03-03') OR 'visit')";
    assertMembers("'lab' AND 'dx'" + place, "p");
    assertThat(answer("'dx' AND 'lab'" + place)).as("the visit's evening").containsKey("p");
  }

  @Test
  void aFurtherClipAddsNothingToWhatSpansHold() {
    given(
        "p stay 2020-03-01 2020-03-06",
        "p visit 2020-03-02T23:00-05:00 2020-03-03T09:00-05:00",
        "p lab 2020-03-02T20:00-05:00");
    String spans = "(('stay' CLIPPED FROM '2020-03-03') OR 'visit')";
    assertMembers("'lab' AND DURING " + spans);
    assertThat(answer("'lab' AND DURING (" + spans + " CLIPPED TO '2030-01-01')"))
        .as("the hours before the visit")
        .isEmpty();
  }

  @Test
  void aClipThatCutsNothingKeepsTheHoursAfterADateAlone() {
    given("p stay 2020-03-01T12:00Z 2020-03-05T12:00Z", "p dx 2020-03-05");
    String form = "'dx' AND DURING %s FROM 0 HOURS BEFORE TO 5 HOURS AFTER IT";
    assertMembers(form.formatted("'stay'"), "p");
    assertThat(answer(form.formatted("(('stay' CLIPPED TO '2020-03-05') JOINED WITHIN 1 DAY)")))
        .as("the last morning")
        .containsKey("p");
  }

  @Test
  void aClipKeepsAnEntryWhoseExitIsOnAnotherZonesEveningBefore() {
    given("p dx 2020-03-04T00:00-05:00", "p stop 2020-03-03T22:00-08:00");
    assertMembers(
        "'dx' AND DURING ('dx' LASTING UNTIL THE NEXT 'stop' CLIPPED FROM '2020-03-04')", "p");
  }

  @Test
  void anEveningBetweenTwoAbuttingSpansBelongsToThatOfItsOwnDate() {
    for (String time : List.of("09", "21")) {
      given(
          time + " seen 2020-01-01 2020-03-03",
          time + " seen 2020-03-04 2020-12-31",
          time + " dx 2020-03-03T" + time + ":00-05:00",
          time + " before 2020-02-01",
          time + " after 2020-04-01");
    }
    assertMembers("'dx' AND 'before' IN THE SAME SPAN OF 'seen'", "09", "21");
    assertMembers("'dx' AND 'after' IN THE SAME SPAN OF 'seen'");
    assertMembers("'before' AND 'dx' IN THE SAME SPAN OF 'seen'", "09", "21");
    assertMembers("'after' AND 'dx' IN THE SAME SPAN OF 'seen'");
    assertThat(answer("'dx' LASTING UNTIL THE END OF 'seen'").values())
        .flatMap(Member::periods)
        .map(LocalDatesTest::dates)
        .containsExactly("2020-03-03 2020-03-03", "2020-03-03 2020-03-03");
  }

  @Test
  void theSameSpanHoldsAllThatItsPartsDo() {
    given(
        "end stay 2021-01-01 2021-01-03",
        "end stay 2021-01-02T12:00-05:00 2021-01-04T00:30-05:00",
        "end dx 2021-01-02",
        "end test 2021-01-03T23:00-08:00",
        "start stay 2020-12-28T12:00+11:00 2021-01-05T12:00+11:00",
        "start stay 2021-01-01T09:00+11:00 2021-01-03T12:00+11:00",
        "start dx 2021-01-02",
        "start test 2021-01-01T07:00+11:00");
    for (String place : List.of("", "WHOLLY ")) {
      String guard = "'test' " + place + "IN THE SAME SPAN OF ('stay' CLIPPED FROM '2021-01-01')";
      assertMembers("'dx' AND " + guard, "end", "start");
      assertMembers("'dx' AND AT LEAST 2 EVENTS OF " + guard.replace("test", "dx"));
    }
  }

  @Test
  void aPeriodFromATimeToADateAloneLastsAsLongInEveryZone() {
    given(
        "utc stay 2020-03-01T18:00Z 2020-03-01",
        "east stay 2020-03-01T18:00+10:00 2020-03-01",
        "west stay 2020-03-01T18:00-08:00 2020-03-01");
    assertThat(answer("'stay' LASTING UNTIL ITS END").values())
        .flatMap(Member::periods)
        .map(period -> period.end() - period.start())
        .containsOnly(6 * 3600L - 1);
  }

  @Test
  void aPeriodToTheLastDateIsNotOpenWestOfUtc() {
    given("p stay 2020-03-01T18:00-08:00 9999-12-31");
    assertThat(answer("'stay' LASTING UNTIL ITS END").get("p").periods())
        .map(Period::isOpen)
        .containsExactly(false);
  }

  @Test
  void anEntryWhoseExitComesBeforeItIsDroppedThoughTheNextEventHasThatDate() {
    given("p drug 2020-01-02 2020-01-02", "p bleed 2020-01-01T21:00-05:00");
    assertMembers(
        "AS WRITTEN; 'drug' LASTING UNTIL THE EARLIEST OF"
            + " (ITS END, THE NEXT 'bleed', 1 DAY BEFORE ITS END)");
  }

  @Test
  void whatIsDuringAClippedSpanGoesByItsLocalDateOnTheFirstDate() {
    given(
        "eve seen 2019-06-01T12:00-05:00 2021-06-01T12:00-05:00",
        "eve dx 2019-12-31T20:00-05:00",
        "firstMorning seen 2019-06-01T12:00+09:00 2021-06-01T12:00+09:00",
        "firstMorning dx 2020-01-01T08:00+09:00");
    given(
        "eveOfDates seen 2020-01-01 2021-06-01", "eveOfDates dx 2019-12-31T20:00-05:00",
        "date seen 2019-06-01T12:00-04:00 open", "date dx 2020-01-01",
        "winter seen 2019-06-01T12:00-04:00 open", "winter dx 2019-12-31T23:30-05:00");
    for (String query :
        List.of(
            "'dx' AND DURING in2020",
            "'dx' AND DURING (in2020 OR 'other')",
            "'dx' AND DURING (in2020 JOINED WITHIN 1 DAY)",
            "'dx' AND 'dx' IN THE SAME SPAN OF in2020",
            "('dx' LASTING UNTIL THE END OF in2020) AND ITS END UNTIL '2022-01-01T00:00:00Z'")) {
      assertMembers(
          "DEFINE in2020 = 'seen' CLIPPED FROM '2020-01-01' TO '2020-12-31'; " + query,
          "firstMorning",
          "date");
    }
  }

  @Test
  void aClipAfterAnExitOfHoursGoesByLocalDates() {
    given("west a 2019-12-31T10:00-05:00", "east a 2019-12-31T14:00+09:00");
    assertMembers(
        "'a' LASTING UNTIL 12 HOURS AFTER IT CLIPPED FROM '2020-01-01' TO '2020-12-31'", "east");
  }

  @Test
  void anOldSnapshotKeepsTheBirthsOfEventFilesAsWrittenAndANewOneSaysThatItDoesNot() {
    given("p PERSON:birth 1950-05-05", "p dx 2020-01-01");
    String text = "AS WRITTEN; \"dx\" AND AGE BY YEAR > 40";
    rules = 1;
    assertMembers(text, "p");

    ParsedQuery query = ParsedQuery.parse(text);
    var plan = MemoryNetwork.plan(query, false, Planner.Output.NONE);
    var census = new MemoryNetwork(events).run(plan, Set.of()).census(plan.plan.probes());
    assertThat(query.reading()).contains("OMOP's person table");
    assertThat(query.dataChecks().notes(census)).anyMatch(note -> note.contains("Some births"));
  }

  @Test
  void theIndexDateIsNotThatOfAnotherEventAtThatInstant() {
    given("p dx 2021-01-01 2021-01-09", "p dx 2020-12-31T19:00-05:00");
    assertThat(date(answer("'dx' AND ITS END EVER AFTER IT").get("p").indexDate()))
        .isEqualTo("2021-01-01");
  }

  @Test
  void periodsThatShareADateAreOneRowOfOmopsTable() {
    given(
        "p er 2024-03-01T08:00Z 2024-03-01T10:00Z",
        "p er 2024-03-01T20:00Z 2024-03-02T01:00Z",
        "p er 2024-03-03T08:00Z 2024-03-03T09:00Z");
    assertThat(Period.joinedByDate(answer("'er' LASTING UNTIL ITS END").get("p").periods()))
        .map(LocalDatesTest::dates)
        .containsExactly("2024-03-01 2024-03-02", "2024-03-03 2024-03-03");
  }

  @Test
  void aSnapshotOfAnEarlierReleaseKeepsItsCohorts() {
    given(
        "p stay 2024-03-01 2024-03-04",
        "p test 2024-03-04T17:00-08:00",
        "p PERSON:birth 1954-03-05");
    rules = 1;
    assertMembers("'stay' AND ITS END NO LATER THAN 3 DAYS AFTER IT");
    assertMembers("'test' AND DURING 'stay'");
    assertMembers("'test' AND AGE >= 70", "p");
    assertMembers("'test' LASTING UNTIL IT CLIPPED TO '2024-03-04'");
  }

  @Test
  void anEndSomeHoursAfterAnEntryHasTheDateOfItsZone() {
    given("p a 2020-01-01T10:00-05:00");
    assertThat(answer("'a' LASTING UNTIL 36 HOURS AFTER IT").get("p").periods())
        .map(LocalDatesTest::dates)
        .containsExactly("2020-01-01 2020-01-02");
  }

  @Test
  void anExitOnADateAloneHoldsThatWholeDay() {
    Map.of(
            "lastDay", "2021-01-31T10:00Z",
            "lastEvening", "2021-01-31T17:00-08:00",
            "nextMorning", "2021-02-01T08:00+11:00")
        .forEach(
            (patient, time) ->
                given(
                    patient + " rx 2021-01-01 2021-01-31",
                    patient + " stop 2021-01-31",
                    patient + " bleed " + time));
    for (String period :
        List.of(
            "'rx' LASTING UNTIL ITS END",
            "'rx' LASTING UNTIL 30 DAYS AFTER IT",
            "'rx' LASTING UNTIL THE NEXT 'stop'",
            "'rx' LASTING UNTIL THE NEXT (END OF 'rx')",
            "'rx' LASTING UNTIL THE EARLIEST OF (30 DAYS AFTER IT, THE NEXT 'bleed')",
            "('rx' CLIPPED FROM '2021-01-21') LASTING UNTIL 10 DAYS AFTER IT",
            "'stop' LASTING UNTIL ITS END")) {
      assertMembers("'bleed' AND DURING (" + period + ")", "lastDay", "lastEvening");
    }
  }

  @Test
  void aTimeInAQueryKeepsItsOffset() {
    given(
        "december stay 2020-12-28T10:00+01:00 2020-12-31",
        "january stay 2020-12-28T10:00+01:00 2021-01-01");
    for (String scale : List.of("", "BY DAY; ")) {
      for (String newYear : List.of("'2021-01-01T00:00+01:00'", "'2021-01-01T00:00-08:00'")) {
        assertMembers(scale + "'stay' AND ITS END SINCE " + newYear, "january");
        assertMembers(scale + "'stay' AND ITS END UNTIL " + newYear, "december");
        assertThat(answer(scale + "'stay' CLIPPED FROM " + newYear).values())
            .flatMap(Member::periods)
            .map(LocalDatesTest::dates)
            .containsExactly("2021-01-01 2021-01-01");
      }
      assertThat(answer(scale + "'stay' CLIPPED TO '2020-12-30T20:00-08:00'").values())
          .flatMap(Member::periods)
          .map(LocalDatesTest::dates)
          .containsOnly("2020-12-28 2020-12-30");
    }
    assertMembers("BY DAY; 'stay' SINCE '2020-12-28T00:00-08:00'", "december", "january");
  }

  @Test
  void aClippedStartIsADateAloneInEveryZone() {
    given(
        "noon stay 2020-12-31T12:00-08:00 2021-01-05T11:00-08:00", "noon dx 2021-01-01",
        "evening stay 2020-12-31T18:00-08:00 2021-01-05T11:00-08:00", "evening dx 2021-01-01",
        "east stay 2020-12-31T12:00+11:00 2021-01-01T08:00+11:00", "east dx 2021-01-01");
    given("east before 2021-01-01T07:00+11:00", "east after 2021-01-01T09:00+11:00");
    for (String more : List.of("", " JOINED WITHIN 1 DAY", " CLIPPED TO '2021-06-30'")) {
      String stay = "(('stay' CLIPPED FROM '2021-01-01')" + more + ")";
      assertMembers(stay + " THEN FROM 0 DAYS TO 0 DAYS 'dx'", "noon", "evening", "east");
      assertMembers(stay + " AND ITS END ON OR AFTER IT", "noon", "evening", "east");
      assertMembers("'before' AND DURING " + stay, "east");
      assertMembers("'after' AND DURING " + stay);
    }
  }

  @Test
  void joiningLosesNoLocalDate() {
    given(
        "moved stay 2020-12-31T17:00-08:00 2021-01-01T09:00-08:00",
        "moved stay 2021-01-01 2021-01-05",
        "dosed rx 2020-12-02 2020-12-31",
        "dosed rx 2020-12-31T17:00-08:00",
        "dosed rx 2021-01-01",
        "flown rx 2021-01-01T08:00+11:00",
        "flown rx 2020-12-31T17:00-08:00");
    assertMembers("'stay' CLIPPED FROM '2020-01-01' TO '2020-12-31'", "moved");
    assertMembers("'rx' JOINED WITHIN 30 DAYS CLIPPED FROM '2021-01-01'", "dosed", "flown");
    assertMembers("'rx' JOINED WITHIN 30 DAYS CLIPPED TO '2020-12-31'", "dosed", "flown");
    assertThat(answer("('stay' OR 'rx') JOINED WITHIN 30 DAYS").values())
        .flatMap(Member::periods)
        .map(LocalDatesTest::dates)
        .containsExactly("2020-12-02 2021-01-01", "2020-12-31 2021-01-01", "2020-12-31 2021-01-05");
  }
}
