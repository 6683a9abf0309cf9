package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.language.DataChecks;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Member;
import org.halvern.match.plan.Planner;
import org.halvern.model.Event;
import org.halvern.model.query.Census;
import org.halvern.reference.Reference;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;

/** ITS VALUE and CONVERTING where the small timelines of {@link StudyFormsTest} do not reach. */
class ValueChangesTest {
  private static final String RISE =
      "cr AND ITS VALUE >= 0.3 ABOVE cr EVER BEFORE IT AT THE SAME SITE";
  private static final List<String> SIGNS = List.of("<", "<=", "=", ">=", ">");

  private static SiteEvent result(
      String site, String patient, long hour, double value, String unit) {
    return new SiteEvent(site, new Event("", 1, false, patient, "CR", 3600 * hour, value, unit));
  }

  private static void assertIsExact(String text, List<SiteEvent> events, MemoryNetwork network) {
    ParsedQuery query = ParsedQuery.parse(text);
    Findings findings =
        network.run(MemoryNetwork.plan(query, false, Planner.Output.INDEX), Set.of());
    assertThat(Maps.transformValues(MemoryNetwork.members(findings), Member::index))
        .as(text)
        .isEqualTo(new Reference(query.query()).members(SiteEvent.pooled(events)));
  }

  @Test
  void decimalsMeetExactlyAndOnlyWithinASite() {
    var network =
        new MemoryNetwork(
            List.of(
                result("a", "rise", 0, 0.9, ""),
                result("a", "rise", 1, 1.2, ""),
                result("b", "rise", 2, 1, ""),
                result("a", "moved", 0, 0.9, ""),
                result("b", "moved", 1, 2, "")));
    Findings findings = network.run("DEFINE cr = \"CR\"; " + RISE);
    assertThat(MemoryNetwork.members(findings)).containsOnlyKeys("rise");
    assertThat(findings.total(Findings.Round::instants)).isZero();

    var never = ParsedQuery.parse("DEFINE cr = \"CR\"; " + RISE.replace("ITS", "NOT ITS"));
    assertThat(
            network
                .run(MemoryNetwork.plan(never, false, Planner.Output.NONE), Set.of("b"))
                .certain())
        .isEqualTo(2);
  }

  @Test
  void theUnitsOfBothSidesAreJudgedTogetherOnceConverted() {
    var network =
        new MemoryNetwork(
            List.of(result("a", "p", 0, 80, "umol/L"), result("b", "p", 1, 1.2, "mg/dL")));
    Function<String, List<String>> notes =
        cr -> {
          String text = "DEFINE cr = " + cr + "; " + RISE;
          DataChecks checks = ParsedQuery.parse(text).dataChecks();
          Census census = network.run(text).census(checks.probes());
          checks.checkUnits(census, true);
          return checks.notes(census);
        };
    assertThatThrownBy(() -> notes.apply("\"CR\""))
        .hasMessageContainingAll("mg/dL", "umol/L", "CONVERTING");
    assertThat(notes.apply("\"CR\" CONVERTING \"µmol/l\" TO \"mg/dl\" TIMES 0.0113"))
        .singleElement()
        .asString()
        .startsWith("Values at different sites");
  }

  @Test
  void aConversionThatLeavesAllValuesInAnotherUnitIsNoted() {
    var network = new MemoryNetwork(List.of(result("a", "p", 0, 80, "umol/L")));
    Function<String, String> notes =
        text -> {
          DataChecks checks = ParsedQuery.parse(text).dataChecks();
          return checks.notes(network.run(text).census(checks.probes())).toString();
        };
    String define = "DEFINE cr = \"CR\" CONVERTING \"%s\" TO \"%s\" TIMES 2; ";
    for (String cohort : List.of("cr > 1.5", RISE)) {
      assertThat(notes.apply(define.formatted("mmol/L", "mg/dL") + cohort))
          .contains("No value came into \"mg/dL\"", "compared in \"umol/L\"");
      assertThat(notes.apply(define.formatted("µmol/L", "mg/dL") + cohort))
          .doesNotContain("No value came");
      assertThat(notes.apply(define.formatted("mg/dL", "µmol/l") + cohort))
          .doesNotContain("No value came");
    }
  }

