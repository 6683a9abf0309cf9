package org.halvern.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.Map;
import org.halvern.model.Event;
import org.halvern.testkit.KnownBug;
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

  @Test
  @KnownBug("the old date stays")
  void aCorrectionOfAnEarlierReleasesRowLosesItsWrittenDate() {
    Event old = parse(Map.of(Field.TAGS, "table=drug_exposure;written_date=1900-01-01"));
    Event fix =
        parse(Map.of(Field.TAGS, tagsOf(DerivedTags.marked(old)), Field.TIME, "2024-01-03"));

    assertThat(fix.details().tags())
        .withFailMessage("the old date stays")
        .doesNotContainKey("written_date");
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
  void anEarlierReleasesRowIsExportedAsItWas() {
    Event old = parse(Map.of(Field.TAGS, "table=drug_exposure;written_end=none"));

    assertThat(DerivedTags.marked(old)).isEqualTo(old);
  }

  @Test
  void aResourceThatHasGainedFurtherValuesIsStillTheOneThatWasExported() {
    Event old = parse(Map.of(Field.TAGS, "table=Observation;type=survey"));
    Event now = parse(Map.of(Field.TAGS, "table=Observation;type=survey;type#2=exam"));
    Event other = parse(Map.of(Field.TAGS, "table=Observation;type=survey;type#2=imaging"));

    assertThat(now.details().agreeWith(old.details(), 1)).isTrue();
    assertThat(now.details().agreeWith(other.details(), 1)).isFalse();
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
