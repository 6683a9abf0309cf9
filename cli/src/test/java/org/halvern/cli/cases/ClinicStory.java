package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.cli.TestCluster;
import org.halvern.model.Event;

/**
 * A clinic whose diagnoses have its own code system, for which it names one vocabulary after
 * another. Its visits are retracted without their reasons, and its diagnoses come back under new
 * ids. Each patient has one resource, so the right events follow from that alone.
 */
final class ClinicStory extends RefreshStory {
  private static final String SYSTEM = "urn:clinic";
  private static final List<String> VOCABULARIES = List.of("", "ICD10CM", "ICD10");
  private static final String VISIT = "ADT:outpatient";
  private static final int CORRECTED = 0;

  private enum Fate {
    PLAIN,
    RETRACTED,
    RECODED
  }

  /** An Encounter with a reason, or a Condition. Of an Encounter, only the visit is retracted. */
  private static final class Chart {
    final String patient;
    final boolean isVisit;
    int id;
    int version = 1;
    int digit = 1;
    Fate fate = Fate.PLAIN;

    Chart(int number) {
      patient = "p" + number;
      isVisit = number % 2 == 0;
    }

    String resource() {
      String code = "{'coding':[{'system':'%s','code':'E11%d'}]}".formatted(SYSTEM, digit);
      String more =
          isVisit
              ? ",'class':{'code':'AMB'},'period':{'start':'2024-03-01'},'reasonCode':[%s]"
              : ",'onsetDateTime':'2024-03-01','code':%s";
      return Fhir.resource(
          isVisit ? "Encounter" : "Condition",
          patient + "-" + id,
          version,
          Fhir.subject(patient) + more.formatted(code));
    }
  }

  private final List<Chart> charts = new ArrayList<>();
  private String vocabulary = "";

  /** Never dealt, since a dealt load stops at any correction. */
  ClinicStory(long seed, Hospitals sites) {
    super(2 * seed, sites);
  }

  void tell() throws IOException {
    while (charts.size() < STEPS) {
      charts.add(new Chart(charts.size()));
    }
    assertThat(send("first", whole())).as(story()).isTrue();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> retractAVisitAndRecodeAReason();
        case 2 -> any(chart -> !chart.isVisit && chart.fate == Fate.PLAIN).ifPresent(this::recode);
        case 3, 4 -> respell();
        case 5 -> loseTheFolder();
        default -> sendARetractedOneAgain();
      }
      assertThat(sites.events().stream().map(event -> event.patient() + " " + event.code()))
          .as(story())
          .containsExactlyInAnyOrderElementsOf(charts.stream().flatMap(this::eventsOf).toList());
    }
  }

  private Stream<String> eventsOf(Chart chart) {
    String code = spelled(chart.fate == Fate.RECODED ? CORRECTED : chart.digit);
    Stream<String> codes = chart.isVisit ? Stream.of(VISIT, "REASON:" + code) : Stream.of(code);
    return codes.skip(chart.fate == Fate.RETRACTED ? 1 : 0).map(it -> chart.patient + " " + it);
  }

  private String spelled(int digit) {
    return (vocabulary.isEmpty() ? SYSTEM + ":E11" : vocabulary + ":E11.") + digit;
  }

  private void retractAVisitAndRecodeAReason() throws IOException {
    any(chart -> chart.isVisit && chart.fate == Fate.PLAIN).ifPresent(this::retract);
    Chart visit = any(chart -> chart.isVisit && chart.fate == Fate.RETRACTED).orElseThrow();
    visit.version++;
    visit.digit = visit.digit % 9 + 1;
    assertThat(send("other reason", List.of(visit.resource()))).as(story()).isTrue();
  }

  private void respell() throws IOException {
    sendRespelled(List.of(charts.getFirst().resource()));
  }

  /** It may stop only at corrected codes, which are then corrected in the new spelling. */
  private void sendRespelled(List<String> delta) throws IOException {
    vocabulary = VOCABULARIES.get((VOCABULARIES.indexOf(vocabulary) + 1 + random.nextInt(2)) % 3);
    if (!send("respelled as " + vocabulary, delta)) {
      charts.stream().filter(chart -> chart.fate == Fate.RECODED).forEach(this::recode);
      assertThat(send("again", delta)).as(story()).isTrue();
    }
  }

  private void sendARetractedOneAgain() throws IOException {
    any(chart -> !chart.isVisit && chart.fate == Fate.PLAIN).ifPresent(this::retract);
    Chart chart = any(it -> !it.isVisit && it.fate == Fate.RETRACTED).orElse(null);
    if (chart == null) {
      return;
    }
    List<String> deletion = List.of(Fhir.deletion("Condition/" + chart.patient + "-" + chart.id++));
    if (random.nextBoolean()) {
      sendRespelled(deletion);
    } else {
      assertThat(send("deletion", deletion)).as(story()).isTrue();
    }
    if (!send("return", List.of(chart.resource()))) {
      assertThat(send("confirmed", List.of(chart.resource()), "--yes")).as(story()).isTrue();
      retract(chart);
    }
  }

  /** The last file that the clinic gave was of another system. */
  private void loseTheFolder() throws IOException {
    TestCluster.delete(sites.clusterFolder().resolve("sources"));
    Path other = sites.file("system,vocabulary", "urn:tests,LOINC");
    if (!load("no folder", export(whole()), "--replace", "--systems", other)) {
      assertThat(send("with all files", whole(), "--replace")).as(story()).isTrue();
    }
  }

  private void retract(Chart chart) {
    chart.fate = Fate.RETRACTED;
    sites.write("a", Hospitals.retraction(correctable(chart)));
    told.add("retract " + chart.patient);
  }

  private void recode(Chart chart) {
    chart.fate = Fate.RECODED;
    sites.write("a", Hospitals.recoded(correctable(chart), spelled(CORRECTED)));
    told.add("recode " + chart.patient);
  }

  private Event correctable(Chart chart) {
    return sites.events().stream()
        .filter(event -> event.patient().equals(chart.patient))
        .filter(event -> !chart.isVisit || event.code().equals(VISIT))
        .findAny()
        .orElseThrow();
  }

  private Optional<Chart> any(Predicate<Chart> wanted) {
    List<Chart> some = charts.stream().filter(wanted).toList();
    return some.isEmpty() ? Optional.empty() : Optional.of(some.get(random.nextInt(some.size())));
  }

  private boolean send(String what, List<String> resources, Object... options) throws IOException {
    Path systems = sites.file("system,vocabulary", "urn:tests,LOINC", SYSTEM + "," + vocabulary);
    Object[] words = Stream.concat(Stream.of("--systems", systems), Stream.of(options)).toArray();
    return load(what, export(resources), words);
  }

  private List<String> whole() {
    return charts.stream().map(Chart::resource).toList();
  }

  private Path export(List<String> resources) throws IOException {
    return sites.folder("all.ndjson", Fhir.lines(resources));
  }
}
