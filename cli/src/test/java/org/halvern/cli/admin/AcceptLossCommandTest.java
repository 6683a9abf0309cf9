package org.halvern.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.halvern.node.http.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AcceptLossCommandTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itSaysWhatToSendAgainWhetherOrNotTheSiteHasReported(boolean reported) {
    var reply = Json.MAPPER.createObjectNode().put("reported", reported).put("version", 8);
    assertThat(AcceptLossCommand.outcome("a", reply)).contains("send any later writes again");
    assertThat(AcceptLossCommand.outcome("a", reply.put("lostVersion", 7)))
        .contains("Version 7 and the others", "send their writes again");
  }
}
