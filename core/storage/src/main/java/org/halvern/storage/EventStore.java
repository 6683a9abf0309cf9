package org.halvern.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.halvern.model.Background;
import org.halvern.model.Event;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.storage.PreparedBulk.Adoption;
import org.halvern.storage.bulk.LateRows;
import org.halvern.storage.bulk.PendingSegments;
import org.halvern.storage.bulk.PreparedRemoval;
import org.halvern.storage.checkpoint.Checkpoint;
import org.halvern.storage.checkpoint.PatientFiles;
import org.halvern.storage.codec.SealedFile;
import org.halvern.storage.compaction.CompactionPolicy;
import org.halvern.storage.compaction.Leftovers;
import org.halvern.storage.compaction.Maintenance;
import org.halvern.storage.files.StoreFiles;
import org.halvern.storage.ids.IdGroups;
import org.halvern.storage.read.ReadCache;
import org.halvern.storage.segment.SegmentFile;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Stamps;
import org.halvern.storage.state.StoreHead;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.state.Tail;
import org.halvern.storage.state.Visibility;
import org.halvern.storage.write.LiveBatch;
import org.halvern.storage.write.OldSpellings;
import org.halvern.storage.write.Purge;
import org.roaringbitmap.RoaringBitmap;

/**
 * One site replica's events. The site's replicated log is its write-ahead log: only a {@link
 * #checkpoint} is durable, and the log is replayed from there after a restart.
 *
 * <p>One thread applies, settles, adopts and freezes, with stamps that start at 1 and never fall.
 * Any thread may call the rest. A failed disk throws {@link java.io.UncheckedIOException} and
 * leaves the contents as they were; a damaged file throws {@link CorruptStoreException}.
 */
public final class EventStore implements AutoCloseable {
  /** With more tails than this awaiting a flush, a write flushes them itself to bound the heap. */
  private static final int MAX_FULL_TAILS = 4;

  private static final long MAX_FULL_TAIL_BYTES = HeapShare.FULL_TAILS.bytes();

  private final Path folder;
  private final StoreOptions options;
  private final StoreHead head;
  private final PatientTable patients = new PatientTable();
  private final IdGroups idGroups;
  private final PendingSegments pendingSegments = new PendingSegments();

  private final Maintenance maintenance;

  private final PatientFiles patientFiles;
  private List<SegmentFile> filesOfErasedRows = List.of();
  private long rewrittenForRemoval = -1;
  private RevisionEdition edition = RevisionEdition.CURRENT;
  private long lastFullTailNanos = System.nanoTime();

  /** A purge replaces it, since it changes what old versions hold. */
  private volatile ReadCache cache;

  private EventStore(Path folder, StoreOptions options, StoreHead head) {
    this.folder = folder;
    this.options = options;
    this.head = head;
    patientFiles = new PatientFiles(patients, folder);
    idGroups = new IdGroups(options);
    cache = new ReadCache(options.cacheBytes());
    maintenance = new Maintenance(head, folder, options, idGroups);
  }

  /** An empty store. Whatever is in the working folder is deleted. */
  public static EventStore create(Path workFolder, StoreOptions options) {
    StoreFiles.emptyFolder(workFolder);
    return new EventStore(workFolder, options, new StoreHead(StoreState.empty(), List.of()));
  }

