package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.halvern.client.Answer;
import org.halvern.client.QueryRequest;
import org.halvern.formats.EventStreamWriter;
import org.halvern.language.ParsedQuery;
import org.halvern.language.Stage;
import org.halvern.model.AsWritten;
import org.halvern.model.Event;
import org.halvern.model.Period;
import org.halvern.model.Refusal;
import org.halvern.model.query.Cohort;
import org.halvern.reference.Reference;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.StudyGenerator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random studies of untidy rows on real stores, whose fast paths the matcher's own tests lack. Some
 * patients lie in segments, some in the tail, and some in both. {@code -Dseeds=5000} runs longer.
 */
class StoredStudiesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 150);
  private static final int PATIENTS = 45;
  private static final List<String> SITES = List.of("a", "b");
  private static final List<Function<StudyGenerator, String>> FORMS =
      List.of(
          StudyGenerator::query,
          StudyGenerator::queryOnADay,
          StudyGenerator::queryOfCensoredRows,
          StudyGenerator::queryOfZonedPeriods,
          generator -> generator.equalQueries().getLast(),
          generator -> generator.askingAbout(SITES).queryOfSites(),
          generator -> generator.queryOfAllKinds(SITES));

  private static final List<SiteEvent> EVENTS = events();

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static List<SiteEvent> events() {
    var generator = new StudyGenerator(1, 1);
    generator.comparingValues();
    return generator.patients(PATIENTS, SITES);
  }

  @BeforeAll
  static void store() {
    for (String site : SITES) {
      List<Event> loaded = new ArrayList<>();
      List<Event> written = new ArrayList<>();
      for (int at = 0; at < EVENTS.size(); at++) {
        Event event = EVENTS.get(at).event();
        int home = Math.floorMod(event.patient().hashCode(), 3);
        if (EVENTS.get(at).site().equals(site)) {
          (home == 0 || (home == 1 && at % 2 == 0) ? loaded : written)
              .add(
                  new Event(
                      "e" + at,
                      1,
                      false,
                      event.patient(),
                      event.code(),
                      event.time(),
                      event.value(),
                      event.unit(),
                      event.details()));
        }
      }
      CLUSTER
          .client()
          .load(
              site,
              body -> {
                var stream = new EventStreamWriter(body);
                for (Event event : loaded) {
                  stream.write(event);
                }
                stream.finish();
              });
      CLUSTER.client().write(site, written);
    }
  }

  @Test
  void countMembersAttritionAndExportAreThoseOfBruteForce(@TempDir Path folder) throws IOException {
    int mixed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      String text =
          FORMS
              .get(seed % FORMS.size())
              .apply(new StudyGenerator(seed, 1))
              .replace("UNDER \"GROUP\"", "(\"A\" OR \"D1\")");
      try {
        long count = checkedCount(text, folder.resolve(seed + ".zip"));
        mixed += count > 0 && count < PATIENTS ? 1 : 0;
      } catch (Refusal refusal) {
        assertThat(refusal.getMessage()).as(text).containsAnyOf("unit", "steps and guards");
      }
    }
    assertThat(mixed).isGreaterThan(SEEDS / 3);
  }

  private static long checkedCount(String text, Path zip) throws IOException {
    QueryRequest request = QueryRequest.of(text);
    Answer.Complete count = ask(request);
    ParsedQuery query =
        ParsedQuery.parse(text)
            .onSnapshot(count.body().requiredAt("/snapshot/rules").asInt(), count.snapshotDate());
    Set<String> expected = members(query, query.query().cohort());
    assertThat(count.count()).as(text).isEqualTo(expected.size());
    assertThat(ask(request.withMembers()).members())
        .as(text)
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(
            ask(request.with("attrition", true)).body().get("attrition").findValuesAsText("count"))
        .as(text)
        .isEqualTo(attrition(query));
    assertThat(CLUSTER.client().exportCohort(request, zip)).isEmpty();
    try (FileSystem files = FileSystems.newFileSystem(zip)) {
      assertThat(Files.readAllLines(files.getPath("cohort.csv")).stream().skip(1))
          .as(text)
          .containsExactlyInAnyOrderElementsOf(
              expected.stream().flatMap(patient -> exported(query, patient).stream()).toList());
    }
    return count.count();
  }

  private static Answer.Complete ask(QueryRequest request) {
    return CLUSTER.client().query(request).requireComplete();
  }

  private static Set<String> members(ParsedQuery query, Cohort cohort) {
    return new Reference(query.query().with(cohort)).members(SiteEvent.pooled(EVENTS)).keySet();
  }

  private static List<String> attrition(ParsedQuery query) {
    List<String> counts = new ArrayList<>();
    for (Stage stage : query.stages()) {
      String count = String.valueOf(members(query, stage.cohort()).size());
      // That row is shown only if it lowers the count.
      if (!(stage.label().equals(AsWritten.HAS_EXIT) && counts.contains(count))) {
        counts.add(count);
      }
    }
    return counts;
  }

  private static List<String> exported(ParsedQuery query, String patient) {
    var reference = new Reference(query.query());
    List<Event> own =
        SiteEvent.pooled(EVENTS).stream().filter(event -> event.patient().equals(patient)).toList();
    return query.query().cohort().periods().isPresent()
        ? reference.periods(own).stream().map(period -> row(patient, period)).toList()
        : List.of(
            String.join(
                ",",
                patient,
                date(reference.indexDate(own).orElseThrow()),
                time(reference.indexInstant(own).orElseThrow())));
  }

  private static String row(String patient, Period period) {
    return String.join(
        ",",
        patient,
        date(period.startDate()),
        period.isOpen() ? "" : date(period.endDate()),
        time(period.start()),
        period.isOpen() ? "" : time(period.end()));
  }

  private static String time(long seconds) {
    return Instant.ofEpochSecond(seconds).toString();
  }

  private static String date(long seconds) {
    return time(seconds).substring(0, "yyyy-mm-dd".length());
  }
}
