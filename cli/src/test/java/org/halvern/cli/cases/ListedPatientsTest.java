package org.halvern.cli.cases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.cli.cases.Hospitals.POTASSIUM;
import static org.halvern.cli.cases.Hospitals.retraction;
import static org.halvern.formats.source.KeptRows.ofAll;
import static org.halvern.formats.source.KeptRows.ofPatients;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.halvern.client.HalvernClient.BodyWriter;
import org.halvern.client.SiteSource;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventStream;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.ListedPatient;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadOrder.Kind;
import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site's side of a load from kept rows, with orders that no command would send too. */
final class ListedPatientsTest {
  private static final List<String> TABLES = List.of("measurement");

  private Hospitals sites;
  private SiteSource source;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder, List.of("a"));
    source = new SiteSource(sites.client(), "a", "omop");
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void onlyTheListedPatientsAreReplaced() {
    add(ofAll(0, 1), result("p1", 1), result("p1", 2), result("p2", 3), result("p3", 4));
    Event[] delta = {result("p1", 1), listed("p1"), listed("p3"), listed("p4"), result("p4", 5)};

    LoadReport report = add(ofPatients(1, 2), delta);

    assertThat(List.of(report.events(), report.stored(), report.removed()))
        .containsExactly(2L, 1L, 2L);
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 1.0", "p2 3.0", "p4 5.0");
    assertThat(source.state().change()).isEqualTo(2);
    assertThat(add(ofPatients(1, 2), delta).stored()).isZero();
    assertThatThrownBy(() -> add(ofPatients(1, 3), listed("p2")))
        .hasMessageContaining("another command");
    assertThatThrownBy(() -> add(ofPatients(2, 3), result("p2", 6)))
        .hasMessageContaining("does not list");
    source.unload();
    assertThat(source.state().change()).isZero();
  }

  @Test
  void anUnlistedPatientsCorrectionIsStillKnownLater() {
    add(ofAll(0, 1), result("p1", 1), result("p2", 2));
    sites.write("a", retraction(sites.only("p2", POTASSIUM)));
    add(ofPatients(1, 2), listed("p1"), result("p1", 3));

    assertThatThrownBy(() -> add(ofPatients(2, 3), listed("p2"), result("p2", 4)))
        .hasMessageContaining("may be the same one");
    add(ofPatients(2, 3), listed("p2"), result("p2", 2), result("p2", 4));
    assertThat(sites.with(POTASSIUM)).containsExactly("p1 3.0", "p2 4.0");
  }

  @Test
  void eventsOfRowsThatWereNotKeptAreNeverReplacedByADelta() {
    Event visit = event("visit_occurrence", "p1", 9);
    send(
        order(Kind.TABLES, Mode.REPLACE, List.of("measurement", "visit_occurrence"))
            .with(ofAll(0, 0)),
        result("p1", 1),
        visit);
    assertThatThrownBy(() -> add(ofAll(0, 1), result("p1", 2)))
        .hasMessageContaining("one whole extract");

    LoadOrder confirmed =
        new LoadOrder(
                Kind.TABLES, Mode.REPLACE, "", true, LoadOrder.PatientIds.NETWORK, TABLES, Map.of())
            .with(ofAll(0, 1));
    LoadOrder part = order(Kind.TABLES, Mode.REPLACE, TABLES).with(ofAll(0, 1));
    assertThatThrownBy(() -> send(part, result("p1", 1))).hasMessageContaining("visit_occurrence");
    assertThat(send(confirmed, result("p1", 1)).stops()).hasSize(1);
    assertThat(source.state().unkeptTables()).containsExactly("visit_occurrence");
    assertThatThrownBy(() -> add(ofPatients(1, 2), listed("p1")))
        .hasMessageContaining("one whole extract");
    assertThat(sites.events()).hasSize(2);
  }

  @Test
  void anEarlierReleasesSourceMayHaveBeenDealtUnlessTheLoadRepeatsItsIds() {
    LoadOrder own = order(Kind.TABLES, Mode.REPLACE, TABLES);
    send(own.with(ofAll(0, 0)), result("p1", 1));

    LoadOrder unsaid = own.with(LoadOrder.PatientIds.UNSAID).with(ofAll(0, 1));
    assertThatThrownBy(() -> send(unsaid, result("p1", 1))).hasMessageContaining("may have dealt");
    assertThat(send(own.with(ofAll(0, 1)), result("p1", 1)).stops()).isEmpty();
  }

  @Test
  void aCorrectedDischargeFollowsItsFormerIdAndLeavesItsEncounter() {
    String formerId = RowIds.ofResource("Encounter", "first", 1);
    Event admission = joint("first", 0, Codes.ADMISSION, 1);
    addEncounters(ofAll(0, 1), admission, joint("first", 1, Codes.DISCHARGE, 9));
    sites.write("a", retraction(sites.only("p1", Codes.DISCHARGE)));
    Event moved = joint("second", 0, Codes.DISCHARGE, 9);
    Event[] parted = {
      listed("p1"),
      admission,
      joint("first", 1, Codes.DISCHARGE, 3),
      moved.withId(RowIds.withPrevious(moved.id(), formerId))
    };

    for (int change = 2; change <= 3; change++) {
      addEncounters(ofPatients(change - 1, change), parted);
      assertThat(sites.with(Codes.DISCHARGE)).containsExactly("p1 1970-01-04");
    }
  }

  @Test
  void aFormerIdDoesNotTakeTheCorrectionOfALaterEventInThatPlace() {
    Event moved = joint("second", 0, Codes.DISCHARGE, 9);
    Event later = joint("first", 0, Codes.DISCHARGE, 3);
    Event[] parted = {
      listed("p1"), later, moved.withId(RowIds.withPrevious(moved.id(), later.id()))
    };
    addEncounters(ofPatients(0, 1), parted);
    sites.events().stream()
        .filter(event -> event.time() == later.time())
        .forEach(event -> sites.write("a", retraction(event)));

    addEncounters(ofPatients(1, 2), parted);

    assertThat(sites.with(Codes.DISCHARGE)).containsExactly("p1 1970-01-10");
  }

  @Test
  void aRetractionThatANewNameHasMetFollowsItsResourceToAnotherPatient() {
    Event visit = joint("first", 0, "VISIT", 1);
    addEncounters(ofAll(0, 1), visit);
    sites.write("a", retraction(sites.only("p1", "VISIT")));
    source = new SiteSource(sites.client(), "a", "renamed");
    send(
        new LoadOrder(
                Kind.RESOURCES,
                Mode.UNSAID,
                "omop",
                false,
                LoadOrder.PatientIds.NETWORK,
                List.of("Encounter"),
                Map.of())
            .with(ofAll(0, 1)),
        visit);

    Event refiled = joint("first", 0, "VISIT", 2).withPatient("p2");
    addEncounters(ofPatients(1, 2), listed("p1"), listed("p2"), refiled);

    assertThat(sites.events()).isEmpty();
  }

  @Test
  void soDoesACorrectionOfARecodedResourceWhenItsMergeIsUndone() {
    addEncounters(ofAll(0, 1), Records.onto(joint("first", 0, "VISIT", 1), Records.digest("p2")));
    sites.write("a", retraction(sites.only("p1", "VISIT")));
    source = new SiteSource(sites.client(), "a", "renamed");

    send(
        new LoadOrder(
                Kind.RESOURCES,
                Mode.UNSAID,
                "omop",
                false,
                LoadOrder.PatientIds.NETWORK,
                List.of("Encounter"),
                Map.of())
            .with(ofAll(0, 1)),
        joint("first", 0, "RECODED", 2).withPatient("p2"));

    assertThat(sites.events()).isEmpty();
  }

  /** As after the loss of the kept rows. */
  @Test
  void withNoFormerIdAMovedDischargeStopsTheLoad() {
    addEncounters(
        ofAll(0, 1), joint("first", 0, Codes.DISCHARGE, 9), joint("other", 0, Codes.DISCHARGE, 20));
    sites.events().stream()
        .filter(event -> event.time() == 9 * Times.SECONDS_PER_DAY)
        .forEach(event -> sites.write("a", retraction(event)));
    Event changed = joint("other", 0, Codes.DISCHARGE, 21);

    assertThatThrownBy(
            () -> addEncounters(ofAll(1, 2), joint("second", 0, Codes.DISCHARGE, 9), changed))
        .hasMessageContaining("may be the same one");
    addEncounters(ofAll(1, 2), changed);
    addEncounters(ofAll(2, 3), changed, joint("later", 0, Codes.DISCHARGE, 30));
    assertThat(sites.events()).hasSize(2);
  }

  @Test
  void anOrderOfAnEarlierReleaseIsRefusedByItsVersion() {
    byte[] order = "{\"kind\":\"TABLES\",\"mode\":\"ADD\",\"exportedAt\":0}".getBytes(UTF_8);
    BodyWriter body =
        out ->
            out.write(
                Bytes.concat(
                    Ints.toByteArray(order.length),
                    order,
                    EventStream.encode(List.of(result("p1", 1)))));

    assertThatThrownBy(
            () ->
                sites
                    .client()
                    .uploadToSite(
                        "a", "/v1/sources/omop/loads?generation=0", LoadOrder.MEDIA_TYPE, body))
        .hasMessageContainingAll("version 1", "the command of the site's release");
  }

  /** A release may spell as two codes what the last one stored as one. */
  @Test
  void aRetractionCoversEachPieceOfItsCode() {
    addEncounters(KeptRows.ofAll(0, 1), piece(0, "X:1 2", ""), piece(1, "Y:3", ""));
    Event pair = sites.only("p1", "X:1 2");
    sites.write("a", Hospitals.retraction(pair));

    for (int load = 1; load <= 2; load++) {
      addEncounters(
          KeptRows.ofAll(load, load + 1),
          piece(0, "X:1", "X:1 2"),
          piece(1, "X:2", "X:1 2"),
          piece(2, "Y:3", ""));
      assertThat(sites.events()).map(Event::code).containsExactly("Y:3");
    }
  }

  private static Event piece(int place, String code, String written) {
    Event event = joint("e", place, code, 1);
    var tags = ImmutableSortedMap.of("table", "Encounter", "written_code", written);
    return written.isEmpty() ? event : event.with(Details.NONE.withTags(tags));
  }

  private void addEncounters(KeptRows kept, Event... events) {
    send(order(Kind.RESOURCES, Mode.UNSAID, List.of("Encounter")).with(kept), events);
  }

  private static Event joint(String encounter, int place, String code, int day) {
    Details details = Details.NONE.withTags(ImmutableSortedMap.of("table", "Encounter"));
    String id = RowIds.ofResource("Encounter", encounter, place);
    return EventFields.of(id, 1, "p1", code, day * Times.SECONDS_PER_DAY, Double.NaN, "", details);
  }

  private LoadReport add(KeptRows kept, Event... events) {
    return send(order(Kind.TABLES, Mode.ADD, TABLES).with(kept), events);
  }

  private LoadReport send(LoadOrder order, Event... events) {
    return source.load(order, body -> body.write(EventStream.encode(List.of(events))));
  }

  private static LoadOrder order(Kind kind, Mode mode, List<String> tables) {
    return new LoadOrder(kind, mode, "", false, LoadOrder.PatientIds.NETWORK, tables, Map.of());
  }

  private static Event listed(String patient) {
    return ListedPatient.asEvent(patient);
  }

  private static Event result(String patient, int value) {
    return event("measurement", patient, value);
  }

  private static Event event(String table, String patient, int value) {
    var tags = ImmutableSortedMap.of("table", table);
    Event event =
        EventFields.of("-", 1, patient, POTASSIUM, 0, value, "", Details.NONE.withTags(tags));
    return event.withId(RowIds.ofContent("", event, RowIds.hashOfTags(tags)));
  }
}
