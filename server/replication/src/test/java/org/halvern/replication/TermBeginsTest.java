package org.halvern.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.halvern.replication.state.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermBeginsTest {
  @Test
  void theWitnessIsToldAfterAllEarlierWritesAndBeforeTheNext(@TempDir Path root)
      throws IOException {
    try (TestGroup group = TestGroup.found(root, 3, Tuning.DEFAULT)) {
      group.write(3);
      Set<String> earlier = Set.copyOf(group.acknowledged);
      group.kill("a", "b", "c");
      List<List<String>> applied = new CopyOnWriteArrayList<>();
      group.whenTermBegins = leader -> applied.add(group.notebook(leader).notes());

      group.start("a", "b", "c");
      group.write(3);

      assertThat(applied.getFirst()).containsExactlyInAnyOrderElementsOf(earlier);
    }
  }
}
