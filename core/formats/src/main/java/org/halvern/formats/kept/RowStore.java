package org.halvern.formats.kept;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.protobuf.CodedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.ScratchIndex;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.kept.RowRun.Listing;
import org.halvern.model.HeapShare;
import org.jspecify.annotations.Nullable;

/**
 * A source's rows by their owner, as one load finds and changes them. An owner is a patient, or a
 * name for rows that many patients share. Nothing that the load does counts until it is saved, and
 * a site has its {@link #change}.
 */
public final class RowStore implements Closeable {
  /** Takes all the rows that the load has of one owner, in the order staged. */
  public interface StagedSink {
    void accept(String owner, List<StagedRow> rows) throws IOException;
  }

  /** Takes an owner. */
  public interface OwnerSink {
    void accept(String owner) throws IOException;
  }

  /** No patient's id has a control character. */
  private static final String SHARED = "\0";

  private static final int MOST_RUNS = 12;

  /** Even rows that differ only in their keys and times hardly compress to less. */
  private static final int FEW_BYTES_PER_ROW = 8;

  private static final int OWNERS_A_BATCH = 64;

  private final @Nullable SourceFolder folder;
  private final FolderState start;

  /** Oldest first. */
  private final List<RowRun> earlier;

  private final RowRun own;
  private final Map<String, String> notes;

  private final RowsAtOnce atOnce = new RowsAtOnce(HeapShare.WHOLE.bytes());
  private final Piles staged = new Piles();
  private final CopyOnWriteArrayList<String> stagedTables = new CopyOnWriteArrayList<>();

  private @Nullable Map<String, String> replacedNotes;
  private RowSample replacedRows = new RowSample();
  private volatile boolean isAfresh;
  private volatile boolean sendsAll;

  RowStore(@Nullable SourceFolder folder, FolderState start, List<RowRun> earlier, RowRun own) {
    this.folder = folder;
    this.start = start;
    this.earlier = earlier;
    this.own = own;
    notes = new ConcurrentHashMap<>(start.notes());
    sendsAll = isFirst();
  }

  /** An empty one that cannot be saved, for reading a data set without loading it. */
  public static RowStore scratch() throws IOException {
    return new RowStore(
        null, FolderState.EMPTY, List.of(), new RowRun(1, scratchFile(), scratchFile(), 0));
  }

  private static FrameFile scratchFile() throws IOException {
    return new FrameFile(Spool.scratchFile(), 0, () -> SourceFolder.damage("a temporary file"));
  }

  /** The owner of rows that belong to no patient. */
  public static String shared(String name) {
    return SHARED + name;
  }

  public static boolean isShared(String owner) {
    return owner.startsWith(SHARED);
  }

  /** The id of the kept rows after this load, once its notes are settled. Never 0. */
  public long change() {
    return ChangeIds.withSystems(own.described().id(), notes);
  }

  /** Whether no earlier load has left anything. */
  public boolean isFirst() {
    return start.id() == 0;
  }

  /** Whether none of what earlier loads left will stay. */
  public boolean isAfresh() {
    return isAfresh || isFirst();
  }

  /** The tables of earlier loads, unless they are forgotten. */
  public SortedSet<String> tables() {
    return Collections.unmodifiableSortedSet(new TreeSet<>(isAfresh ? List.of() : start.tables()));
  }

  /** A few settings, which are saved with the rows. */
  public Map<String, String> notes() {
    return notes;
  }

  /** Those of the source whose place this load takes, be it its own unloaded one; or null. */
  public @Nullable Map<String, String> replacedNotes() {
    return replacedNotes;
  }

  /** Some rows of that source, or none. */
  public RowSample replacedRows() {
    return replacedRows;
  }

  public void takePlaceOf(Map<String, String> notesOfOther, RowSample rowsOfOther) {
    replacedRows = rowsOfOther;
    replacedNotes = Map.copyOf(notesOfOther);
  }

  /** Forgets all rows, tables and notes of earlier loads. Only {@link #before} still has rows. */
  public void startAfresh() {
    isAfresh = true;
    notes.clear();
    sendAll();
  }

  /** Whether the sites get all patients' events, and not only those of the listed ones. */
  public boolean sendsAll() {
    return sendsAll;
  }

  /** Makes it so. Saving then also drops every outdated row from the disk. */
  public void sendAll() {
    sendsAll = true;
  }

