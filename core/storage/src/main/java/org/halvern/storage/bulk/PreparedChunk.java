package org.halvern.storage.bulk;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.halvern.storage.BatchOutcome;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.ids.IdGroups;
import org.halvern.storage.ids.IdJoin;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.write.RevisionRules;
import org.halvern.storage.write.StandingRows;
import org.roaringbitmap.RoaringBitmap;

/**
 * One segment of a bulk load, compared with the store ahead of its adoption. Two findings last:
 * that a stored row is superseded once the load is in, and, until the next removal, that a row is
 * stale. Every other row that met its id is a <i>suspect</i>, to be judged on adoption.
 */
public final class PreparedChunk {
  /** Rows of a stored segment that this chunk supersedes, and the rows that do so. */
  private record Superseded(RoaringBitmap removedRows, RoaringBitmap successors) {}

  public final Segment segment;
  public final BulkManifest.Chunk files;
  private final RoaringBitmap stale = new RoaringBitmap();
  private final RoaringBitmap suspects = new RoaringBitmap();
  private final Map<RowSource, Superseded> superseded = new HashMap<>();

  public PreparedChunk(Segment segment, BulkManifest.Chunk files) {
    this.segment = segment;
    this.files = files;
  }

  /** Also notes which of the other loads' segments it has no id in common with. */
  public void compareWith(StoreState state, List<Segment> pending, IdGroups groups, LateRows late) {
    Set<Segment> stored = Set.copyOf(state.segmentFiles());
    var standing = new StandingRows(state);
    Set<Segment> sharingNoId = new HashSet<>(pending);
    List<Segment> all =
        Stream.concat(state.segmentFiles().stream(), pending.stream()).distinct().toList();
    IdJoin.join(
        segment,
        all,
        groups,
        (row, other, itsRow) -> {
          sharingNoId.remove(other);
          if (stored.contains(other)) {
            late.note(other, itsRow);
          }
          if (stored.contains(other) && standing.stands(other, itsRow)) {
            compare(row, other, itsRow, standing);
          }
        });
    for (Segment unrelated : sharingNoId) {
      unrelated.sharingNoId.add(segment.serial);
      segment.sharingNoId.add(unrelated.serial);
    }
    suspectTails(state);
  }

  private void compare(int row, Segment stored, int storedRow, StandingRows standing) {
    int order = Long.compare(segment.revision(row), stored.revision(storedRow));
    if (standing.hangsOnAPart(stored, storedRow)
        || (order == 0
            && !segment
                .content(row)
                .agreesWith(stored.content(storedRow), segment.revision(row)))) {
      suspects.add(row);
    } else if (order <= 0) {
      stale.add(row);
    } else {
      Superseded rows =
          superseded.computeIfAbsent(
              stored, _ -> new Superseded(new RoaringBitmap(), new RoaringBitmap()));
      rows.removedRows.add(storedRow);
      rows.successors.add(row);
    }
  }

  /** Compares it with the new segments, and suspects the rows that other changes may affect. */
  public void catchUp(StoreState state, List<Segment> changed, Set<RowSource> present) {
    suspectTails(state);
    var standing = new StandingRows(state);
    for (Segment other : changed) {
      if (!segment.sharingNoId.contains(other.serial)) {
        IdJoin.joinDirectly(
            segment,
            other,
            (row, _, itsRow) -> {
              if (standing.stands(other, itsRow)) {
                compare(row, other, itsRow, standing);
              }
            });
      }
    }
    superseded.forEach(
        (stored, rows) -> {
          if (!present.contains(stored)) {
            suspects.or(rows.successors);
          }
        });
  }

  /** A removal may have taken away the rows that made these stale. */
  public void suspectStale() {
    suspects.or(stale);
    stale.clear();
  }

  private void suspectTails(StoreState state) {
    for (Layer tail : state.tails()) {
      for (int row = 0; row < tail.rows(); row++) {
        segment.find(new EventId(tail.source().id(row)), suspects::add);
      }
    }
  }

  /** Judges the suspects, leaving their kills in {@code admission}, until one conflicts. */
  public Optional<BatchOutcome.Conflict> judge(RevisionRules admission, long stamp) {
    suspects.andNot(stale);
    for (int row : suspects) {
      var id = new EventId(segment.id(row));
      long revision = segment.revision(row);
      switch (admission.judge(id, revision, segment.content(row))) {
        case CONFLICT -> {
          return Optional.of(new BatchOutcome.Conflict(id.text, revision));
        }
        case STALE -> stale.add(row);
        case NEW -> {
          if (!files.shadowed().contains(row)) {
            admission.supersede(
                revision, stamp, killStamp -> admission.kill(segment, row, killStamp));
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Whether any row that was judged stale passes the test. */
  public boolean hasStale(IntPredicate test) {
    return stale.stream().anyMatch(test);
  }

  /** The rows that are never live: they are killed at their own birth. */
  public RoaringBitmap neverLive() {
    return RoaringBitmap.or(stale, files.shadowed());
  }

  /** Those that take a stored row's place, and perhaps more. */
  public RoaringBitmap revising() {
    RoaringBitmap rows = suspects.clone();
    superseded.values().forEach(some -> rows.or(some.successors));
    rows.andNot(neverLive());
    return rows;
  }

  public RoaringBitmap rowsRemovedIn(RowSource stored) {
    Superseded rows = superseded.get(stored);
    return rows == null ? new RoaringBitmap() : rows.removedRows;
  }
}
