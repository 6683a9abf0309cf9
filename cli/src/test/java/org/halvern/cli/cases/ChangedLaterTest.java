package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A FHIR delta changes what a stored resource was dated by. It gives what a first load does. In a
 * resource, {@code #} stands for a number: each test has a source of its own, and where it deals,
 * so many copies of its patient that some of them lie at both sites.
 */
final class ChangedLaterTest {
  private static final String PATIENT = "p#";
  private static final String BORN = Fhir.patient(PATIENT, 1, "");
  private static final String UNBORN = Fhir.resource("Patient", PATIENT, 2, ",'gender':'female'");
  private static final String IN_V = ",'encounter':{'reference':'Encounter/v#'}";

  private static Hospitals sites;
  private static int source;
  private String where = "--site=a";
  private int day;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
  }

  @AfterAll
  static void stop() {
    sites.close();
  }

  @BeforeEach
  void nameTheSource() {
    source++;
  }

  @ParameterizedTest
  @ValueSource(strings = {"--site=a", "--deal"})
  void aNewBirthLeavesOutAnEventOfOverAYearBefore(String option) throws IOException {
    where = option;
    String early = result("r#", 1, "1940-01-01", "");
    load(early).succeeded();
    load(BORN).succeeded();
    assertIsFirstLoadOf(BORN, early);
  }

  @ParameterizedTest
  @CsvSource({"--site=a,onset", "--deal,onset", "--site=a,abatement", "--deal,abatement"})
  void anAgeFollowsABirthThatMovesOrGoes(String option, String edge) throws IOException {
    where = option;
    String age =
        ",'%sAge':{'value':40,'code':'a','system':'http://unitsofmeasure.org'}".formatted(edge);
    String aged = condition(edge.equals("onset") ? age : ",'onsetDateTime':'1980-01-01'" + age);
    String dated = result("r#", 1, "2024-01-01", "");
    load(BORN, aged, dated).succeeded();
    String moved = Fhir.patient(PATIENT, 2, "").replace("1950", "1951");
    for (String change : List.of(moved, UNBORN.replace("'2'", "'3'"))) {
      load(change).succeeded();
      assertIsFirstLoadOf(change, aged, dated);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--site=a", "--deal"})
  void aSexGoesToTheFirstEventOnceTheBirthIsDropped(String option) throws IOException {
    where = option;
    String first = result("r#", 1, "2024-01-02T06:00:00+09:00", "");
    load(BORN, first).succeeded();
    load(UNBORN).succeeded();
    assertIsFirstLoadOf(UNBORN, first);

    String later = result("s#", 1, "2024-03-01", "");
    String again = UNBORN.replace("'2'", "'4'");
    load(Fhir.patient(PATIENT, 3, "")).succeeded();
    load(again, later).succeeded();
    assertIsFirstLoadOf(again, first, later);
  }

  @Test
  void orGoesIfThereIsNone() throws IOException {
    load(BORN).succeeded();
    load(UNBORN).succeeded();
    assertThat(events("p")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"--site=a,2024-01", "--deal,2024-01", "--site=a,2024"})
  void aVisitThatMovesIntoAMonthOrYearDatesThatRow(String option, String partial)
      throws IOException {
    where = option;
    String vague = condition(IN_V + ",'onsetDateTime':'%s'".formatted(partial));
    load(Fhir.stay("v#", 1, PATIENT, "2023-12-20", "2024-01-09"), vague).succeeded();
    load(Fhir.stay("v#", 2, PATIENT, "2023-12-21", "2024-01-10")).succeeded();
    String moved = Fhir.stay("v#", 3, PATIENT, "2024-01-05", "2024-01-10");
    load(moved).succeeded();
    assertIsFirstLoadOf(moved, vague);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--site=a", "--deal"})
  void aVisitMovesOnceTheRowThatDatedItGoes(String option) throws IOException {
    where = option;
    String visit =
        Fhir.resource("Encounter", "v#", 1, Fhir.subject(PATIENT) + ",'class':{'code':'AMB'}");
    String last = result("t#", 1, "2024-01-05", IN_V);
    load(visit, result("r#", 1, "2024-01-02", IN_V), result("s#", 1, "2024-01-02", IN_V), last)
        .succeeded();
    load(Fhir.deletion("Observation/s#")).succeeded();
    String gone = Fhir.deletion("Observation/r#");
    load(gone).succeeded();
    assertIsFirstLoadOf(visit, last);
  }

  @Test
  void aRetractedTransferStillStandsForTheOtherRowsOfItsTime() throws IOException {
    String unit = Fhir.resource("Location", "icu", 1, ",'type':[{'coding':[{'code':'ICU'}]}]");
    UnaryOperator<String> inUnit =
        visit ->
            visit
                .replace("IMP", "AMB")
                .replace(
                    "'period'",
                    "'location':[{'location':{'reference':'Location/icu'},%s}],'period'"
                        .formatted(visit.replaceAll(".*('period':\\{.*?}).*", "$1")));
    String whole = inUnit.apply(Fhir.stay("v#", 1, PATIENT, "2024-01-02", "2024-01-09"));
    String bed = inUnit.apply(Fhir.stay("w#", 1, PATIENT, "2024-01-03", "2024-01-05"));
    load(unit, whole).succeeded();
    sites.write("a", Hospitals.retraction(sites.only(numbered(PATIENT, 0), "ADT:icu_transfer")));

    load(bed).succeeded();
    load(unit, whole.replace("'1'", "'2'")).succeeded();
    assertThat(events("p")).noneMatch(event -> event.contains("ADT:icu_transfer"));
    String gone = Fhir.deletion("Encounter/v#");
    load(gone).succeeded();
    assertIsFirstLoadOf(unit, bed);
  }

  /** The emergency visit has a type, or else a transfer, and then turns into a stay. */
  @ParameterizedTest
  @CsvSource({
    "ADT:emergency,ADT:admission ADT:stay LOINC:3-3",
    "LOINC:3-3,ADT:admission ADT:stay",
    "ADT:icu_transfer,ADT:admission ADT:stay"
  })
  void aRetractionTakesNoLaterAdmissionWithIt(String code, String left) throws IOException {
    String unit = Fhir.resource("Location", "icu", 1, ",'type':[{'coding':[{'code':'ICU'}]}]");
    boolean isTransfer = code.equals("ADT:icu_transfer");
    String visit =
        Fhir.subject(PATIENT)
            + ",'status':'in-progress','period':{'start':'2024-03-01T10:00:00Z'}"
            + (isTransfer
                ? ""
                : ",'type':[{'coding':[{'system':'http://loinc.org','code':'3-3'}]}]");
    String ward = isTransfer ? ",'location':[{'location':{'reference':'Location/icu'}}]" : "";
    load(unit, Fhir.resource("Encounter", "v#", 1, visit + ward + ",'class':{'code':'EMER'}"))
        .succeeded();
    sites.write("a", Hospitals.retraction(sites.only(numbered(PATIENT, 0), code)));
    load(Fhir.resource("Encounter", "v#", 2, visit + ",'class':{'code':'IMP'}")).succeeded();

    assertThat(sites.events())
        .filteredOn(event -> event.patient().equals(numbered(PATIENT, 0)))
        .extracting(Event::code)
        .containsExactlyInAnyOrder(left.split(" ", -1));
  }

  @Test
  void aRetractedDischargeStaysOutWhenItsStayIsParted() throws IOException {
    String second = Fhir.stay("w#", 1, PATIENT, "2024-03-08", "2024-03-12");
    load(Fhir.stay("v#", 1, PATIENT, "2024-03-06", "2024-03-09"), second).succeeded();
    sites.write("a", Hospitals.retraction(sites.only(numbered(PATIENT, 0), "ADT:discharge")));
    load(Fhir.stay("v#", 2, PATIENT, "2024-03-06", "2024-03-10"), second).succeeded();

    String parted = Fhir.stay("v#", 3, PATIENT, "2024-03-06", "2024-03-07");
    for (int times = 0; times < 2; times++) {
      load(parted).succeeded();
      assertThat(datesOf("ADT:admission")).containsExactly("2024-03-06", "2024-03-08");
      assertThat(datesOf("ADT:discharge")).containsExactly("2024-03-07");
    }
  }

  @Test
  void andWhenItIsJoinedToAnEarlierOne() throws IOException {
    String second = Fhir.stay("w#", 1, PATIENT, "2024-03-08", "2024-03-12");
    load(second).succeeded();
    sites.write("a", Hospitals.retraction(sites.only(numbered(PATIENT, 0), "ADT:discharge")));
    load(second, Fhir.stay("x#", 1, PATIENT, "2024-03-09", "2024-03-10")).succeeded();
    String earlier = Fhir.stay("v#", 1, PATIENT, "2024-03-06", "2024-03-09");
    load(earlier).succeeded();
    assertThat(datesOf("ADT:admission")).containsExactly("2024-03-06");
    assertThat(datesOf("ADT:discharge")).isEmpty();

    // Each Encounter that has given it is remembered, even through a whole export.
    String first = Fhir.stay("u#", 1, PATIENT, "2024-03-01", "2024-03-07");
    sites
        .load(export(first, earlier, second), "--source", "s" + source, "--replace", "--yes")
        .succeeded();
    assertThat(datesOf("ADT:admission")).containsExactly("2024-03-01");
    assertThat(datesOf("ADT:discharge")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesItWhenTheEarlierOneHadADischargeOfItsOwn(boolean isRetracted) throws IOException {
    loadTwoStays();
    correct("ADT:discharge", "2024-03-12", isRetracted ? "" : "2024-03-13");

    for (int version = 2; version <= 3; version++) {
      load(Fhir.stay("v#", version, PATIENT, "2024-03-01", "2024-03-09")).succeeded();
      assertThat(datesOf("ADT:admission")).containsExactly("2024-03-01");
      assertThat(datesOf("ADT:discharge"))
          .isEqualTo(isRetracted ? List.of() : List.of("2024-03-13"));
    }
    load(Fhir.stay("v#", 4, PATIENT, "2024-03-01", "2024-03-04")).succeeded();
    assertThat(datesOf("ADT:discharge"))
        .isEqualTo(isRetracted ? List.of("2024-03-04") : List.of("2024-03-04", "2024-03-13"));
  }

  /** A correction with no date is a retraction. The last two columns are the stays' new ends. */
  @ParameterizedTest
  @CsvSource({
    "ADT:admission,2024-03-08,2024-03-07,09,12",
    "ADT:stay,2024-03-08,2024-03-09,09,12",
    "ADT:discharge,2024-03-04,2024-03-05,09,12",
    "ADT:discharge,2024-03-04,'',09,12",
    "ADT:discharge,2024-03-12,2024-03-20,09,14",
    "ADT:discharge,2024-03-12,'',09,14",
    "ADT:discharge,2024-03-12,2024-03-11,15,12"
  })
  void aJoinThatLeavesACorrectionNoPlaceStopsOnce(
      String code, String date, String corrected, String firstEnd, String secondEnd)
      throws IOException {
    loadTwoStays();
    String id = correct(code, date, corrected);
    Path joined =
        export(
            Fhir.stay("v#", 2, PATIENT, "2024-03-01", "2024-03-" + firstEnd),
            Fhir.stay("w#", 2, PATIENT, "2024-03-08", "2024-03-" + secondEnd));

    assertThat(sites.load(joined, "--source", "s" + source).expect(2).err()).contains(id, "joins");
    sites.load(joined, "--source", "s" + source, "--yes").succeeded();
    sites.load(joined, "--source", "s" + source).succeeded();
  }

  @Test
  void soDoesOneOfTwoCorrectedDischarges() throws IOException {
    loadTwoStays();
    correct("ADT:discharge", "2024-03-04", "2024-03-05");
    String id = correct("ADT:discharge", "2024-03-12", "2024-03-20");

    assertThat(load(Fhir.stay("v#", 2, PATIENT, "2024-03-01", "2024-03-09")).expect(2).err())
        .contains(id, "joins");
  }

  @Test
  void aRetractedAdmissionStopsNoJoin() throws IOException {
    loadTwoStays();
    correct("ADT:admission", "2024-03-08", "");

    load(Fhir.stay("v#", 2, PATIENT, "2024-03-01", "2024-03-09")).succeeded();
    assertThat(datesOf("ADT:admission")).containsExactly("2024-03-01");
    assertThat(datesOf("ADT:discharge")).containsExactly("2024-03-12");
  }

  private void loadTwoStays() throws IOException {
    load(
            Fhir.stay("v#", 1, PATIENT, "2024-03-01", "2024-03-04"),
            Fhir.stay("w#", 1, PATIENT, "2024-03-08", "2024-03-12"))
        .succeeded();
  }

  /** Moves the event to another date, or with none retracts it. Returns its id. */
  private static String correct(String code, String date, String newDate) {
    Event wrong =
        sites.events().stream()
            .filter(event -> event.patient().equals(numbered(PATIENT, 0)))
            .filter(event -> event.code().equals(code) && event.localDate() == Hospitals.time(date))
            .findAny()
            .orElseThrow();
    sites.write(
        "a",
        newDate.isEmpty()
            ? Hospitals.retraction(wrong)
            : Hospitals.corrected(wrong, Hospitals.time(newDate), Double.NaN));
    return wrong.id();
  }

  @Test
  void aCorrectedDischargeFollowsItsStayThroughAMerge() throws IOException {
    load(BORN, Fhir.stay("w#", 1, "q#", "2024-03-08", "2024-03-12")).succeeded();
    Event wrong = sites.only(numbered("q#", 0), "ADT:discharge");
    sites.write("a", Hospitals.corrected(wrong, Hospitals.time("2024-03-14"), Double.NaN));
    load(
            Fhir.stay("v#", 1, PATIENT, "2024-03-06", "2024-03-12"),
            Fhir.patient("q#", 1, Fhir.mergedInto(PATIENT)))
        .succeeded();
    assertThat(datesOf("ADT:admission")).containsExactly("2024-03-06");
    assertThat(datesOf("ADT:discharge")).containsExactly("2024-03-14");
  }

  @Test
  void replacingThePatientsAloneRemovesNoSex() throws IOException {
    String other = Fhir.patient("q#", 1, "");
    load(UNBORN, other, result("r#", 1, "2024-03-01", "")).succeeded();
    sites.load(export(UNBORN, other), "--source", "s" + source, "--replace").succeeded();
    assertThat(datesOf("PERSON:sex:female")).containsExactly("2024-03-01");
  }

  @Test
  void aSexWithNoBirthFollowsTheFirstEvent() throws IOException {
    load(UNBORN, result("r#", 1, "2024-03-01", "")).succeeded();
    load(result("s#", 1, "2024-01-01", "")).succeeded();
    assertThat(sites.only(numbered(PATIENT, 0), "PERSON:sex:female").localDate())
        .as("the sex of a Patient with no birth")
        .isEqualTo(Hospitals.time("2024-01-01"));
  }

  @Test
  void aDischargeFollowsAWardWithNoCode() throws IOException {
    String stay = Fhir.stay("v#", 1, PATIENT, "2024-01-05T08:00:00Z", "2024-01-09");
    String ward =
        Fhir.stay("w#", 1, PATIENT, "2024-01-09T14:00:00Z", "2024-01-09")
            .replace("'status'", "'partOf':{'reference':'Encounter/v#'},'status'");
    load(stay).succeeded();
    load(ward).succeeded();
    assertIsFirstLoadOf(stay, ward);

    String earlier = ward.replace("'1'", "'2'").replace("T14", "T11");
    load(earlier).succeeded();
    assertIsFirstLoadOf(stay, earlier);

    String result = result("r#", 1, "2024-01-09T16:00:00Z", IN_V.replace("v#", "w#"));
    load(result).succeeded();
    assertIsFirstLoadOf(stay, earlier, result);

    load(Fhir.deletion("Encounter/w#")).succeeded();
    assertIsFirstLoadOf(stay, result);
  }

  private static String result(String id, long version, String time, String more) {
    return Fhir.observation(id, version, PATIENT, time, Fhir.loinc("1-1") + more);
  }

  private static List<String> datesOf(String code) {
    String patient = numbered(PATIENT, 0) + " ";
    return sites.with(code).stream()
        .filter(event -> event.startsWith(patient))
        .map(event -> event.substring(patient.length()))
        .toList();
  }

  private static String condition(String more) {
    return Fhir.resource(
        "Condition", "c#", 1, Fhir.subject(PATIENT) + "," + Fhir.loinc("2-2") + more);
  }

  private static String numbered(String resource, int copy) {
    return resource.replace("#", source + "-" + copy);
  }

  private int copies() {
    return where.equals("--deal") ? 5 : 1;
  }

  private Path export(String... resources) throws IOException {
    return sites.folder(
        "all.ndjson",
        Fhir.lines(
            IntStream.range(0, copies())
                .boxed()
                .flatMap(copy -> Stream.of(resources).map(one -> numbered(one, copy)))
                .distinct()
                .toList()));
  }

  private Run load(String... resources) throws IOException {
    Path delta = export(resources);
    Files.writeString(delta.resolve("manifest.json"), Fhir.manifest(++day, /* isDelta= */ true));
    return sites.run("load", where, delta, "--source", "s" + source);
  }

  private void assertIsFirstLoadOf(String... resources) throws IOException {
    List<String> loaded = events("p");
    // Ids of its own keep this load's patients, and so its visits, apart.
    sites
        .load(
            export(resources), "--source", "first" + source, "--ids", "local", "--replace", "--yes")
        .succeeded();
    assertThat(loaded).isNotEmpty().isEqualTo(events("local:a:p"));
  }

  private static List<String> events(String start) {
    String prefix = start + source + "-";
    return sites.events().stream()
        .filter(event -> event.patient().startsWith(prefix))
        .map(
            event ->
                String.join(
                    " ",
                    event.patient().substring(prefix.length()),
                    event.code(),
                    event.localDate() + " " + event.time(),
                    String.valueOf(event.atEnd().map(Event::time))))
        .sorted()
        .toList();
  }
}
