package org.halvern.formats.table;

import java.nio.file.Path;
import java.util.Map;

/**
 * One file of a table.
 *
 * @param partitions the cells that all of its rows share, and that it does not hold itself
 * @param previousPartitions those of them that release 0.2 read
 */
public record TablePart(
    Path file, Map<String, String> partitions, Map<String, String> previousPartitions) {
  static TablePart alone(Path file) {
    return new TablePart(file, Map.of(), Map.of());
  }
}
