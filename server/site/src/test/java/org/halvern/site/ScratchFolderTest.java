package org.halvern.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchFolderTest {
  @Test
  void aLoadThatGetsNoScratchFolderMayBeSentAgain(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, List.of("a"), 1, TestCluster.SMALL)) {
      NodeClient a = cluster.at("a-1");
      Path scratch = cluster.dataDir("a-1").resolve("scratch");
      Path aside = Files.move(Files.createDirectories(scratch), root.resolve("aside"));
      Files.createFile(scratch);

      assertThat(a.load(Events.many("e", 200)).expect(503).error()).contains("to disk");

      Files.delete(scratch);
      Files.move(aside, scratch);
      a.load(Events.many("e", 200)).expect(200);
    }
  }
}
