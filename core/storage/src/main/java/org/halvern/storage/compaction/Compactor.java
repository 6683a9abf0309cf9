package org.halvern.storage.compaction;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Kills;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreHead;

/**
 * Carries out one merge. A rewrite needs as much free disk and memory as its inputs take, so a
 * large merge is halved first: the segments that cross its middle patient are cut there, one at a
 * time, and the two sides are merged in turn.
 */
public final class Compactor {
  /**
   * A merge of more segments' worth than this is halved even if there is room, when that is cheap.
   */
  private static final int SEGMENTS_PER_STEP = 16;

  private static final int ROWS_PER_CROSSING_ROW_IF_CHEAP = 4;

  public final AtomicLong rewrites = new AtomicLong();
  private final StoreHead head;
  private final Path folder;
  private final int segmentRows;
  private final Disk disk;
  private final BooleanSupplier cancelled;
  private final Runnable beforeInstall;
  private final LongSupplier mostHeapBytes;

  /** The free space where the store writes. */
  public interface Disk {
    boolean hasRoomFor(long bytes);

    /** Replaced files free their space only once the last checkpoint that has them is gone. */
    boolean awaitRoomFor(long bytes);
  }

  public Compactor(
      StoreHead head,
      Path folder,
      int segmentRows,
      Disk disk,
      BooleanSupplier cancelled,
      Runnable beforeInstall,
      LongSupplier mostHeapBytes) {
    this.beforeInstall = beforeInstall;
    this.mostHeapBytes = mostHeapBytes;
    this.head = head;
    this.folder = folder;
    this.segmentRows = segmentRows;
    this.disk = disk;
    this.cancelled = cancelled;
  }

  /** Merges segments of the store, which only the calling thread may replace meanwhile. */
  public void merge(List<Layer> job) {
    long rows = CompactionPolicy.rowsOf(job);
    long queryBytes = job.stream().mapToLong(layer -> layer.segment().queryBytes).sum();
    boolean fits =
        disk.hasRoomFor(bytesOf(job)) && MemoryLimit.ofThisMachine().allowsMerging(queryBytes);
    if (job.size() > 1 && rows > 2L * segmentRows && (!fits || rows > stepRows())) {
      int[] cuts = cutsOf(job, Math.ceilDiv(rows, 2));
      int middle = cuts[Math.max(1, (cuts.length - 1) / 2)];
      List<Layer> crossing = job.stream().filter(layer -> crosses(layer, middle)).toList();
      boolean cheap = CompactionPolicy.rowsOf(crossing) * ROWS_PER_CROSSING_ROW_IF_CHEAP <= rows;
      if (cuts.length > 2 && (cheap || !fits)) {
        mergeHalves(job, middle);
        return;
      }
    }
    rewrite(job, cutsOf(job, segmentRows));
  }

  private void mergeHalves(List<Layer> job, int middle) {
    List<Layer> below = new ArrayList<>();
    List<Layer> above = new ArrayList<>();
    for (Layer layer : job) {
      List<Layer> pieces =
          crosses(layer, middle)
              ? rewrite(List.of(layer), 0, middle, Integer.MAX_VALUE)
              : List.of(layer);
      pieces.forEach(piece -> (Overlap.last(piece) < middle ? below : above).add(piece));
    }
    for (List<Layer> half : List.of(below, above)) {
      if (half.size() > 1 || (half.size() == 1 && !half.getFirst().kills().isEmpty())) {
        merge(half);
      }
    }
  }

  private List<Layer> rewrite(List<Layer> job, int... cuts) {
    // A compaction that filled the disk would make writes fail, so it waits instead.
    if (!disk.awaitRoomFor(bytesOf(job))) {
      throw new UncheckedIOException(
          new IOException("compaction needs " + bytesOf(job) + " bytes of free disk"));
    }
    Set<RowSource> sources = job.stream().map(Layer::source).collect(Collectors.toSet());
    try (StoreHead.Pin pin = head.pinSegments()) {
      List<Layer> inputs =
          pin.state.segments().stream().filter(layer -> sources.contains(layer.source())).toList();
      try (var rewrite = new Rewrite(inputs, head.retention(), folder, segmentRows, cancelled)) {
        rewrite.limitHeapTo(mostHeapBytes);
        rewrite.copySegments(cuts);
        beforeInstall.run();
        List<Segment> outputs = rewrite.install(head);
        rewrites.incrementAndGet();
        return outputs.stream().map(segment -> Layer.of(segment, Kills.NONE)).toList();
      }
    }
  }

  private int[] cutsOf(List<Layer> job, long rowsPerRange) {
    try (StoreHead.Pin _ = head.pinSegments()) {
      return PatientRanges.cut(job, rowsPerRange);
    }
  }

  private long stepRows() {
    return (long) SEGMENTS_PER_STEP * segmentRows;
  }

  private static boolean crosses(Layer layer, int middle) {
    return Overlap.first(layer) < middle && middle <= Overlap.last(layer);
  }

  private static long bytesOf(List<Layer> job) {
    return job.stream().mapToLong(layer -> layer.segment().diskBytes).sum();
  }
}
