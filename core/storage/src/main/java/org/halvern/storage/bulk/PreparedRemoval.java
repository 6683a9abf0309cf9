package org.halvern.storage.bulk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.model.Background;
import org.halvern.model.Details;
import org.halvern.storage.PatientTable;
import org.halvern.storage.Removal;
import org.halvern.storage.SourceRows;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.ids.IdGroups;
import org.halvern.storage.ids.IdJoin;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.Stamps;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.write.StandingRows;
import org.roaringbitmap.RoaringBitmap;

/** The rows that a {@link Removal} kills, found ahead of its adoption. */
public final class PreparedRemoval implements AutoCloseable {
  private static final int FEW_IDS = 1 << 12;

  private final Removal removal;
  private final PatientTable patients;

  /** Segments that hold nothing but the listed ids. */
  private final List<Segment> lists = new ArrayList<>();

  /** For each segment that was searched, its rows that stood then and are to go. */
  private final Map<RowSource, RoaringBitmap> removedRows = new ConcurrentHashMap<>();

  /** Those of them that a waiting part had made or killed, and that may end with its wait. */
  private final Map<RowSource, int[]> doubtful = new HashMap<>();

  public PreparedRemoval(Removal removal, PatientTable patients) {
    this.removal = removal;
    this.patients = patients;
  }

  /** Takes the segment over. */
  public void addList(Segment ids) {
    lists.add(ids);
  }

  public List<Segment> lists() {
    return List.copyOf(lists);
  }

  public boolean lists(String id) {
    var key = new EventId(id);
    var rows = new RoaringBitmap();
    lists.forEach(list -> list.find(key, rows::add));
    return !rows.isEmpty();
  }

  boolean isEmpty() {
    return lists.isEmpty() && removal.whole().isEmpty();
  }

  /** Whether searching a compaction's outputs at the adoption would hold writes up. */
  public boolean isLarge() {
    return !removal.whole().isEmpty()
        || lists.stream().mapToLong(list -> list.rows).sum() > FEW_IDS;
  }

  /** Searches the segments of a pinned state, which is the slow part. */
  public void search(StoreState state, IdGroups groups) {
    if (isEmpty()) {
      return;
    }
    List<Layer> layers = state.segments();
    Background.current()
        .forEach(
            "search-removal",
            layers.size(),
            i -> removedRows.put(layers.get(i).source(), wholeIn(layers.get(i), state)));
    var standing = new StandingRows(state);
    for (Segment list : lists) {
      IdJoin.join(
          list,
          state.segmentFiles(),
          groups,
          (_, stored, row) -> addListed(standing, stored, row, rowsRemovedIn(stored)));
    }
    if (!state.waiting().equals(Stamps.NONE)) {
      removedRows.forEach(
          (source, rows) ->
              doubtful.put(
                  source,
                  rows.stream().filter(row -> standing.hangsOnAPart(source, row)).toArray()));
    }
  }

  /** The rows of each layer that go, if the removal comes after this state. */
  public Map<RowSource, RoaringBitmap> rowsRemovedAfter(StoreState state) {
    Map<RowSource, RoaringBitmap> found = new HashMap<>();
    if (isEmpty()) {
      return found;
    }
    var standing = new StandingRows(state);
    for (Layer layer : state.layers()) {
      RoaringBitmap searched = removedRows.get(layer.source());
      RoaringBitmap rows = searched == null ? searchNow(layer, state, standing) : searched.clone();
      layer.kills().removeKilled(rows, standing::isSettled);
      for (int row : doubtful.getOrDefault(layer.source(), new int[0])) {
        if (!standing.stands(layer.source(), row)) {
          rows.remove(row);
        }
      }
      found.put(layer.source(), rows);
    }
    return found;
  }

  private RoaringBitmap searchNow(Layer layer, StoreState state, StandingRows standing) {
    RoaringBitmap rows = wholeIn(layer, state);
    RowSource source = layer.source();
    if (!removal.listsBare() && !source.sources().contains(removal.listedOf())) {
      return rows;
    }
    for (Segment list : lists) {
      if (source instanceof Segment segment) {
        IdJoin.joinDirectly(list, segment, (_, _, row) -> addListed(standing, source, row, rows));
      } else {
        for (int row : ownRows(layer)) {
          list.find(new EventId(source.id(row)), _ -> addListed(standing, source, row, rows));
        }
      }
    }
    return rows;
  }

  private RoaringBitmap ownRows(Layer layer) {
    return removal.listsBare()
        ? RoaringBitmap.bitmapOfRange(0, layer.rows())
        : SourceRows.named(removal.listedOf()).in(layer, patients, _ -> true);
  }

  private RoaringBitmap wholeIn(Layer layer, StoreState state) {
    var standing = new StandingRows(state);
    var rows = new RoaringBitmap();
    for (SourceRows source : removal.whole()) {
      rows.or(source.in(layer, patients, row -> standing.stands(layer.source(), row)));
    }
    return rows;
  }

  private void addListed(StandingRows standing, RowSource source, int row, RoaringBitmap rows) {
    Details variant = source.variant(row);
    boolean isListed =
        variant.source().equals(removal.listedOf())
            || (removal.listsBare() && variant.isNone() && source.revision(row) == 1);
    if (isListed && standing.stands(source, row)) {
      rows.add(row);
    }
  }

  private RoaringBitmap rowsRemovedIn(Segment stored) {
    return Objects.requireNonNull(removedRows.get(stored));
  }

  @Override
  public void close() {
    lists.forEach(Segment::release);
    lists.clear();
  }
}
