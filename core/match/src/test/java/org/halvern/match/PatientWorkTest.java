package org.halvern.match;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.Duration;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.plan.PatientWork;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.model.Event;
import org.halvern.model.query.Probes;
import org.halvern.testkit.CpuTime;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A blurred query's pause follows this estimate, so no form of query may do far more work. */
class PatientWorkTest {
  /** As the gateway's {@code DisclosureTest} checks. */
  private static final int DEVIATION_OF_THE_PAUSE_PER_WORK = 5;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1000 | RARE AND ANY OF (%s) | AT LEAST 17 ("LAB" LASTING UNTIL %d SECONDS AFTER IT) ENDING WITHIN 1 DAY AFTER IT
          200 | RARE THEN ("LAB" AND ANY OF (%s)) | AT LEAST 1700 "LAB" WITHIN 7%d DAYS AFTER IT ELSEWHERE
          200 | RARE THEN ("LAB" AND ANY OF (%s)) | AT LEAST 900 CODES OF "LAB" WITHIN 7%d DAYS AFTER IT ENDING WITHIN 800 DAYS AFTER IT
          """)
  void theWorkOnAnOrdinaryPatientTakesLessThanItsPauseHides(int guards, String form, String guard) {
    String text = form.formatted(listOf(guards, guard, ", "));
    Plan passing = plan(text.replace("RARE", "(\"RARE\" SINCE \"1970-01-01\")"));
    Plan failing = plan(text.replace("RARE", "(\"RARE\" SINCE \"1971-01-01\")"));

    assertThat(work(passing).minus(work(failing)))
        .isLessThan(PatientWork.of(passing).multipliedBy(DEVIATION_OF_THE_PAUSE_PER_WORK));
  }

  @Test
  void guardsThatManyStepsShareCountForEach() {
    String guards = listOf(20, "AT LEAST 9 \"LAB\" WITHIN %d DAYS AFTER IT ELSEWHERE", ", ");
    String step = "(\"A%d\" AND ANY OF (" + guards + "))";

    assertThat(PatientWork.of(plan(listOf(20, step, " THEN "))))
        .isGreaterThan(PatientWork.of(plan(step.formatted(1))).multipliedBy(10));
  }

  private static String listOf(int size, String form, String separator) {
    return IntStream.rangeClosed(1, size).mapToObj(form::formatted).collect(joining(separator));
  }

  private static Plan plan(String text) {
    return MemoryNetwork.plan(ParsedQuery.parse(text), false, Planner.Output.NONE).plan;
  }

  private static Duration work(Plan plan) {
    PreparedPlan blurred = PreparedPlan.of(plan.forBlurring(Probes.NONE));
    var network =
        new MemoryNetwork(IntStream.range(0, 1000).mapToObj(PatientWorkTest::eventOn).toList());
    return CpuTime.onceWarm(() -> network.run(blurred, Set.of()));
  }

  private static SiteEvent eventOn(int day) {
    String code = day == 0 ? "RARE" : "LAB";
    return new SiteEvent(
        "site" + day % 3, new Event("e" + day, 1, false, "p", code, day * SECONDS_PER_DAY, 1, ""));
  }
}
