package org.halvern.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.halvern.ledger.wire.Command;
import org.halvern.node.config.ClusterDirectory;

/**
 * Commands that wait for the ledger. The file has a line that names its format, and then a command
 * in Base64 on each line.
 */
final class UnsentCommands {
  private static final String HEADER = "halvern unsent audit entries, version 1";

  private final Path file;

  UnsentCommands(Path file) {
    this.file = file;
  }

  /** Returns once the command is durable here. */
  synchronized void add(Command command) throws IOException {
    List<String> lines = unsent();
    lines.add(Base64.getEncoder().encodeToString(command.toByteArray()));
    keep(lines);
  }

  boolean isEmpty() {
    return Files.notExists(file);
  }

  /** For one thread. */
  void sendTo(Ledger ledger) {
    try {
      for (String line : unsent()) {
        ledger.call(Command.parseFrom(Base64.getDecoder().decode(line)).toBuilder());
        forget(line);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void forget(String line) throws IOException {
    List<String> lines = unsent();
    lines.remove(line);
    keep(lines);
  }

  private synchronized List<String> unsent() throws IOException {
    List<String> lines = new ArrayList<>(isEmpty() ? List.of() : Files.readAllLines(file));
    lines.remove(HEADER);
    return lines;
  }

  private void keep(List<String> lines) throws IOException {
    if (lines.isEmpty()) {
      Files.delete(file);
    } else {
      ClusterDirectory.writePrivately(file, HEADER + "\n" + String.join("\n", lines) + "\n");
    }
  }
}
