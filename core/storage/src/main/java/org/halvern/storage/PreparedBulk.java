package org.halvern.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.storage.bulk.BulkManifest;
import org.halvern.storage.bulk.LateRows;
import org.halvern.storage.bulk.PendingSegments;
import org.halvern.storage.bulk.PreparedChunk;
import org.halvern.storage.bulk.PreparedRemoval;
import org.halvern.storage.compaction.Maintenance;
import org.halvern.storage.files.StoreFiles;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.ids.IdGroups;
import org.halvern.storage.ids.IdJoin;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Kills;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreHead;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.write.RevisionRules;
import org.halvern.storage.write.StandingRows;
import org.roaringbitmap.RoaringBitmap;

/**
 * A bulk folder, verified and compared with the store, so that adopting it need only look at what
 * was written since. It can be adopted once, and the folder must stay until then.
 */
public final class PreparedBulk implements AutoCloseable {
  /** Stands for the load's own stamp until it has one. */
  private static final long NOT_YET = Long.MAX_VALUE;

  /** A few mass kills get a segment rewritten, so a removal of fewer rows makes single kills. */
  private static final int FEW_ROWS = 8;

  private static final int ROWS_PER_FEW = 4096;

  /** Fewer are compared with a compaction's outputs in a moment. */
  private static final int MANY_ROWS = 1 << 16;

  enum Adoption {
    /** Only gives the outcome. */
    TRIAL,
    UNLESS_REFUSED,
    /** Stored rows win any conflict. */
    CERTAIN
  }

  private final Path folder;
  private final PreparedRemoval removal;
  private final LateRows late;
  private final List<Runnable> onClose = new ArrayList<>();
  private final List<PreparedChunk> chunks = new ArrayList<>();
  private final PendingSegments pending;
  private final long comparedAt;
  private final long removalsBefore;
  private final Set<RowSource> comparedWith;

  private boolean spent;

