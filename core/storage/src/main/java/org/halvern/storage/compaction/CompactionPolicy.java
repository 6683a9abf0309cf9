package org.halvern.storage.compaction;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.model.HeapShare;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.SparseColumn;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Retention;

/**
 * Chooses what to rewrite. The goal is full segments over disjoint ranges of patients, so that a
 * patient is read from one; each rule bounds how often a row is copied on the way there.
 */
public final class CompactionPolicy {
  private static final int SEGMENTS_PER_TIER = 4;

  /** A stray is merged into the base once it has a row for so many of those that it overlaps. */
  private static final int BASE_ROWS_PER_STRAY_ROW = 12;

  /** The same for merging it into a larger stray. */
  private static final int ROWS_PER_STRAY_ROW = 8;

  private static final int ROWS_PER_KILL_ON_HEAP = 32;

  private static final int ROWS_PER_DROPPABLE_ROW = 8;
  private static final int MAX_MASS_KILLS = 8;

  /** At 12 bytes each. */
  private static final long MAX_KILLS_ON_HEAP = HeapShare.KILLS.bytes() / 12;

  public static final Duration SHORT_IDLE_TIME = Duration.ofSeconds(5);
  private static final long ROWS_MERGED_PER_SECOND = 2_000_000;

  private final int segmentRows;
  private final LongSupplier spareHeap;

  CompactionPolicy(int segmentRows, LongSupplier spareHeap) {
    this.segmentRows = segmentRows;
    this.spareHeap = spareHeap;
  }

  public static long rowsOf(Collection<Layer> layers) {
    return layers.stream().mapToLong(Layer::rows).sum();
  }

  /** The most useful rewrite, if any, given how long ago a bulk load was last seen. */
  Optional<List<Layer>> next(List<Layer> segments, Duration idleTime) {
    List<Layer> base = Overlap.base(segments);
    boolean idle = idleTime.compareTo(SHORT_IDLE_TIME) >= 0;
    ToIntFunction<Layer> size = sizes();
    return fullTier(Overlap.without(segments, base), size)
        .or(() -> smallNeighbours(base, size))
        .or(() -> idle ? overlapping(segments, idleTime) : Optional.empty())
        .or(() -> mostKilled(segments, idle).map(List::of))
        .or(() -> idle ? outdated(segments) : Optional.empty());
  }

  /**
   * A segment's rows. But one that was ended for want of room counts as full, since a merge would
   * cut it again, until there is twice the heap.
   */
  private ToIntFunction<Layer> sizes() {
    long heap = Rewrite.usableHeap(spareHeap);
    return layer -> heap < 2 * layer.segment().heapLimit ? segmentRows : layer.rows();
  }

  /** A segment of an earlier release, with the like neighbours that fit into one. */
  private Optional<List<Layer>> outdated(List<Layer> segments) {
    for (List<Layer> level : Overlap.levels(segments)) {
      List<Layer> job = new ArrayList<>();
      for (Layer layer : level) {
        if (layer.segment().isOutdated
            && (job.isEmpty() || rowsOf(job) + layer.rows() <= segmentRows)) {
          job.add(layer);
        } else if (!job.isEmpty()) {
          break;
        }
      }
      if (!job.isEmpty()) {
        return Optional.of(job);
      }
    }
    return Optional.empty();
  }

  /** Segments that would shrink enough, now that old versions have expired. */
  List<Layer> reclaimable(List<Layer> segments, Retention retention) {
    return segments.stream()
        .filter(layer -> droppableRows(layer, retention) * ROWS_PER_DROPPABLE_ROW >= layer.rows())
        .toList();
  }

  /** The rewrites that leave nothing to improve. */
  List<List<Layer>> everything(List<Layer> segments, Retention retention) {
    List<List<Layer>> jobs = new ArrayList<>();
    for (List<Layer> group : Overlap.groups(segments)) {
      if (!jobs.isEmpty() && rowsOf(jobs.getLast()) + rowsOf(group) <= segmentRows) {
        jobs.getLast().addAll(group);
      } else {
        jobs.add(group);
      }
    }
    jobs.removeIf(
        job ->
            job.size() == 1
                && !job.getFirst().segment().isOutdated
                && job.getFirst().kills().isEmpty()
                && droppableRows(job.getFirst(), retention) == 0);
    return jobs;
  }

