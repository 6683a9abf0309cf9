package org.halvern.formats;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.halvern.model.AsWritten;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DerivedTagsTest {
  private static final String TAGS =
      "empty_end=yes;has_ids=yes;source_id=OMOP:2;standard_id=OMOP:1;table=measurement;"
          + "written_date=1900-01-01;written_end=none;written_value=none";
  private static final Event STORED = parse(Map.of(Field.TAGS, TAGS));
  private static final String EXPORTED = tagsOf(DerivedTags.marked(STORED));

  @ParameterizedTest
  @CsvSource({
    "PATIENT, q, ''",
    "CODE, B, standard_id source_id",
    "TIME, 2024-01-03, written_date",
    "END, 2024-02-01, written_end empty_end",
    "VALUE, 7, written_value"
  })
  void aCorrectionLosesTheTagsOfTheFieldThatItChanges(Field field, String text, String lost) {
    Map<String, String> tags = parse(Map.of(Field.TAGS, EXPORTED, field, text)).details().tags();

    assertThat(tags.keySet())
        .containsExactlyElementsOf(
            STORED.details().tags().keySet().stream().filter(key -> !lost.contains(key)).toList());
    assertThat(tags).containsEntry("has_ids", field == Field.CODE ? "no" : "yes");
  }

  @ParameterizedTest
  @CsvSource({
    "UNIT, mmol/L, unit=UCUM:mg/dL;unit_id=OMOP:7, has_ids=yes;unit=UCUM:mmol/L",
    "UNIT, mmol/L, '', has_ids=yes;unit=UCUM:mmol/L",
    "ROW_CODES, A;T, column=standard;source=S;source_id=OMOP:2;standard_id=OMOP:1, column=standard;has_ids=no;source=T",
    "ROW_CODES, A;S;X, column=standard;source=S;source_id=OMOP:2, column=standard;has_ids=yes;source=S;source_id=OMOP:2",
    "ROW_CODES, B;A, column=source;standard_id=OMOP:1, column=source;has_ids=no",
    "PATIENT, q, source=S;source_id=OMOP:2, has_ids=yes;source=S;source_id=OMOP:2",
    "CODE, S, column=source;standard=OMOP:0, column=standard;has_ids=no"
  })
  void aCorrectionRenewsTheTagsThatAtlasFallsBackOn(
      Field field, String text, String before, String after) {
    Map<Field, String> row = new EnumMap<>(Map.of(Field.ROW_CODES, "A;S", Field.UNIT, "mg/dL"));
    row.put(Field.TAGS, before + ";has_ids=yes;table=measurement");
    row.put(Field.TAGS, tagsOf(DerivedTags.marked(parse(row))));
    row.put(field, text);

    assertThat(parse(row).details().tags())
        .isEqualTo(DetailTexts.parseTags(after + ";table=measurement"));
  }

  @ParameterizedTest
  @CsvSource({
    "TIME, 2024-01-03, table=drug_exposure;written_date=1900-01-01, table=drug_exposure",
    "END, 2024-02-01, table=observation_period;written_end=none, table=observation_period",
    "VALUE, 7, table=measurement;written_value=none, table=measurement",
    "UNIT, g, column=standard;table=measurement;unit=UCUM:mg, column=standard;table=measurement;unit=UCUM:g",
    "CODE, B, column=source;standard=OMOP:0;table=specimen, column=standard;table=specimen",
    "PATIENT, q, table=drug_exposure;written_date=1900-01-01, table=drug_exposure;written_date=1900-01-01"
  })
  void aCorrectionOfAnEarlierReleasesRowCountsToo(
      Field field, String text, String before, String after) {
    Event old = parse(Map.of(Field.TAGS, before));
    String exported = tagsOf(DerivedTags.marked(old));

    assertThat(tagsOf(parse(Map.of(Field.TAGS, exported, field, text)))).isEqualTo(after);
    assertThat(parse(Map.of(Field.TAGS, exported))).isEqualTo(old);
  }

  @ParameterizedTest
  @CsvSource({
    "TIME, 2024-01-03, written_date",
    "END, 2024-02-01, written_end",
    "VALUE, 7, written_value",
    "PATIENT, q, ''"
  })
  void aCorrectionFromAnEarlierReleasesExportIsComparedWithItsRow(
      Field field, String text, String lost) {
    String exported =
        "table=measurement;written_date=1900-01-01;written_end=none;written_value=none";
    Event sent = parse(Map.of(Field.REVISION, "2", Field.TAGS, exported, field, text));
    // A later load has moved the row within its day.
    Event row = STORED.at(STORED.time() + 60, STORED.details());

    Event fix = DerivedTags.asCorrectionOf(DerivedTags.markOfOldExport(row), sent);

    assertThat(fix.details().tags())
        .isEqualTo(Maps.filterKeys(sent.details().tags(), key -> !key.equals(lost)));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "-1, 7200", "-1, 72000", "1, 80000"})
  void aMovedDateAloneStaysOneThroughText(int dayShift, int seconds) {
    for (Event event : List.of(STORED, parse(Map.of()))) {
      Event moved = event.at(event.time() + seconds, event.details().withDating(dayShift, true));
      Event shown = DerivedTags.marked(moved);

      assertThat(EventFields.parse(field -> field.textOf(shown))).isEqualTo(moved);
      Event retimed =
          EventFields.parse(
              field -> field == Field.TIME ? "2024-01-02T09:00:00Z" : field.textOf(shown));
      assertThat(retimed.details().dateAlone()).isFalse();
    }
  }

  @Test
  void aMovedDateAloneWithTheMostTagsStaysOne() {
    String tags = IntStream.range(0, 32).mapToObj(i -> "t" + i + "=x").collect(joining(";"));
    Event event = parse(Map.of(Field.TAGS, tags));
    Event moved = event.at(event.time() + 1, event.details().withDating(0, true));
    Event shown = DerivedTags.marked(moved);

    assertThat(EventFields.parse(field -> field.textOf(shown))).isEqualTo(moved);
    assertThatThrownBy(() -> parse(Map.of(Field.TAGS, tags + ";as_exported=own")))
        .hasMessageContaining("more than 32");
  }

  @Test
  void aCorrectionOfARowWithTheMostTagsLosesThemToo() {
    String more = IntStream.range(0, 24).mapToObj(i -> ";t" + i + "=x").collect(joining());
    Event full = parse(Map.of(Field.TAGS, TAGS + more));
    String exported = Field.TAGS.textOf(DerivedTags.marked(full));

    assertThat(parse(Map.of(Field.TAGS, exported))).isEqualTo(full);
    assertThat(parse(Map.of(Field.TAGS, exported, Field.VALUE, "7")).details().tags())
        .doesNotContainKey("written_value");
  }

  @Test
  void aRowWithEveryConceptLoadsBackFromTextAndFromAStream() {
    String concepts =
        AsWritten.CONCEPT_TAGS.stream()
            .map(tag -> ";%s=A:1;%s=OMOP:1".formatted(tag, AsWritten.idOf(tag)))
            .collect(joining());
    Event event = parse(Map.of(Field.TAGS, TAGS + ";source=S" + concepts));
    Event moved = event.at(event.time() + 1, event.details().withDating(0, true));
    Event shown = EventFields.check(DerivedTags.marked(moved));

    assertThat(EventFields.parse(field -> field.textOf(shown))).isEqualTo(moved);
    assertThat(DerivedTags.unmarked(shown)).isEqualTo(moved);
  }

  @Test
  void aSourceCodeThatIsReplacedInItsTagTooLosesItsId() {
    String tags = "has_ids=yes;source=S;source_id=OMOP:2;standard_id=OMOP:1";
    String exported =
        tagsOf(DerivedTags.marked(parse(Map.of(Field.TAGS, tags, Field.ROW_CODES, "A;S"))));

    Event fix = parse(Map.of(Field.TAGS, exported.replace("=S", "=T"), Field.ROW_CODES, "A;T"));

    assertThat(tagsOf(fix)).isEqualTo("has_ids=no;source=T");
  }

  @ParameterizedTest
  @CsvSource({
    "gender=GENDER:M;gender_id=OMOP:8507;has_ids=no;, female, gender=OMOP:8532;has_ids=no;",
    "gender=GENDER:M;, other, gender=OMOP:8521;",
    "gender=GENDER:M;, unknown, ''",
    "gender=GENDER:M;, male, gender=GENDER:M;",
    "'', female, gender=OMOP:8532;"
  })
  void aCorrectedSexIsThePersonsGender(String before, String sex, String after) {
    Event stored =
        parse(Map.of(Field.TAGS, before + "table=person", Field.CODE, "PERSON:sex:male"));
    String exported = tagsOf(DerivedTags.marked(stored));

    assertThat(tagsOf(parse(Map.of(Field.TAGS, exported, Field.CODE, "PERSON:sex:" + sex))))
        .isEqualTo(after + "table=person");
  }

  @Test
  void tagsThatWereChangedWithTheirFieldStay() {
    Event fix = parse(Map.of(Field.TAGS, EXPORTED.replace("OMOP:1", "OMOP:9"), Field.CODE, "B"));

    assertThat(tagsOf(fix)).isEqualTo(TAGS.replace("OMOP:1", "OMOP:9"));
  }

  @Test
  void theMarkIsNoContentAndEntersNoId() {
    assertThat(EXPORTED).isNotEqualTo(TAGS);
    assertThat(parse(Map.of(Field.TAGS, EXPORTED))).isEqualTo(STORED);
  }

  @Test
  void aHospitalsOwnEventIsExportedAsItWasSent() {
    Event own = parse(Map.of(Field.TAGS, "source=lab;table=measurement"));

    assertThat(DerivedTags.marked(own)).isEqualTo(own);
  }

  @Test
  void aResourceThatHasGainedFurtherValuesIsStillTheOneThatWasExported() {
    Event old = parse(Map.of(Field.TAGS, "table=Observation;type=survey"));
    Event now = parse(Map.of(Field.TAGS, "table=Observation;type=survey;type#2=exam"));
    Event other = parse(Map.of(Field.TAGS, "table=Observation;type=survey;type#2=imaging"));

    assertThat(now.details().agreeWith(old.details(), 1)).isTrue();
    assertThat(now.details().agreeWith(other.details(), 1)).isFalse();
  }

  @Test
  void aHospitalsOwnEventIsNot() {
    Event first = parse(Map.of(Field.TAGS, "table=labs;type=a"));
    Event second = parse(Map.of(Field.TAGS, "table=labs;type=a;type#2=b"));

    assertThat(second.details().agreeWith(first.details(), 1)).isFalse();
  }

  private static String tagsOf(Event event) {
    return DetailTexts.formatTags(event.details().tags());
  }

  private static Event parse(Map<Field, String> changes) {
    Map<Field, String> texts =
        new EnumMap<>(
            Map.of(
                Field.PATIENT,
                "p",
                Field.CODE,
                "A",
                Field.TIME,
                "2024-01-01",
                Field.END,
                "open",
                Field.VALUE,
                "5"));
    texts.putAll(changes);
    return EventFields.parse(texts::get);
  }
}