  /**
   * The store as of a checkpoint, with every checksum verified. Whatever is in the working folder
   * is deleted. The store does not need the checkpoint's folder afterwards.
   */
  public static EventStore open(Path workFolder, Path checkpoint, StoreOptions options) {
    StoreFiles.emptyFolder(workFolder);
    Checkpoint saved = Checkpoint.open(checkpoint, workFolder);
    var head = new StoreHead(saved.state(), saved.releases());
    var store = new EventStore(workFolder, options, head);
    try {
      store.patientFiles.restore(checkpoint, saved.patients());
      return store;
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /**
   * Copies a file of a checkpoint or a bulk load, and then throws {@link CorruptStoreException} if
   * what it copied was damaged.
   */
  public static void copyChecked(Path file, OutputStream out) throws IOException {
    try {
      SealedFile.copy(file, out);
    } catch (SealedFile.DamageException e) {
      throw new CorruptStoreException(file, String.valueOf(e.getMessage()));
    }
  }

  /** Whether the store gives such a name to files of a checkpoint. */
  public static boolean isFileName(String name) {
    return name.matches(".+\\.(segment|patients|manifest)");
  }

  @Decided
  public PatientTable patients() {
    return patients;
  }

  /** Chooses the rules for what is applied or adopted from now on. */
  @Decided
  public void judgeBy(RevisionEdition rules) {
    synchronized (head) {
      edition = rules;
    }
  }

  /** An empty batch to fill and then apply. This first makes room for it, if that is due. */
  @Decided
  public EventBatch newBatch() {
    flushIfBehind();
    return new EventBatch();
  }

  /**
   * A replica on a full disk must still replay its log, so the tails wait while the heap allows.
   */
  private void flushIfBehind() {
    long bytes = fullTailBytes();
    if (bytes > HeapShare.UNWRITABLE_TAILS.bytes()) {
      maintenance.flush();
    } else if (head.state().fullTails().size() > MAX_FULL_TAILS || bytes > MAX_FULL_TAIL_BYTES) {
      maintenance.flushIfDiskAllows();
    }
  }

  /** The heap of the tails that await a flush. */
  public long fullTailBytes() {
    return head.state().fullTails().stream().mapToLong(layer -> layer.tail().heapBytes()).sum();
  }

  /** Stores a batch, whose patients are registered, whole or not at all. Stamps may be shared. */
  @Decided
  public BatchOutcome apply(long stamp, List<Event> events) {
    return store(stamp, events, false, this::judge);
  }

  /**
   * Like {@link #apply}, for a part of a correction, which needs a stamp of its own. Until it is
   * settled it reserves its revisions against other content, but never counts as stored.
   */
  @Decided
  public BatchOutcome applyPart(long stamp, List<Event> events) {
    return store(stamp, events, true, this::judge);
  }

  /** What {@link #apply} would refuse the batch for. Its patients need not be registered. */
  @Decided
  public Optional<BatchOutcome> conflictIn(List<Event> events) {
    synchronized (head) {
      return Optional.of(judge(head.state(), patients, EventBatch.of(events)).outcome())
          .filter(BatchOutcome.Conflict.class::isInstance);
    }
  }

  /**
   * Stores anew, with the same id and revision, each stored event whose text is not normal and
   * which the function changes. Earlier versions keep the old spelling, and so do waiting parts.
   */
  @Decided
  public Restated respell(long stamp, UnaryOperator<Event> normal) {
    try (StoreHead.Pin pin = head.pin()) {
      return new OldSpellings(pin.state, patients, normal)
          .restate(batch -> store(stamp, batch, false, LiveBatch::restating));
    }
  }

  private LiveBatch judge(StoreState state, PatientTable table, EventBatch events) {
    return new LiveBatch(state, table, events, edition);
  }

  private interface Judge {
    LiveBatch judge(StoreState state, PatientTable patients, EventBatch events);
  }

  private BatchOutcome store(long stamp, List<Event> events, boolean isPart, Judge judge) {
    flushIfBehind();
    synchronized (head) {
      if (isPart && stamp == head.state().stamp()) {
        throw new IllegalArgumentException("a part needs a stamp of its own, not " + stamp);
      }
      StoreState state = head.state().at(stamp);
      LiveBatch batch = judge.judge(state, patients, EventBatch.of(events));
      if (batch.outcome() instanceof BatchOutcome.Applied) {
        state = batch.store();
        state = isPart ? state.withParts(state.waiting().with(stamp), state.withdrawn()) : state;
      }
      Layer open = state.tails().getLast();
      boolean tailIsFull =
          open.rows() >= options.tailRows() || open.tail().heapBytes() >= Tail.FULL_BYTES;
      head.publish(tailIsFull ? state.withFreshTail() : state);
      if (tailIsFull) {
        noteFullTail();
      }
      return batch.outcome();
    }
  }

  /** Live writes that come as fast as a load put off the same merges, which would slow them. */
  private void noteFullTail() {
    long now = System.nanoTime();
    if (now - lastFullTailNanos < CompactionPolicy.SHORT_IDLE_TIME.toNanos()) {
      maintenance.noteBulkLoad();
    }
    lastFullTailNanos = now;
  }

  /** Ends a part's wait. Settling a part that is not waiting does nothing. */
  @Decided
  public void settle(long stamp, long partStamp, boolean released) {
    synchronized (head) {
      StoreState state = head.state().at(stamp);
      if (state.waiting().contains(partStamp)) {
        Stamps withdrawn = released ? state.withdrawn() : state.withdrawn().with(partStamp);
        state = state.withParts(state.waiting().without(partStamp), withdrawn);
        if (released) {
          head.noteRelease(partStamp, stamp);
        } else {
          head.losses.incrementAndGet();
        }
      }
      head.publish(state);
    }
  }

  /** Does the slow part of adopting what a {@link BulkWriter} wrote. Writes go on meanwhile. */
  @Decided
  public PreparedBulk prepare(Path bulkFolder) {
    return prepare(bulkFolder, Removal.NONE);
  }

  /** Likewise, for a load that removes rows first. */
  @Decided
  public PreparedBulk prepare(Path bulkFolder, Removal removal) {
    return prepare(bulkFolder, removal, Long.MAX_VALUE);
  }

  /** Likewise, for one that its sender compared with all up to a stamp: see {@link #lateIdsOf}. */
  @Decided
  public PreparedBulk prepare(Path bulkFolder, Removal removal, long comparedAt) {
    maintenance.noteBulkLoad();
    var removedRows = new PreparedRemoval(removal, patients);
    var late = new LateRows(comparedAt);
    return new PreparedBulk(
        bulkFolder, removedRows, late, folder, head, idGroups, pendingSegments, maintenance);
  }

  /**
   * The load's ids that have been written since its sender compared it, and still stand. It is
   * empty if they are more than so many. All replicas agree, unless the stamp of that comparison
   * has expired.
   */
  @Decided
  public Optional<SortedSet<String>> lateIdsOf(PreparedBulk bulk, int most) {
    try (StoreHead.Pin pin = head.pin()) {
      return bulk.lateIdsIn(pin.state, most);
    }
  }

  /**
   * Stores a bulk load whole or not at all, with the outcome that {@link #apply} would give its
   * events. Its patients are registered either way. The caller still closes {@code bulk}.
   */
  @Decided
  public BatchOutcome adopt(long stamp, PreparedBulk bulk) {
    return adopt(stamp, bulk, _ -> false).orElseThrow();
  }

  /** Likewise, but stores nothing and is empty if a repeat or a lower revision passes the test. */
  @Decided
  public Optional<BatchOutcome> adopt(long stamp, PreparedBulk bulk, Predicate<Event> mustBeNew) {
    return adopt(stamp, bulk, mustBeNew, Adoption.UNLESS_REFUSED);
  }

  private Optional<BatchOutcome> adopt(
      long stamp, PreparedBulk bulk, Predicate<Event> mustBeNew, Adoption adoption) {
    maintenance.noteBulkLoad();
    synchronized (head) {
      return bulk.adoptInto(head, stamp, patients, edition, mustBeNew, adoption);
    }
  }

  /** What {@link #adopt} would give now. It only registers the load's patients. */
  @Decided
  public Optional<BatchOutcome> tryOut(long stamp, PreparedBulk bulk, Predicate<Event> mustBeNew) {
    return adopt(stamp, bulk, mustBeNew, Adoption.TRIAL);
  }

  /** Adopts a load that can no longer be refused, less any events that conflict. */
  @Decided
  public BatchOutcome adoptRegardless(long stamp, PreparedBulk bulk) {
    return adopt(stamp, bulk, _ -> false, Adoption.CERTAIN).orElseThrow();
  }

  /** Where long work on this store runs. */
  public Background background() {
    return options.merges();
  }

  /** All that was applied so far, to compare a load with. The caller closes it. */
  @Decided
  public NewestRows newestRows() {
    return new NewestRows(head.pin(), patients);
  }

  /**
   * The patients of the events born after a stamp that some readable version may see. If that stamp
   * has not expired, or is negative, every replica gives the same answer at the same position.
   */
  @Decided
  public RoaringBitmap patientsWithEvents(long bornAfter) {
    try (StoreHead.Pin pin = head.pin()) {
      return Leftovers.patientsWithEvents(pin.state, head.retention(), bornAfter);
    }
  }

  /**
   * Rewrites whatever holds a source's rows that were dead by a stamp which has expired, however
   * few they are. Returns whether none is left; if some are, call it again.
   */
  public boolean erase(String source, long deadBy) {
    rewrittenForRemoval = -1;
    return maintenance.erase(layer -> Leftovers.holdsDead(layer, head.retention(), source, deadBy));
  }

  /** Takes the patients out of every version, and returns how many rows they had. */
  @Decided
  public long purge(long stamp, RoaringBitmap patients) {
    synchronized (head) {
      var purge = new Purge(head.state().at(stamp), patients);
      head.publishRemoval(purge.apply(folder, options));
      cache = new ReadCache(options.cacheBytes());
      head.losses.addAndGet(purge.removed());
      return purge.removed();
    }
  }

  /** The patients of whom any version may have an event of these sources. It reads every row. */
  public BitSet patientsEverIn(Set<String> sources) {
    try (StoreHead.Pin pin = head.pin()) {
      return Purge.patientsEverIn(pin.state, sources);
    }
  }

  /** Takes the patients' rows of these sources out of older versions, if the newest lacks them. */
  @Decided
  public void purgePast(long stamp, RoaringBitmap patients, Set<String> sources) {
    synchronized (head) {
      head.publishRemoval(Purge.withoutPast(head.state().at(stamp), patients, sources));
      cache = new ReadCache(options.cacheBytes());
    }
  }

  /** Takes rows that are no events out of every version. */
  @Decided
  public void purgeAlso(long stamp, Function<NewestRows, NewestRows.Marks> chooser) {
    synchronized (head) {
      try (NewestRows rows = newestRows()) {
        NewestRows.Marks chosen = chooser.apply(rows);
        if (!chosen.isEmpty()) {
          head.publishRemoval(Purge.without(head.state().at(stamp), chosen::rowsIn));
          head.losses.incrementAndGet();
        }
      }
    }
  }

  /** While this number stays the same, no id loses its last row. Replicas differ in it. */
  public long losses() {
    return head.losses.get();
  }

  /**
   * Rewrites the files that hold purged rows. Returns whether none is left on disk, and neither is
   * one that {@link #erase} has replaced; if not, call it again. One thread at a time may erase.
   */
  public boolean erasePurged() {
    long removal = head.removals();
    if (!maintenance.erase(Purge::hasLeftRowsIn)) {
      return false;
    }
    if (removal != rewrittenForRemoval) {
      // What is replaced later has no such rows, so its readers hold nothing up.
      filesOfErasedRows = head.replacedFilesInUse();
      rewrittenForRemoval = removal;
    }
    return filesOfErasedRows.stream().allMatch(SegmentFile::isClosed) && Deletions.finishIn(folder);
  }

  /** All that was applied so far, for a checkpoint. This touches no disk. The caller closes it. */
  public FrozenStore freeze() {
    return new FrozenStore(head, patientFiles, patients.freeze(), folder, options.segmentRows());
  }

  /** Freezes the store and writes it to a folder. */
  public void checkpoint(Path target) {
    try (FrozenStore frozen = freeze()) {
      frozen.writeTo(target);
    }
  }

  /** For the owner of the heap, who knows what is spare. */
  public void limitCacheTo(long bytes) {
    cache.limitTo(bytes);
  }

  public void clearCache() {
    cache.clear();
  }

  /** The disk that only the last checkpoint holds, since compaction has replaced its segments. */
  public long outdatedCheckpointBytes() {
    return head.replacedBytes();
  }

  /**
   * The batches stamped at most {@code position}, all of which have been applied, except those with
   * the given stamps. It is cheap to open, and must be closed.
   */
  public StoreView view(long position, List<Long> hidden) {
    // In this order, what was read before a purge never enters the cache that follows it.
    ReadCache current = cache;
    StoreHead.Pin pin = head.pin();
    if (position < pin.state.horizon()) {
      pin.close();
      throw new Refusal(Refusal.Kind.EXPIRED, "this snapshot has expired; run the query afresh");
    }
    Stamps waiting = Stamps.of(hidden.stream().mapToLong(Long::longValue));
    return new StoreView(
        pin, new Visibility(position, waiting, pin.state.withdrawn()), patients, current);
  }

  /** Gives up the versions before a position, so that compaction can free what only they see. */
  @Decided
  public void expireBefore(long position) {
    synchronized (head) {
      head.publish(head.state().withHorizon(position));
    }
  }

  /** Checks every segment's checksum again. After a failure the store refuses all use. */
  public void verify() {
    try (StoreHead.Pin pin = head.pin()) {
      pin.state.segments().forEach(layer -> head.watch(layer.segment().file::verify));
    }
  }

  /** Rewrites, before it returns, all that is stored now into disjoint segments. */
  public void compact() {
    synchronized (head) {
      head.publish(head.state().withFreshTail());
    }
    maintenance.flush();
    maintenance.compactEverything();
  }

  /**
   * The loads that are prepared, or being so, and not yet adopted, in {@link
   * MemoryLimit#inPlainEvents}.
   */
  public long stagedEvents() {
    return pendingSegments.sum(MemoryLimit::inPlainEvents);
  }

  public StoreStats stats() {
    StoreState state = head.state();
    long tailRows = CompactionPolicy.rowsOf(state.tails());
    return new StoreStats(
        state.segments().size(),
        CompactionPolicy.rowsOf(state.segments()) + tailRows,
        tailRows,
        state.segments().stream().mapToLong(layer -> layer.segment().diskBytes).sum(),
        state.segments().stream().mapToLong(layer -> layer.segment().queryBytes).sum(),
        maintenance.hasWork(),
        maintenance.flushes.get(),
        maintenance.compactor.rewrites.get());
  }

  Maintenance maintenance() {
    return maintenance;
  }

  StoreHead head() {
    return head;
  }

  /** Stops background work. Views that are still open stay readable until they are closed. */
  @Override
  public void close() {
    idGroups.close();
    maintenance.close();
    head.close();
  }
}
