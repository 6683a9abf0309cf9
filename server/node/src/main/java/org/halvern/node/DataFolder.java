package org.halvern.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Optional;
import org.halvern.model.UnknownFormatException;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.Group;

/**
 * A node's data folder, which one process owns at a time, and which names the {@link Group} that it
 * belongs to.
 *
 * <p>The file {@code owner} has four lines: the format, the cluster's id, the group's name, and the
 * CRC-32C of those. A folder without a readable one gets it only once its history, if it has any,
 * is known to be the group's.
 */
public final class DataFolder implements AutoCloseable {
  /** Where a replica keeps its history. */
  public static final String HISTORY = "replication";

  /** The file that the owning process locks. */
  public static final String LOCK = "lock";

  private static final String FORMAT = "halvern data folder, version ";
  private static final int VERSION = 1;
  private static final String OWNER = "owner";

  private final Path path;
  private final Group group;
  private final FileChannel lock;

  private DataFolder(Path path, Group group, FileChannel lock) {
    this.path = path;
    this.group = group;
    this.lock = lock;
  }

  /**
   * Makes this process the only user of the node's folder, until it is closed.
   *
   * @throws ProblemRefusal with nothing changed, if the folder is in use or is another group's
   */
  public static DataFolder open(Path path, Group group) throws IOException {
    requireOf(path, group);
    ClusterDirectory.createPrivateFolder(path);
    FileChannel lock =
        FileChannel.open(path.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      requireFree(lock, path);
      requireLogIsFree(path);
      requireOf(path, group);
      shutOthersOut(path);
      return new DataFolder(path, group, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Refuses a folder that names another group, and tells whether it names this one. */
  public static boolean requireOf(Path path, Group group) throws IOException {
    Optional<Group> owner = ownerOf(path);
    if (owner.isPresent() && !owner.get().equals(group)) {
      throw mismatch(path, owner.get().nameBeside(group), group.nameBeside(owner.get()));
    }
    return owner.isPresent();
  }

  /** Says that a folder is not the one that the configuration takes it for. */
  public static ProblemRefusal mismatch(Path path, String owner, String expected) {
    return new ProblemRefusal(
        Problem.Cause.MISMATCH,
        "%s holds the data of %s, not of %s, and is left as it is; correct cluster.yaml, or put the right folder there"
            .formatted(path, owner, expected));
  }

  public Path path() {
    return path;
  }

  /** Whether it says that it belongs to its node's group. */
  public boolean isLabelled() throws IOException {
    return ownerOf(path).isPresent();
  }

  public void label() throws IOException {
    String lines = FORMAT + VERSION + "\n" + group.cluster() + "\n" + group.name() + "\n";
    ClusterDirectory.writePrivately(path.resolve(OWNER), lines + checksum(lines) + "\n");
  }

  /** For a gateway, all of whose files are copies. */
  void labelWithoutHistory() throws IOException {
    if (Files.exists(path.resolve(HISTORY))) {
      throw mismatch(path, "a site or the ledger", group.name());
    } else if (!isLabelled()) {
      label();
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static Optional<Group> ownerOf(Path path) throws IOException {
    Path file = path.resolve(OWNER);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
    if (lines.size() < 4
        || !lines
            .getLast()
            .equals(checksum(String.join("\n", lines.subList(0, lines.size() - 1)) + "\n"))) {
      return Optional.empty();
    } else if (!lines.getFirst().equals(FORMAT + VERSION)) {
      throw new UnknownFormatException(file + " is of a " + lines.getFirst());
    }
    return Optional.of(new Group(lines.get(1), lines.get(2)));
  }

  private static String checksum(String lines) {
    return Hashing.crc32c().hashString(lines, UTF_8).toString();
  }

  /** Ratis locks its log, and a node of the first release holds no other lock here. */
  private static void requireLogIsFree(Path path) throws IOException {
    File[] logs = path.resolve(HISTORY).resolve("log").toFile().listFiles();
    for (File log : logs == null ? new File[0] : logs) {
      Path file = log.toPath().resolve("in_use.lock");
      if (Files.exists(file)) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          requireFree(channel, path);
        }
      }
    }
  }

  private static void requireFree(FileChannel file, Path path) throws IOException {
    boolean free;
    try {
      free = file.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      free = false;
    }
    if (!free) {
      throw new ProblemRefusal(
          Problem.Cause.IN_USE,
          path
              + " is in use by another process, so the node is running already; if 'halvern down'"
              + " does not find it, 'halvern status --json' has its pid");
    }
  }

  /**
   * The first release left its folders open to every user. The root of a volume may belong to
   * another user.
   */
  private static void shutOthersOut(Path path) throws IOException {
    UserPrincipal self = Files.getOwner(path.resolve(LOCK));
    for (Path folder : List.of(path, path.resolve(HISTORY))) {
      if (Files.exists(folder)
          && Files.getOwner(folder).equals(self)
          && Files.getPosixFilePermissions(folder).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      }
    }
  }
}
