package org.halvern.cli;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Other programs that some tests need, and skip without. */
final class Programs {
  private Programs() {}

  /** The first of these names that is on the path. */
  static Optional<Path> find(String... names) {
    return Stream.of(names).flatMap(name -> all(name).stream()).findFirst();
  }

  /** A version manager's Python often comes before the system's, which has the libraries. */
  static String firstThatRuns(String name, String option, String probe) throws Exception {
    for (Path program : all(name)) {
      if (new ProcessBuilder(program.toString(), option, probe).start().waitFor() == 0) {
        return program.toString();
      }
    }
    return Assumptions.abort("needs " + name + " that can " + probe);
  }

  /** Every program of this name, in the order of the path. */
  static List<Path> all(String name) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getenv("PATH"))
        .map(folder -> Path.of(folder, name))
        .filter(Files::isExecutable)
        .toList();
  }
}
