package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Seen;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HighestSeenTest {
  @Test
  void theHighestOutlivesARestartAndDamageIsNeverBelieved(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("seen");
    Seen high =
        Seen.newBuilder()
            .setPosition(9)
            .setHash(-1)
            .setSeal(5)
            .setEpoch(1)
            .setCovered(Point.newBuilder().setPosition(3).setHash(4))
            .build();
    HighestSeen seen = new HighestSeen(file);
    seen.raise(high);
    seen.raise(Seen.newBuilder().setPosition(8).setEpoch(1).build());
    seen.raise(Seen.newBuilder().setPosition(99).build());
    seen.sync();
    assertThat(new HighestSeen(file).get()).isEqualTo(high);

    byte[] bytes = Files.readAllBytes(file);
    bytes[5] ^= 1;
    Files.write(file, bytes);
    assertThat(new HighestSeen(file).get().getPosition()).isZero();
  }
}
