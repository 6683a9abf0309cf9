package org.halvern.replication;

import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.halvern.model.Refusal;
import org.halvern.testkit.Fuzzer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFuzzTest {
  @Test
  void aBackupIsVerifiedOrRefused(@TempDir Path folder) throws Exception {
    Path checkpoint = Files.createDirectories(folder.resolve("checkpoint"));
    Files.writeString(checkpoint.resolve("manifest"), "one");
    Files.writeString(checkpoint.resolve("segment"), "two");
    ByteArrayOutputStream good = new ByteArrayOutputStream();
    BackupFile.write("cluster", "a", Backup.of(new Mark(5, 7), checkpoint), Files::copy, good);
    Fuzzer.of(2000, Refusal.class)
        .decode(
            List.of(good.toByteArray()),
            bytes -> BackupFile.verify(Files.write(folder.resolve("backup"), bytes)));
  }
}
