package org.halvern.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.model.Refusal;

/** Checks of files that the user names. */
final class InputFiles {
  private InputFiles() {}

  static Path requireReadable(Path file) {
    if (!Files.exists(file)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + ": no such file");
    } else if (Files.isDirectory(file)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + " is a folder, not a file");
    } else if (!Files.isReadable(file)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + ": permission denied");
    }
    return file;
  }
}
