package org.halvern.formats.fhir;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.formats.Imported;
import org.halvern.formats.Notation;
import org.halvern.formats.source.LoadOrder.Mode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Later exports, laid over the kept resources. */
class KeptResourcesTest {
  private static final String PATIENT = "{'resourceType':'Patient','id':'%s','gender':'male'%s}";
  private static final String RESULT =
      "{'resourceType':'Observation','id':'%s','subject':{'reference':'Patient/%s'},'code':{'coding':[{'code':'K'}]},'effectiveDateTime':'%s'%s}";
  private static final String MANIFEST =
      "{'transactionTime':'2024-%s-01T00:00:00Z','request':'https://ehr.example/fhir/$export','output':[]}";

  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void deltasGiveWhatOneExportOfTheLastStateGives(int seed) throws IOException {
    var random = new Random(seed);
    var server = new TangledServer(random);
    var source = new LoadedSource(folder);
    server.change(random.nextInt(80));
    for (int day = 0; day < 12; day++) {
      String delta = server.delta();
      source.load(Mode.UNSAID, random.nextInt(10) == 0 ? delta + server.whole() : delta);
      var fresh = new LoadedSource(folder);
      fresh.load(Mode.UNSAID, server.whole());
      assertThat(Sets.symmetricDifference(Set.copyOf(source.events()), Set.copyOf(fresh.events())))
          .as("day %d, after%n%s%nof%n%s", day, delta, server.whole())
          .map(event -> source.events().contains(event) + " " + Imported.shown(event))
          .isEmpty();
      assertThat(source.events()).doesNotHaveDuplicates();
      server.change(1 + random.nextInt(4));
    }
  }

  @Test
  void aDeltaTouchesOnlyThePatientsThatItBearsOn() throws IOException {
    String drug = "{'resourceType':'Medication','id':'%s','code':{'coding':[{'code':'%s'}]}}";
    String order =
        "{'resourceType':'MedicationRequest','id':'%s','subject':{'reference':'Patient/%1$s'},'authoredOn':'2024-01-01','medicationReference':{'reference':'Medication/%s'}}";
    var source = new LoadedSource(folder);
    source.load(
        Mode.UNSAID,
        drug.formatted("m", "A"),
        drug.formatted("n", "B"),
        order.formatted("p", "m"),
        order.formatted("q", "m"),
        order.formatted("r", "n"));
    source.load(Mode.UNSAID, drug.formatted("m", "A"), order.formatted("s", "m"));
    assertThat(source.listed()).containsExactly("s");
    source.load(Mode.UNSAID, drug.formatted("m", "C"), drug.formatted("o", "D"));
    assertThat(source.listed()).containsExactlyInAnyOrder("p", "q", "s");
  }

  @Test
  void aKeptResourceStopsALoadOnlyWhenItLosesItsMedication() throws IOException {
    String order =
        "{'resourceType':'MedicationRequest','id':'%s','subject':{'reference':'Patient/p'},'authoredOn':'2024-01-01','medicationReference':{'reference':'Medication/%1$s'}}";
    var source = new LoadedSource(folder);
    assertThat(
            source.load(
                Mode.UNSAID,
                "{'resourceType':'Medication','id':'m','code':{'coding':[{'code':'A'}]}}",
                order.formatted("m"),
                order.formatted("lost")))
        .hasSize(1);
    assertThat(source.load(Mode.UNSAID, PATIENT.formatted("p", ""))).isEmpty();
    assertThat(
            source.load(
                Mode.UNSAID,
                "{'resourceType':'Bundle','entry':[{'request':{'method':'DELETE','url':'Medication/m'}}]}"))
        .singleElement()
        .asString()
        .contains("needs a Medication that this load deletes");
  }

  @Test
  void aSubjectThatNoEventCouldHaveIsNotListed() throws IOException {
    var source = new LoadedSource(folder);
    source.load(Mode.UNSAID, PATIENT.formatted("p", ""));
    source.load(
        Mode.UNSAID,
        "{'resourceType':'Claim','id':'1','patient':{'reference':'Patient/%s'}}"
            .formatted("x".repeat(2000)),
        PATIENT.formatted("q", ""));
    assertThat(source.listed()).containsExactly("q");
  }

