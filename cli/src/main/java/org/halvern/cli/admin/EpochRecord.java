package org.halvern.cli.admin;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.cli.cluster.NodeReport;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.Role;

/**
 * The highest epoch of the ledger that was seen from a cluster's folder. The next must start above
 * it, also when the ledger is empty and every node that remembers it is down.
 */
record EpochRecord(Path file) {
  private static final String HEADER = "halvern ledger epoch, version 1\n";

  static EpochRecord in(ClusterDirectory directory) {
    return new EpochRecord(directory.root().resolve("ledger-epoch"));
  }

  /** 0 if there was none. */
  int read() throws IOException {
    String text;
    try {
      text = Files.readString(file);
    } catch (NoSuchFileException neverRebuilt) {
      return 0;
    }
    Integer epoch =
        text.startsWith(HEADER) ? Ints.tryParse(text.substring(HEADER.length()).strip()) : null;
    if (epoch == null) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          file + " is damaged or from a later release; delete it, and start the sites first");
    }
    return epoch;
  }

  /** Takes note of a rebuild that was run from elsewhere, or by a release that kept no record. */
  void catchUpWith(List<NodeReport> reports) throws IOException {
    long epoch =
        reports.stream()
            .filter(report -> report.node().role() == Role.LEDGER)
            .mapToLong(report -> report.said().path("epoch").asLong())
            .max()
            .orElse(0);
    if (epoch > 0 && epoch > read()) {
      write(epoch);
    }
  }

  void write(long epoch) throws IOException {
    ClusterDirectory.writePrivately(file, HEADER + epoch + "\n");
  }
}
