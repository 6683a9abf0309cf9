package org.halvern.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DraftTest {
  @TempDir Path folder;

  @Test
  void aProcessThatIsStoppedBySignalLeavesNoDraft() throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classes = System.getProperty("java.class.path");
    Process writer =
        new ProcessBuilder(java, "-cp", classes, Writer.class.getName(), folder.toString()).start();
    try (var said = writer.inputReader()) {
      assertThat(Path.of(said.readLine())).exists();
      writer.destroy();
      writer.waitFor();
    }

    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void onlyDraftsThatWereAbandonedAreSweptUp() throws Exception {
    Path abandoned = Files.createFile(folder.resolve("draft-1.partial"));
    Path running = Files.createFile(folder.resolve("draft-2.partial"));
    Path usersOwn = Files.createFile(folder.resolve("draft-of-my-paper.partial"));
    var yesterday = FileTime.from(Instant.now().minus(Duration.ofDays(1)));
    Files.setLastModifiedTime(abandoned, yesterday);
    Files.setLastModifiedTime(usersOwn, yesterday);

    Draft.in(folder).close();

    assertThat(abandoned).doesNotExist();
    assertThat(running).exists();
    assertThat(usersOwn).exists();
  }

  static final class Writer {
    private Writer() {}

    static void main(String[] arguments) throws Exception {
      try (Draft draft = Draft.in(Path.of(arguments[0]))) {
        System.out.println(draft.path());
        Thread.sleep(Duration.ofMinutes(1));
      }
    }
  }
}
