package org.halvern.formats.omop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.formats.BoundedValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WrittenResultsTest {
  private static final String HEADER =
      "person_id,observation_concept_id,observation_date,operator_concept_id,value_as_number,value_as_string,value_source_value";

  @TempDir Path path;

  @Test
  void aSignCountsInWhicheverColumnItStands() throws IOException {
    assertThat(values(load(",5,,< OR = 5", "4171756,,,6 mg/dL", ",7,7,<7", ",,8,>8")))
        .containsExactlyInAnyOrder("<=5", "<6", "<7", ">8");
  }

  @Test
  void aConceptTableWithTabsMayQuoteSomeCells() throws IOException {
    new OmopFolder(path)
        .with(
            "concept",
            "concept_id\tconcept_name\tvocabulary_id\tconcept_code",
            "5\t\"Open\" 2\" cut\t\"LOINC\"\t\"1-8\"");
    assertThat(load(",5,,").all("LOINC:1-8")).hasSize(1);
  }

  private OmopFolder load(String... results) throws IOException {
    Stream<String> rows = Stream.of(results).map(result -> "7,5,2020-01-01," + result);
    return new OmopFolder(path)
        .with("observation", Stream.concat(Stream.of(HEADER), rows).toArray(String[]::new))
        .load();
  }

  private static List<String> values(OmopFolder folder) {
    return folder.all("OMOP:5").stream()
        .map(event -> new BoundedValue(event.value(), event.details().bound()).text())
        .toList();
  }

  @Test
  void numbersThatContradictATextsReadingStopTheLoad() throws IOException {
    for (String text : List.of(",,,\"<1,005\"", ",,,>10.000")) {
      assertThat(load(text, ",\"1,5\",,").intake.declared().stops())
          .singleElement()
          .asString()
          .contains("--decimal");
      assertThat(load(text, ",1.5,,").intake.declared().stops()).isEmpty();
    }
    assertThat(load(",,,\"1,250 mg/dL\"", ",,,\"1,3 mg/dL\"", ",1.5,,").intake.declared().stops())
        .hasSize(1);
  }

  @Test
  void anAnswerThatMayBeAListSettlesNoMark() throws IOException {
    assertThat(load(",,,>1.030", ",,\"1,2\",").intake.declared().stops())
        .singleElement()
        .asString()
        .contains("--decimal");
    assertThat(values(load(",,,\"1,030\"", ",,\"0,2\","))).containsExactlyInAnyOrder("1.03", "0.2");
  }

  @Test
  void norDoesAListOfLongerCodes() throws IOException {
    for (String list : List.of("99213,99214", "120,80", "01,02")) {
      assertThat(load(",,,>1.030", ",,\"" + list + "\",").intake.declared().stops())
          .singleElement()
          .asString()
          .contains("--decimal");
    }
  }

  @Test
  void besideSemicolonsSuchAnAnswerChangesNothing() throws IOException {
    OmopFolder folder =
        new OmopFolder(path)
            .with(
                "observation",
                HEADER.replace(',', ';'),
                "7;5;2020-01-01;;;;1,250",
                "7;5;2020-01-01;;;;1,3")
            .load();
    assertThat(folder.intake.declared().stops()).isEmpty();
    assertThat(values(folder)).containsExactlyInAnyOrder("1.25", "1.3");
  }

  @Test
  void theOtherTextsSettleADecimalMarkOrStopTheLoad() throws IOException {
    String twoReadings = ",,,\"1,250 mg/dL\"";
    assertThat(values(load(twoReadings, ",,,\"1,3 mg/dL\"")))
        .containsExactlyInAnyOrder("1.25", "1.3");
    assertThat(values(load(twoReadings, ",,,1.3 mg/dL"))).containsExactlyInAnyOrder("1250", "1.3");
    assertThat(load(twoReadings, ",,,\"1,3 mg/dL\"", ",,,1.3 mg/dL").intake.declared().stops())
        .singleElement()
        .asString()
        .contains("--decimal");
  }
}
