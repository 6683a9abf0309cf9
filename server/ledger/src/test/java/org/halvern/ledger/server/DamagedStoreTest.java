package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.halvern.ledger.wire.Batch;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Genesis;
import org.halvern.replication.LogEntry;
import org.halvern.replication.Mark;
import org.halvern.replication.ReplicatedState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedStoreTest {
  @Test
  void aBitThatFlipsBeforeItsFileIsSealedFailsTheCheckpointAndIsReported(@TempDir Path folder)
      throws IOException {
    List<String> reported = new ArrayList<>();
    try (LedgerMachine machine = new LedgerMachine(folder.resolve("scratch"))) {
      machine.onDamage(reported::add);
      machine.restore(Files.createDirectory(folder.resolve("empty")), Mark.START);
      Batch founding =
          Batch.newBuilder()
              .setFormat(LedgerMachine.BATCH_FORMAT)
              .addCommands(Command.newBuilder().setGenesis(Genesis.newBuilder().addSites("a")))
              .build();
      Mark mark = new Mark(1, 1);
      machine.apply(new LogEntry(mark, ByteBuffer.wrap(founding.toByteArray()), List.of()));

      try (ReplicatedState.Capture capture = machine.capture(mark)) {
        for (Path file : MoreFiles.listFiles(folder.resolve("scratch/working"))) {
          if (file.toString().endsWith(".sst")) {
            byte[] content = Files.readAllBytes(file);
            content[10] ^= 4;
            Files.write(file, content);
          }
        }
        Path checkpoint = Files.createDirectory(folder.resolve("checkpoint"));
        assertThatThrownBy(() -> capture.writeTo(checkpoint)).isInstanceOf(IOException.class);
      }
    }
    assertThat(reported).containsExactly("the ledger's store is damaged");
  }
}
