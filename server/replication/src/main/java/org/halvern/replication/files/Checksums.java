package org.halvern.replication.files;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.halvern.replication.wire.FileInfo;

/**
 * Describes and verifies immutable files. Catch-up takes files with equal size and checksum for the
 * same file, so the checksum is XXH3. A CRC is the same for all files that end in their own.
 */
public final class Checksums {
  private static final int BUFFER_BYTES = 256 << 10;

  private Checksums() {}

  public static FileInfo describe(Path file, String name) throws IOException {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    long bytes = read(file, (buffer, length) -> hash.putBytes(buffer, 0, length));
    return FileInfo.newBuilder().setName(name).setBytes(bytes).setXxh3(hash.getAsLong()).build();
  }

  public static boolean matches(Path file, FileInfo expected) throws IOException {
    return Disk.exists(file)
        && Files.size(file) == expected.getBytes()
        && (expected.hasXxh3()
            ? describe(file, expected.getName()).equals(expected)
            : crcs(file) == expected.getCrcs());
  }

  /** The checksum of format 1. */
  private static long crcs(Path file) throws IOException {
    CRC32C high = new CRC32C();
    CRC32 low = new CRC32();
    read(
        file,
        (buffer, length) -> {
          high.update(buffer, 0, length);
          low.update(buffer, 0, length);
        });
    return high.getValue() << 32 | low.getValue();
  }

  private static long read(Path file, ObjIntConsumer<byte[]> sink) throws IOException {
    long bytes = 0;
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = Files.newInputStream(file)) {
      for (int read; (read = in.read(buffer)) >= 0; bytes += read) {
        sink.accept(buffer, read);
      }
    }
    return bytes;
  }

  /** A file name that stands for the contents. */
  public static String contentName(FileInfo file) {
    return file.getBytes()
        + "-"
        + HexFormat.of().toHexDigits(file.hasXxh3() ? file.getXxh3() : file.getCrcs());
  }

  public static long totalBytes(List<FileInfo> files) {
    return files.stream().mapToLong(FileInfo::getBytes).sum();
  }

  /** Resolves a name that a peer sent, which must stay inside the folder. */
  public static Path resolve(Path folder, String name) throws IOException {
    Path base = folder.toAbsolutePath().normalize();
    Path file = base.resolve(name).normalize();
    if (!file.startsWith(base) || file.equals(base)) {
      throw new IOException("a file name points outside " + folder);
    }
    return file;
  }
}
