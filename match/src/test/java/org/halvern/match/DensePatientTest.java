package org.halvern.match;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Refinement;
import org.halvern.match.merge.Verdicts;
import org.halvern.match.time.Scratch;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;

/** The longest queries over one patient with an event a minute, nearly all at one site. */
class DensePatientTest {
  private static final int EVENTS = 20_000;

  /** Room for 40 sets of all the instants, which is fewer than the queries have steps. */
  private static final long BUDGET_BYTES = 40L * EVENTS * 2 * Long.BYTES;

  private static final String STEP = " THEN WITHIN 5 MINUTES \"A\"";
  private static final String NO_SUCH_STEP = " THEN FROM 1 SECOND TO 1 SECOND \"A\"";

  private final Scratch scratch = new Scratch(BUDGET_BYTES);
  private final MemoryNetwork network = new MemoryNetwork(events(), scratch);

  private static List<SiteEvent> events() {
    return IntStream.range(0, EVENTS)
        .mapToObj(i -> event(i == 7 ? "south" : "north", i, "A", 60L * i))
        .toList();
  }

  private static SiteEvent event(String site, int number, String code, long time) {
    return new SiteEvent(site, new Event("e" + number, 1, false, "p", code, time, Double.NaN, ""));
  }

  private static Verdicts run(MemoryNetwork network, String query, Set<String> missing) {
    return network.run(
        MemoryNetwork.plan(ParsedQuery.parse(query), false, false), Refinement.DEFAULT, 1, missing);
  }

  private long count(String query) {
    return run(network, query, Set.of()).memberCount();
  }

  @Test
  void aSitesMemoryDoesNotGrowWithTheSteps() {
    assertThat(count("\"A\"" + STEP.repeat(127))).isOne();
    assertThat(count("\"A\"" + STEP.repeat(126) + NO_SUCH_STEP)).isZero();
    assertThat(count("\"A\"" + (STEP + " AND NOT \"A\" BEFORE IT").repeat(60))).isOne();
  }

  @Test
  void norWithTheGuards() {
    String guards = " AND AT LEAST 2 \"A\" WITHIN 2 MINUTES AFTER IT".repeat(126);
    assertThat(count("\"A\"" + guards + STEP)).isOne();
    assertThat(count("\"A\"" + guards + NO_SUCH_STEP)).isZero();
  }

  /** The last round reveals over 10,000 instants of A, and leaves others outside the focus. */
  @Test
  void withASiteMissingTheLastRoundIsStillTheLast() {
    List<SiteEvent> events = new ArrayList<>(events());
    events.add(event("north", EVENTS, "X", 60L * EVENTS * 3 / 4));
    String query = "\"A\"" + " AND NOT \"X\" EVER BEFORE IT".repeat(100);
    Verdicts verdicts = run(new MemoryNetwork(events), query, Set.of("south"));
    assertThat(verdicts.undeterminedCount()).isOne();
  }

  @Test
  void selectorsThatDoNotFitAreRefusedAndTheirMemoryComesBack() {
    String steps =
        IntStream.range(0, 100)
            .mapToObj(step -> " THEN (\"A\" OR \"Z" + step + "\")")
            .collect(joining());
    assertThatThrownBy(() -> count("\"A\"" + steps))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.kind()).isEqualTo(Refusal.Kind.TOO_LARGE));
    assertThat(count("\"A\"" + STEP)).isOne();
  }

  @Test
  void aSliceThatWouldFitAloneIsToldToTryAgain() {
    scratch.run(
        () -> {
          assertThat(Scratch.grow(new byte[0], (int) BUDGET_BYTES - EVENTS)).isNotEmpty();
          assertThatThrownBy(() -> count("\"A\"" + STEP))
              .isInstanceOfSatisfying(
                  Refusal.class,
                  refusal -> assertThat(refusal.kind()).isEqualTo(Refusal.Kind.UNAVAILABLE));
        });
    assertThat(count("\"A\"" + STEP)).isOne();
  }
}
