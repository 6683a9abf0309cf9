package org.halvern.storage;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.storage.files.StoreFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes scratch files, and remembers for the whole process those that would not go, since they
 * may have an erased patient's events. A start empties the scratch folders.
 */
public final class Deletions {
  private static final Logger LOG = LoggerFactory.getLogger(Deletions.class);
  private static final Map<Path, StoreFiles.Step<?>> FAILED = new ConcurrentHashMap<>();

  private Deletions() {}

  public static void ofFile(Path file) {
    attempt(file, () -> Files.deleteIfExists(file));
  }

  /** With all that is in it. */
  public static void ofFolder(Path folder) {
    attempt(folder, () -> deleteTree(folder));
  }

  /** Tries those again that have failed within a folder, and says whether none is left. */
  public static boolean finishIn(Path folder) {
    Map<Path, StoreFiles.Step<?>> within = Maps.filterKeys(FAILED, path -> path.startsWith(folder));
    within.forEach(Deletions::attempt);
    return within.isEmpty();
  }

  private static void attempt(Path path, StoreFiles.Step<?> deletion) {
    try {
      var _ = deletion.run();
      FAILED.remove(path);
    } catch (IOException | DirectoryIteratorException e) {
      if (FAILED.put(path, deletion) == null) {
        LOG.warn("Could not delete {}, and will try again: {}", path, e.toString());
      }
    }
  }

  private static boolean deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
        for (Path child : children) {
          var _ = deleteTree(child);
        }
      } catch (NoSuchFileException _) {
        // Whoever made it has deleted it meanwhile.
      }
    }
    return Files.deleteIfExists(path);
  }
}
