package org.halvern.storage.files;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import org.halvern.model.Fsync;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.codec.SealedFile;
import org.halvern.storage.codec.SealedFile.Format;

/** The kinds of file that the store writes, and how they are named, shared and checked. */
public final class StoreFiles {
  public static final Format SEGMENT = new Format(1, 4, 1);
  public static final Format PATIENTS = new Format(2, 1);
  public static final Format CHECKPOINT_MANIFEST = new Format(3, 2);
  public static final Format BULK_MANIFEST = new Format(4, 2, 1);

  /** A step that touches the disk. */
  @FunctionalInterface
  public interface Step<T> {
    T run() throws IOException;
  }

  private StoreFiles() {}

  /** Runs a step on a file, and turns its failure into the store's unchecked exceptions. */
  public static <T> T on(Path file, Step<T> step) {
    try {
      return step.run();
    } catch (SealedFile.DamageException e) {
      throw new CorruptStoreException(file, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A name that no other file, on any replica, has or will have. */
  public static String newName(String extension) {
    return UUID.randomUUID() + "." + extension;
  }

  /** Gives an immutable file a second name, by a hard link where the file system has them. */
  public static void share(Path file, Path target) {
    on(
        file,
        () -> {
          try {
            return Files.createLink(target, file);
          } catch (NoSuchFileException e) {
            if (Files.exists(file)) {
              throw e;
            }
            throw SealedFile.missing();
          } catch (FileSystemException | UnsupportedOperationException e) {
            sync(Files.copy(file, target));
            return target;
          }
        });
  }

  /** Makes a new folder, and the names in it, durable. */
  public static void syncFolder(Path folder) {
    sync(folder);
    sync(folder.resolve(".."));
  }

  private static void sync(Path fileOrFolder) {
    try {
      Fsync.of(fileOrFolder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void createFolder(Path folder) {
    on(folder, () -> Files.createDirectories(folder));
  }

  public static void emptyFolder(Path folder) {
    createFolder(folder);
    try {
      MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
