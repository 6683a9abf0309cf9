package org.halvern.cli;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Other programs that some tests need, and skip without. */
final class Programs {
  private Programs() {}

  /** The first of these names that is on the path. */
  static Optional<Path> find(String... names) {
    for (String name : names) {
      for (String folder : Splitter.on(File.pathSeparator).split(System.getenv("PATH"))) {
        if (Files.isExecutable(Path.of(folder, name))) {
          return Optional.of(Path.of(folder, name));
        }
      }
    }
    return Optional.empty();
  }
}
