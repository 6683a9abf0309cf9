package org.halvern.storage.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.predicates.LongPredicate;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.segment.RowBuffer;
import org.halvern.storage.segment.RowReader;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.segment.SegmentWriter;
import org.halvern.storage.state.Content;
import org.halvern.storage.state.Kills;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Retention;
import org.halvern.storage.state.StoreHead;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.state.Tail;

/**
 * One flush or compaction: copies what must be kept of some layers into new segments over disjoint
 * ranges of patients, then swaps those in. Writes go on meanwhile.
 */
public final class Rewrite implements AutoCloseable {
  private static final int ROWS_BETWEEN_HEAP_CHECKS = 256;

  /**
   * The {@link Segment#siblings} of all rewrites that ran out of heap or room. Merged with each
   * other, their outputs would be split again, for ever. No serial has this value.
   */
  private static final long SPLIT_EARLY = -1;

  private final List<Layer> inputs;
  private final Retention retention;
  private final Path folder;
  private final int segmentRows;
  private final BooleanSupplier cancelled;
  private final RowBuffer rows;
  private final List<Segment> outputs = new ArrayList<>();
  private final LongArrayList rowKills = new LongArrayList();
  private final LongConsumer addRowKill = rowKills::add;
  private long newestStamp;
  private boolean splitEarly;
  private LongSupplier mostHeapBytes = () -> Long.MAX_VALUE;

  /** The inputs are all segments, pinned by the caller, or all tails that have rows. */
  public Rewrite(
      List<Layer> inputs,
      Retention retention,
      Path folder,
      int segmentRows,
      BooleanSupplier cancelled) {
    this.inputs = inputs;
    this.retention = retention;
    this.folder = folder;
    this.segmentRows = segmentRows;
    this.cancelled = cancelled;
    rows = new RowBuffer((int) Math.min(CompactionPolicy.rowsOf(inputs), largestOutput()));
  }

  /** Has it end a segment early whenever that takes more heap than there is at the time. */
  void limitHeapTo(LongSupplier mostHeapBytes) {
    this.mostHeapBytes = mostHeapBytes;
  }

  public void copyTails() {
    for (Layer layer : inputs) {
      Tail tail = layer.tail();
      newestStamp = Math.max(newestStamp, tail.born(layer.rows() - 1));
      for (int number = 0; number < layer.rows(); number++) {
        Tail.Row row = tail.row(number);
        rowKills.elementsCount = 0;
        layer.kills().forEachOf(number, addRowKill);
        if (isKept(row.born)) {
          keep(row.id.getBytes(UTF_8), row.revision, row.born, row.patient, row.content());
        }
      }
    }
    writeSegment();
  }

  /** No output crosses one of the cuts, which are increasing patients that enclose all others. */
  public void copySegments(int... cuts) {
    newestStamp = inputs.stream().mapToLong(l -> l.segment().newestStamp()).max().orElseThrow();
    for (int range = 0; range + 1 < cuts.length; range++) {
      for (Layer layer : inputs) {
        copyRange(layer, cuts[range], cuts[range + 1]);
      }
      writeSegment();
    }
  }

  private void copyRange(Layer layer, int fromPatient, int toPatient) {
    if (cancelled.getAsBoolean()) {
      throw new CancellationException();
    }
    Segment segment = layer.segment();
    int fromMoment = segment.moments.firstOf(segment.moments.slotAtOrAfter(fromPatient));
    int toMoment = segment.moments.firstOf(segment.moments.slotAtOrAfter(toPatient));
    if (fromMoment == toMoment) {
      return;
    }
    RowReader reader = RowReader.forManyRows(segment);
    for (int series = 0; series < segment.series.size(); series++) {
      int end = segment.series.firstRow(series + 1);
      int from = segment.postings.lowerBound(segment.series.firstRow(series), end, fromMoment);
      copyRows(layer, reader, from, segment.postings.lowerBound(from, end, toMoment));
    }
  }

  private void copyRows(Layer layer, RowReader reader, int from, int to) {
    Segment segment = layer.segment();
    for (int row = from; row < to; row++) {
      rowKills.elementsCount = 0;
      segment.foldedKills.stamps.forEachOf(row, addRowKill);
      layer.kills().forEachOf(row, addRowKill);
      long born = segment.born(row);
      if (isKept(born)) {
        keep(
            segment.ids.get(row),
            segment.revision(row),
            born,
            segment.patient(row),
            reader.content(row));
      }
    }
  }

  private boolean isKept(long born) {
    for (int i = 0; i < rowKills.size(); i++) {
      if (retention.isFinal(rowKills.get(i), born)) {
        return false;
      }
    }
    return !retention.withdrawn().contains(born);
  }

  private void keep(byte[] id, long revision, long born, int patient, Content content) {
    if (!rowKills.isEmpty()) {
      rowKills.removeAll((LongPredicate) retention.withdrawn()::contains);
    }
    rows.add(id, revision, retention.simplify(born), rowKills, patient, content);
    boolean early = rows.isOutOfRoom() || takesTooMuchHeap();
    splitEarly |= early;
    if (early || rows.size() >= largestOutput()) {
      writeSegment();
    }
  }

  private boolean takesTooMuchHeap() {
    return rows.size() % ROWS_BETWEEN_HEAP_CHECKS == 0
        && rows.heapBytes() > mostHeapBytes.getAsLong();
  }

  private int largestOutput() {
    return segmentRows + segmentRows / 4;
  }

  private void writeSegment() {
    if (rows.size() > 0) {
      FileRef file = SegmentWriter.write(rows, newestStamp, retention.withdrawn(), folder);
      outputs.add(Segment.openFresh(folder, file, true));
      rows.clear();
    }
  }

  /** What has been written, which stays open until this is installed or closed. */
  public List<Layer> outputs() {
    return outputs.stream().map(segment -> Layer.of(segment, Kills.NONE)).toList();
  }

  /** Makes the {@link Swap}, unless that gives up, and returns the segments that it added. */
  public List<Segment> install(StoreHead head) {
    List<Segment> installed = List.copyOf(outputs);
    for (Segment segment : installed) {
      segment.siblings = splitEarly ? SPLIT_EARLY : installed.getFirst().serial;
    }
    var swap = new Swap(inputs, installed, retention);
    List<Layer> replaced;
    synchronized (head) {
      StoreState state = head.state();
      Optional<StoreState> swapped = swap.applyTo(state);
      if (swapped.isEmpty()) {
        return List.of();
      }
      replaced = state.segments().stream().filter(swap::replaces).toList();
      head.publish(swapped.get());
      outputs.clear();
    }
    StoreHead.release(replaced);
    return installed;
  }

  @Override
  public void close() {
    rows.close();
    outputs.forEach(Segment::release);
  }
}
