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
import org.halvern.model.Background;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.segment.RowBuffer;
import org.halvern.storage.segment.RowReader;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.segment.SegmentWriter;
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

  /** The {@link Segment#heapLimit} that {@link #isFull} last found. */
  private long heapLimitReached;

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

      for (int number = 0; number < layer.rows(); number++) {
        Tail.Row row = tail.row(number);
        newestStamp = Math.max(newestStamp, row.born);
        rowKills.elementsCount = 0;
        layer.kills().forEachOf(number, addRowKill);
        if (isKept(row.born)) {
          rows.add(
              row.id.getBytes(UTF_8),
              row.revision,
              retention.simplify(row.born),
              standingKills(),
              row.patient,
              row.content());
          if (isFull()) {
            writeSegment(heapLimitReached);
          }
        }
      }
    }
    writeSegment(0);
  }

  /** No output crosses one of the cuts, which are increasing patients that enclose all others. */
  public void copySegments(int... cuts) {
    newestStamp = inputs.stream().mapToLong(l -> l.segment().newestStamp()).max().orElseThrow();
    copyRanges(cuts, 0);
  }

  /**
   * A range that does not fit one segment is cut and begun again. Ending a segment in the middle of
   * it would leave outputs that overlap, and so ask for the next merge.
   */
  private void copyRanges(int[] cuts, long heapLimit) {
    for (int range = 0; range + 1 < cuts.length; range++) {
      var patients = new Range(cuts[range], cuts[range + 1]);
      if (inputs.stream().allMatch(patients::copyFrom)) {
        writeSegment(Math.max(heapLimit, patients.heapLimit));
      } else {
        rows.clear();
        copyRanges(patients.finerCuts, patients.heapLimit);
      }
    }
  }

  /** The patients of one output. */
  private final class Range {
    private final int fromPatient;
    private final int toPatient;
    private int[] finerCuts = {};
    private long heapLimit;

    Range(int fromPatient, int toPatient) {
      this.fromPatient = fromPatient;
      this.toPatient = toPatient;
    }

    /** False if it has given up for {@link #finerCuts}. */
    boolean copyFrom(Layer layer) {
      if (cancelled.getAsBoolean()) {
        throw new CancellationException();
      }
      Segment segment = layer.segment();
      int fromMoment = segment.moments.firstOf(segment.moments.slotAtOrAfter(fromPatient));
      int toMoment = segment.moments.firstOf(segment.moments.slotAtOrAfter(toPatient));
      if (fromMoment == toMoment) {
        return true;
      }
      RowReader reader = RowReader.forManyRows(segment);
      for (int series = 0; series < segment.series.size(); series++) {
        int end = segment.series.firstRow(series + 1);
        int row = segment.postings.lowerBound(segment.series.firstRow(series), end, fromMoment);
        for (int to = segment.postings.lowerBound(row, end, toMoment); row < to; row++) {
          if (copyIfKept(layer, reader, row) && isFull() && !makeRoom()) {
            return false;
          }
        }
      }
      return true;
    }

    /** Only one patient's rows are spread over several segments. */
    private boolean makeRoom() {
      heapLimit = heapLimitReached;
      finerCuts =
          PatientRanges.cut(inputs, fromPatient, toPatient, Math.ceilDiv(3L * rows.size(), 4));
      if (finerCuts.length > 2) {
        return false;
      }
      writeSegment(heapLimit);
      return true;
    }
  }

  private boolean copyIfKept(Layer layer, RowReader reader, int row) {
    rowKills.elementsCount = 0;
    layer.segment().foldedKills.stamps.forEachOf(row, addRowKill);
    layer.kills().forEachOf(row, addRowKill);
    long born = layer.segment().born(row);
    if (!isKept(born)) {
      return false;
    }
    reader.copyTo(rows, row, retention.simplify(born), standingKills());
    return true;
  }

  private boolean isKept(long born) {
    for (int i = 0; i < rowKills.size(); i++) {
      if (retention.isFinal(rowKills.get(i), born)) {
        return false;
      }
    }
    return !retention.withdrawn().contains(born);
  }

  private LongArrayList standingKills() {
    if (!rowKills.isEmpty()) {
      rowKills.removeAll((LongPredicate) retention.withdrawn()::contains);
    }
    return rowKills;
  }

  /** Asked after each row. */
  private boolean isFull() {
    boolean isOutOfRoom = rows.isOutOfRoom();
    if (rows.size() % ROWS_BETWEEN_HEAP_CHECKS == 0) {
      Background.giveWay();
      isOutOfRoom |= rows.heapBytes() > mostHeapBytes.getAsLong();
    }
    heapLimitReached = isOutOfRoom ? usableHeap(mostHeapBytes) : 0;
    return isOutOfRoom || rows.size() >= largestOutput();
  }

  /** What one output may take of the heap that is spare now. */
  static long usableHeap(LongSupplier spare) {
    return Math.clamp(spare.getAsLong(), 1, RowBuffer.MAX_DICTIONARY_BYTES);
  }

  private int largestOutput() {
    return segmentRows + segmentRows / 4;
  }

  private void writeSegment(long heapLimit) {
    if (rows.size() > 0) {
      FileRef file =
          SegmentWriter.write(rows, newestStamp, retention.withdrawn(), heapLimit, folder);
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

    var swap = new Swap(inputs, installed, retention);
    List<Layer> replaced;
    synchronized (head) {
      StoreState state = head.state();
      Optional<StoreState> swapped = swap.applyTo(state);
      if (swapped.isEmpty()) {
        return List.of();
      }
      replaced = state.segments().stream().filter(swap::replaces).toList();
      head.noteReplaced(replaced);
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
