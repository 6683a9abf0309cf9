package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MemoryLimitTest {
  @Test
  void whatIsAvailableIsTheLesserOfTheMachinesAndTheContainers(@TempDir Path root)
      throws IOException {
    var available = new AvailableMemory(root);
    assertThat(available.getAsLong()).isEqualTo(Long.MAX_VALUE);

    Path proc = Files.createDirectories(root.resolve("proc"));
    Files.writeString(proc.resolve("meminfo"), "MemFree:   1 kB\nMemAvailable:    8 kB\n");
    Path group = Files.createDirectories(root.resolve("sys/fs/cgroup"));
    Files.writeString(group.resolve("memory.stat"), "anon 3000\nfile 900\nanon_thp 0\n");
    Files.writeString(group.resolve("memory.max"), "max\n");
    assertThat(available.getAsLong()).isEqualTo(8192);

    Files.writeString(group.resolve("memory.max"), "4000\n");
    assertThat(available.getAsLong()).isEqualTo(1000);
  }

  @Test
  void aMachineOf16GiBTakesABillionEventsAndRefusesHalfAsManyAgain() {
    var limit = new MemoryLimit(16L << 30);
    var billion =
        new StoreStats(250, 1_000_000_000, 0, 19_000_000_000L, 4_900_000_000L, false, 0, 0);
    limit.requireRoom(billion, 100_000_000);
    assertThatThrownBy(() -> limit.requireRoom(billion, 500_000_000))
        .matches(e -> ((Refusal) e).kind() == Refusal.Kind.TOO_LARGE)
        .hasMessageContaining("more than 9830 MiB of this replica's 16384 MiB");
  }
}
