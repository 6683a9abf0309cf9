package org.halvern.formats.atlas;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AtlasNotesTest {
  private static final String VISITS =
      "{'Type': 'ALL', 'CriteriaList': [{'Criteria': {'VisitOccurrence': {}}, 'Occurrence': {'Type': 2, 'Count': 2}}]}";

  private static List<String> notes(String kind, String nested) throws IOException {
    String json =
        "{'PrimaryCriteria': {'CriteriaList': [{'%s': {'CorrelatedCriteria': %s}}]}}"
            .formatted(kind, nested);
    return new AtlasDefinition(new ObjectMapper().readTree(json.replace('\'', '"'))).notes();
  }

  @Test
  void onlyACountNestedInDeathIsNoted() throws IOException {
    assertThat(notes("Death", VISITS)).singleElement().asString().contains("nested in Death");
    assertThat(notes("Death", "{'Type': 'ANY', 'Groups': [" + VISITS + "]}")).hasSize(1);
    assertThat(notes("Death", "{'Type': 'ALL', 'CriteriaList': []}")).isEmpty();
    assertThat(notes("Observation", VISITS)).isEmpty();
  }
}
