package org.halvern.replication;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.halvern.replication.files.Disk;
import org.halvern.replication.state.IdentityFile;
import org.halvern.replication.state.ReplicaContext;

/** What happens to the disks of stopped replicas. */
final class Mishaps {
  private Mishaps() {}

  /** Copies a folder as a backup tool would, with its times. */
  static void copy(Path from, Path to) throws IOException {
    Disk.delete(to);
    for (Path file : files(from, ".*")) {
      Path target = to.resolve(from.relativize(file));
      Files.createDirectories(target.getParent());
      Files.copy(file, target, StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /** Puts an old copy back as a volume snapshot would, so that the replica cannot tell. */
  static void rollBack(Path oldCopy, Path dataDir, String memberId) throws IOException {
    copy(oldCopy, dataDir);
    new IdentityFile(ReplicaContext.folderIn(dataDir)).grant(memberId);
  }

  /** The files whose path below the folder ends in the pattern. */
  static List<Path> files(Path folder, String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(file -> folder.relativize(file).toString().matches("(.*/)?" + pattern))
          .sorted()
          .toList();
    }
  }

  /** Whether no file matches, in a folder that may be changing. */
  static boolean lacks(Path folder, String pattern) {
    try {
      return files(folder, pattern).isEmpty();
    } catch (IOException | UncheckedIOException changed) {
      return false;
    }
  }

  static boolean contains(Path file, String text) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes every call on a path fail, even for root, until the result is closed. */
  static Closeable makeUnreachable(Path path, Path aside) throws IOException {
    Files.move(path, aside);
    Files.createSymbolicLink(path, path.getFileName());
    return () -> {
      Files.delete(path);
      Files.move(aside, path);
    };
  }

  static void flipBit(Path file, long offset) throws IOException {
    try (RandomAccessFile data = new RandomAccessFile(file.toFile(), "rw")) {
      data.seek(offset);
      int value = data.read();
      data.seek(offset);
      data.write(value ^ 0x40);
    }
  }

  static Path randomFile(Path file, long bytes) throws IOException {
    Random random = new Random(file.getFileName().toString().hashCode());
    byte[] block = new byte[1 << 16];
    try (OutputStream out = Files.newOutputStream(file)) {
      for (long left = bytes; left > 0; left -= block.length) {
        random.nextBytes(block);
        out.write(block, 0, (int) Math.min(left, block.length));
      }
    }
    return file;
  }
}