  /** The owner's rows as the last load left them. Any thread may call it. */
  public List<KeptRow> before(String owner) throws IOException {
    return rowsIn(earlier, owner);
  }

  /** Likewise as they are now. */
  public List<KeptRow> rowsOf(String owner) throws IOException {
    return rowsIn(current(), owner);
  }

  /** Those whose rows of earlier loads have one of these keys or references, and perhaps others. */
  public Set<String> ownersMarked(Marks marks) throws IOException {
    return marks.isEmpty()
        ? new HashSet<>()
        : ownersWhere(listing -> marks.mayHaveAny(listing.marks()));
  }

  /** The wanted among the patients who have rows on disk, if only outdated ones. */
  public Set<String> patientsEverListed(Predicate<String> wanted) throws IOException {
    return ownersWhere(listing -> !isShared(listing.owner()) && wanted.test(listing.owner()));
  }

  public boolean everListed(String owner) throws IOException {
    return lastWith(earlier, owner) != null;
  }

  private Set<String> ownersWhere(Predicate<Listing> wanted) throws IOException {
    Set<String> owners = new HashSet<>();
    for (RowRun run : earlier) {
      run.forEach(
          listing -> {
            if (wanted.test(listing)) {
              owners.add(listing.owner());
            }
          });
    }
    return owners;
  }

  /** Sets a row aside for {@link #forEachStaged}. For one thread at a time. */
  public void stage(String owner, StagedRow row) throws IOException {
    stage(owner, row.file(), row.line(), encode(row.row()));
  }

  /** Likewise for what {@link #encode} gave. */
  public void stage(String owner, int file, long line, byte[] encoded) throws IOException {
    staged.add(owner, file, line, encoded);
  }

  /** Any thread may call it. */
  public byte[] encode(KeptRow row) throws IOException {
    stagedTables.addIfAbsent(row.table());
    int table = stagedTables.indexOf(row.table());
    byte[] bytes = new byte[CodedOutputStream.computeUInt32SizeNoTag(table) + RowCodec.sizeOf(row)];
    var out = CodedOutputStream.newInstance(bytes);
    out.writeUInt32NoTag(table);
    RowCodec.write(row, out);
    return bytes;
  }

  /** Once only. The sink is called on many threads. */
  public void forEachStaged(StagedSink sink) throws IOException {
    forEachStaged(sink, atOnce);
  }

  void forEachStaged(StagedSink sink, RowsAtOnce room) throws IOException {
    Piles.Sink decoding =
        (owner, piled) -> {
          List<StagedRow> rows = new ArrayList<>(piled.size());
          for (Piles.Piled row : piled) {
            var in = row.bytes();
            String table = stagedTables.get(in.readUInt32());
            rows.add(new StagedRow(row.file(), row.line(), RowCodec.read(table, in)));
          }
          sink.accept(owner, rows);
        };
    Piles.Sink inTurn =
        (owner, piled) ->
            room.admit(
                piled.size() + guessRows(earlier, owner), () -> decoding.accept(owner, piled));
    Pipeline.onEachWorker("staged", () -> staged.drain(inTurn));
  }

  private long guessRows(List<RowRun> runs, String owner) throws IOException {
    RowRun run = lastWith(runs, owner);
    return run == null ? 0 : guessRows(requireNonNull(run.find(owner)));
  }

  private static long guessRows(Listing listing) {
    return listing.rowBytes() / FEW_BYTES_PER_ROW;
  }

  /** Makes these all of the owner's rows. Many threads may call it, for different owners. */
  public void keep(String owner, List<KeptRow> rows) throws IOException {
    RowRun last = lastWith(current(), owner);
    if (last != null) {
      last.outdate(requireNonNull(last.find(owner)));
    }
    if (last != null || !rows.isEmpty()) {
      own.add(owner, rows.isEmpty() ? new byte[0] : RowCodec.compress(rows), Marks.of(rows));
    }
  }

  /** Passes on each owner who has rows, on many threads. The sink may keep others for them. */
  public void forEachOwner(OwnerSink sink) throws IOException {
    List<RowRun> runs = current();
    List<String> batch = new ArrayList<>();
    try (var seen = new ScratchIndex();
        var pipeline = new Pipeline<Boolean>("owners", 3L * Pipeline.WORKERS, _ -> {})) {
      for (RowRun run : runs.reversed()) {
        run.forEach(
            listing -> {
              if (seen.get(listing.owner()) == ScratchIndex.ABSENT) {
                seen.put(listing.owner(), 0);
                batch.add(listing.owner());
              }
              if (batch.size() == OWNERS_A_BATCH) {
                pass(batch, sink, pipeline);
              }
            });
      }
      pass(batch, sink, pipeline);
      pipeline.finish();
    }
  }

