package org.halvern.cli.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.halvern.node.config.ClusterDirectory;

/**
 * Says which process is a node. The number in the file counts only while that process locks the
 * file, and the kernel drops the lock when the process ends, however it ends. So a number that was
 * recycled, or left from before a reboot, is never taken for the node.
 */
public record PidFile(Path path) {
  private static final String FOLDER = "run";
  private static final String SUFFIX = ".pid";

  // Two locks, both past the text. The first keeps a second process out. The second is taken only
  // once the number is written, and is the one that readers test, so they never block a start.
  private static final long OWNED = 100;
  private static final long WRITTEN = 101;

  public static PidFile of(ClusterDirectory directory, String node) {
    return new PidFile(directory.root().resolve(FOLDER).resolve(node + SUFFIX));
  }

  /** The nodes that were ever started from the folder. */
  static List<String> nodesIn(ClusterDirectory directory) {
    return Stream.ofNullable(directory.root().resolve(FOLDER).toFile().list())
        .flatMap(Stream::of)
        .filter(file -> file.endsWith(SUFFIX))
        .map(file -> file.substring(0, file.length() - SUFFIX.length()))
        .toList();
  }

  /** Makes this process the node until the channel is closed. Empty if another process is. */
  public Optional<FileChannel> claim() throws IOException {
    ClusterDirectory.createPrivateFolder(path.resolveSibling(""));
    FileChannel file = FileChannel.open(path, CREATE, WRITE);
    if (file.tryLock(OWNED, 1, false) == null) {
      file.close();
      return Optional.empty();
    }
    file.truncate(0)
        .write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(US_ASCII)));
    file.lock(WRITTEN, 1, false);
    return Optional.of(file);
  }

  /** The node's process id, if it is running. Not for the node itself, whose lock it would drop. */
  public OptionalLong runningPid() {
    // One JVM may not hold overlapping locks, even shared ones.
    synchronized (PidFile.class) {
      try (FileChannel file = FileChannel.open(path, READ);
          FileLock unheld = file.tryLock(WRITTEN, 1, true)) {
        if (unheld != null) {
          return OptionalLong.empty();
        }
        String text = new String(Channels.newInputStream(file).readAllBytes(), US_ASCII).strip();
        // Empty if the node ended just now and its successor is writing.
        return text.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(text));
      } catch (NoSuchFileException neverStarted) {
        return OptionalLong.empty();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
