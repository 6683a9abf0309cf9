package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.Correction;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RetireSiteTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--sites", "a,x");

  @Test
  void aSiteStaysInTheConfigurationUntilItsCorrectionsAreLoggedElsewhere() throws Exception {
    Correction move = new Correction("move", List.of("a", "x"));
    List<Event> part = List.of(Event.retraction("e1", 2));
    CLUSTER.client().writePart("a", part, move);
    CLUSTER.kill(CLUSTER.config().replicas("a"));
    assertThat(CLUSTER.client().writePart("x", part, move))
        .isInstanceOf(Correction.Acknowledged.class);

    assertThat(retire().expect(ExitCode.FAILED).err()).contains("stays in cluster.yaml", "[a]");
    assertThat(CLUSTER.config().sites()).containsExactly("a", "x");

    CLUSTER.run("up", "--node", "a-1,a-2,a-3").succeeded();
    assertThat(CLUSTER.client().writePart("a", part, move))
        .isInstanceOf(Correction.Acknowledged.class);
    retire().succeeded();
    assertThat(CLUSTER.config().sites()).containsExactly("a");
  }

  private static Run retire() {
    return CLUSTER.run("retire-site", "--site", "x", "--yes", "--drain", 0);
  }
}
