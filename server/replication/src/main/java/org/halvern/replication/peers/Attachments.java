package org.halvern.replication.peers;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.halvern.model.Fsync;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.CorruptFileException;
import org.halvern.replication.files.Checksums;
import org.halvern.replication.files.Disk;
import org.halvern.replication.files.EntryId;
import org.halvern.replication.wire.FileInfo;
import org.halvern.replication.wire.Read;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that log entries name. A file has its final name only once it is verified and synced,
 * and keeps it until a checkpoint covers every entry that could name it.
 */
public final class Attachments implements AutoCloseable {
  /** The last index of a log that has been closed, and so cannot say. */
  public static final long UNKNOWN_INDEX = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(Attachments.class);

  private static final int PARALLEL_COPIES = 2;

  /** How long a file waits for the entry that will name it. */
  private static final Duration AWAITING_ENTRY = Duration.ofMinutes(10);

  /** How long a file in the log stays for slower peers, even if a checkpoint covers it. */
  private static final Duration AWAITING_PEERS = Duration.ofSeconds(20);

  private static final class Held {
    final FileInfo info;
    int pins;
    long lastIndex = EntryId.NO_INDEX;
    Deadline keepUntil = Deadline.after(AWAITING_ENTRY);

    Held(FileInfo info) {
      this.info = info;
    }
  }

  private final Path folder;
  private final Peers peers;
  private final FileCopier copier;
  private final Map<String, Held> held = new HashMap<>();
  private final Map<String, CompletableFuture<Void>> copies = new HashMap<>();
  private final ThreadPoolExecutor copyThreads;
  private final ReadWriteLock open = new ReentrantReadWriteLock();

  public Attachments(Path folder, Peers peers, FileCopier copier) {
    this.folder = folder;
    this.peers = peers;
    this.copier = copier;
    this.copyThreads =
        new ThreadPoolExecutor(
            PARALLEL_COPIES,
            PARALLEL_COPIES,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("replica-attachments").factory());
    copyThreads.allowCoreThreadTimeOut(true);
  }

  public Path path(String name) throws IOException {
    return Checksums.resolve(folder, name);
  }

  /** Fills a new file. */
  @FunctionalInterface
  public interface Filler {
    void create(Path file) throws IOException;
  }

  /** Adds a file under a new name, pinned once. */
  public FileInfo add(Filler filler) throws IOException {
    open.readLock().lock();
    try {
      if (copyThreads.isShutdown()) {
        throw new IOException("the replica has stopped");
      }
      return create(filler);
    } finally {
      open.readLock().unlock();
    }
  }

