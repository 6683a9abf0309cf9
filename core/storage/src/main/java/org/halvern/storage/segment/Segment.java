package org.halvern.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Texts;
import org.halvern.storage.IdKind;
import org.halvern.storage.PatientTable;
import org.halvern.storage.SourceRows;
import org.halvern.storage.codec.Bitsets;
import org.halvern.storage.codec.IdColumn;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.PatchedColumn;
import org.halvern.storage.codec.Region;
import org.halvern.storage.codec.RunColumn;
import org.halvern.storage.codec.SectionList;
import org.halvern.storage.codec.SectionReader;
import org.halvern.storage.codec.ValueColumn;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.files.StoreFiles;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.ids.IdGroup;
import org.halvern.storage.read.HolderIndex;
import org.halvern.storage.read.LiveRowsMark;
import org.halvern.storage.read.Rollup;
import org.halvern.storage.read.RowTimes;
import org.halvern.storage.state.Content;
import org.halvern.storage.state.RowSource;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * An immutable file of rows, sorted by series and then by moment. All but its ids, their index and
 * its visits' ids is held in memory, until its last user releases it.
 *
 * <pre>
 * segment = (parts withdrawalsApplied heapLimit):i64, IdColumn, KeyIndex, revision:PatchedColumn, [ Visits, ]
 *           (oldestStamp newestStamp):i64, born:PatchedColumn, kills:SparseColumn,
 *           Moments, SeriesTable, momentOfRow:PackedColumn, ValueColumn, Rollups
 *           [, DetailColumns ]
 * </pre>
 *
 * <p>The bits of {@code parts} say which optional parts it has. Version 1 lacks the first section.
 * Versions 2 and 3 lack its last number, and have {@link OldDetails}.
 */
public final class Segment extends RowSource {
  static final int HAS_DETAILS = 1;
  static final int HAS_VISITS = 2;
  static final int HAS_PATCHES = 4;
  static final int ROLLUPS_OMIT_KILLED = 8;

  private static final int LAST_WITH_OLD_DETAILS = 3;

  /** Fewer do not repay the tables of a reader that remembers. */
  private static final int MANY_ROWS = 1 << 12;

  public final FileRef ref;
  public final SegmentFile file;
  public final int rows;

  /** How many parts up to its newest stamp were known to be withdrawn when it was written. */
  public final int withdrawalsApplied;

  /** If it was ended for want of room, the heap that its writer had. Otherwise 0. */
  public final long heapLimit;

  /** Whether this release would write it smaller, and open it faster. */
  public final boolean isOutdated;

  public final long diskBytes;
  public final long queryBytes;
  public final IdColumn ids;
  public final KeyIndex idIndex;
  public final PatchedColumn births;
  public final FoldedKills foldedKills;
  public final Moments moments;

  // Copies, since every view of the store reads them of every segment.
  public final boolean hasFoldedKills;
  public final int firstPatient;
  public final int lastPatient;

  public final SeriesTable series;
  public final PackedColumn postings;

  /** Each row's patient, which spares queries a cache miss for each row that they scan. */
  public final RunColumn patients;

  public final HolderIndex holders;
  public final CellIndex cells;
  public final LiveRowsMark liveRows = new LiveRowsMark();
  public final RowTimes rowTimes;
  public final ValueColumn values;
  public final List<Rollup> rollups;

  /** Null if no row has any. */
  public final @Nullable DetailColumns details;

  public final @Nullable VisitColumns visits;

  /**
   * The index's entries whose rows have no folded kill, once an id with many revisions needs it.
   */
  public final Supplier<long[]> unkilledEntries = Suppliers.memoize(this::findUnkilledEntries);

  private final PatchedColumn revisions;
  private final Map<IdKind, RoaringBitmap> correctionsByKind = new ConcurrentHashMap<>();
  private final long oldestBirth;
  private final long newestBirth;
  private final ReferenceCount users = new ReferenceCount();

  /** Added to every birth. A bulk load's rows are all born at 0 until it is adopted. */
  private long adoptedAt;

  /** Set once a group knows all of this segment's ids. */
  public volatile IdGroup.@Nullable Place place;

  /** The serials of segments, loaded at the same time, that share no id with this one. */
  public final Set<Long> sharingNoId = ConcurrentHashMap.newKeySet();