  @Test
  void theSameOfTwoMergedRecordsGivesTheirDeathInEitherOrder() throws IOException {
    String dead =
        ",'birthDate':'1950-01-01','deceasedBoolean':true,'link':[{'type':'replaced-by','other':{'reference':'Patient/new'}}]";
    var one = new LoadedSource(folder);
    var other = new LoadedSource(folder);
    one.load(Mode.UNSAID, PATIENT.formatted("p", dead), PATIENT.formatted("q", dead));
    other.load(Mode.UNSAID, PATIENT.formatted("q", dead), PATIENT.formatted("p", dead));
    assertThat(one.dates("PERSON:death")).hasSize(1);
    assertThat(one.events()).containsExactlyInAnyOrderElementsOf(other.events());
  }

  @Test
  void aKeptResourceThatCannotBeReadIsNamed() throws IOException {
    var source = new LoadedSource(folder);
    source.load(
        Mode.UNSAID,
        "{'resourceType':'MedicationRequest','id':'o','subject':{'reference':'Patient/p'},'authoredOn':'soon','medicationReference':{'reference':'Medication/m'}}");
    assertThatThrownBy(() -> source.load(Mode.UNSAID, "{'resourceType':'Medication','id':'m'}"))
        .hasMessageContaining("MedicationRequest/o of an earlier load cannot be read");
  }

  @Test
  void aSexWithNoBirthFollowsTheFirstEventOfAnyLoad() throws IOException {
    var source = new LoadedSource(folder);
    source.load(Mode.UNSAID, PATIENT.formatted("p", ""));
    for (String day : List.of("2024-03-01", "2024-02-01")) {
      source.load(Mode.UNSAID, RESULT.formatted(day, "p", day, ""));
      assertThat(source.dates("PERSON:sex:male")).containsExactly(day);
    }
  }

  @Test
  void aKeptResourceIsReadInTheZoneOfItsOwnLoad() throws IOException {
    var source = new LoadedSource(folder);
    var tokyo = new Notation(ZoneId.of("Asia/Tokyo"), null, null, UTF_8);
    source.load(Mode.UNSAID, tokyo, RESULT.formatted("1", "p", "2024-03-01T20:00:00Z", ""));
    source.load(Mode.UNSAID, RESULT.formatted("2", "p", "2024-03-05T20:00:00Z", ""));
    assertThat(source.dates("")).containsExactly("2024-03-02", "2024-03-05");
  }

  @Test
  void resourcesWithNoIdGoByTheirContent() throws IOException {
    var source = new LoadedSource(folder);
    String first = RESULT.formatted("", "p", "2024-03-01", "");
    source.load(Mode.UNSAID, first);
    source.load(Mode.UNSAID, first, RESULT.formatted("", "p", "2024-03-02", ""));
    source.load(Mode.UNSAID, PATIENT.formatted("p", ""));
    assertThat(source.dates("")).containsExactly("2024-03-01", "2024-03-01", "2024-03-02");
  }

  @Test
  void aLaterDeltaIsOfTheServerThatEarlierOnesNamed() throws IOException {
    var source = new LoadedSource(folder);
    String own = RESULT.replace("Patient/", "https://own.example/Patient/");
    source.load(Mode.UNSAID, own.formatted("1", "p", "2024-03-01", ""));
    source.load(
        Mode.UNSAID,
        RESULT.formatted("2", "p", "2024-03-02", ""),
        own.replace("own", "other").formatted("3", "p", "2024-03-03", ""));
    assertThat(source.dates("")).containsExactly("2024-03-01", "2024-03-02");
  }