  /** Likewise those among these owners. */
  public void forEachOwner(Collection<String> owners, OwnerSink sink) throws IOException {
    try (var pipeline = new Pipeline<Boolean>("owners", 3L * Pipeline.WORKERS, _ -> {})) {
      for (List<String> batch : Iterables.partition(owners, OWNERS_A_BATCH)) {
        pass(new ArrayList<>(batch), sink, pipeline);
      }
      pipeline.finish();
    }
  }

  private void pass(List<String> batch, OwnerSink sink, Pipeline<Boolean> pipeline)
      throws IOException {
    List<String> owners = List.copyOf(batch);
    batch.clear();
    pipeline.add(
        1,
        () -> {
          for (String owner : owners) {
            RowRun run = lastWith(current(), owner);
            Listing listing = run == null ? null : run.find(owner);
            if (listing != null && listing.rowBytes() > 0) {
              atOnce.admit(guessRows(listing), () -> sink.accept(owner));
            }
          }
          return true;
        });
  }

  /**
   * Makes the load's rows durable, beside those that count until a site has its change. Once only.
   *
   * @param tables all that the source has from now on
   */
  public void save(Collection<String> tables) throws IOException {
    List<RowRun> staying = new ArrayList<>(isAfresh ? List.of() : earlier);
    List<RowRun> folded = toFold(staying);
    staying.removeAll(folded);
    for (RowRun run : folded) {
      run.forEach(listing -> carryOver(run, listing, staying));
    }
    own.sync();
    staying.add(own);
    requireNonNull(folder)
        .propose(
            change(),
            staying.stream().map(RowRun::described).toList(),
            List.copyOf(tables),
            new TreeMap<>(notes));
  }

  /**
   * Writes one run with all rows that count, but with these for some owners. In place of a load.
   */
  FolderState.Run copyWith(Map<String, List<KeptRow>> changed) throws IOException {
    for (RowRun run : earlier) {
      run.forEach(
          listing -> {
            if (!changed.containsKey(listing.owner())) {
              carryOver(run, listing, List.of());
            }
          });
    }
    for (var owner : changed.entrySet()) {
      List<KeptRow> rows = owner.getValue();
      if (!rows.isEmpty()) {
        own.add(owner.getKey(), RowCodec.compress(rows), Marks.of(rows));
      }
    }
    own.sync();
    return own.described();
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      earlier.forEach(closer::register);
      closer.register(own);
      closer.register(staged);
    }
  }

  /** Those that are half outdated, and the smallest of too many. */
  private List<RowRun> toFold(List<RowRun> runs) {
    List<RowRun> bySize =
        runs.stream().sorted(comparingLong(run -> run.described().rowBytes())).toList();
    int surplus = runs.size() < MOST_RUNS ? 0 : MOST_RUNS / 2;
    return runs.stream()
        .filter(
            run ->
                sendsAll
                    || bySize.indexOf(run) < surplus
                    || 2 * run.described().deadBytes() >= run.described().rowBytes())
        .toList();
  }

  private void carryOver(RowRun run, Listing listing, List<RowRun> staying) throws IOException {
    String owner = listing.owner();
    boolean counts = run.equals(lastWith(current(), owner)) && run.offsetOf(owner) == listing.at();
    if (counts && (listing.rowBytes() > 0 || lastWith(staying, owner) != null)) {
      own.add(owner, run.rowsOf(listing), listing.marks());
    }
  }

  private List<RowRun> current() {
    List<RowRun> runs = new ArrayList<>(isAfresh ? List.of() : earlier);
    runs.add(own);
    return runs;
  }

  private static @Nullable RowRun lastWith(List<RowRun> runs, String owner) throws IOException {
    for (RowRun run : runs.reversed()) {
      if (run.offsetOf(owner) >= 0) {
        return run;
      }
    }
    return null;
  }

  private static List<KeptRow> rowsIn(List<RowRun> runs, String owner) throws IOException {
    for (RowRun run : runs.reversed()) {
      Listing listing = run.find(owner);
      if (listing != null) {
        return listing.rowBytes() == 0 ? List.of() : RowCodec.expand(run.rowsOf(listing));
      }
    }
    return List.of();
  }
}
