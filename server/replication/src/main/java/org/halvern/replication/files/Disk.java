package org.halvern.replication.files;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.halvern.model.Draft;
import org.halvern.model.Envelope;
import org.halvern.model.Fsync;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.replication.CorruptFileException;

/** File operations that survive a power cut, and never take an I/O error for an answer. */
public final class Disk {
  private Disk() {}

  public static Path createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(parent(folder));
      ClusterDirectory.createPrivateFolder(folder);
      Fsync.of(parent(folder));
    }
    return folder;
  }

  /** Unlike {@link Files#exists}, it throws if the disk cannot tell. */
  public static boolean exists(Path path) throws IOException {
    try {
      var _ = Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** The files in a folder and below it, sorted. */
  public static List<Path> filesUnder(Path folder) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : list(folder)) {
      boolean isFolder = Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
      files.addAll(isFolder ? filesUnder(path) : List.of(path));
    }
    files.sort(null);
    return files;
  }

  public static void replace(Path file, byte[] contents) throws IOException {
    try (var draft = new Draft(draftOf(file))) {
      Files.write(draft.path(), contents);
      draft.saveAs(file);
    }
  }

  /** What a {@link #replace} that was cut short may leave. */
  public static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".draft");
  }

  /** Deletes a file or a whole folder, if it exists. */
  public static void delete(Path path) throws IOException {
    if (exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      Fsync.of(parent(path));
    }
  }

  /** Gives an immutable file a second name, copying it only across file systems. */
  public static void link(Path existing, Path name) throws IOException {
    Files.createDirectories(parent(name));
    try {
      Files.createLink(name, existing);
    } catch (FileSystemException | UnsupportedOperationException e) {
      Files.copy(existing, name);
    }
  }

  /** The sorted contents of a folder; none if it does not exist. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  /** Writes a message followed by its CRC-32C. */
  public static void writeSealed(Path file, MessageLite message) throws IOException {
    replace(file, Envelope.seal(message.toByteArray()));
  }

  public static <T> T readSealed(Path file, Parser<T> parser) throws IOException {
    return parser.parseFrom(
        Envelope.open(Files.readAllBytes(file))
            .orElseThrow(() -> new CorruptFileException(file, "fails its checksum")));
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
