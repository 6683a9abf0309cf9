package org.halvern.storage.codec;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.storage.CorruptStoreException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckedFileTest {
  private static final SealedFile.Format FORMAT = new SealedFile.Format(9, 1);

  @TempDir private Path folder;

  @Test
  void aReadThatFailsIsNoDamage() throws IOException, ReflectiveOperationException {
    try (CheckedFile checked = open(folder.resolve("file"))) {
      // No test can make a disk fail, but a closed file fails every read too.
      Field file = CheckedFile.class.getDeclaredField("file");
      file.setAccessible(true);
      ((Closeable) file.get(checked)).close();

      assertThatThrownBy(() -> checked.page(0))
          .matches(found -> ((CorruptStoreException) found).isReadError());
    }
  }

  @Test
  void aFileThatWasCutShortIsDamaged() throws IOException {
    Path path = folder.resolve("file");
    try (CheckedFile checked = open(path)) {
      Files.write(path, new byte[1]);

      assertThatThrownBy(() -> checked.page(0))
          .matches(found -> !((CorruptStoreException) found).isReadError());
    }
  }

  private static CheckedFile open(Path path) throws IOException {
    SealedFile.write(path, FORMAT, out -> out.writeLong(1));
    return new CheckedFile(
        path, FORMAT, (why, readError) -> new CorruptStoreException(path, why, readError));
  }
}