  @Test
  void whatNamesOrDescribesAPersonIsNotKept() throws IOException {
    var source = new LoadedSource(folder);
    String identifier = "{'system':'mrn','value':'SECRET'}";
    source.load(
        Mode.UNSAID,
        PATIENT.formatted(
            "p",
            ",'name':[{'family':'SECRET'}],'address':[{'city':'SECRET'}],'telecom':[{'value':'SECRET'}],'text':{'div':'SECRET'}"
                + ",'extension':[{'valueString':'SECRET'}],'generalPractitioner':[{'display':'SECRET'}],'identifier':["
                + identifier
                + "],'link':[{'type':'seealso','other':{'reference':'Patient?identifier=SECRET'}}]"
                + ",'_gender':{'extension':[{'valueString':'SECRET'}]},'contact':[{'name':{'text':'SECRET'}}]"),
        RESULT.formatted(
            "1",
            "p",
            "2024-03-01",
            ",'note':[{'text':'SECRET'}],'valueString':'%s','method':{'text':'SECRET'},'identifier':[%s]"
                    .formatted("SECRET ".repeat(10), identifier)
                + ",'performer':[{'identifier':%s},{'reference':'Practitioner?name=SECRET'}]"
                    .formatted(identifier)
                + ",'contained':[{'resourceType':'RelatedPerson','id':'r','birthDate':'SECRET','identifier':[%s]}]"
                    .formatted(identifier)),
        "{'resourceType':'Condition','id':'2','subject':{'identifier':%s,'display':'SECRET'},'encounter':{'reference':'Encounter/v','identifier':%1$s},'onsetString':'SECRET','stage':[{'summary':{'coding':[{'code':'UNREAD'}]}}]}"
            .formatted(identifier),
        "{'resourceType':'Bundle','entry':[{'resource':{'resourceType':'Claim','id':'3','total':'SECRET'}}]}");
    assertThat(source.keptText()).contains("2024-03-01", "UNREAD").doesNotContain("SECRET");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'referenceRange':[{'text':'as agreed with Dr SECRET'}]",
        "'referenceRange':[{'low':{'value':1},'text':'1-2 for SECRET'}]",
        "'encounter':{'reference':'Encounter?patient.name=SECRET'}",
        "'encounter':{'reference':'Encounter?identifier=v|1&patient.name=SECRET'}",
        "'context':{'type':'EpisodeOfCare','identifier':{'value':'SECRET'}}",
        "'partOf':[{'identifier':{'value':'SECRET'}},{'reference':'Procedure?patient.name=SECRET'}]"
      })
  void norIsProseInARangeOrAReference(String element) throws IOException {
    var source = new LoadedSource(folder);
    source.load(Mode.UNSAID, RESULT.formatted("1", "p", "2024-03-01", "," + element));
    assertThat(source.keptText()).contains("2024-03-01").doesNotContain("SECRET");
  }

  @Test
  void replacingTakesAnExportOfOnlyNewResourcesForADelta() throws IOException {
    String[] january = resultsOf("2024-01-10", 10);
    String[] february = resultsOf("2024-02-10", 7);
    assertThat(errorsOfReplacing(january, february))
        .singleElement()
        .asString()
        .contains("only what changed");
    // A delta may overlap the last export, and have what was entered late.
    String[] overlapping = {january[0], RESULT.formatted("late", "p0", "2023-12-01", "")};
    assertThat(errorsOfReplacing(january, ObjectArrays.concat(february, overlapping, String.class)))
        .hasSize(1);
    String[] most = List.of(january).subList(0, 6).toArray(String[]::new);
    assertThat(errorsOfReplacing(january, ObjectArrays.concat(february, most, String.class)))
        .isEmpty();
    assertThat(errorsOfReplacing(january, resultsOf("2024-01-11", 10)))
        .as("under new ids")
        .isEmpty();
  }

  @Test
  void aSearchWithoutItsLastPageIsNoWholeExport() throws IOException {
    String page = "{'resourceType':'Bundle','link':[{'relation':'%s'}],'entry':[{'resource':%s}]}";
    String patients = page.formatted("self", PATIENT.formatted("p0", ""));
    String[] results = resultsOf("2024-01-10", 2);
    var source = new LoadedSource(folder);
    source.load(Mode.REPLACE, patients, page.formatted("next", results[0]));
    assertThat(source.errors()).singleElement().asString().contains("another page");
    source.load(
        Mode.REPLACE, page.formatted("next", results[0]), page.formatted("self", results[1]));
    assertThat(source.errors()).isEmpty();
  }

  private static String[] resultsOf(String day, int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> RESULT.formatted(day + number, "p" + number, day, ""))
        .toArray(String[]::new);
  }

  private List<String> errorsOfReplacing(String[] first, String[] second) throws IOException {
    var source = new LoadedSource(folder);
    source.withManifest(MANIFEST.formatted("02")).load(Mode.UNSAID, first);
    source.withManifest(MANIFEST.formatted("03")).load(Mode.REPLACE, second);
    return source.errors();
  }
}
