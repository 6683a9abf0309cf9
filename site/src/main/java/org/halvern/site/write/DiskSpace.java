package org.halvern.site.write;

import java.io.File;
import java.nio.file.Path;
import java.util.Optional;
import org.halvern.model.Refusal;

/**
 * Refuses new events shortly before the disk is full, so that the log, checkpoints and compaction
 * keep the room that they need to free space again.
 */
public final class DiskSpace {
  private static final long MAX_RESERVE_BYTES = 256L << 20;
  private static final int DISK_BYTES_PER_RESERVE_BYTE = 20;

  private final File folder;
  private final long reserveBytes;

  public DiskSpace(Path folder, long reserveBytes) {
    this.folder = folder.toFile();
    this.reserveBytes = reserveBytes;
  }

  /** Reserves a twentieth of the disk, up to 256 MiB. */
  public static DiskSpace of(Path folder) {
    long share = folder.toFile().getTotalSpace() / DISK_BYTES_PER_RESERVE_BYTE;
    return new DiskSpace(folder, Math.min(MAX_RESERVE_BYTES, share));
  }

  /** What to tell the operator while the disk is too full. */
  public Optional<String> problem() {
    long freeBytes = folder.getUsableSpace();
    return freeBytes >= reserveBytes
        ? Optional.empty()
        : Optional.of(
            "this replica's disk is full (%d MiB free, %d MiB needed); free some space"
                .formatted(freeBytes >> 20, reserveBytes >> 20));
  }

  public void requireRoom() {
    Optional<String> problem = problem();
    if (problem.isPresent()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, problem.get());
    }
  }
}
