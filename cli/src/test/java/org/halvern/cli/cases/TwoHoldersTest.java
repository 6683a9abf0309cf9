package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.client.Correction;
import org.halvern.client.SiteSource;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventStream;
import org.halvern.formats.EventStreamWriter;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An event that was acknowledged twice stays until each holder has taken it back. */
final class TwoHoldersTest {
  private Hospitals sites;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itOutlivesItsFirstSource(boolean isUnloaded) throws IOException {
    sites.load(file(1, 2, 3, 4, 5), "--source", "monthly").succeeded();
    sites.write("a", event(1));
    sites.load(file(2, 3), "--source", "registry").succeeded();
    sites.load(file(3, 4), "--source", "third").succeeded();
    sites.write("a", Event.retraction("e4", 2));

    Run change =
        isUnloaded
            ? unload("monthly")
            : sites.load(file(), "--source", "monthly", "--replace", "--yes");
    assertThat(change.succeeded().out())
        .contains("1 event ", "over HTTP: 1", "the source registry: 2");
    assertThat(ids()).containsExactly("e1", "e2", "e3");
    unload("registry");
    assertThat(ids()).containsExactly("e1", "e3");
    unload("third");
    assertThat(ids()).containsExactly("e1");
  }

  @Test
  void aHolderMayTakeItBackFirst() throws IOException {
    sites.load(file(1, 2, 3), "--source", "monthly").succeeded();
    sites.load(file(1, 2), "--source", "registry", "--replace").succeeded();
    assertThat(sites.load(file(2), "--source", "registry", "--replace").succeeded().out())
        .contains("0 new events", "0 events removed");
    String name =
        sites.load(file(3, 4)).succeeded().out().replaceAll("(?s).*--source (\\S+).*", "$1");
    unload("monthly");
    assertThat(ids()).containsExactly("e2", "e3", "e4");
    unload(name);
    assertThat(ids()).containsExactly("e2");
  }