  /** Small neighbours of the base are joined, unless one is so large that little would be won. */
  private Optional<List<Layer>> smallNeighbours(List<Layer> base, ToIntFunction<Layer> size) {
    for (int first = 0; first < base.size(); first++) {
      long rows = 0;
      long largest = 0;
      int end = first;
      for (; end < base.size() && rows + size.applyAsInt(base.get(end)) <= segmentRows; end++) {
        rows += size.applyAsInt(base.get(end));
        largest = Math.max(largest, base.get(end).rows());
      }
      List<Layer> run = base.subList(first, end);
      if (run.size() >= SEGMENTS_PER_TIER && 2 * largest <= rows) {
        return Optional.of(run);
      }
    }
    return Optional.empty();
  }

  /**
   * Small strays are merged with others of their size, so a row is copied a few times at most.
   * Small segments of the base are left out: merged with distant ones, they would overlap all
   * between.
   */
  private Optional<List<Layer>> fullTier(List<Layer> segments, ToIntFunction<Layer> size) {
    return segments.stream()
        .filter(layer -> size.applyAsInt(layer) < segmentRows / 2)
        .collect(
            Collectors.groupingBy(
                layer -> Bitsets.widthOf(layer.rows()) / 2, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(tier -> tier.size() >= SEGMENTS_PER_TIER)
        .findFirst();
  }

  /**
   * During a run of loads, overlap is merged only when it has doubled the rows. Less is merged once
   * the lull has lasted as long as the merge would, since the next load could undo the work.
   */
  private Optional<List<Layer>> overlapping(List<Layer> segments, Duration idleTime) {
    long mostRows = idleTime.minus(SHORT_IDLE_TIME).toSeconds() * ROWS_MERGED_PER_SECOND;
    return Overlap.groups(segments).stream()
        .filter(group -> rowsOf(group) >= 2 * rowsOf(Overlap.base(group)))
        .findFirst()
        .or(() -> heavyStray(Overlap.levels(segments), mostRows + ROWS_MERGED_PER_SECOND));
  }

  /**
   * A stray, with what it overlaps of a lower level if that is not too much more. So live rows sink
   * into the base a range of patients at a time, and a patient is in few segments meanwhile.
   */
  private Optional<List<Layer>> heavyStray(List<List<Layer>> levels, long mostRows) {
    for (int lower = 0; lower < levels.size(); lower++) {
      long ratio = lower == 0 ? BASE_ROWS_PER_STRAY_ROW : ROWS_PER_STRAY_ROW;
      for (Layer stray : Iterables.concat(levels.subList(lower + 1, levels.size()))) {
        List<Layer> under = Overlap.under(stray, levels.get(lower));
        if (!under.isEmpty() && rowsOf(under) <= ratio * stray.rows()) {
          List<Layer> job = Stream.concat(Stream.of(stray), under.stream()).toList();
          if (rowsOf(job) <= mostRows) {
            return Optional.of(job);
          }
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<Layer> mostKilled(List<Layer> segments, boolean idle) {
    boolean heapIsFull =
        segments.stream().mapToLong(layer -> layer.kills().singles()).sum() > MAX_KILLS_ON_HEAP;
    return segments.stream()
        .filter(
            layer ->
                heapIsFull
                    || layer.kills().masses().size() > MAX_MASS_KILLS
                    || (idle && layer.kills().count() * ROWS_PER_KILL_ON_HEAP > layer.rows()))
        .max(Comparator.comparingInt(layer -> layer.kills().singles()));
  }

  /** Roughly how many rows a rewrite would drop. */
  private static long droppableRows(Layer layer, Retention retention) {
    long count = 0;
    SparseColumn folded = layer.segment().foldedKills.stamps;
    for (int kill = 0; kill < folded.size(); kill++) {
      count += retention.isFinal(folded.number(kill), 0) ? 1 : 0;
    }
    return count;
  }
}