  private FileInfo create(Filler filler) throws IOException {
    String name = UUID.randomUUID().toString();
    Path partial = FileCopier.partialOf(Disk.createFolder(folder).resolve(name));
    try {
      filler.create(partial);
      FileInfo info = Checksums.describe(partial, name);
      Fsync.of(partial);
      Fsync.rename(partial, path(name));
      keep(info, 1);
      return info;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** At start: takes up a file that the entry at {@code index} names, if it is intact. */
  public boolean adopt(FileInfo info, long index) throws IOException {
    boolean intact = Checksums.matches(path(info.getName()), info);
    synchronized (this) {
      if (intact) {
        named(held.computeIfAbsent(info.getName(), _ -> new Held(info)), index);
      } else {
        held.remove(info.getName());
      }
    }
    return intact;
  }

  /** Keeps all the files until {@link #unpin}; false, and keeps none, if any is not here. */
  public synchronized boolean pin(List<FileInfo> files) {
    if (!files.stream().allMatch(file -> held.containsKey(file.getName()))) {
      return false;
    }
    files.forEach(file -> Objects.requireNonNull(held.get(file.getName())).pins++);
    return true;
  }

  /** No entry after {@code lastIndex} was appended under this pin; -1 if none was at all. */
  public synchronized void unpin(List<FileInfo> files, long lastIndex) {
    for (FileInfo info : files) {
      Held file = held.get(info.getName());
      if (file != null) {
        file.pins--;
        named(file, lastIndex);
      }
    }
  }

  /**
   * Copies the files that are not here, from {@code source} or else any peer. The future fails with
   * a refusal of kind {@code NOT_FOUND} if the source no longer has one.
   */
  public synchronized CompletableFuture<Void> fetch(List<FileInfo> files, String source) {
    List<CompletableFuture<Void>> pending = new ArrayList<>();
    for (FileInfo info : files) {
      if (!held.containsKey(info.getName())) {
        CompletableFuture<Void> earlier = copies.get(info.getName());
        if (earlier != null && earlier.isDone()) {
          copies.remove(info.getName()); // A failure is reported once; the next call tries again.
        }
        pending.add(earlier != null ? earlier : startCopy(info, source));
      }
    }
    return CompletableFuture.allOf(pending.toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Deletes the files that no entry after the checkpoint can name, and that nobody waits for.
   *
   * @param erases whether slower peers must copy the checkpoint instead, and an entry that is yet
   *     to come its files again
   * @return whether it has left none that the checkpoint covers
   */
  public synchronized boolean prune(long checkpointIndex, LongSupplier endOfLog, boolean erases)
      throws IOException {
    boolean areAllGone = true;
    for (Held file : List.copyOf(held.values())) {
      boolean wasUnknown = file.lastIndex == UNKNOWN_INDEX;
      if (wasUnknown) {
        file.lastIndex = endOfLog.getAsLong();
      }
      if (file.pins <= 0
          && file.lastIndex <= checkpointIndex
          && (erases || file.keepUntil.passed())) {
        // In this order, a failed deletion is tried again.
        Files.deleteIfExists(path(file.info.getName()));
        held.remove(file.info.getName());
      } else if (wasUnknown
          || (file.lastIndex != EntryId.NO_INDEX && file.lastIndex <= checkpointIndex)) {
        areAllGone = false;
      }
    }
    return areAllGone;
  }

  /** At start, after {@link #adopt}: deletes what an earlier process left behind. */
  public void deleteStrays() throws IOException {
    deleteUnheld(_ -> {});
  }

  /** For a replica that gives up its log. A proposal outlives that, and keeps its files. */
  public void deleteAll() throws IOException {
    deleteUnheld(
        present -> {
          held.keySet().retainAll(present); // The folder may have been set aside.
          held.values().removeIf(file -> file.pins <= 0);
          held.values().forEach(file -> file.lastIndex = EntryId.NO_INDEX);
        });
  }

  /** It waits for {@link #add}, whose file is not held yet: a proposal may come during a start. */
  private void deleteUnheld(Consumer<Set<String>> first) throws IOException {
    open.writeLock().lock();
    try {
      synchronized (this) {
        Set<String> present =
            Disk.list(folder).stream()
                .map(file -> String.valueOf(file.getFileName()))
                .collect(Collectors.toSet());
        first.accept(present);
        for (String name : Sets.difference(present, held.keySet())) {
          Files.deleteIfExists(folder.resolve(name));
        }
      }
    } finally {
      open.writeLock().unlock();
    }
  }

  /** Checks every file again. A damaged one that the log still needs is an error. */
  public void verify(long checkpointIndex) throws IOException {
    List<Held> files;
    synchronized (this) {
      files = List.copyOf(held.values());
    }
    for (Held file : files) {
      Path path = path(file.info.getName());
      if (!Checksums.matches(path, file.info)) {
        synchronized (this) {
          held.remove(file.info.getName());
          Files.deleteIfExists(path);
          if (file.lastIndex > checkpointIndex) {
            throw new CorruptFileException(path, "is missing or fails its checksum");
          }
        }
      }
    }
  }

  /** Nothing writes to the folder once this returns. */
  @Override
  public void close() {
    open.writeLock().lock();
    try {
      synchronized (this) {
        copyThreads.shutdownNow();
      }
    } finally {
      open.writeLock().unlock();
    }
    copyThreads.close();
  }

  private static void named(Held file, long index) {
    file.lastIndex = Math.max(file.lastIndex, index);
    file.keepUntil = Deadline.after(AWAITING_PEERS);
  }

  private CompletableFuture<Void> startCopy(FileInfo info, String source) {
    if (copyThreads.isShutdown()) {
      return CompletableFuture.failedFuture(Waits.unavailable("the replica has stopped"));
    }
    CompletableFuture<Void> copy =
        CompletableFuture.runAsync(() -> copy(info, source), copyThreads);
    copies.put(info.getName(), copy);
    return copy;
  }

  private void copy(FileInfo info, String source) {
    try {
      copyFrom(source, info);
    } catch (Refusal fromSource) {
      for (String other : peers.others()) {
        try {
          if (!other.equals(source)) {
            copyFrom(other, info);
            return;
          }
        } catch (Refusal e) {
          LOG.debug("{} cannot supply attachment {} either", other, info.getName());
        }
      }
      throw fromSource;
    }
  }

  private void copyFrom(String source, FileInfo info) {
    try {
      Disk.createFolder(folder);
      Path file = path(info.getName());
      try {
        copier.copy(source, Read.newBuilder().setAttachment(true).build(), info, file, _ -> {});
        Fsync.of(folder);
        keep(info, 0);
      } finally {
        Files.deleteIfExists(FileCopier.partialOf(file));
      }
    } catch (IOException e) {
      throw Waits.unavailable(peers.self() + " cannot copy an attachment: " + e.getMessage());
    }
  }

  /** Until now a start could delete the file, and an entry must not be stored without it. */
  private synchronized void keep(FileInfo info, int pins) throws IOException {
    if (!Disk.exists(path(info.getName()))) {
      throw new IOException("the replica restarted meanwhile");
    }
    held.computeIfAbsent(info.getName(), _ -> new Held(info)).pins += pins;
    copies.remove(info.getName());
  }
}
