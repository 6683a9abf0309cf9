package org.halvern.storage.bulk;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.ids.IdJoin;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.write.StandingRows;
import org.roaringbitmap.RoaringBitmap;

/** The stored rows that have a load's ids, and came after its sender compared it with the store. */
public final class LateRows {
  private final long since;

  /** Those of the segments that the load was prepared with. */
  private final Map<RowSource, RoaringBitmap> met = new HashMap<>();

  /**
   * @param since the last stamp that the sender saw
   */
  public LateRows(long since) {
    this.since = since;
  }

  /** The preparation has met this row's id in the load. */
  void note(Segment stored, int row) {
    if (stored.born(row) > since) {
      met.computeIfAbsent(stored, _ -> new RoaringBitmap()).add(row);
    }
  }

  /**
   * The ids of those that stand, unless they are more than so many. It stops once it knows that.
   *
   * @param prepared the segments of which all were {@link #note noted}
   */
  public Optional<SortedSet<String>> idsIn(
      StoreState state, List<Segment> load, Set<RowSource> prepared, int most) {
    var standing = new StandingRows(state);
    SortedSet<String> ids = new TreeSet<>();
    for (Layer layer : state.layers()) {
      RowSource source = layer.source();
      IntConsumer add =
          row -> {
            if (ids.size() <= most && source.born(row) > since && standing.stands(source, row)) {
              ids.add(source.id(row));
            }
          };
      if (prepared.contains(source)) {
        met.getOrDefault(source, new RoaringBitmap()).stream().forEach(add);
      } else if (!(source instanceof Segment stored)) {
        searchTail(layer, load, add);
      } else if (stored.newestStamp() > since) {
        load.stream()
            .filter(chunk -> !chunk.sharingNoId.contains(stored.serial))
            .forEach(
                chunk ->
                    IdJoin.joinWhile(
                        () -> ids.size() <= most, chunk, stored, (_, _, row) -> add.accept(row)));
      }
    }
    return Optional.of(ids).filter(_ -> ids.size() <= most);
  }

  private void searchTail(Layer tail, List<Segment> load, IntConsumer add) {
    for (int row = 0; row < tail.rows(); row++) {
      if (tail.source().born(row) > since) {
        int late = row;
        var id = new EventId(tail.source().id(row));
        load.forEach(chunk -> chunk.find(id, _ -> add.accept(late)));
      }
    }
  }
}
