package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.replication.TestGroup.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.node.Problem;
import org.halvern.replication.files.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestsTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaWithOtherContentsStandsAsideAndKeepsThemUntilAnAdminEmptiesIt(boolean leads)
      throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      String odd = leads ? group.leader() : group.followers().getFirst();
      group.notebook(odd).scribble("only here");
      await("it alone stands aside", () -> aside(group).equals(List.of(odd)));
      group.awaitProblem(odd, Problem.Cause.DIVERGED);
      assertThatThrownBy(() -> group.writeAt(odd, TestGroup.PATIENCE))
          .hasMessageContaining("stands aside");
      await("another leads", () -> !group.leader().equals(odd));
      await("it alone stands aside", () -> aside(group).equals(List.of(odd)));
      Mark written = group.writeAt(group.leader(), TestGroup.PATIENCE);
      group.replica(odd).await(written, TestGroup.PATIENCE);
      assertThat(group.notebook(odd).notes()).contains("only here");

      group.kill(odd);
      Disk.delete(group.dataDir(odd));
      group.start(odd);
      group.awaitAgreement();
      await("none stands aside", () -> aside(group).isEmpty());
    }
  }

  @Test
  void oneAgainstOneBothStandAsideThroughARestartUntilTheThirdHasSpoken() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, TestGroup.TINY)) {
      group.kill("c");
      group.notebook("a").scribble("wrong");
      await("both stand aside", () -> aside(group).size() == 2);
      group.kill("b");
      group.start("b");
      assertThat(group.replica("b").standsAside()).isTrue();
      group.start("c");
      await("the majority has settled it", () -> aside(group).equals(List.of("a")));
      assertThat(group.notebook("a").notes()).contains("wrong");
    }
  }

  private static List<String> aside(TestGroup group) {
    return group.runningNodes().stream().filter(node -> group.replica(node).standsAside()).toList();
  }
}
