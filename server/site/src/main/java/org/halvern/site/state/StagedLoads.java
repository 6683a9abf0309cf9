package org.halvern.site.state;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.halvern.formats.source.HolderRows;
import org.halvern.formats.source.Original;
import org.halvern.node.work.NodeThreads;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Verdict;
import org.halvern.storage.BatchOutcome;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PreparedBulk;

/**
 * Bulk loads whose files are in the log but do not count yet.
 *
 * <p>A load takes two entries. The first stages its files, and each replica checks them against its
 * store in the background. The second adopts or drops it, and is quick because that work is done;
 * so live writes never queue behind a load. Files leave only through that second entry, never
 * because one replica took them for orphans.
 */
public final class StagedLoads {
  static final String SAVED_PREFIX = "staged-";

  private record Staged(StagedLoad load, Path folder, CompletableFuture<PreparedBulk> prepared) {}

  private final Path parent;
  private final EventStore store;
  private final Sources sources;
  private final FinishedChanges finished;
  private final Map<Long, Staged> staged = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor preparers;

  StagedLoads(Path parent, EventStore store, Sources sources, FinishedChanges finished) {
    this.finished = finished;
    this.sources = sources;
    this.parent = parent;
    this.store = store;
    int threads = Runtime.getRuntime().availableProcessors();
    this.preparers =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(), // No longer than the list of staged loads.
            Thread.ofPlatform().name("prepare-load-", 1).daemon().factory());
    preparers.allowCoreThreadTimeOut(true);
  }

  public int size() {
    return staged.size();
  }

  /** Completes once adopting the load would be quick here, or at once if it is not staged. */
  public CompletableFuture<?> whenPrepared(long loadId) {
    Staged load = staged.get(loadId);
    return load == null ? CompletableFuture.completedFuture(loadId) : load.prepared().copy();
  }

  /** The loads that wait for nothing but their second entry. */
  public List<Long> preparedIds() {
    return staged.values().stream()
        .filter(load -> load.prepared().isDone())
        .map(load -> load.load().getLoadId())
        .toList();
  }

  void stage(StagedLoad load, List<Path> files) throws IOException {
    if (staged.containsKey(load.getLoadId())) {
      return;
    }
    Path folder = Files.createTempDirectory(parent, "load-");
    for (int i = 0; i < files.size(); i++) {
      Files.createLink(fileOf(load, i, folder), files.get(i));
    }
    CompletableFuture<PreparedBulk> prepared =
        CompletableFuture.supplyAsync(
            () -> store.prepare(folder, Sources.removalOf(load.getChange())),
            NodeThreads.waitingForThreads(preparers));
    staged.put(load.getLoadId(), new Staged(load, folder, prepared));
  }

  /**
   * @param verdictOf words the store's outcome
   */
  Verdict adopt(long stamp, long loadId, Function<BatchOutcome, Verdict> verdictOf) {
    Staged load = staged.get(loadId);
    if (load == null) {
      // It was dropped, or this entry is a repeat.
      return Verdict.newBuilder().setTryAgain("the load is no longer staged").build();
    }
    try {
      SourceChange change = load.load().getChange();
      Optional<Verdict> objection =
          finished.precedent(change).or(() -> sources.objectionTo(change));
      if (objection.isPresent()) {
        return objection.get();
      }
      if (sources.wasCorrectedDuring(change)
          && new LateCorrections(change, load.prepared().join(), store).bearOnTheLoad()) {
        return WriteApplier.tryAgain(
            "an event that it changes was corrected while the load ran; send it again");
      }
      BatchOutcome outcome = adoptUnlessUnheld(stamp, load).orElse(null);
      if (outcome == null
          || (change.getRevisesCorrections() && outcome instanceof BatchOutcome.Conflict)) {
        return WriteApplier.tryAgain("some of its events were written meanwhile; send it again");
      }
      if (outcome instanceof BatchOutcome.Applied applied) {
        sources.noteAdopted(stamp, change, applied.removed() > 0);
      }
      return finished.note(stamp, change, verdictOf.apply(outcome));
    } catch (CompletionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw e;
    } finally {
      drop(loadId);
    }
  }

  /**
   * Empty if it repeats an event that came after its comparison, and so lacks a holder's row, or if
   * a correction that it revises has been revised since.
   */
  private Optional<BatchOutcome> adoptUnlessUnheld(long stamp, Staged load) {
    PreparedBulk bulk = load.prepared().join();
    if (!load.load().getChange().getHoldsRepeats()) {
      return Optional.of(store.adopt(stamp, bulk));
    }
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      SourceChange change = load.load().getChange();
      Optional<BatchOutcome> outcome =
          store.adopt(
              stamp,
              bulk,
              sent ->
                  (change.getRevisesCorrections() && sent.revision() > 1 && !sent.deleted())
                      || finder
                          .find(sent.id())
                          .flatMap(
                              first -> HolderRows.of(sent, first.event(), Original.isDue(sent)))
                          .isPresent());
      if (change.getHoldsRevised() && outcome.orElse(null) instanceof BatchOutcome.Applied) {
        RepeatedEvents revised = RepeatedEvents.revisedBy(bulk, change, finder, store);
        if (!revised.holds().isEmpty()) {
          var _ = store.apply(stamp, revised.holds());
          sources.noteHeld(stamp, revised.sources());
        }
      }
      return outcome;
    }
  }

  void drop(long loadId) {
    Staged load = staged.remove(loadId);
    if (load != null) {
      var _ =
          load.prepared()
              .thenAccept(PreparedBulk::close)
              .whenComplete((_, _) -> Folders.discard(load.folder()));
    }
  }

  List<StagedLoad> saveTo(Path checkpoint) throws IOException {
    List<StagedLoad> saved = new ArrayList<>();
    for (Staged entry : staged.values()) {
      StagedLoad load = entry.load();
      for (int i = 0; i < load.getFileNamesCount(); i++) {
        Files.createLink(savedFileOf(load, i, checkpoint), fileOf(load, i, entry.folder()));
      }
      saved.add(load);
    }
    return saved;
  }

  static long savedBytes(List<StagedLoad> saved, Path checkpoint) throws IOException {
    long bytes = 0;
    for (StagedLoad load : saved) {
      for (int i = 0; i < load.getFileNamesCount(); i++) {
        bytes += Files.size(savedFileOf(load, i, checkpoint));
      }
    }
    return bytes;
  }

  void restore(List<StagedLoad> saved, Path checkpoint) throws IOException {
    for (StagedLoad load : saved) {
      List<Path> files = new ArrayList<>();
      for (int i = 0; i < load.getFileNamesCount(); i++) {
        files.add(savedFileOf(load, i, checkpoint));
      }
      stage(load, files);
    }
  }

  void close() {
    List.copyOf(staged.keySet()).forEach(this::drop);
    preparers.shutdown();
  }

  private static Path fileOf(StagedLoad load, int index, Path folder) throws IOException {
    Path file = folder.resolve(load.getFileNames(index));
    if (!folder.equals(file.getParent())) {
      throw new IOException("a staged load names a file outside its folder");
    }
    return file;
  }

  private static Path savedFileOf(StagedLoad load, int index, Path checkpoint) {
    return checkpoint.resolve(SAVED_PREFIX + "%016x-%d".formatted(load.getLoadId(), index));
  }
}
