package org.halvern.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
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
    return fullTier(segments)
        .or(() -> overlapping(segments).stream().filter(g -> isWorthMerging(g, lull)).findFirst())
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
    for (List<Layer> group : overlapping(segments)) {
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

  /**
   * Small segments are merged with others of their size, so a row is copied a few times at most.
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
    long strays = rows - mostDisjointRows(group);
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

  /** Groups of segments, in the order of patients. Sharing one patient at an end is no overlap. */
  private static List<List<Layer>> overlapping(List<Layer> segments) {
    List<Layer> sorted = new ArrayList<>(segments);
    sorted.sort(
        Comparator.comparingInt(CompactionPolicy::first).thenComparingInt(CompactionPolicy::last));
    List<List<Layer>> groups = new ArrayList<>();
    int reach = 0;
    for (Layer layer : sorted) {
      if (first(layer) >= reach) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(layer);
      reach = Math.max(reach, last(layer));
    }
    return groups;
  }

  /** The most rows that segments of a sorted group hold without overlapping one another. */
  private static long mostDisjointRows(List<Layer> group) {
    long[] endingWith = new long[group.size()];
    long most = 0;
    for (int i = 0; i < endingWith.length; i++) {
      for (int before = 0; before < i; before++) {
        if (last(group.get(before)) <= first(group.get(i))) {
          endingWith[i] = Math.max(endingWith[i], endingWith[before]);
        }
      }
      endingWith[i] += group.get(i).rows();
      most = Math.max(most, endingWith[i]);
    }
    return most;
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

  private static int first(Layer layer) {
    return layer.segment().moments.firstPatient;
  }

  private static int last(Layer layer) {
    return layer.segment().moments.lastPatient;
  }
}
