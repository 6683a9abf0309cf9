package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Cell;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Member;
import org.halvern.match.plan.Planner;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Period;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.model.Times;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Selectors;
import org.halvern.model.query.TimeScale;
import org.halvern.reference.Reference;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.StudyGenerator;
import org.halvern.testkit.TinyDomain;
import org.junit.jupiter.api.Test;

/** Spans, places, groups and exits under random strategies. {@code -Dseeds=100000} runs longer. */
class StudyFormsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2500);
  private static final List<String> SITES = List.of("a", "b", "c");

  /** It spreads the tiny domain up to about the year 9800. */
  private static final int WIDEST_STRETCH = 190_000;

  /** The seeds below this ask about rows that end before they start. */
  private static final int CENSORED = -1_000_000;

  /** Those below this give each code one part, and each of a patient's codes one site. */
  private static final int SEPARATE = -2_000_000;

  /** Those below this have TODAY, AS OF or both. */
  private static final int DATED = -3_000_000;

  /** Those below this ask about sites and values. */
  private static final int OF_SITES = -4_000_000;

  /** Those below this mix sites, values and time. */
  private static final int MIXED = -5_000_000;

  /** Those below this end and clip periods at times with offsets. */
  private static final int ZONED = -6_000_000;

  /** Those below this ask about spans whose parts have different clips. */
  private static final int MIXED_CLIPS = -7_000_000;

  /** Those below this compare the latest or earliest value. */
  private static final int PICKED = -8_000_000;

  /** Those below this name a sex in the place of the code B, mostly under AS OF. */
  private static final int SEXED = -9_000_000;

  private static final String SEX = "PERSON:sex:other";

  /** Another negative seed asks about clipped spans, or about all events. */
  private record Case(int seed, ParsedQuery query, List<SiteEvent> events) {
    static Optional<Case> of(int seed) {
      StudyGenerator generator =
          new StudyGenerator(
              seed,
              seed % 10 == 9
                  ? WIDEST_STRETCH
                  : (seed < 0 && seed >= OF_SITES) || seed < ZONED || seed % 3 == 0 ? 1 : 20);
      String text =
          seed >= 0
              ? generator.query()
              : seed < SEXED
                  ? generator.queryOnADay().replace("\"B\"", Selectors.quote(SEX))
                  : seed < PICKED
                      ? generator.queryOfPickedValues(SITES)
                      : seed < ZONED
                          ? zonedQuery(generator, seed)
                          : seed < OF_SITES
                              ? queryOfSites(generator.askingAbout(SITES), seed)
                              : seed < DATED
                                  ? generator.queryOnADay()
                                  : seed < SEPARATE
                                      ? generator.queryOfSeparateCodes()
                                      : seed < CENSORED
                                          ? generator.queryOfCensoredRows()
                                          : seed % 2 == 0
                                              ? generator.queryOfClippedSpans()
                                              : generator.query().replace("\"A\"", "\"*\"");
      try {
        ParsedQuery query =
            ParsedQuery.parse(text)
                .onSnapshot(
                    (seed < DATED ? -seed : seed) % 7 == 6 ? 1 : Snapshot.CURRENT_RULES,
                    Optional.of(generator.today()))
                .expand(TinyDomain.VOCABULARY);
        List<SiteEvent> events =
            generator.patients(16, SITES).stream()
                .map(each -> seed < SEXED ? sexed(each) : each)
                .toList();
        return Optional.of(
            new Case(seed, query, seed < SEPARATE && seed >= DATED ? byCode(events) : events));
      } catch (Refusal refusal) {
        assertThat(refusal).as(text).hasMessageContaining("steps and guards");
        return Optional.empty();
      }
    }

    private static SiteEvent sexed(SiteEvent placed) {
      Event event = placed.event();
      return event.code().equals("B") && event.details().rowCodes().isEmpty()
          ? new SiteEvent(placed.site(), event.withCode(SEX))
          : placed;
    }

    private static String zonedQuery(StudyGenerator generator, int seed) {
      return seed < MIXED_CLIPS ? generator.queryOfMixedClips() : generator.queryOfZonedPeriods();
    }

    private static String queryOfSites(StudyGenerator generator, int seed) {
      if (seed < MIXED) {
        return generator.queryOfAllKinds(SITES);
      }
      if (seed % 4 < -1) {
        generator.comparingValues();
      }
      return seed % 5 == 0 ? generator.query() : generator.queryOfSites();
    }

    private static List<SiteEvent> byCode(List<SiteEvent> events) {
      return events.stream()
          .map(SiteEvent::event)
          .filter(event -> event.details().rowCodes().isEmpty())
          .map(
              event -> {
                int mixed = Objects.hash(event.patient(), event.code().charAt(0)) * 0x9E3779B9;
                return new SiteEvent(SITES.get((mixed >>> 9) % SITES.size()), event);
              })
          .toList();
    }

    SortedMap<String, Long> expected(Cohort cohort) {
      return new Reference(query.query().with(cohort)).members(SiteEvent.pooled(events));
    }

    SortedMap<String, Long> expected() {
      return expected(query.query().cohort());
    }

    List<Event> eventsOf(String patient) {
      return SiteEvent.pooled(events).stream()
          .filter(event -> event.patient().equals(patient))
          .toList();
    }

    Findings run(boolean attrition, Planner.Output output, Set<String> missing) {
      long draw = 31L * seed + output.name().length();
      MemoryNetwork network = new MemoryNetwork(events);
      // These plans admit many strategies, and are slow to run.
      network.seedsPerFullCheck = Integer.getInteger("seedsPerFullCheck", 101);
      try {
        return network.runSeeded(MemoryNetwork.plan(query, attrition, output), missing, draw);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(toString(), e);
      }
    }

    @Override
    public String toString() {
      return "seed " + seed + ": " + query.text();
    }
  }

  private static Stream<Case> cases(int share) {
    return Streams.concat(
            IntStream.range(SEXED - SEEDS / share / 3, SEXED),
            IntStream.range(PICKED - SEEDS / share / 3, PICKED),
            IntStream.range(MIXED_CLIPS - SEEDS / share / 10, MIXED_CLIPS),
            IntStream.range(ZONED - SEEDS / share / 3, ZONED),
            IntStream.range(MIXED - SEEDS / share / 4, MIXED),
            IntStream.range(OF_SITES - SEEDS / share, OF_SITES),
            IntStream.range(DATED - SEEDS / share / 2, DATED),
            IntStream.range(SEPARATE - SEEDS / share, SEPARATE),
            IntStream.range(CENSORED - SEEDS / share / 5, CENSORED),
            IntStream.range(-SEEDS / share / 3, SEEDS / share))
        .parallel()
        .mapToObj(Case::of)
        .flatMap(Optional::stream);
  }

  @Test
  void countsGiveTheMembers() {
    long mixed =
        cases(1)
            .filter(
                each -> {
                  Findings findings = each.run(false, Planner.Output.NONE, Set.of());
                  Set<String> expected = each.expected().keySet();
                  assertThat(MemoryNetwork.members(findings).keySet())
                      .as("%s by %s", each, findings.strategies())
                      .isEqualTo(expected);
                  assertThat(each.query.reading()).containsPattern("^Patients (who have|enter at)");
                  assertThat(each.query.outline()).isNotNull();
                  return !expected.isEmpty() && expected.size() < 16;
                })
            .count();
    assertThat(mixed).isGreaterThan(SEEDS / 3);
  }

  @Test
  void attritionAndIndexAreExact() {
    cases(2)
        .forEach(
            each -> {
              Findings findings =
                  each.run(
                      true,
                      each.seed % 2 == 0
                          ? Planner.Output.INDEX
                          : Planner.Output.BREAKDOWN_AND_INDEX,
                      Set.of());
              assertThat(findings.stageCounts())
                  .as("%s by %s", each, findings.strategies())
                  .isEqualTo(
                      each.query.stages().stream()
                          .map(stage -> (long) each.expected(stage.cohort()).size())
                          .toList());
              assertThat(Maps.transformValues(MemoryNetwork.members(findings), Member::index))
                  .as("%s", each)
                  .isEqualTo(each.expected());
            });
  }

  @Test
  void theIndexDateIsThatOfAnEventThatMatches() {
    cases(2)
        .forEach(
            each -> {
              Reference reference = new Reference(each.query.query());
              Map<String, Member> members =
                  MemoryNetwork.members(each.run(false, Planner.Output.DATED_INDEX, Set.of()));
              assertThat(members.keySet()).as("%s", each).isEqualTo(each.expected().keySet());
              members.forEach(
                  (patient, member) ->
                      assertThat(reference.indexDate(each.eventsOf(patient)))
                          .as("%s", each)
                          .hasValue(member.indexDate()));
            });
  }

  @Test
  void byDayChangesNothingWhereEveryTimeIsADateAlone() {
    cases(1)
        .filter(
            each ->
                each.query.query().scale() == TimeScale.LOCAL_DATES
                    && each.seed >= ZONED
                    && !each.query.text().contains("T12:00Z")
                    && !each.query.text().contains("TODAY"))
        .forEach(
            each -> {
              List<SiteEvent> dates =
                  each.events.stream()
                      .map(placed -> new SiteEvent(placed.site(), asDateAlone(placed.event())))
                      .toList();
              String text = each.query.text();
              String byDay =
                  text.startsWith("AS WRITTEN;")
                      ? text.replaceFirst(";", "; BY DAY;")
                      : "BY DAY; " + text;
              assertThat(exported(new Case(each.seed, each.query, dates)))
                  .as("%s", each)
                  .isEqualTo(exported(new Case(each.seed, TinyDomain.parse(byDay), dates)));
            });
  }

  private static Event asDateAlone(Event event) {
    End end = event.details().end();
    End date = end == null || end.isOpen() ? end : new End(Times.startOfDay(end.time()), 0, true);
    return event.at(
        Times.startOfDay(event.time()), event.details().withDating(0, true).withEnd(date));
  }

  private static List<?> exported(Case each) {
    boolean hasExits = each.query.query().cohort().periods().isPresent();
    Findings findings = each.run(false, Planner.Output.BREAKDOWN_AND_INDEX, Set.of());
    return List.of(
        Breakdowns.found(findings),
        Map.copyOf(
            Maps.transformValues(
                MemoryNetwork.members(findings),
                member -> List.of(member.index(), hasExits ? member.periods() : List.of()))));
  }

  @Test
  void aBreakdownHasTheCellsOfTheMembers() {
    cases(2)
        .forEach(
            each ->
                assertThat(
                        Breakdowns.found(
                            each.run(each.seed % 3 != 0, Planner.Output.BREAKDOWN, Set.of())))
                    .as("%s", each)
                    .isEqualTo(Breakdowns.expected(each.query.query(), each.events)));
  }

  @Test
  void periodsAndTheirTotalsAreExact() {
    cases(1)
        .filter(each -> each.query.query().cohort().periods().isPresent())
        .forEach(
            each -> {
              Findings findings =
                  each.run(each.seed % 2 == 0, Planner.Output.BREAKDOWN_AND_INDEX, Set.of());
              Map<String, Member> members = MemoryNetwork.members(findings);
              assertThat(members.keySet()).as("%s", each).isEqualTo(each.expected().keySet());
              Reference reference = new Reference(each.query.query());
              members.forEach(
                  (patient, member) -> {
                    List<Event> own = each.eventsOf(patient);
                    assertThat(member.periods()).as("%s", each).isEqualTo(reference.periods(own));
                  });
              List<Period> periods =
                  members.values().stream().flatMap(member -> member.periods().stream()).toList();
              List<Cell> totals =
                  findings.cells().stream()
                      .filter(
                          cell ->
                              cell.table() == Cell.Table.PERIODS
                                  || cell.table() == Cell.Table.OPEN_PERIODS)
                      .toList();
              assertThat(totals.stream().mapToLong(Cell::count).sum()).isEqualTo(periods.size());
              assertThat(totals.stream().mapToLong(cell -> (long) cell.sum()).sum())
                  .isEqualTo(
                      periods.stream()
                          .filter(period -> !period.isOpen())
                          .mapToLong(period -> period.end() - period.start())
                          .sum());
              assertThat(Breakdowns.found(findings))
                  .as("%s", each)
                  .isEqualTo(Breakdowns.expected(each.query.query(), each.events));
            });
  }

  @Test
  void anIncompleteAnswerBoundsTheCohort() {
    cases(2)
        .forEach(
            each -> {
              String lost = each.events.getFirst().site();
              Findings findings =
                  each.run(
                      true,
                      each.seed % 4 == 0 ? Planner.Output.BREAKDOWN : Planner.Output.NONE,
                      Set.of(lost));
              Case reachable =
                  new Case(
                      each.seed,
                      each.query,
                      each.events.stream().filter(placed -> !placed.site().equals(lost)).toList());
              assertThat(findings.stageCounts())
                  .as("%s", each)
                  .isEqualTo(
                      each.query.stages().stream()
                          .map(stage -> (long) reachable.expected(stage.cohort()).size())
                          .toList());
              Set<String> exact = each.expected().keySet();
              assertThat(exact)
                  .as("%s", each)
                  .containsAll(MemoryNetwork.members(findings).keySet());
              assertThat(findings.certain() + findings.undetermined())
                  .as("%s", each)
                  .isGreaterThanOrEqualTo(exact.size());
            });
  }
}
