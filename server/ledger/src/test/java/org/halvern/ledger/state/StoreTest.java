package org.halvern.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTest {
  /** The audit trail keeps each query's text. Long ones go to files with a setting of their own. */
  @ParameterizedTest
  @ValueSource(ints = {100, 5000})
  void textsOfAnyLengthAreCompressed(int codes, @TempDir Path folder) throws IOException {
    Random random = new Random(1);
    long written = 0;
    try (Store store = new Store(folder.resolve("work"))) {
      for (int key = 0; written < 4 << 20; key++) {
        byte[] text =
            random
                .ints(codes, 0, 100)
                .mapToObj("\"ICD10CM:E11.%d\""::formatted)
                .collect(Collectors.joining(", "))
                .getBytes(UTF_8);
        store.put(Ints.toByteArray(key), text);
        written += text.length;
      }
      store.checkpoint(folder.resolve("saved"));
    }

    try (Stream<Path> files = Files.list(folder.resolve("saved"))) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(written / 3);
    }
  }

  @Test
  void aStoreThatCannotBeSeenIsNotReplacedByAnEmptyOne(@TempDir Path folder) throws IOException {
    Path saved = folder.resolve("saved");
    try (Store store = new Store(folder.resolve("work"))) {
      store.putLong(new byte[] {1}, 7);
      store.checkpoint(saved);
    }
    Files.delete(saved.resolve("CURRENT"));

    assertThatThrownBy(() -> new Store(saved).close())
        .isInstanceOf(UncheckedIOException.class)
        .rootCause()
        .hasMessageContaining("existing log file");
  }
}
