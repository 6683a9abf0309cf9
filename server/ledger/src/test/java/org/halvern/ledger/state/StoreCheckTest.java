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
  void aFlippedBitInTheManifestIsFoundOrChangesNothing(@TempDir Path folder) throws IOException {
    Path checkpoint = folder.resolve("checkpoint");
    try (Store store = new Store(folder.resolve("work"))) {
      store.put(new byte[] {1}, new byte[] {1});
      store.checkpoint(checkpoint);
    }
    long digest = LedgerDigest.of(checkpoint);
    Path manifest =
        MoreFiles.listFiles(checkpoint).stream()
            .filter(file -> file.getFileName().toString().startsWith("MANIFEST-"))
            .findFirst()
            .orElseThrow();
    byte[] sound = Files.readAllBytes(manifest);
    int found = 0;

    for (int offset = 0; offset < sound.length; offset += 13) {
      byte[] damaged = sound.clone();
      damaged[offset] ^= 4;
      Files.write(manifest, damaged);
      try {
        new StoreCheck().verify(checkpoint);
      } catch (StoreDamage expected) {
        found++;
        continue;
      }
      assertThat(LedgerDigest.of(checkpoint)).as("at byte " + offset).isEqualTo(digest);
    }

    assertThat(found).isPositive();
  }
}
