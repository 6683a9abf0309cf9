package org.halvern.site.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.halvern.model.Refusal;
import org.halvern.replication.Backup;
import org.halvern.replication.BackupFile;
import org.halvern.replication.Mark;
import org.halvern.site.Events;
import org.halvern.site.state.Folders;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.EventStore;
import org.halvern.storage.StoreOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupFileTest {
  @TempDir private Path folder;

  @Test
  void aDamagedFileOfTheStoreLeavesTheBackupUnfinished() throws IOException {
    Path checkpoint = folder.resolve("checkpoint");
    try (EventStore store = EventStore.create(folder.resolve("work"), StoreOptions.defaults())) {
      store.patients().register("p1", 0);
      store.apply(1, List.of(Events.event("e1", 1, "p1")));
      store.checkpoint(checkpoint);
    }
    Path backup = folder.resolve("backup.zip");
    write(checkpoint, backup);
    assertThat(BackupFile.verify(backup).files()).isEqualTo(3);

    for (Path file : Folders.list(checkpoint)) {
      byte[] intact = Files.readAllBytes(file);
      byte[] damaged = intact.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(file, damaged);
      assertThatThrownBy(() -> write(checkpoint, backup)).isInstanceOf(CorruptStoreException.class);
      assertThatThrownBy(() -> BackupFile.verify(backup)).isInstanceOf(Refusal.class);
      Files.write(file, intact);
    }
  }

  private static void write(Path checkpoint, Path backup) throws IOException {
    try (OutputStream output = Files.newOutputStream(backup)) {
      BackupFile.write(
          "cluster", "a", Backup.of(Mark.START, checkpoint), BackupRoute::copy, output);
    }
  }
}
