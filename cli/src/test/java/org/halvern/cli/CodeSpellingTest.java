package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.halvern.client.HalvernClient;
import org.halvern.node.http.Json;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Codes are found by words and spellings that are nearly right. */
class CodeSpellingTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  @BeforeAll
  static void load() throws IOException {
    Path concepts =
        CLUSTER.file(
            "concept.csv",
            """
            concept_id,concept_name,vocabulary_id,concept_code
            1,Gastrointestinal hemorrhage,SNOMED,1
            2,Fracture of ankle,SNOMED,2
            3,Multiple fractures,SNOMED,3
            4,Fractures that nobody has,SNOMED,4
            5,Celecoxib 200 MG,RxNorm,5
            6,Type 2 diabetes mellitus,ICD10CM,E11.9
            70,Neurofibromatosis type 1,SNOMED,9282
            80,Neurofibromatosis type 2,SNOMED,9350
            90,Ischemic necrosis of the heart,SNOMED,7777
            91,Anemia,SNOMED,8888
            """);
    CLUSTER.file(
        "concept_synonym.csv", "concept_id,concept_synonym_name\n90,MI - Myocardial infarction\n");
    CLUSTER.run("vocabulary", concepts.getParent()).succeeded();
    StringBuilder rows = new StringBuilder("patient,code,time\n2,SNOMED:2,2024-01-01\n");
    for (String code :
        List.of(
            "SNOMED:1",
            "SNOMED:2",
            "SNOMED:3",
            "RXNORM:5",
            "SNOMED:9350",
            "SNOMED:7777",
            "ICD10CM:E11.9",
            "LOINC:1742-6",
            "ADT:discharge")) {
      rows.append("1,").append(code).append(",2024-01-01\n");
    }
    for (String commoner : List.of("SNOMED:9282", "SNOMED:8888", "ERA:SNOMED:7777")) {
      rows.append("1,%1$s,2024-01-01\n2,%1$s,2024-01-01\n".formatted(commoner));
    }
    CLUSTER.run("load", "--site=a", CLUSTER.file("a.csv", rows.toString())).succeeded();
  }

  @ParameterizedTest
  @CsvSource({
    "fractures, SNOMED:3 SNOMED:2 SNOMED:4, ''",
    "diabetic, ICD10CM:E11.9, ''",
    "gastrointestinal bleeding, SNOMED:1, gastrointestinal",
    "haemorrhage, SNOMED:1, hemorrhage",
    "celcoxib 200, RXNORM:5, celecoxib 200",
    "LOINC:1742–6, LOINC:1742-6, LOINC:1742-6",
    "LOINC:1742-7, LOINC:1742-6, LOINC:1742-6",
    "LOINC:9853-7, '', ''",
    "neurofibromatosis type 2, SNOMED:9350 SNOMED:9282, ''",
    "MI, SNOMED:7777 SNOMED:8888, ''",
    "7777, SNOMED:7777 ERA:SNOMED:7777, ''",
    "omop:80, SNOMED:9350, ''",
    "pain of zebra, '', ''",
  })
  void aSearchMatchesStemsAndThenNearMisses(String words, String codes, String respelt)
      throws IOException {
    JsonNode found = CLUSTER.run("codes", "--json", words).succeeded().json();
    assertThat(found.at("/nearMisses/search").asText()).isEqualTo(respelt);
    JsonNode listed = found.at(respelt.isEmpty() ? "/codes" : "/nearMisses/codes");
    assertThat(String.join(" ", listed.findValuesAsText("code"))).isEqualTo(codes);
  }

  @Test
  void theCommandSaysThatNearMissesAreNoMatches() {
    assertThat(CLUSTER.run("codes", "haemorrhage").succeeded().out())
        .containsSubsequence("No code matches. These match \"hemorrhage\"", "SNOMED:1");
  }

  @ParameterizedTest
  @CsvSource({
    "SNOMED:1, true, Gastrointestinal hemorrhage, ''",
    "SNOMED:4, true, Fractures that nobody has, ''",
    "ADT:discharge, true, '', ''",
    "ICD10CM:E11*, true, '', ''",
    "icd10cm:e11*, false, '', ICD10CM:E11*",
    "snomed: 4, false, '', SNOMED:4",
    "ADT:Discharge, false, '', ADT:discharge",
    "LOINC:1742–6, false, '', LOINC:1742-6",
    "ICD10CM:E119, false, '', ICD10CM:E11.9",
    "1742-6, false, '', LOINC:1742-6",
    "LOINC:1742-7, false, '', ''",
  })
  void aCodeIsNamedOrRespelt(String code, boolean known, String name, String suggestion) {
    JsonNode entry = lookUp(CLUSTER.client(), code);
    assertThat(entry.path("known").asBoolean()).isEqualTo(known);
    assertThat(entry.path("name").asText()).isEqualTo(name);
    assertThat(entry.path("suggestion").asText()).isEqualTo(suggestion);
  }

  @Test
  void noSuggestionShowsACountsTokenTheTextOfOnePatient() throws IOException {
    String token = CLUSTER.run("token create", "ada", "--role=counts").succeeded().out().strip();
    try (var ada = HalvernClient.forCluster(CLUSTER.directory(), CLUSTER.config(), token)) {
      for (String code :
          List.of("ADT:discharge", "ADT:Discharge", "ADT:d*", "discharge", "SNOMED:1*", "E119")) {
        assertThat(lookUp(ada, code).path("known").asBoolean()).isFalse();
        assertThat(lookUp(ada, code).has("suggestion")).isFalse();
      }
      assertThat(ada.callGateway("GET", "/v1/codes?search=dischrge", null).has("nearMisses"))
          .isFalse();
    }
  }

  private static JsonNode lookUp(HalvernClient client, String code) {
    JsonNode body = Json.MAPPER.valueToTree(Map.of("codes", List.of(code)));
    return client.callGateway("POST", "/v1/code-names", body).at("/codes/0");
  }
}
