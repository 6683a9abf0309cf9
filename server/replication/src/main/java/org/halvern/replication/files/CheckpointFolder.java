package org.halvern.replication.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.model.Fsync;
import org.halvern.replication.CorruptFileException;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.Manifest;

/** A folder that holds a manifest, and the state's files under {@code state}. */
public record CheckpointFolder(Path folder, Manifest manifest) {
  private static final String MANIFEST = "manifest";

  public static Path stateFolder(Path folder) {
    return folder.resolve("state");
  }

  public static boolean isIn(Path folder) throws IOException {
    return Disk.exists(folder.resolve(MANIFEST));
  }

  public static CheckpointFolder open(Path folder) throws IOException {
    try {
      Manifest manifest = Disk.readSealed(folder.resolve(MANIFEST), Manifest.parser());
      Formats.require(manifest.getFormat(), folder.toString());
      return new CheckpointFolder(folder, manifest);
    } catch (NoSuchFileException e) {
      throw new CorruptFileException(folder, "has no manifest");
    }
  }

  /** Syncs everything in the folder, and then writes the manifest. */
  public static void seal(Path folder, Manifest manifest) throws IOException {
    syncState(folder);
    writeManifest(folder, manifest);
  }

  public static void syncState(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(Files.createDirectories(stateFolder(folder)))) {
      for (Path path : paths.toList()) {
        Fsync.of(path);
      }
    }
  }

  /** The state's files must have been synced. */
  public static void writeManifest(Path folder, Manifest manifest) throws IOException {
    Disk.writeSealed(folder.resolve(MANIFEST), manifest);
  }

  public EntryId lastEntry() {
    return new EntryId(manifest.getTerm(), manifest.getIndex());
  }

  public long index() {
    return manifest.getIndex();
  }

  public MarkHistory history() {
    return new MarkHistory(manifest.getTenuresList(), manifest.getPosition());
  }

  public Path file(String name) throws IOException {
    return Checksums.resolve(stateFolder(folder), name);
  }

  public void verify() throws IOException {
    verify(manifest.getFilesList().stream());
  }

  /** For a start, when the replica has nothing else to do. */
  public void verifyOnEveryCore() throws IOException {
    verify(manifest.getFilesList().parallelStream());
  }

  private void verify(Stream<FileInfo> files) throws IOException {
    Optional<IOException> failure = files.flatMap(info -> failureOf(info).stream()).findAny();
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  private Optional<IOException> failureOf(FileInfo info) {
    try {
      Path file = file(info.getName());
      return Checksums.matches(file, info)
          ? Optional.empty()
          : Optional.of(new CorruptFileException(file, "is missing or fails its checksum"));
    } catch (IOException e) {
      return Optional.of(e);
    }
  }

  /** The same checkpoint in another folder, which takes no room on the same file system. */
  public CheckpointFolder linkTo(Path target) throws IOException {
    CheckpointFolder linked = new CheckpointFolder(target, manifest);
    Disk.link(folder.resolve(MANIFEST), target.resolve(MANIFEST));
    for (FileInfo info : manifest.getFilesList()) {
      if (Disk.exists(file(info.getName()))) { // A missing one fails the verification.
        Disk.link(file(info.getName()), linked.file(info.getName()));
      }
    }
    return linked;
  }
}
