package org.halvern.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What happens to the data folders of stopped nodes. */
public final class Disks {
  private Disks() {}

  public static Map<Path, byte[]> read(Path folder) throws IOException {
    Map<Path, byte[]> files = new HashMap<>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        files.put(file, Files.readAllBytes(file));
      }
    }
    return files;
  }

  /** Files that are still there are rewritten in place, as a restore from a backup may do. */
  public static void overwrite(Path folder, Map<Path, byte[]> files) throws IOException {
    putBack(folder, files, Set.of());
  }

  /** As a volume snapshot does it: the file by which a replica knows a copy is left as it was. */
  public static void rollBack(Path folder, Map<Path, byte[]> files) throws IOException {
    putBack(folder, files, Set.of(folder.resolve("replication/anchor")));
  }

  private static void putBack(Path folder, Map<Path, byte[]> files, Set<Path> untouched)
      throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path : all.sorted(Comparator.reverseOrder()).toList()) {
        if (files.keySet().stream().noneMatch(kept -> kept.startsWith(path))) {
          Files.delete(path);
        }
      }
    }
    for (Map.Entry<Path, byte[]> file : files.entrySet()) {
      if (!untouched.contains(file.getKey())) {
        Files.createDirectories(file.getKey().getParent());
        Files.write(file.getKey(), file.getValue());
      }
    }
  }
}
