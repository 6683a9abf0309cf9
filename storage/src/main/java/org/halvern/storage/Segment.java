package org.halvern.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.halvern.storage.codec.IdColumn;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.SealedFile;
import org.halvern.storage.codec.Sections;
import org.halvern.storage.codec.ValueColumn;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, memory-mapped file of rows, sorted by series and then by moment. It is unmapped
 * when its last user releases it.
 *
 * <pre>
 * segment = IdColumn, KeyIndex, revision:PackedColumn,                    (read by writes alone)
 *           (oldestStamp newestStamp):i64, born:PackedColumn, FoldedKills,
 *           Moments, SeriesTable, momentOfRow:PackedColumn, ValueColumn, Rollups
 * </pre>
 */
final class Segment extends RowSource {
  final FileRef ref;
  final Path file;
  final int rows;
  final long diskBytes;
  final long queryBytes;
  final IdColumn ids;
  final KeyIndex idIndex;
  final PackedColumn births;
  final FoldedKills foldedKills;
  final Moments moments;
  final SeriesTable series;
  final PackedColumn postings;
  final ValueColumn values;
  final List<Rollup> rollups;

  private final PackedColumn revisions;
  private final long[] stampRange;
  private final Arena arena;
  private final boolean ownsFile;

  /** Of the part that queries read, as it was when a store mapped the file. */
  private final int queryChecksum;

  private final AtomicInteger users = new AtomicInteger(1);

  /** Added to every birth. A bulk load's rows are all born at 0 until it is adopted. */
  private long adoptedAt;

  /** Shared by the outputs of one merge, which merging again would not improve. */
  long siblings = serial;

  /** Set once a group knows all of this segment's ids. */
  volatile IdGroup.@Nullable Place place;

  /** The serials of segments, loaded at the same time, that share no id with this one. */
  final Set<Long> strangers = ConcurrentHashMap.newKeySet();

  private Segment(FileRef ref, Path file, boolean ownsFile, Arena arena, MemorySegment body) {
    this.ref = ref;
    this.file = file;
    this.ownsFile = ownsFile;
    this.arena = arena;
    var sections = new Sections(body);
    ids = new IdColumn(sections);
    idIndex = new KeyIndex(sections);
    revisions = new PackedColumn(sections.next());
    diskBytes = body.byteSize();
    queryBytes = diskBytes - sections.bytesRead();
    stampRange = sections.nextNumbers();
    births = new PackedColumn(sections.next());
    foldedKills = new FoldedKills(sections);
    moments = new Moments(sections);
    series = new SeriesTable(sections);
    postings = new PackedColumn(sections.next());
    values = new ValueColumn(sections);
    rollups = Rollup.readAll(sections);
    rows = postings.size();
    queryChecksum = ownsFile ? StoreFiles.on(file, this::checksumOfQueryPart) : 0;
    if (ownsFile) {
      // Otherwise the first queries would each take thousands of page faults.
      body.asSlice(diskBytes - queryBytes).load();
    }
  }

  /** Maps a file that was just written. If it owns the file, the last release deletes it. */
  static Segment mapFresh(Path folder, FileRef ref, boolean ownsFile) {
    return map(ref, folder.resolve(ref.name()), ownsFile);
  }

  /** Verifies a file of another folder, and maps a link to it that the segment owns. */
  static Segment borrow(Path folder, FileRef ref, Path workFolder) {
    Path source = folder.resolve(ref.name());
    ref.verify(source, StoreFiles.SEGMENT);
    Path link = workFolder.resolve(StoreFiles.newName("segment"));
    StoreFiles.share(source, link);
    return map(ref, link, true);
  }

  @SuppressWarnings("MustBeClosedChecker") // The last release closes the arena.
  private static Segment map(FileRef ref, Path file, boolean ownsFile) {
    Arena arena = Arena.ofShared();
    try {
      MemorySegment body = StoreFiles.on(file, () -> SealedFile.map(file, arena));
      return new Segment(ref, file, ownsFile, arena, body);
    } catch (RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  void verify() {
    ref.verify(file, StoreFiles.SEGMENT);
  }

  /** Cheaper than {@link #verify}: it reads a quarter of the file, which is in memory anyway. */
  void verifyQueryPart() {
    StoreFiles.on(
        file,
        () -> {
          SealedFile.expect("timelines with checksum", queryChecksum, checksumOfQueryPart());
          return file;
        });
  }

  private int checksumOfQueryPart() throws IOException {
    return SealedFile.checksumFrom(file, diskBytes - queryBytes);
  }

  /** Must be called before the segment becomes part of the store. */
  void adoptAt(long stamp) {
    adoptedAt = stamp;
  }

  long adoptedAt() {
    return adoptedAt;
  }

  /** No row was born before this. */
  long oldestStamp() {
    return adoptedAt + stampRange[0];
  }

  /** No row was stored after this. */
  long newestStamp() {
    return adoptedAt + stampRange[1];
  }

  boolean isGrouped() {
    IdGroup.Place current = place;
    return current != null && !current.group().isRetired();
  }

  /** Adds a user, unless the last one has already gone. */
  boolean tryRetain() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (users.decrementAndGet() == 0) {
      IdGroup.Place last = place;
      if (last != null) {
        last.group().noteGone(rows);
      }
      arena.close();
      if (ownsFile) {
        StoreFiles.delete(file);
      }
    }
  }

  @Override
  void find(EventId id, IntConsumer found) {
    idIndex.find(
        id.key,
        row -> {
          if (Arrays.equals(ids.get(row), id.utf8)) {
            found.accept(row);
          }
        });
  }

  @Override
  String id(int row) {
    return new String(ids.get(row), UTF_8);
  }

  @Override
  long revision(int row) {
    return revisions.get(row);
  }

  @Override
  long born(int row) {
    return adoptedAt + births.get(row);
  }

  @Override
  Content content(int row) {
    int number = series.seriesOf(row);
    String code = series.codes.get(number);
    return code.isEmpty()
        ? Content.RETRACTION
        : new Content(patient(row), code, series.unit(number), time(row), values.get(row));
  }

  @Override
  int patient(int row) {
    return moments.patientOf(moments.slotOf((int) postings.get(row)));
  }

  long time(int row) {
    return moments.time((int) postings.get(row));
  }
}