  @Test
  void longWindowsAreExact() {
    Random random = new Random(1);
    List<SiteEvent> events = new ArrayList<>();
    for (int row = 0; row < 1200; row++) {
      events.add(
          result(
              "ab".substring(row % 7 / 6, row % 7 / 6 + 1),
              "p" + row % 12,
              random.nextInt(300),
              Math.round(100 + 15 * random.nextGaussian()) / 10.0,
              row % 5 == 0 ? "g" : "mg"));
    }
    var network = new MemoryNetwork(events);
    for (String sign : SIGNS) {
      for (String way :
          List.of(
              "1.8 TIMES", "0.55 TIMES", "5.5 ABOVE", "-5.5 ABOVE", "5.5 BELOW", "-5.5 BELOW")) {
        assertIsExact(
            "DEFINE cr = \"CR\" CONVERTING \"g\" TO \"mg\" TIMES 1.1; LAST (cr AND ITS VALUE %s %s cr WITHIN 150 HOURS BEFORE IT AT THE SAME SITE)"
                .formatted(sign, way),
            events,
            network);
      }
    }
  }

  @Test
  void neighbouringDoublesAndTheEndsOfTheirRangeAreToldApart() {
    List<SiteEvent> events = new ArrayList<>();
    for (double value : new double[] {1 / 3.0, 0.1, 3, 0, 1e300, -1e300, 1e-320}) {
      for (double near : new double[] {Math.nextDown(value), value, Math.nextUp(value)}) {
        events.add(result("a", "p" + near, 0, value, "mg"));
        events.add(result("a", "p" + near, 1, near, "g"));
      }
    }
    var network = new MemoryNetwork(events);
    for (String factor : List.of("1", "3", "0.1", "1e300", "1e-320", "1 PLUS 1e300")) {
      for (String number : List.of("1", "0.3", "0", "3", "-1e308", "1e300")) {
        for (String sign : SIGNS) {
          String define = "DEFINE cr = \"CR\" CONVERTING \"g\" TO \"mg\" TIMES " + factor + "; ";
          assertIsExact(define + "LAST (cr %s %s)".formatted(sign, number), events, network);
          assertIsExact(
              define
                  + "cr AND ITS VALUE %s %s TIMES cr EVER BEFORE IT AT THE SAME SITE"
                      .formatted(sign, number),
              events,
              network);
        }
      }
    }
  }

  /** Trying every pair would take 20 billion comparisons. */
  @Test
  void aChronicPatientsOneRiseIsFound() {
    List<SiteEvent> events = new ArrayList<>();
    for (int hour = 0; hour < 200_000; hour++) {
      events.add(
          result(
              "a",
              "p",
              hour,
              hour == 150_000 ? 0.9 : hour == 190_000 ? 1.2 : 1 + hour % 2 / 10.0,
              ""));
    }
    var query = ParsedQuery.parse("DEFINE cr = \"CR\"; " + RISE);
    Findings findings =
        new MemoryNetwork(events)
            .run(MemoryNetwork.plan(query, false, Planner.Output.INDEX), Set.of());
    assertThat(MemoryNetwork.members(findings).get("p").index()).isEqualTo(3600L * 190_000);
  }

  @Test
  void tooManyBesideOtherGuardsAreRefused() {
    String guards =
        IntStream.range(0, 9)
            .mapToObj(", ITS VALUE > %d TIMES \"CR\" AT THE SAME SITE"::formatted)
            .collect(Collectors.joining());
    assertThatThrownBy(
            () -> new MemoryNetwork(List.of()).run("\"CR\" AND ANY OF (AGE > 1" + guards + ")"))
        .hasMessageContaining("ANY OF or ALL OF of their own");
  }
}
