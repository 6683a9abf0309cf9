package org.halvern.site.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.storage.Deletions;

/** Scratch folders, all of which a restart deletes. */
public final class Folders {
  private Folders() {}

  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  /** A failure is not thrown, but tried again, and an erasure waits for that. */
  public static void discard(Path path) {
    Deletions.ofFolder(path);
  }
}
