package org.halvern.replication;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.halvern.replication.wire.FileInfo;

/**
 * Describes and verifies immutable files. Catch-up takes files with equal size and checksum for the
 * same file, so the checksum has 64 bits: two CRCs that processors compute at memory speed.
 */
final class Checksums {
  private static final int BUFFER_BYTES = 256 << 10;

  private Checksums() {}

  static FileInfo describe(Path file, String name) throws IOException {
    CRC32C high = new CRC32C();
    CRC32 low = new CRC32();
    long bytes = 0;
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = Files.newInputStream(file)) {
      for (int read; (read = in.read(buffer)) >= 0; bytes += read) {
        high.update(buffer, 0, read);
        low.update(buffer, 0, read);
      }
    }
    long checksum = high.getValue() << 32 | low.getValue();
    return FileInfo.newBuilder().setName(name).setBytes(bytes).setChecksum(checksum).build();
  }

  static boolean matches(Path file, FileInfo expected) throws IOException {
    return Files.isRegularFile(file)
        && Files.size(file) == expected.getBytes()
        && describe(file, expected.getName()).equals(expected);
  }

  /** A file name that stands for the contents. */
  static String contentName(FileInfo file) {
    return file.getBytes() + "-" + HexFormat.of().toHexDigits(file.getChecksum());
  }

  static long totalBytes(List<FileInfo> files) {
    return files.stream().mapToLong(FileInfo::getBytes).sum();
  }

  /** Resolves a name that a peer sent, which must stay inside the folder. */
  static Path resolve(Path folder, String name) throws IOException {
    Path base = folder.toAbsolutePath().normalize();
    Path file = base.resolve(name).normalize();
    if (!file.startsWith(base) || file.equals(base)) {
      throw new IOException("a file name points outside " + folder);
    }
    return file;
  }
}