  PreparedBulk(
      Path folder,
      PreparedRemoval removal,
      LateRows late,
      Path workFolder,
      StoreHead head,
      IdGroups groups,
      PendingSegments pending,
      Maintenance maintenance) {
    this.folder = folder;
    this.removal = removal;
    this.late = late;
    this.pending = pending;
    List<Segment> earlier = List.of();
    try {
      BulkManifest manifest = BulkManifest.read(folder);
      manifest
          .removedIds()
          .forEach(ids -> removal.addList(Segment.borrow(folder, ids, workFolder)));
      if (removal.isLarge()) {
        onClose.add(maintenance.pauseCompaction());
      }
      for (BulkManifest.Chunk files : manifest.chunks()) {
        files.patients().verify(folder.resolve(files.patients().name()), StoreFiles.PATIENTS);
        chunks.add(new PreparedChunk(Segment.borrow(folder, files.segment(), workFolder), files));
      }
      if (chunks.stream().mapToLong(chunk -> chunk.segment.rows).sum() > MANY_ROWS) {
        onClose.add(maintenance.keepSegments());
      }
      // In this order, every other load is either pending or already in the state.
      earlier = pending.add(chunks.stream().map(chunk -> chunk.segment).toList());
      removalsBefore = head.removals();
      try (StoreHead.Pin pin = head.pin()) {
        comparedAt = pin.state.stamp();
        comparedWith = sourcesOf(pin.state);
        removal.search(pin.state, groups);
        StoreState cleared = kill(pin.state, removal.rowsRemovedAfter(pin.state), NOT_YET);
        for (PreparedChunk chunk : chunks) {
          chunk.compareWith(cleared, earlier, groups, late);
        }
        // Only adoption decides, but the rows that are found stale now need no judging then.
        var _ = judge(new RevisionRules(cleared, RevisionEdition.CURRENT), comparedAt);
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    } finally {
      earlier.forEach(Segment::release);
    }
  }

  /** The ids that the load lists for removal, unless they are more than so many. */
  @Decided
  public synchronized Optional<Set<String>> removedIds(int most) {
    List<Segment> lists = removal.lists();
    return lists.stream().mapToLong(list -> list.rows).sum() > most
        ? Optional.empty()
        : Optional.of(
            lists.stream()
                .flatMap(list -> IntStream.range(0, list.rows).mapToObj(list::id))
                .collect(Collectors.toSet()));
  }

  /** Whether the id is among those that the load lists for removal. */
  @Decided
  public synchronized boolean listsForRemoval(String id) {
    return removal.lists(id);
  }

  synchronized Optional<SortedSet<String>> lateIdsIn(StoreState state, int most) {
    List<Segment> segments = chunks.stream().map(chunk -> chunk.segment).toList();
    return late.idsIn(state, segments, comparedWith, most);
  }

  /** Whether both have an id among their rows, or those that they list for removal. */
  @Decided
  public boolean meets(PreparedBulk other) {
    var common = new RoaringBitmap();
    for (Segment ours : segmentsOfIds()) {
      for (Segment theirs : other.segmentsOfIds()) {
        IdJoin.joinDirectly(ours, theirs, (row, _, _) -> common.add(row));
      }
    }
    return !common.isEmpty();
  }

  private synchronized List<Segment> segmentsOfIds() {
    return Stream.concat(chunks.stream().map(chunk -> chunk.segment), removal.lists().stream())
        .toList();
  }

  /** Whether its patients still have the numbers that it gives them. If not, it cannot count. */
  @Decided
  public synchronized boolean fits(PatientTable patients) {
    return patientsWhere((name, number) -> !patients.admits(name, number)).isEmpty();
  }

  /** The numbers of its patients whose name and number pass a test. */
  @Decided
  public synchronized RoaringBitmap patientsWhere(BiPredicate<String, Integer> test) {
    var found = new RoaringBitmap();
    for (PreparedChunk chunk : chunks) {
      PatientTable.forEachPair(
          folder,
          chunk.files.patients(),
          (name, number) -> {
            if (test.test(name, number)) {
              found.add(number);
            }
          });
    }
    return found;
  }

  /** Registers its patients, so that {@link #liveEvent} can name them. */
  @Decided
  public synchronized void registerPatients(PatientTable patients) {
    chunks.forEach(chunk -> patients.load(folder, chunk.files.patients()));
  }

  /** Whether it has a row with this id, even a retraction. */
  @Decided
  public boolean has(String id) {
    return has(id, (_, _) -> true);
  }

  @Decided
  public boolean hasLive(String id) {
    return has(id, (segment, row) -> !segment.content(row).isRetraction());
  }

  private synchronized boolean has(String id, BiPredicate<Segment, Integer> wanted) {
    List<Boolean> found = new ArrayList<>();
    var key = new EventId(id);
    chunks.forEach(
        chunk -> chunk.segment.find(key, row -> found.add(wanted.test(chunk.segment, row))));
    return found.contains(true);
  }

  @Decided
  public void forEachLiveEvent(
      PatientTable patients, Predicate<String> wanted, Consumer<Event> action) {
    var _ =
        anyLiveEvent(
            patients,
            wanted,
            event -> {
              action.accept(event);
              return false;
            });
  }

  /** One that the load has with this id. */
  @Decided
  public synchronized Optional<Event> liveEvent(String id, PatientTable patients) {
    List<Event> events = new ArrayList<>();
    var key = new EventId(id);
    for (PreparedChunk chunk : chunks) {
      chunk.segment.find(key, row -> events.add(chunk.segment.event(row, id, patients)));
    }
    return events.stream().filter(event -> !event.deleted()).findFirst();
  }

  /** Whether any of its live events of the wanted patients passes the test. */
  @Decided
  public synchronized boolean anyLiveEvent(
      PatientTable patients, Predicate<String> wanted, Predicate<Event> test) {
    var seen = new RoaringBitmap();
    var chosen = new RoaringBitmap();
    for (PreparedChunk chunk : chunks) {
      Segment segment = chunk.segment;
      for (int row : RoaringBitmap.flip(segment.retractions(segment.rows), 0L, segment.rows)) {
        int patient = segment.patient(row);
        if (seen.checkedAdd(patient) && wanted.test(patients.nameOf(patient))) {
          chosen.add(patient);
        }
        if (chosen.contains(patient) && test.test(segment.event(row, patients))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Makes the load part of the store. The caller holds the head's monitor. */
  synchronized Optional<BatchOutcome> adoptInto(
      StoreHead head,
      long stamp,
      PatientTable patients,
      RevisionEdition edition,
      Predicate<Event> mustBeNew,
      Adoption adoption) {
    if (spent) {
      throw new IllegalStateException("this bulk load was already adopted or closed");
    }
    StoreState before = head.state().at(stamp);
    Map<RowSource, RoaringBitmap> removedRows = removal.rowsRemovedAfter(before);
    removedRows.values().removeIf(RoaringBitmap::isEmpty);
    if (head.removals() != removalsBefore || !removedRows.isEmpty()) {
      chunks.forEach(PreparedChunk::suspectStale);
    }
    long removed = eventsAmong(removedRows, before);
    StoreState state = kill(before, removedRows, stamp);
    registerPatients(patients);
    spent = adoption != Adoption.TRIAL;
    List<Segment> changed =
        state.segments().stream()
            .map(Layer::segment)
            .filter(other -> !comparedWith.contains(other) && other.newestStamp() >= comparedAt)
            .toList();
    Set<RowSource> present = sourcesOf(state);
    chunks.forEach(chunk -> chunk.catchUp(state, changed, present));
    var admission = new RevisionRules(state, edition);
    if (adoption == Adoption.CERTAIN) {
      admission.yieldInConflicts();
    }
    Optional<BatchOutcome.Conflict> found = judge(admission, stamp);
    if (found.isPresent()
        || chunks.stream()
            .anyMatch(
                chunk ->
                    chunk.hasStale(row -> mustBeNew.test(chunk.segment.event(row, patients))))) {
      head.publish(before);
      return found.map(BatchOutcome.class::cast);
    }
    if (adoption == Adoption.TRIAL) {
      long newRows =
          chunks.stream()
              .mapToLong(chunk -> chunk.segment.rows - chunk.neverLive().getCardinality())
              .sum();
      return Optional.of(new BatchOutcome.Applied(newRows, removed));
    }
    long stored = 0;
    List<Layer> added = new ArrayList<>();
    for (PreparedChunk chunk : chunks) {
      RoaringBitmap neverLive = chunk.neverLive();
      int newRows = chunk.segment.rows - neverLive.getCardinality();
      if (newRows > 0 && chunk.segment.tryRetain()) {
        chunk.segment.adoptAt(stamp);
        added.add(Layer.of(chunk.segment, Kills.NONE.with(stamp, neverLive)));
        stored += newRows;
      }
    }
    var standing = new StandingRows(state);
    StoreState killed =
        stored == 0 ? state : state.mapLayers(layer -> supersede(layer, stamp, standing));
    StoreState adopted = killed.plusSegments(added).mapLayers(admission::addKills);
    if (removedRows.isEmpty()) {
      head.publish(adopted);
    } else {
      head.publishRemoval(adopted);
      head.losses.incrementAndGet();
    }
    return Optional.of(new BatchOutcome.Applied(stored, removed));
  }

  /**
   * Once it is adopted, passes on each event that took a stored one's place. Which others it passes
   * on too, and in what order, depends on the replica's files.
   */
  public synchronized void forEachRevising(PatientTable patients, Consumer<Event> action) {
    for (PreparedChunk chunk : chunks) {
      chunk.revising().stream().forEach(row -> action.accept(chunk.segment.event(row, patients)));
    }
  }

  private static long eventsAmong(Map<RowSource, RoaringBitmap> rows, StoreState state) {
    long events = 0;
    for (Layer layer : state.layers()) {
      RoaringBitmap some = rows.get(layer.source());
      if (some != null) {
        events += RoaringBitmap.andNotCardinality(some, layer.source().retractions(layer.rows()));
      }
    }
    return events;
  }

  private static StoreState kill(StoreState state, Map<RowSource, RoaringBitmap> rows, long stamp) {
    return state.mapLayers(
        layer -> {
          RoaringBitmap killed = rows.get(layer.source());
          if (killed == null) {
            return layer;
          } else if (killed.getCardinality() > Math.max(FEW_ROWS, layer.rows() / ROWS_PER_FEW)) {
            return layer.with(layer.kills().with(stamp, killed));
          }
          var singles = new Kills.Batch();
          killed.stream().forEach(row -> singles.add(row, stamp));
          return layer.with(layer.kills().with(singles));
        });
  }

  private Optional<BatchOutcome.Conflict> judge(RevisionRules admission, long stamp) {
    try (admission) {
      for (PreparedChunk chunk : chunks) {
        Optional<BatchOutcome.Conflict> found = chunk.judge(admission, stamp);
        if (found.isPresent()) {
          return found;
        }
      }
      return Optional.empty();
    }
  }

  private Layer supersede(Layer layer, long stamp, StandingRows standing) {
    var removedRows = new RoaringBitmap();
    chunks.forEach(chunk -> removedRows.or(chunk.rowsRemovedIn(layer.source())));
    // A replica that compared the load later would not have met the rows that have died since.
    layer.kills().removeKilled(removedRows, standing::isSettled);
    return layer.with(layer.kills().with(stamp, removedRows));
  }

  private static Set<RowSource> sourcesOf(StoreState state) {
    return state.segments().stream().map(Layer::source).collect(Collectors.toSet());
  }

  @Override
  @Decided
  public synchronized void close() {
    spent = true;
    chunks.forEach(chunk -> pending.remove(chunk.segment));
    chunks.forEach(chunk -> chunk.segment.release());
    chunks.clear();
    removal.close();
    onClose.forEach(Runnable::run);
    onClose.clear();
  }
}
