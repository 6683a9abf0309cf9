package org.halvern.gateway.codes;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.halvern.model.Draft;
import org.halvern.model.Envelope;
import org.halvern.model.Fsync;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.summaries.Totals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file for each site's latest totals: a version and a {@link Totals}, in an {@link Envelope}. One
 * that cannot be read counts as absent, and the site is asked again.
 */
record TotalsFolder(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(TotalsFolder.class);
  private static final int FORMAT = 1;

  Optional<Totals> read(String site) {
    try {
      ByteBuffer body =
          Envelope.open(Files.readAllBytes(folder.resolve(site))).orElse(ByteBuffer.allocate(0));
      return body.remaining() >= Integer.BYTES && body.getInt() == FORMAT
          ? Optional.of(Totals.parseFrom(body))
          : Optional.empty();
    } catch (IOException absentOrDamaged) {
      return Optional.empty();
    }
  }

  void write(String site, Totals totals) throws IOException {
    try (var draft =
        new Draft(ClusterDirectory.createPrivateFolder(folder).resolve(site + ".draft"))) {
      // Streamed, since several lists of megabytes may be saved at once.
      try (var checked =
          new CheckedOutputStream(Files.newOutputStream(draft.path()), new CRC32C())) {
        checked.write(Ints.toByteArray(FORMAT));
        totals.writeTo(checked);
        checked.write(Ints.toByteArray((int) checked.getChecksum().getValue()));
      }
      // They cannot be fetched again while the site is down, as it may be after the same power cut.
      draft.saveAs(folder.resolve(site));
      Fsync.of(requireNonNull(folder.toAbsolutePath().getParent()));
    }
  }

  void delete(String site) {
    try {
      Files.deleteIfExists(folder.resolve(site));
    } catch (IOException e) {
      LOG.warn("Could not delete the totals of site {}: {}", site, e.toString());
    }
  }

  List<String> sites() throws IOException {
    return MoreFiles.listFiles(ClusterDirectory.createPrivateFolder(folder)).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .toList();
  }
}
