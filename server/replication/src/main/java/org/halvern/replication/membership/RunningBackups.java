package org.halvern.replication.membership;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.halvern.replication.Backup;

/** A backup's folder links to files that the replica may since have deleted, until it goes too. */
final class RunningBackups {
  private final Map<Path, Long> positionsAtStart = new ConcurrentHashMap<>();
  private final Set<Path> beingLinked = ConcurrentHashMap.newKeySet();

  /**
   * @param forgotten the last request to forget history that the replica has met
   */
  Backup start(Path folder, long forgotten, Supplier<Backup> link) {
    dropEnded();
    beingLinked.add(folder);
    positionsAtStart.put(folder, forgotten);
    try {
      return link.get();
    } finally {
      beingLinked.remove(folder);
    }
  }

  /** Whether one began before that request was met. */
  boolean anyBefore(long forgotten) {
    dropEnded();
    return positionsAtStart.values().stream().anyMatch(position -> position < forgotten);
  }

  private void dropEnded() {
    positionsAtStart
        .keySet()
        .removeIf(folder -> !beingLinked.contains(folder) && Files.notExists(folder));
  }
}
