package org.halvern.storage.compaction;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.halvern.model.Background;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.files.StoreFiles;
import org.halvern.storage.ids.IdGroups;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Retention;
import org.halvern.storage.state.StoreHead;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs flushes and compactions, one of each at a time, so that a long compaction holds up no flush.
 * Clocks here decide only when work is done, never what a read or a write returns.
 */
public final class Maintenance implements Compactor.Disk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int SEGMENTS_PER_TICK = 8;
  private static final int MOST_TICKS = 10;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(30);
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(30);
  private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(20);
  private static final Duration WAIT_FOR_ADOPTIONS = Duration.ofSeconds(30);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(10);

  /** The spare half is for the log, and for other nodes that share the disk. */
  private static final int FREE_BYTES_PER_BYTE_REWRITTEN = 2;

  public final AtomicLong flushes = new AtomicLong();
  public final Compactor compactor;
  private final StoreHead head;
  private final Path folder;
  private final int segmentRows;
  private final IdGroups idGroups;
  private final CompactionPolicy policy;
  private final Object flushing = new Object();
  private final Object compacting = new Object();
  private final ScheduledThreadPoolExecutor threads =
      new ScheduledThreadPoolExecutor(3, Thread.ofPlatform().name("store-", 1).daemon().factory());
  private final boolean background;
  private final AtomicInteger pauses = new AtomicInteger();
  private final AtomicInteger awaitedAdoptions = new AtomicInteger();
  private volatile boolean closing;
  private volatile long lastBulkNanos = System.nanoTime();
  private long lastSweepNanos = System.nanoTime();
  private long lastFailedFlushNanos = System.nanoTime() - TICK.toNanos();
  private long sweptHorizon;

  public Maintenance(StoreHead head, Path folder, StoreOptions options, IdGroups idGroups) {
    this.head = head;
    this.folder = folder;
    this.idGroups = idGroups;
    segmentRows = options.segmentRows();
    policy = new CompactionPolicy(segmentRows, options.mergeHeapBytes());
    compactor =
        new Compactor(
            head,
            folder,
            segmentRows,
            this,
            () -> closing || pauses.get() > 0,
            this::awaitAdoptions,
            options.mergeHeapBytes());
    background = options.background();
    threads.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    if (options.background()) {
      repeat(this::groupNewIds, Duration.ZERO, () -> TICK);
      repeat(this::flush, TICK, () -> TICK);
      repeat(this::verifyTouchedFiles, TICK, this::betweenSurveys);
      repeat(options.merges().paced(this::compactAsNeeded), TICK, this::betweenSurveys);
    }
  }

  public void noteBulkLoad() {
    lastBulkNanos = System.nanoTime();
  }

  /**
   * Stops background compaction until the result is run. A large removal knows its rows by their
   * segments, and would have to search new ones while writes wait.
   */
  public Runnable pauseCompaction() {
    if (!background) {
      return () -> {};
    }
    pauses.incrementAndGet();
    return pauses::decrementAndGet;
  }

  /**
   * Has finished merges wait until the result is run. A large load is compared with the segments
   * ahead of its adoption, and would have to be compared with new ones while writes wait.
   */
  public Runnable keepSegments() {
    if (!background) {
      return () -> {};
    }
    awaitedAdoptions.incrementAndGet();
    return awaitedAdoptions::decrementAndGet;
  }

  private void awaitAdoptions() {
    long start = System.nanoTime();
    while (awaitedAdoptions.get() > 0) {
      if (closing || since(start).compareTo(WAIT_FOR_ADOPTIONS) > 0) {
        throw new CancellationException();
      }
      Uninterruptibles.sleepUninterruptibly(BETWEEN_LOOKS);
    }
  }

  /** Rewrites each layer that passes the test. Returns whether none passes afterwards. */
  public boolean erase(Predicate<Layer> test) {
    try (StoreHead.Pin pin = head.pin()) {
      if (Streams.stream(pin.state.layers()).noneMatch(test)) {
        return true;
      }
    }
    synchronized (head) {
      head.publish(head.state().withFreshTail());
    }
    try {
      flush();
      rewriteAll(segments -> segments.stream().filter(test).map(List::of).toList());
    } catch (CancellationException _) {
      return false;
    }
    try (StoreHead.Pin pin = head.pin()) {
      return Streams.stream(pin.state.layers()).noneMatch(test);
    }
  }

  /** Whether background compaction has work left, now or once loads have stopped. */
  public boolean hasWork() {
    return policy.next(head.state().segments(), Duration.ofDays(1)).isPresent();
  }

  /** Writes the full tails out as segments. */
  public void flush() {
    synchronized (flushing) {
      List<Layer> tails = head.state().fullTails();
      if (!tails.isEmpty()) {
        try (var rewrite =
            new Rewrite(tails, head.retention(), folder, segmentRows, () -> closing)) {
          // Writes wait for a flush, so it never gives way, whichever thread does it.
          Background.ALONE.paced(rewrite::copyTails).run();
          rewrite.install(head);
          flushes.addAndGet(tails.size());
        }
      }
    }
  }

  /** Likewise, unless the disk fails or has just done so. For the thread that writes. */
  public void flushIfDiskAllows() {
    try {
      if (since(lastFailedFlushNanos).compareTo(TICK) >= 0) {
        flush();
      }
    } catch (UncheckedIOException e) {
      LOG.warn("recent writes stay on the heap, since {} takes none: {}", folder, e.toString());
      lastFailedFlushNanos = System.nanoTime();
    }
  }

  /** Verifies the files that something has written to, so that a repair starts at once. */
  public void verifyTouchedFiles() {
    try (StoreHead.Pin pin = head.pinSegments()) {
      pin.state.segmentFiles().forEach(segment -> head.watch(segment.file::verifyIfTouched));
    }
  }

  public void groupIds() {
    groupNewIds();
    idGroups.tidy();
  }

  private void groupNewIds() {
    try (StoreHead.Pin pin = head.pinSegments()) {
      idGroups.cover(pin.state.segmentFiles());
    }
  }

  public void compactEverything() {
    rewriteAll(segments -> policy.everything(segments, head.retention()));
  }

  /**
   * Does the rewrite that the policy asks for after so long without a load, and says whether there
   * was one.
   */
  public boolean compactOnce(Duration idleTime) {
    return rewriteAll(segments -> policy.next(segments, idleTime).stream().toList());
  }

  private void compactAsNeeded() {
    idGroups.tidy();
    while (compactOnce(since(lastBulkNanos))) {
      idGroups.tidy();
      LOG.debug("compacted to {} segments", head.state().segments().size());
    }
    Retention retention = head.retention();
    if (retention.horizon() > sweptHorizon && since(lastSweepNanos).compareTo(BETWEEN_SWEEPS) > 0) {
      rewriteAll(all -> policy.reclaimable(all, retention).stream().map(List::of).toList());
      sweptHorizon = retention.horizon();
      lastSweepNanos = System.nanoTime();
    }
  }

  private boolean rewriteAll(Function<List<Layer>, List<List<Layer>>> planner) {
    synchronized (compacting) {
      List<List<Layer>> jobs;
      try (StoreHead.Pin pin = head.pinSegments()) {
        jobs = planner.apply(pin.state.segments());
      }
      jobs.forEach(job -> head.watch(() -> compactor.merge(job)));
      return !jobs.isEmpty();
    }
  }

  @Override
  public boolean hasRoomFor(long bytes) {
    long free = StoreFiles.on(folder, () -> Files.getFileStore(folder).getUsableSpace());
    return bytes * FREE_BYTES_PER_BYTE_REWRITTEN <= free;
  }

  @Override
  public boolean awaitRoomFor(long bytes) {
    long start = System.nanoTime();
    while (!hasRoomFor(bytes)) {
      if (closing || since(start).compareTo(WAIT_FOR_ROOM) > 0) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(TICK);
    }
    return true;
  }

  /** For tasks that look at every segment, and between loads nearly always find nothing to do. */
  private Duration betweenSurveys() {
    int ticks = Math.clamp(head.state().segments().size() / SEGMENTS_PER_TICK, 1, MOST_TICKS);
    return since(lastBulkNanos).compareTo(BETWEEN_SWEEPS) < 0 ? TICK : TICK.multipliedBy(ticks);
  }

  private void repeat(Runnable task, Duration delay, Supplier<Duration> pause) {
    Runnable once =
        () -> {
          Duration next = PAUSE_AFTER_FAILURE;
          try {
            head.watch(task);
            next = pause.get();
          } catch (CancellationException e) {
            LOG.debug("compaction stopped, for a removal or since the store is closing", e);
            next = TICK;
          } catch (RuntimeException | Error e) {
            LOG.warn("background work in {} failed, and will be tried again", folder, e);
          }
          repeat(task, next, pause);
        };
    synchronized (threads) {
      if (!closing) {
        var _ = threads.schedule(once, delay.toMillis(), TimeUnit.MILLISECONDS);
      }
    }
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }

  @Override
  public void close() {
    synchronized (threads) {
      closing = true;
      threads.shutdown();
    }
    Uninterruptibles.awaitTerminationUninterruptibly(threads);
  }
}
