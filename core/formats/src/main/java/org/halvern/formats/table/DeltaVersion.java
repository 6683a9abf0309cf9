package org.halvern.formats.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How far a copy of a Delta table goes.
 *
 * @param tableId the same for all copies, and another for a table that was made anew
 */
public record DeltaVersion(Path folder, String tableId, int lastCommit) {
  /** Of each Delta table in which a file of these lies. */
  public static List<DeltaVersion> allOf(List<Table> tables) throws IOException {
    List<DeltaVersion> versions = new ArrayList<>();
    Set<Path> seen = new HashSet<>();
    for (Table table : tables) {
      for (Path file : table.files()) {
        for (Path above = TableFolder.inRealFolder(file).getParent();
            above != null && seen.add(above);
            above = above.getParent()) {
          if (Files.isDirectory(above.resolve(DeltaLog.FOLDER))) {
            versions.add(DeltaLog.versionOf(above));
          }
        }
      }
    }
    return versions;
  }
}
