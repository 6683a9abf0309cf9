package org.halvern.cli.common;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.halvern.client.Endpoints;
import org.halvern.client.HalvernClient;
import org.junit.jupiter.api.Test;

class NetworkVocabularyTest {
  @Test
  void aVocabularyThatCannotBeReadIsNotTakenForAnEmptyOne() {
    try (var noGateway = new HalvernClient(new Endpoints(List.of(), List.of(), Map.of()), "t")) {
      assertThatThrownBy(() -> NetworkVocabulary.newest(noGateway))
          .hasMessageContaining("--concepts");
    }
  }
}
