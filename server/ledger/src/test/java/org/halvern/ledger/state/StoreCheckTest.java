package org.halvern.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreCheckTest {
  @ParameterizedTest
  @CsvSource({"10000, .sst", "100000, .blob"})
  void damageInAFileThatNoCheckpointHadYetIsFound(int bytes, String kind, @TempDir Path folder)
      throws IOException {
    StoreCheck check = new StoreCheck();
    byte[] value = new byte[bytes];
    new Random(1).nextBytes(value);
    try (Store store = new Store(folder.resolve("work"))) {
      store.put(new byte[] {1}, value);
      store.checkpoint(folder.resolve("first"));
      check.verify(folder.resolve("first"));
      store.put(new byte[] {2}, value);
      store.checkpoint(folder.resolve("second"));
    }
    Path newest =
        MoreFiles.listFiles(folder.resolve("second")).stream()
            .filter(file -> file.toString().endsWith(kind))
            .sorted()
            .toList()
            .getLast();
    byte[] content = Files.readAllBytes(newest);
    content[bytes / 2] ^= 4;
    Files.write(newest, content);

    assertThatThrownBy(() -> check.verify(folder.resolve("second")))
        .isInstanceOf(StoreDamage.class);
  }

  @Test
  void aFlippedBitAnywhereInTheManifestIsFound(@TempDir Path folder) throws IOException {
    Path checkpoint = folder.resolve("checkpoint");
    try (Store store = new Store(folder.resolve("work"))) {
      // The manifest names each table's first and last key, so it spans several blocks.
      store.put(new byte[20_001], new byte[] {1});
      store.checkpoint(checkpoint);
    }
    Path manifest =
        MoreFiles.listFiles(checkpoint).stream()
            .filter(file -> file.getFileName().toString().startsWith("MANIFEST-"))
            .findFirst()
            .orElseThrow();
    byte[] content = Files.readAllBytes(manifest);
    assertThat(content.length).isGreaterThan(32 << 10);
    new StoreCheck().verify(checkpoint);

    for (int offset = 0; offset < content.length; offset++) {
      content[offset] ^= 4;
      assertThat(ManifestCheck.isIntact(content)).as("at byte %d", offset).isFalse();
      content[offset] ^= 4;
    }

    content[content.length / 2] ^= 4;
    Files.write(manifest, content);
    assertThatThrownBy(() -> new StoreCheck().verify(checkpoint)).isInstanceOf(StoreDamage.class);
  }
}
