package org.halvern.storage.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.procedures.LongProcedure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.segment.RowBuffer;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.segment.SegmentWriter;
import org.halvern.storage.state.Content;
import org.halvern.storage.state.Kills;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.StoreHead;
import org.halvern.storage.state.StoreState;

/**
 * The rows that one purge adds. The first fill the open tail, which needs no disk, and the rest go
 * straight into segments, since there may be millions. Its user holds the head's monitor.
 */
final class Retractions implements AutoCloseable {
  private static final int HEAP_BYTES_PER_ROW = 200;
  private static final int MOST_ROWS_PER_SEGMENT = 1 << 20;

  private final StoreState state;
  private final Path folder;
  private final StoreOptions options;
  private final Layer open;
  private final List<Runnable> appends = new ArrayList<>();
  private final Kills.Batch tailKills = new Kills.Batch();
  private final RowBuffer buffer = new RowBuffer(1);
  private final List<Layer> segments = new ArrayList<>();

  Retractions(StoreState state, Path folder, StoreOptions options) {
    this.state = state;
    this.folder = folder;
    this.options = options;
    open = state.tails().getLast();
  }

  void add(String id, long revision, long born, LongArrayList kills, int patient, Content content) {
    if (open.rows() + appends.size() < options.tailRows()) {
      appends.add(
          () -> {
            int heapBytes = HEAP_BYTES_PER_ROW + id.length();
            int row = open.tail().append(id, revision, born, content, null, heapBytes);
            kills.forEach((LongProcedure) kill -> tailKills.add(row, kill));
          });
      return;
    }
    buffer.add(id.getBytes(UTF_8), revision, born, kills, patient, content);
    if (buffer.isOutOfRoom()
        || buffer.size() >= Math.min(options.segmentRows(), MOST_ROWS_PER_SEGMENT)) {
      writeSegment();
    }
  }

  private void writeSegment() {
    if (buffer.size() > 0) {
      FileRef file = SegmentWriter.write(buffer, state.stamp(), state.withdrawn(), 0, folder);
      segments.add(Layer.of(Segment.openFresh(folder, file, true), Kills.NONE));
      buffer.clear();
    }
  }

  /** The state with these rows. The tail changes last, so a failed disk leaves it as it was. */
  StoreState addedTo(StoreState purged) {
    writeSegment();
    appends.forEach(Runnable::run);
    int rows = open.rows() + appends.size();
    StoreState grown =
        purged
            .mapLayers(
                layer ->
                    layer.source().equals(open.source())
                        ? new Layer(open.source(), rows, layer.kills().with(tailKills))
                        : layer)
            .plusSegments(segments);
    segments.clear();
    return rows >= options.tailRows() ? grown.withFreshTail() : grown;
  }

  @Override
  public void close() {
    buffer.close();
    StoreHead.release(segments);
  }
}
