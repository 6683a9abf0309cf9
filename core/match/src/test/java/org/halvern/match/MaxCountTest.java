package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.MaxCount;
import org.halvern.match.merge.SiteTotals;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.query.CodeCounts;
import org.halvern.model.query.Selector;
import org.halvern.reference.Reference;
import org.halvern.testkit.QueryGenerator;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.StudyGenerator;
import org.halvern.testkit.TimelineGenerator;
import org.halvern.testkit.TinyDomain;
import org.junit.jupiter.api.Test;

/** Random sites are missing, and published their totals before or after some random writes. */
class MaxCountTest {
  private static final int SEEDS = Integer.getInteger("seeds", 1000);
  private static final List<String> SITES = List.of("a", "b", "c");

  @Test
  void itHoldsForSequencesAndGuards() {
    checkAll(
        seed ->
            check(
                seed,
                TinyDomain.parse(new QueryGenerator(seed).next()),
                new TimelineGenerator(seed).patients(24, SITES)));
  }

  @Test
  void itHoldsForStudies() {
    checkStudies(StudyGenerator::query);
  }

  @Test
  void itHoldsForSitesValuesAndTime() {
    checkStudies(generator -> generator.queryOfAllKinds(SITES));
  }

  private static void checkStudies(Function<StudyGenerator, String> text) {
    checkAll(
        seed -> {
          StudyGenerator generator = new StudyGenerator(seed, 1);
          try {
            ParsedQuery query =
                ParsedQuery.parse(text.apply(generator))
                    .onSnapshot(Snapshot.CURRENT_RULES, Optional.of(generator.today()))
                    .expand(TinyDomain.VOCABULARY);
            return check(seed, query, generator.patients(24, SITES));
          } catch (Refusal refusal) {
            assertThat(refusal).hasMessageContaining("steps and guards");
            return false;
          }
        });
  }

  private static void checkAll(IntPredicate check) {
    assertThat(IntStream.range(0, SEEDS).parallel().filter(check).count())
        .as("cases in which it says more than the undetermined")
        .isGreaterThan(SEEDS / 10);
  }

  private static boolean check(int seed, ParsedQuery query, List<SiteEvent> all) {
    Random random = new Random(new SplittableRandom(~seed).nextLong());
    Set<String> missing =
        Set.copyOf(List.of(SITES.get(random.nextInt(3)), SITES.get(random.nextInt(3))));
    // The missing sites know many patients and hold little that matters, or no bound could be
    // tight.
    List<SiteEvent> events = new ArrayList<>();
    int keptOneIn = 1 << random.nextInt(7);
    for (SiteEvent placed : all) {
      boolean kept = !missing.contains(placed.site()) || random.nextInt(keptOneIn) == 0;
      Event event = placed.event();
      events.add(
          kept
              ? placed
              : new SiteEvent(
                  placed.site(),
                  new Event(
                      event.id(),
                      1,
                      false,
                      event.patient(),
                      "OTHER",
                      event.time(),
                      Double.NaN,
                      "")));
    }
    boolean attrition = seed % 3 == 0;
    Planner.Output output = seed % 4 == 0 ? Planner.Output.INDEX : Planner.Output.NONE;
    PreparedPlan plan = MemoryNetwork.plan(query, attrition, output);
    Findings findings = new MemoryNetwork(events).run(plan, missing);
    List<ToLongFunction<List<Selector>>> sites =
        missing.stream().sorted().map(site -> holdersByTotals(events, site, random)).toList();

    long most =
        new MaxCount(
                plan.plan,
                findings,
                selectors -> sites.stream().mapToLong(site -> site.applyAsLong(selectors)).sum())
            .value();

    long loosest = findings.certain() + findings.undetermined();
    assertThat(most)
        .as("seed %d: %s without %s", seed, query.text(), missing)
        .isBetween(
            (long) new Reference(query.query()).members(SiteEvent.pooled(events)).size(), loosest);
    return most < loosest;
  }

  /** By totals that lack some of the site's events, and some of its codes. */
  private static ToLongFunction<List<Selector>> holdersByTotals(
      List<SiteEvent> events, String site, Random random) {
    List<Event> now =
        events.stream().filter(placed -> placed.site().equals(site)).map(SiteEvent::event).toList();
    List<Event> then = new ArrayList<>(now);
    boolean changes = random.nextBoolean();
    then.removeIf(event -> changes && !event.code().equals("OTHER") && random.nextInt(3) == 0);
    int changed = now.size() - then.size();
    int waiting = random.nextInt(changed + 1);
    Map<String, Set<String>> holders =
        then.stream()
            .collect(
                Collectors.groupingBy(
                    Event::code,
                    HashMap::new,
                    Collectors.mapping(Event::patient, Collectors.toSet())));
    Set<String> unlisted = random.nextInt(4) == 0 ? holders.remove("A") : null;
    int patients = (int) now.stream().map(Event::patient).distinct().count();
    LongFunction<SiteVersion> version =
        rows -> new SiteVersion(rows, rows, 0, List.of(), List.of(), patients, rows, 0, false);
    SiteTotals totals =
        new SiteTotals(
            version.apply(1000),
            CodeCounts.of(
                holders.entrySet().iterator(), Map.Entry::getKey, code -> code.getValue().size()),
            unlisted == null ? 0 : unlisted.size(),
            waiting);
    SiteVersion wanted =
        version.apply(1000 + (random.nextBoolean() ? 1L : -1L) * (changed - waiting));
    return selectors -> totals.mostHolders(selectors, wanted);
  }
}
