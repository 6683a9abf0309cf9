package org.halvern.formats.atlas;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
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

  /**
   * Sentences on where its cohort may differ from that of OHDSI's tools, or from what was meant.
   */
  public List<String> notes() {
    boolean countsAroundDeaths =
        json.findValues("Death").stream()
            .flatMap(death -> death.path("CorrelatedCriteria").findValues("CriteriaList").stream())
            .anyMatch(criteria -> !criteria.isEmpty());
    List<String> notes = new ArrayList<>();
    if (countsAroundDeaths) {
      notes.add(
          "This definition has a criterion nested in Death. If a person has several rows of death, as from two sites, OHDSI's tools add up the counts around all of them. Halvern counts around each alone, so the two cohorts can differ.");
    }
    if (hasFarEdge("Start", 1) || hasFarEdge("End", -1)) {
      notes.add(
          "A window of this definition starts \"all days after\" or ends \"all days before\". As in OHDSI's tools, that is the far edge of the observation period, or no limit if the period is ignored. It is often a slip, so check the window.");
    }
    return notes;
  }

  private boolean hasFarEdge(String bound, int side) {
    return json.findValues(bound).stream()
        .anyMatch(each -> !each.hasNonNull("Days") && each.path("Coeff").asInt() == side);
  }

  private String print(LongFunction<Optional<String>> codes) {
    return Fields.read("", json, new Printer(codes)::whole);
  }
}
