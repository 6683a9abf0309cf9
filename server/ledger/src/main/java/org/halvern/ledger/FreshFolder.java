package org.halvern.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.model.Fsync;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a site replica began on an empty or restored folder, and has not been told everything
 * again since. Until then it cannot show that a ledger has forgotten nothing. An empty file says
 * so.
 */
final class FreshFolder {
  private static final Logger LOG = LoggerFactory.getLogger(FreshFolder.class);

  private final Path file;
  private volatile boolean isFresh;

  FreshFolder(Path dataDir, boolean remembersNothing) {
    file = dataDir.resolve("fresh");
    isFresh = remembersNothing || !Files.notExists(file);
    if (remembersNothing) {
      try {
        Files.write(file, new byte[0]);
        Fsync.of(dataDir);
      } catch (IOException e) {
        // A full disk must not keep the node from starting.
        LOG.warn("Could not write {}", file, e);
      }
    }
  }

  boolean isFresh() {
    return isFresh;
  }

  void noteUpToDate() {
    if (isFresh) {
      isFresh = false;
      // If the file stays, the next run does this again.
      var _ = file.toFile().delete();
    }
  }
}
