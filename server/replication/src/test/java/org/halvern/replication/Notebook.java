package org.halvern.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.model.UnknownFormatException;
import org.halvern.replication.files.Disk;

/** A state that remembers each distinct command once, as a file, and each attachment by a link. */
final class Notebook implements ReplicatedState {
  private final Path scratch;
  private final Set<String> notes = new LinkedHashSet<>();
  final AtomicInteger failuresToCome = new AtomicInteger();
  final AtomicInteger unknownFormatsToCome = new AtomicInteger();

  volatile boolean libraryIsMissing;
  final AtomicInteger restores = new AtomicInteger();
  volatile Runnable beforeRestore = () -> {};
  volatile Runnable beforeApply = () -> {};

  /** The next checkpoint gets a file that cannot be synced. */
  final AtomicBoolean nextSyncFails = new AtomicBoolean();

  Notebook(Path scratch) {
    this.scratch = scratch;
  }

  synchronized List<String> notes() {
    return List.copyOf(notes);
  }

  Path attachmentOf(String note) {
    return scratch.resolve(note);
  }

  @Override
  public synchronized void restore(Path checkpoint, Mark mark) throws IOException {
    if (libraryIsMissing) {
      throw new UnsatisfiedLinkError("failed to map segment from shared object");
    }
    beforeRestore.run();
    restores.incrementAndGet();
    notes.clear();
    Disk.delete(scratch);
    Files.createDirectories(scratch);
    if (mark.position() > 0) {
      notes.addAll(Files.readAllLines(checkpoint.resolve("notes")));
      linkAll(checkpoint.resolve("files"), scratch);
    }
  }

  @Override
  public byte[] apply(LogEntry entry) throws IOException {
    beforeApply.run();
    return note(entry);
  }

  /** A note ends at its first space; the rest is padding. */
  private synchronized byte[] note(LogEntry entry) throws IOException {
    if (unknownFormatsToCome.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
      throw new UnknownFormatException("a note", 2, 1);
    }
    if (failuresToCome.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
      notes.add("half an entry");
      throw new IOException("No space left on device");
    }
    int commandBytes = entry.command().remaining();
    String note = UTF_8.decode(entry.command()).toString().split(" ", 2)[0];
    if (notes.add(note) && !entry.attachments().isEmpty()) {
      Disk.link(entry.attachments().getFirst(), attachmentOf(note));
    }
    return Integer.toString(commandBytes).getBytes(UTF_8);
  }

  @Override
  public synchronized Capture capture(Mark mark) throws IOException {
    List<String> frozen = notes();
    List<Path> files = Disk.list(scratch);
    return folder -> {
      Files.write(folder.resolve("notes"), frozen);
      if (nextSyncFails.getAndSet(false)) {
        Files.createSymbolicLink(folder.resolve("unsyncable"), Path.of("nowhere"));
      }
      for (Path file : files) {
        Disk.link(file, folder.resolve("files").resolve(file.getFileName()));
      }
    };
  }

  @Override
  public Optional<Digest> digest() {
    return Optional.of(notes()::hashCode);
  }

  /** As a bug in applying an entry would. */
  synchronized void scribble(String note) {
    notes.add(note);
  }

  private static void linkAll(Path from, Path to) throws IOException {
    for (Path file : Disk.list(from)) {
      Disk.link(file, to.resolve(file.getFileName()));
    }
  }
}