  @Test
  void aRepeatWhileTheReplaceRunsIsKept() throws IOException {
    sites.load(file(1), "--source", "monthly").succeeded();
    var order =
        new LoadOrder(
            LoadOrder.Kind.EVENTS,
            LoadOrder.Mode.REPLACE,
            "",
            true,
            LoadOrder.PatientIds.UNSAID,
            List.of(),
            Map.of());
    // The check runs once the site has compared the load with its events.
    new SiteSource(sites.client(), "a", "monthly")
        .load(
            order, body -> new EventStreamWriter(body).finish(), () -> sites.write("a", event(1)));
    assertThat(ids()).containsExactly("e1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itStaysAsTheFirstSourcesExtractChangedIt(int revision) throws IOException {
    sites.load(file(1), "--source", "monthly", "--replace").succeeded();
    sites.write("a", event(1));
    Path changed =
        sites.file("id,revision,patient,code,time", "e1," + revision + ",p1,Y,2024-01-01");
    sites.load(changed, "--source", "monthly", "--replace").succeeded();
    unload("monthly");
    assertThat(sites.with("Y")).containsExactly("p1 2024-01-01");
  }

  @Test
  void aWriteBelowAnExtractsRevisionHoldsItToo() throws IOException {
    Path later = sites.file("id,revision,patient,code,time", "e1,3,p1,Y,2024-01-01");
    sites.load(later, "--source", "monthly", "--replace").succeeded();
    sites.write("a", event(1));
    unload("monthly");
    assertThat(ids()).containsExactly("e1");
  }

  @Test
  void andWhicheverHoldersExtractRevisesIt() throws IOException {
    sites.write("a", event(1));
    sites.load(file(2), "--source", "lab", "--replace").succeeded();
    Path revised =
        sites.file(
            "id,revision,patient,code,time",
            "e1,2,p1,Y,2024-01-01",
            "e2,2,p2,Y,2024-01-01",
            "e3,2,p3,Y,2024-01-01",
            "e4,2,p4,Y,2024-01-01");
    sites.load(revised, "--source", "monthly", "--replace").succeeded();
    sites.load(file(2, 3), "--source", "lab", "--replace").succeeded();
    unload("monthly");
    assertThat(ids()).containsExactly("e1", "e2", "e3");
    unload("lab");
    assertThat(ids()).containsExactly("e1");
  }

  @Test
  void alsoIfItIsWrittenWhileThatExtractLoads() throws IOException {
    var order =
        new LoadOrder(
            LoadOrder.Kind.EVENTS,
            LoadOrder.Mode.REPLACE,
            "",
            false,
            LoadOrder.PatientIds.UNSAID,
            List.of(),
            Map.of());
    List<Event> extract =
        IntStream.of(1, 2)
            .mapToObj(n -> EventFields.of("e" + n, 2, "p" + n, "Y", 60, Double.NaN, ""))
            .toList();
    new SiteSource(sites.client(), "a", "monthly")
        .load(
            order,
            body -> body.write(EventStream.encode(extract)),
            () -> sites.write("a", event(1)));
    unload("monthly");
    assertThat(ids()).containsExactly("e1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderExtractHoldsWhatAnotherSourceHasRevised(boolean isRenamed) throws IOException {
    Path revised = sites.file("id,revision,patient,code,time", "e1,2,p1,Y,2024-01-01");
    sites.load(revised, "--source", "ehr", "--replace").succeeded();
    sites.load(revised, "--source", "lab", "--replace").succeeded();
    (isRenamed
            ? sites.load(file(1), "--source", "next", "--replace", "--instead-of", "ehr")
            : sites.load(file(1), "--source", "ehr", "--replace"))
        .succeeded();
    unload("lab");
    assertThat(ids()).containsExactly("e1");
    unload(isRenamed ? "next" : "ehr");
    assertThat(ids()).isEmpty();
  }

  @Test
  void anExtractIsNoSecondHolderOfWhatItDrops() throws IOException {
    String header = "id,revision,deleted,patient,code,time";
    for (int revision : new int[] {3, 2, 1}) {
      Path extract = sites.file(header, "e1," + revision + ",,p1,X,2024-01-01");
      assertThat(sites.load(extract, "--source", "lab", "--replace").succeeded().out())
          .doesNotContain("that stay");
      assertThat(sites.only("p1", "X").revision()).isEqualTo(revision);
    }

    Path first = sites.file(header, "e2,1,,p2,X,2024-01-01");
    Path withRetraction = sites.file(header, "e2,1,,p2,X,2024-01-01", "e2,2,true,,,");
    for (Path extract : List.of(first, withRetraction, withRetraction, first)) {
      sites.load(extract, "--source", "ward", "--replace", "--yes").succeeded();
      assertThat(ids().contains("e2")).isEqualTo(extract.equals(first));
    }
  }

  @Test
  void aWriteThatWasRetractedHoldsNoLaterExtractsEvent() throws IOException {
    sites.load(file(1), "--source", "ehr", "--replace").succeeded();
    sites.write("a", event(1));
    sites.write("a", Event.retraction("e1", 2));
    Path revised = sites.file("id,revision,patient,code,time", "e1,3,p1,Y,2024-01-01");
    sites.load(revised, "--source", "ehr", "--replace").succeeded();
    unload("ehr");
    assertThat(ids()).isEmpty();
  }

  @Test
  void aPartOfACorrectionHoldsItToo() throws IOException {
    sites.load(file(1), "--source", "monthly").succeeded();
    var correction = new Correction("c-1", Hospitals.SITES);
    sites.client().writePart("b", List.of(Event.retraction("x", 2)), correction);
    sites.client().writePart("a", List.of(event(1)), correction);
    unload("monthly");
    assertThat(ids()).containsExactly("e1");
  }

  @Test
  void aDataSetHoldsWhatItsExportBroughtFirst() throws IOException {
    Path extract = sites.omop("1,p1,7.1");
    sites.load(extract).succeeded();
    Path export = sites.file(sites.run("export", "--site", "a").out());
    unload("omop");
    sites.load(export, "--source", "stopgap").succeeded();
    sites.load(extract).succeeded();
    unload("stopgap");
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 7.1");
  }

  @Test
  void soDoesOneThatTheSiteNeverHad() throws IOException {
    Path extract = sites.omop("1,p1,7.1");
    Files.writeString(extract.resolve("death.csv"), "person_id,death_date\np1,2024-02-01\n");
    sites.run("load", "--site", "b", extract).succeeded();
    sites
        .load(sites.file(sites.run("export", "--site", "b").out()), "--source", "copy")
        .succeeded();
    sites.load(extract).succeeded();
    unload("copy");
    assertThat(sites.events("a")).containsExactlyInAnyOrderElementsOf(sites.events("b"));
  }

  @Test
  void aLoadHoldsWhatAnotherBroughtWhileItRan() throws IOException {
    Path other = file(1, 2);
    new SiteSource(sites.client(), "a", "registry")
        .load(
            LoadOrder.PLAIN,
            body -> body.write(EventStream.encode(List.of(event(2), event(3)))),
            () -> sites.load(other, "--source", "monthly").succeeded());
    unload("monthly");
    assertThat(ids()).containsExactly("e2", "e3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartThatWaitsKeepsItsEventFromGoing(boolean comesFirst) throws IOException {
    var correction = new Correction("c-1", Hospitals.SITES);
    if (comesFirst) {
      sites.client().writePart("a", List.of(event(1)), correction);
    }
    sites.load(file(1, 2), "--source", "monthly", "--replace").succeeded();
    sites.client().writePart("a", List.of(event(1)), correction);
    assertThat(sites.load(file(2), "--source", "monthly", "--replace").expect(2).err())
        .contains("waits");
    sites.run("unload", "--site", "a", "--source", "monthly").expect(2);

    sites.client().writePart("b", List.of(Event.retraction("x", 2)), correction);
    sites.client().writePart("a", List.of(event(1)), correction);
    unload("monthly");
    assertThat(ids()).containsExactly("e1");
  }

  @Test
  void aDataSetsEventGainsNoHolder() throws IOException {
    sites.load(sites.omop("1,p1,7.1")).succeeded();
    sites.write("a", sites.only("p1", POTASSIUM));
    sites
        .load(sites.file(sites.run("export", "--site", "a").out()), "--source", "copy")
        .succeeded();
    unload("omop");
    assertThat(ids()).isEmpty();
  }

  private Run unload(String source) {
    return sites.run("unload", "--site", "a", "--source", source).succeeded();
  }

  private List<String> ids() {
    return sites.events().stream().map(Event::id).sorted().toList();
  }

  private static Event event(int number) {
    return EventFields.of("e" + number, 1, "p" + number, "X", 60, Double.NaN, "");
  }

  private Path file(int... numbers) throws IOException {
    return sites.file(
        Stream.concat(
                Stream.of("id,patient,code,time"),
                IntStream.of(numbers).mapToObj(n -> "e" + n + ",p" + n + ",X,1970-01-01T00:01:00Z"))
            .toArray(String[]::new));
  }
}