  private Segment(SegmentFile file) {
    this.file = file;
    ref = file.ref;
    SectionReader sections = file.sections();
    diskBytes = sections.bytesLeft();
    long[] header = sections.version() == 1 ? new long[2] : sections.nextNumbers();
    long parts = header[0];
    withdrawalsApplied = (int) header[1];
    heapLimit = header.length > 2 ? header[2] : 0;
    isOutdated = (parts & HAS_DETAILS) != 0 && sections.version() <= LAST_WITH_OLD_DETAILS;
    ids = new IdColumn(sections);
    idIndex = new KeyIndex(sections);
    revisions = new PatchedColumn(sections, (parts & HAS_PATCHES) != 0);

    visits = (parts & HAS_VISITS) == 0 ? null : new VisitColumns(sections);
    long storedQueryBytes = sections.bytesLeft() + (visits == null ? 0 : visits.queryBytes);
    long[] stampRange = sections.nextNumbers();
    oldestBirth = stampRange[0];
    newestBirth = stampRange[1];
    births = new PatchedColumn(sections, (parts & HAS_PATCHES) != 0);
    foldedKills = new FoldedKills(sections, births.size());
    moments = new Moments(sections);
    hasFoldedKills = foldedKills.stamps.size() > 0;
    firstPatient = moments.firstPatient;
    lastPatient = moments.lastPatient;
    if (!isOutdated) {
      sections.copyRest();
    }
    series = new SeriesTable(sections);
    postings = new PackedColumn(sections.next());
    values = new ValueColumn(sections);
    rollups = Rollup.readAll(sections, (parts & ROLLUPS_OMIT_KILLED) != 0);
    Supplier<Region> detailSections = sections::next;
    if (isOutdated) {
      storedQueryBytes -= sections.bytesLeft();
      SectionList converted = OldDetails.convert(sections, series);
      storedQueryBytes += converted.bytes();
      detailSections = converted.reader();
    }
    details =
        (parts & HAS_DETAILS) == 0
            ? null
            : new DetailColumns(detailSections, series, sections.allocator());
    rows = postings.size();
    patients = new RunColumn(postings, moments::patientAt, sections.allocator());
    holders = new HolderIndex(series, moments, patients, sections.allocator());
    cells = new CellIndex(moments, sections.allocator());
    long otherBytes =
        storedQueryBytes
            + cells.bytes()
            + patients.bytes()
            + foldedKills.derivedBytes()
            + holders.bytes()
            + (details == null ? 0 : details.derivedBytes());
    rowTimes = new RowTimes(this, otherBytes, sections.allocator());
    queryBytes = otherBytes + rowTimes.bytes;
  }

  /** Opens a file that was just written. If it owns the file, the last release deletes it. */
  public static Segment openFresh(Path folder, FileRef ref, boolean ownsFile) {
    return open(new SegmentFile(ref, folder.resolve(ref.name()), ownsFile));
  }

  /** Opens a link, which the segment owns, to a file of another folder. */
  public static Segment borrow(Path folder, FileRef ref, Path workFolder) {
    Path link = workFolder.resolve(StoreFiles.newName("segment"));
    StoreFiles.share(folder.resolve(ref.name()), link);
    return open(new SegmentFile(ref, link, true));
  }

  private static Segment open(SegmentFile file) {
    try {
      return new Segment(file);
    } catch (RuntimeException | OutOfMemoryError e) {
      file.close();
      throw e;
    }
  }

  /** Must be called before the segment becomes part of the store. */
  public void adoptAt(long stamp) {
    adoptedAt = stamp;
  }

  public long adoptedAt() {
    return adoptedAt;
  }

  /** No row was born before this. */
  public long oldestStamp() {
    return adoptedAt + oldestBirth;
  }

  /** No row was stored after this. */
  public long newestStamp() {
    return adoptedAt + newestBirth;
  }

  public boolean isGrouped() {
    return place != null;
  }

  /** Adds a user, unless the last one has already gone. */
  public boolean tryRetain() {
    return users.tryAdd();
  }

  public void release() {
    if (users.remove()) {
      IdGroup.Place last = place;
      if (last != null) {
        last.group().noteGone(last.member());
      }
      rowTimes.close();
      file.close();
    }
  }

  @Override
  public void find(EventId id, IntPredicate wanted, IntConsumer found) {
    find(idIndex, ids, id, null, wanted, found);
  }

  /** See {@link KeyIndex#find(long, Supplier, IntConsumer)}. */
  public static void find(
      KeyIndex index,
      IdColumn ids,
      EventId id,
      @Nullable Supplier<long[]> needed,
      IntPredicate wanted,
      IntConsumer found) {
    index.find(
        id.key,
        needed,
        row -> {
          if (wanted.test(row) && Arrays.equals(ids.get(row), id.utf8)) {
            found.accept(row);
          }
        });
  }

  private long[] findUnkilledEntries() {
    return idIndex.entriesWhere(row -> !hasFoldedKills || !foldedKills.isKilled(row));
  }

  @Override
  public String id(int row) {
    return new String(ids.get(row), UTF_8);
  }

  @Override
  public long revision(int row) {
    return revisions.get(row);
  }

