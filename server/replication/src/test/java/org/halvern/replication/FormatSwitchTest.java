package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormatSwitchTest {
  @TempDir Path root;

  @Test
  void aNewGroupHasSwitchedThoughANodeNeverStarted() throws IOException {
    try (TestGroup group = unfounded()) {
      group.start("a", "b");
      group.write(1);
      group.awaitAgreement();

      assertThat(group.runningNodes()).allMatch(node -> group.replica(node).hasSwitched());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldGroupWaitsForItsLastNodeAndNeverAgain(boolean checkpointed) throws IOException {
    try (TestGroup group = unfounded()) {
      stateLastRelease(group, "abc");
      group.start(group.nodes);
      group.write(1);
      group.awaitAgreement();
      group.kill("c");
      stateLastRelease(group, "c");
      group.write(1);
      TestGroup.never("it switches without c", group.replica("a")::hasSwitched);

      stateLastRelease(group, "");
      group.start("c");
      TestGroup.await(
          "all switch",
          () -> group.nodes.stream().map(group::replica).allMatch(Replica::hasSwitched));
      group.write(1);
      group.awaitAgreement();
      if (checkpointed) {
        group.awaitCheckpoint("a");
        group.awaitCheckpoint("b");
      }
      group.kill(group.nodes);
      group.start("a", "b");
      group.awaitAgreement();

      assertThat(group.runningNodes()).allMatch(node -> group.replica(node).hasSwitched());
    }
  }

  private TestGroup unfounded() throws IOException {
    TestGroup group = new TestGroup(root, 3, Tuning.DEFAULT);
    for (String node : group.nodes) {
      Replicas.bootstrap(group.dataDir(node));
    }
    return group;
  }

  private static void stateLastRelease(TestGroup group, String nodes) {
    group.network.changeReply =
        reply ->
            reply.hasStanding() && nodes.contains(reply.getStanding().getNode())
                ? reply.toBuilder()
                    .setStanding(reply.getStanding().toBuilder().setRelease("0.6.0"))
                    .build()
                : reply;
  }
}
