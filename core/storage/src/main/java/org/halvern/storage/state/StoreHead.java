package org.halvern.storage.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.halvern.model.Refusal;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.segment.SegmentFile;
import org.jspecify.annotations.Nullable;

/**
 * The store's current state. Whoever replaces it holds this object's monitor; readers take no lock.
 * The head is one user of each segment in the state.
 */
public final class StoreHead {
  /** A released part. Versions before {@code settledAt} may still list it as waiting. */
  public record Release(long part, long settledAt) {}

  private final Deque<Release> releases;
  private final List<SegmentFile> replacedFiles = new ArrayList<>();
  private volatile StoreState state;
  private volatile boolean closed;

  private volatile long removals;

  /** Counts the changes, since it was opened, that may have left an id with no standing row. */
  public final AtomicLong losses = new AtomicLong();

  /** The size of each of the store's segments that the last checkpoint has too. */
  private volatile Map<FileRef, Long> savedBytes;

  private volatile @Nullable CorruptStoreException corruption;

  public StoreHead(StoreState state, List<Release> releases) {
    this.state = state;
    this.releases = new ArrayDeque<>(releases);
    savedBytes = bytesByFile(state);
  }

  public void noteSaved(StoreState saved) {
    savedBytes = bytesByFile(saved);
  }

  /** The size of the last checkpoint's segments that compaction has replaced since. */
  public long replacedBytes() {
    Map<FileRef, Long> replaced = new HashMap<>(savedBytes);
    state().segments().forEach(layer -> replaced.remove(layer.segment().ref));
    return replaced.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Map<FileRef, Long> bytesByFile(StoreState state) {
    return state.segments().stream()
        .map(Layer::segment)
        .collect(Collectors.toMap(segment -> segment.ref, segment -> segment.diskBytes, Math::max));
  }

  /** The current state. Its files may be read only under the monitor, or through {@link #pin}. */
  public StoreState state() {
    if (closed) {
      // A restore may close the store under any request, which another try then gets past.
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE, "this replica is reloading its state, or stopping");
    }
    CorruptStoreException found = corruption;
    if (found != null) {
      throw found;
    }
    return state;
  }

  public synchronized void publish(StoreState next) {
    state = next;
    while (!releases.isEmpty() && releases.getFirst().settledAt <= next.horizon()) {
      releases.removeFirst();
    }
  }

  /** Likewise, for a state in which rows have gone and no higher revision has taken their place. */
  public synchronized void publishRemoval(StoreState next) {
    publish(next);
    removals++;
  }

  /**
   * Counts them, since one entry may make several under one stamp. Read before {@link #pin}, it
   * counts none that the pinned state lacks.
   */
  public long removals() {
    return removals;
  }

  public synchronized void noteReplaced(List<Layer> segments) {
    replacedFiles.removeIf(SegmentFile::isClosed);
    segments.forEach(layer -> replacedFiles.add(layer.segment().file));
  }

  /** The files that have left the state, and that readers still keep. */
  public synchronized List<SegmentFile> replacedFilesInUse() {
    replacedFiles.removeIf(SegmentFile::isClosed);
    return List.copyOf(replacedFiles);
  }

  public synchronized void noteRelease(long part, long settledAt) {
    releases.addLast(new Release(part, settledAt));
  }

  public synchronized List<Release> releases() {
    return List.copyOf(releases);
  }

  public synchronized Retention retention() {
    LongStream unsure =
        LongStream.concat(state.waiting().stream(), releases.stream().mapToLong(Release::part));
    return new Retention(state.horizon(), Stamps.of(unsure), state.withdrawn());
  }

  /** Runs work that reads files. Once any has found damage, the store refuses everything. */
  public void watch(Runnable work) {
    try {
      work.run();
    } catch (CorruptStoreException e) {
      corruption = e;
      throw e;
    }
  }

  /** The current state, with its segments kept open. */
  public Pin pin() {
    while (true) {
      StoreState current = state();
      List<Layer> segments = current.segments();
      int retained = 0;
      while (retained < segments.size() && segments.get(retained).segment().tryRetain()) {
        retained++;
      }
      if (retained == segments.size()) {
        return new Pin(current);
      }
      // A compaction has just replaced a segment, so a newer state is there to be read.
      release(segments.subList(0, retained));
    }
  }

  /**
   * Likewise, for long work on segments, which must not keep tails on the heap past their flush.
   */
  public Pin pinSegments() {
    StoreState whole = pin().state;
    return new Pin(whole.withLayers(whole.segments(), List.of()));
  }

  public synchronized void close() {
    if (!closed) {
      closed = true;
      release(state.segments());
    }
  }

  public static void release(List<Layer> segments) {
    segments.forEach(layer -> layer.segment().release());
  }

  /** A state whose segments stay open until this is closed. */
  public static final class Pin implements AutoCloseable {
    public final StoreState state;
    private final AtomicBoolean released = new AtomicBoolean();

    private Pin(StoreState state) {
      this.state = state;
    }

    @Override
    public void close() {
      if (!released.getAndSet(true)) {
        release(state.segments());
      }
    }
  }
}
