package org.halvern.model;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes what has been written survive a power cut. */
public final class Fsync {
  private Fsync() {}

  /** Syncs a file's contents, or the names in a folder. */
  public static void of(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }
}
