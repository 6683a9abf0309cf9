package org.halvern.storage.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.util.Arrays;
import org.halvern.model.Event;
import org.halvern.model.HeapShare;
import org.halvern.model.NameList;
import org.halvern.model.NameTable;
import org.halvern.model.Ranges;
import org.halvern.storage.PatientNumbers;
import org.halvern.storage.PatientTable;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.segment.RowBuffer;
import org.halvern.storage.segment.SegmentWriter;
import org.halvern.storage.state.Content;
import org.roaringbitmap.RoaringBitmap;

/** The stretch of a bulk load that is being collected, with its patients still known by name. */
public final class BulkChunk implements AutoCloseable {
  private static final int MAX_PATIENTS = 1 << 19;

  /**
   * About a segment's patients. A later file that lists them in the same order then still falls
   * into segments that hardly overlap.
   */
  private static final int MOST_IN_A_GROUP = 1 << 15;

  private static final long MAX_NAME_BYTES = HeapShare.CHUNK_NAMES.bytes();

  private final StoreOptions options;
  private final RowBuffer rows = new RowBuffer(1 << 12);
  private final LongArrayList noKills = new LongArrayList(0);
  private NameTable names = new NameTable();
  private String lastName = "";
  private int lastPatient;
  private long nameBytes;
  private int[] numbers = new int[0];

  public BulkChunk(StoreOptions options) {
    this.options = options;
  }

  public boolean isEmpty() {
    return rows.size() == 0;
  }

  /** Roughly. */
  public long heapBytes() {
    return rows.dictionaryBytes() + nameBytes;
  }

  public boolean shouldEndBefore(Event event) {
    return rows.isOutOfRoom()
        || names.size() >= MAX_PATIENTS
        || nameBytes >= MAX_NAME_BYTES
        || options.endsSegment(rows.size(), !event.patient().equals(lastName));
  }

  public void add(Event event) {
    Content.requireStorable(event);
    if (!event.deleted() && (names.size() == 0 || !event.patient().equals(lastName))) {
      lastName = event.patient();
      int known = names.size();
      lastPatient = names.intern(lastName);
      nameBytes += lastPatient == known ? PatientTable.heapBytesOf(lastName) : 0;
    }
    Content content = Content.of(event, lastPatient);
    rows.add(event.id().getBytes(UTF_8), event.revision(), 0, noKills, lastPatient, content);
  }

  /** Ends the chunk. */
  public void end(PatientNumbers registry) {
    numbers = names.size() == 0 ? new int[0] : number(registry);
  }

  /** Writes the ended chunk's files, and starts the next chunk. */
  public BulkManifest.Chunk writeTo(Path folder) {
    if (numbers.length > 0) {
      rows.renumberPatients(patient -> numbers[patient]);
    }
    var chunk =
        new BulkManifest.Chunk(
            writeSegment(folder),
            PatientTable.write(folder, numbers, names.names()::utf8),
            new RoaringBitmap());
    names = new NameTable();
    lastPatient = 0;
    nameBytes = 0;
    return chunk;
  }

  /**
   * Has new patients numbered in the order of their ranges, a group at a time. Each part of a query
   * asks for some ranges, and so finds its patients side by side in every column.
   */
  private int[] number(PatientNumbers registry) {
    NameList list = names.names();
    int groupSize = Math.ceilDiv(list.size(), Math.ceilDiv(list.size(), MOST_IN_A_GROUP));
    long[] order = new long[list.size()];
    for (int name = 0; name < order.length; name++) {
      long place = (long) (name / groupSize) * Ranges.COUNT + Ranges.of(list.utf8(name));
      order[name] = place << Integer.SIZE | name;
    }
    Arrays.sort(order);
    int[] inOrder =
        registry.numbersOf(
            Lists.transform(Longs.asList(order), entry -> list.get(entry.intValue())));
    int[] numbers = new int[order.length];
    for (int at = 0; at < order.length; at++) {
      numbers[(int) order[at]] = inOrder[at];
    }
    return numbers;
  }

  /** Writes the rows alone, and clears them. */
  public FileRef writeSegment(Path folder) {
    FileRef segment = SegmentWriter.write(rows, 0, folder);
    rows.clear();
    return segment;
  }

  @Override
  public void close() {
    rows.close();
  }
}
