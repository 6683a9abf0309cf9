package org.halvern.formats.atlas;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.halvern.formats.omop.OmopCodes;
import org.halvern.model.Refusal;
import org.halvern.model.Vocabulary;

/**
 * A cohort definition or a concept set as ATLAS exports it, bare or as WebAPI's {@code expression}.
 */
public record AtlasDefinition(JsonNode json) {
  public AtlasDefinition {
    JsonNode inner = json.path("expression");
    if (inner.isTextual()) {
      try {
        json = new ObjectMapper().readTree(inner.textValue());
      } catch (JsonProcessingException _) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT, "In the ATLAS definition, expression is not JSON.");
      }
    } else if (inner.isObject()) {
      json = inner;
    }
  }

  /** The query, with the vocabulary's codes. Refuses by name what cannot be run exactly. */
  public String query(Vocabulary vocabulary) {
    return print(vocabulary::codeOf);
  }

  /** The same with concept ids for codes, to check and record it before a vocabulary is chosen. */
  public String queryByIds() {
    return print(id -> Optional.of(OmopCodes.unlisted(id)));
  }

  /** Sentences on where its cohort may differ from that of OHDSI's tools. */
  public List<String> notes() {
    boolean countsAroundDeaths =
        json.findValues("Death").stream()
            .flatMap(death -> death.path("CorrelatedCriteria").findValues("CriteriaList").stream())
            .anyMatch(criteria -> !criteria.isEmpty());
    return countsAroundDeaths
        ? List.of(
            "This definition has a criterion nested in Death. If a person has several rows of death, as from two sites, OHDSI's tools add up the counts around all of them. Halvern counts around each alone, so the two cohorts can differ.")
        : List.of();
  }

  private String print(LongFunction<Optional<String>> codes) {
    return Fields.read("", json, new Printer(codes)::whole);
  }
}
