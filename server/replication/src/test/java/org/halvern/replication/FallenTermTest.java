package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.replication.TestGroup.never;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a rollback, two of three can go on in a lower term than the third has reached. */
class FallenTermTest {
  @TempDir Path root;

  @Test
  void theThirdDoesNotOverruleThemWhileTheWitnessIsAway() throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.trustsFourOfFive = true;
      group.write(1);
      group.awaitAgreement();
      String idOfB = group.memberId("b");
      Mark floor = group.floor.get();
      Set<String> kept = Set.copyOf(group.acknowledged);
      long term = group.member("b").term();
      group.kill("a", "b", "c");
      Mishaps.copy(group.dataDir("b"), root.resolve("copy"));
      for (long reached = term; reached < term + 4; group.kill("a", "b")) {
        group.start("a", "b");
        group.write(1);
        reached = group.member("a").term();
      }
      // The witness was never told of those writes, so they count as not acknowledged.
      Mishaps.rollBack(root.resolve("copy"), group.dataDir("b"), idOfB);
      group.floor.set(floor);
      group.acknowledged.retainAll(kept);
      group.start("b", "c");
      group.write(2);
      group.awaitAgreement();
      group.kill("b", "c");

      group.witnessCutOff = true;
      group.start("a", "b", "c");

      never("it leads", () -> group.replica("a").isLeader());
      group.witnessCutOff = false;
      group.write(1);
      group.awaitAgreement();
      assertThat(group.memberId("b")).isEqualTo(idOfB);
    }
  }
}