  @Override
  public boolean hasCorrections(int firstRows) {
    return IntStream.range(0, Math.ceilDiv(firstRows, PackedColumn.BLOCK))
        .anyMatch(block -> revisions.lanesWhere(block, revision -> revision > 1) != 0);
  }

  @Override
  public RoaringBitmap corrections(int firstRows, Predicate<String> wanted) {
    return wanted instanceof IdKind kind
        ? correctionsByKind.computeIfAbsent(kind, _ -> correctionsWhere(row -> kind.test(id(row))))
        : correctionsWhere(_ -> true);
  }

  private RoaringBitmap correctionsWhere(IntPredicate wanted) {
    var found = new RoaringBitmap();
    for (int block = 0; block < Math.ceilDiv(rows, PackedColumn.BLOCK); block++) {
      long lanes = revisions.lanesWhere(block, revision -> revision > 1);
      for (lanes &= Bitsets.within(block, 0, rows); lanes != 0; lanes &= lanes - 1) {
        int row = block * PackedColumn.BLOCK + Long.numberOfTrailingZeros(lanes);
        if (wanted.test(row)) {
          found.add(row);
        }
      }
    }
    found.runOptimize();
    return found;
  }

  @Override
  public long born(int row) {
    return adoptedAt + births.get(row);
  }

  @Override
  public Content content(int row) {
    return RowReader.forOneRow(this).content(row);
  }

  @Override
  public Details variant(int row) {
    return details == null
        ? Details.NONE
        : new VariantReader(details, 1).variant(series.seriesOf(row), row);
  }

  @Override
  public String sourceOf(int row) {
    return details == null ? "" : details.sourceOf(details.formAt(series.seriesOf(row), row));
  }

  /** Their empty code sorts first. */
  @Override
  public RoaringBitmap retractions(int count) {
    return RoaringBitmap.bitmapOfRange(0, series.codes.get(0).isEmpty() ? series.firstRow(1) : 0);
  }

  @Override
  public Set<String> sources() {
    return details == null ? Set.of("") : details.sources;
  }

  @Override
  public boolean forEachOf(SourceRows of, int count, IntPredicate wanted, IntPredicate action) {
    if (details != null) {
      return new ChosenRows(series, details, of).forEach(wanted, action);
    }
    int end = of.areRetractions() ? retractions(count).getCardinality() : count;
    return !of.accepts(Details.NONE)
        || IntStream.range(0, end).allMatch(row -> !wanted.test(row) || action.test(row));
  }

  @Override
  public IntFunction<Event> events(int count, PatientTable names) {
    RowReader reader = count < MANY_ROWS ? RowReader.forOneRow(this) : RowReader.forManyRows(this);
    return row -> event(row, id(row), reader.content(row), names);
  }

  @Override
  public int patient(int row) {
    return patients.get(row);
  }

  /** Adds the rows that are filed under a patient, by a search of each series. */
  public void addRowsOf(int patient, RoaringBitmap found) {
    int fromMoment = moments.firstOf(moments.slotAtOrAfter(patient));
    int toMoment = moments.firstOf(moments.slotAtOrAfter(patient + 1));
    for (int number = 0; number < series.size() && fromMoment < toMoment; number++) {
      int end = series.firstRow(number + 1);
      int first = postings.lowerBound(series.firstRow(number), end, fromMoment);
      found.add((long) first, postings.lowerBound(first, end, toMoment));
    }
  }

  /** Whether no code, unit, tag or visit has padding or accents apart. */
  public boolean hasOnlyNormalText() {
    return IntStream.range(0, series.size())
            .allMatch(at -> Texts.isNormal(series.codes.get(at)) && Texts.isNormal(series.unit(at)))
        && (details == null || details.hasOnlyNormalText())
        && (visits == null || visits.ids().allMatch(Texts::isNormal));
  }

  public long time(int row) {
    return moments.time((int) postings.get(row));
  }

  /** A row of one series' [from, to) before which all rows are of lower patients. */
  public int rowBefore(int patient, int from, int to) {
    return patient <= firstPatient
        ? from
        : Math.max(from, lastWholeBlockBelow(patient, from, to) * PackedColumn.BLOCK);
  }

  /** A row of one series' [from, to] from which on all its rows are of higher patients. */
  public int rowAfter(int patient, int from, int to) {
    if (patient >= lastPatient) {
      return to;
    }
    int firstAbove = lastWholeBlockBelow(patient + 1, from, to) + 1;
    return firstAbove < to / PackedColumn.BLOCK ? firstAbove * PackedColumn.BLOCK : to;
  }

  /** The base of a block that is shared with another series may be that series'. */
  private int lastWholeBlockBelow(int patient, int from, int to) {
    return patients.lastBlockBelow(
        Math.ceilDiv(from, PackedColumn.BLOCK), to / PackedColumn.BLOCK, patient);
  }
}
