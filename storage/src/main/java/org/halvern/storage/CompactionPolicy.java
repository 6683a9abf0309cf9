package org.halvern.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.halvern.storage.codec.Bits;

/**
 * Chooses what to rewrite. The goal is full segments over disjoint ranges of patients, so that a
 * patient is read from one; each rule bounds how often a row is copied on the way there.
 */
final class CompactionPolicy {
  private static final int SEGMENTS_PER_TIER = 4;

  /** A rewrite for the sake of a segment's kills, or of overlap, needs this share of the rows. */
  private static final int ROWS_PER_STRAY = 32;

  private static final int ROWS_PER_DROPPABLE_ROW = 8;
  private static final int MAX_MASS_KILLS = 8;
  private static final int MAX_KILLS_ON_HEAP = 1 << 20;
  private static final Duration SHORT_LULL = Duration.ofSeconds(5);
  private static final long ROWS_MERGED_PER_SECOND = 2_000_000;

  private final int segmentRows;

  CompactionPolicy(int segmentRows) {
    this.segmentRows = segmentRows;
  }

  static long rowsOf(Collection<Layer> layers) {
    return layers.stream().mapToLong(Layer::rows).sum();
  }

  /** The most useful rewrite, if any, given how long ago a bulk load was last seen. */
  Optional<List<Layer>> next(List<Layer> segments, Duration lull) {
    List<Layer> base = Overlap.base(segments);
    return fullTier(segments.stream().filter(Predicate.not(Set.copyOf(base)::contains)).toList())
        .or(() -> smallNeighbours(base))
        .or(
            () ->
                Overlap.groups(segments).stream().filter(g -> isWorthMerging(g, lull)).findFirst())
        .or(() -> mostKilled(segments).map(List::of));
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
                && job.getFirst().kills().isEmpty()
                && droppableRows(job.getFirst(), retention) == 0);
    return jobs;
  }

  /** Small neighbours of the base are joined, unless one is so large that little would be won. */
  private Optional<List<Layer>> smallNeighbours(List<Layer> base) {
    for (int first = 0; first < base.size(); first++) {
      long rows = 0;
      long largest = 0;
      int end = first;
      for (; end < base.size() && rows + base.get(end).rows() <= segmentRows; end++) {
        rows += base.get(end).rows();
        largest = Math.max(largest, base.get(end).rows());
      }
      List<Layer> run = base.subList(first, end);
      if (run.size() >= SEGMENTS_PER_TIER && 2 * largest <= rows && !areSiblings(run)) {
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
  private Optional<List<Layer>> fullTier(List<Layer> segments) {
    return segments.stream()
        .filter(layer -> layer.rows() < segmentRows / 2)
        .collect(
            Collectors.groupingBy(
                layer -> Bits.widthOf(layer.rows()) / 2, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(tier -> tier.size() >= SEGMENTS_PER_TIER && !areSiblings(tier))
        .findFirst();
  }

  /**
   * During a run of loads, overlap is merged only when it has doubled the rows. Less is merged once
   * the lull has lasted as long as the merge would, since the next load could undo the work.
   */
  private static boolean isWorthMerging(List<Layer> group, Duration lull) {
    if (areSiblings(group) || lull.compareTo(SHORT_LULL) < 0) {
      return false;
    }
    long rows = rowsOf(group);
    long strays = rows - rowsOf(Overlap.base(group));
    boolean longLull = lull.minus(SHORT_LULL).toSeconds() >= rows / ROWS_MERGED_PER_SECOND;
    return strays * (longLull ? ROWS_PER_STRAY : 2) >= rows;
  }

  private static Optional<Layer> mostKilled(List<Layer> segments) {
    boolean heapIsFull =
        segments.stream().mapToLong(layer -> layer.kills().singles()).sum() > MAX_KILLS_ON_HEAP;
    return segments.stream()
        .filter(
            layer ->
                heapIsFull
                    || layer.kills().masses().size() > MAX_MASS_KILLS
                    || layer.kills().count() * ROWS_PER_STRAY > layer.rows())
        .max(Comparator.comparingInt(layer -> layer.kills().singles()));
  }

  /** Roughly how many rows a rewrite would drop. */
  private static long droppableRows(Layer layer, Retention retention) {
    long count = 0;
    FoldedKills folded = layer.segment().foldedKills;
    for (int kill = 0; kill < folded.size(); kill++) {
      count += retention.isFinal(folded.stamp(kill), 0) ? 1 : 0;
    }
    return count;
  }

  private static boolean areSiblings(List<Layer> group) {
    return group.stream()
        .allMatch(l -> l.segment().siblings == group.getFirst().segment().siblings);
  }
}
