package org.halvern.site.write;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.concurrent.ThreadLocalRandom;
import org.halvern.formats.EventSource;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.replication.Witness;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.Source;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.proto.Verdict;
import org.halvern.site.source.Difference;
import org.halvern.site.source.LegacyEvents;
import org.halvern.site.source.LoadRequest;
import org.halvern.site.state.Commands;
import org.halvern.site.state.Folders;
import org.halvern.site.state.SiteState;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PatientNumbers;
import org.halvern.storage.StoreOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a file of any size, whole or not at all. The replica that receives it finds its {@link
 * Difference} from the store, and builds segments of that once the upload is whole; the others get
 * those files and never see the events one by one.
 */
public final class BulkLoader {
  private static final Logger LOG = LoggerFactory.getLogger(BulkLoader.class);
  private static final int EVENTS_BETWEEN_ROOM_CHECKS = 1 << 18;
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(60);

  /** The slowest link between replicas on which a load should still succeed. */
  private static final long SLOWEST_BYTES_PER_SECOND = 1 << 20;

  private static final int MAX_NAMES_SHOWN = 50;

  /** The part of a load's scratch folder that is staged. */
  private static final String FILES = "files";

  private interface Job {
    LoadReport run(Path folder) throws IOException;
  }

  private final SiteLog log;
  private final SiteState state;
  private final EventWriter writer;
  private final PatientNumbers numbers;
  private final Eraser eraser;
  private final Witness ledger;
  private final Path scratch;
  private final StoreOptions options;
  private final LoadMemory memory;

  public BulkLoader(
      SiteLog log,
      SiteState state,
      EventWriter writer,
      PatientNumbers numbers,
      Eraser eraser,
      Witness ledger,
      Path scratch,
      StoreOptions options,
      MemoryLimit limit) {
    this.log = log;
    this.state = state;
    this.writer = writer;
    this.numbers = numbers;
    this.eraser = eraser;
    this.ledger = ledger;
    this.scratch = scratch;
    this.options = options;
    this.memory = new LoadMemory(limit, () -> state.contents().store());
  }

  /** The sources that have events, or had some that are not erased yet. */
  public SortedSet<String> sourceNames() {
    catchUp();
    try (NewestRows rows = state.contents().store().newestRows()) {
      return rows.sources();
    }
  }

  /** A source as it stands. Refuses if it is not at the generation that the client has seen. */
  public Source source(String name, OptionalLong generation) {
    catchUp();
    Source source = state.contents().sources().get(name);
    if (generation.orElse(source.getGeneration()) != source.getGeneration()) {
      throw sourceChanged();
    }
    return source;
  }

  public boolean hasCorrections() {
    try (NewestRows rows = state.contents().store().newestRows()) {
      return rows.hasCorrections();
    }
  }

  public void requireRoom() {
    log.replica().requireRoom();
  }

  /** Saves events that only add. It keeps cores busy, so it belongs on a platform thread. */
  public LoadReport add(String site, EventSource sent) throws IOException {
    Source legacy = state.contents().sources().get(SourceNames.LEGACY);
    Difference.Events events = LegacyEvents.refusingReturn(site, legacy, sent::next);
    Deque<Event> head = new ArrayDeque<>();
    while (head.size() <= options.tailRows()) {
      Event event = events.next();
      if (event == null) {
        // Too small for a segment of its own.
        Receipt.Saved saved = writer.write(List.copyOf(head), Deadline.after(EventWriter.TIMEOUT));
        return new LoadReport(saved.version(), head.size(), saved.stored(), 0, 0, 0, List.of());
      }
      head.add(event);
    }
    return load(
        LoadRequest.plain(site, isStored(head.getFirst())),
        () -> head.isEmpty() ? events.next() : head.remove(),
        false);
  }

  private boolean isStored(Event event) {
    try (NewestRows rows = state.contents().store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      return finder
          .find(event.id())
          .filter(row -> row.event().revision() == event.revision())
          .isPresent();
    }
  }

  /** Likewise, for any order. With {@code checkOnly} it refuses the same, and saves nothing. */
  public LoadReport load(LoadRequest request, Difference.Events events, boolean checkOnly)
      throws IOException {
    requireKnown(request.order().insteadOf());
    return inScratchFolder(
        folder -> {
          SourceChange.Builder change = request.change().setComparedAt(appliedPosition());
          try (LoadMemory.Reservation room = memory.new Reservation();
              BulkWriter bulk = newWriter(folder);
              var difference =
                  new Difference(request, folder, checkOnly ? _ -> true : bulk::addInMemory)) {
            difference.find(events, state.contents().store(), found -> reserve(room, found));
            reserve(room, difference.addedCount());
            if (checkOnly) {
              return difference.report(0, difference.addedCount(), 0);
            }
            change.addAllReliedOn(difference.reliedOn()).setRemoves(difference.removes());
            Logged logged = buildAndCommit(folder, bulk, difference, change.build(), room);
            Verdict verdict = logged.getVerdict();
            return difference.report(versionOf(logged), verdict.getStored(), verdict.getRemoved());
          }
        });
  }

  /** Removes all of a source's rows. */
  public LoadReport unload(String name, Source source) throws IOException {
    requireKnown(name);
    return inScratchFolder(
        folder -> {
          SourceChange change =
              SourceChange.newBuilder()
                  .setSource(name)
                  .setGeneration(source.getGeneration())
                  .addEmptied(name)
                  .setComparedAt(appliedPosition())
                  .build();
          try (BulkWriter nothing = newWriter(folder)) {
            nothing.finish();
          }
          Logged logged = commit(folder, change);
          return new LoadReport(
              versionOf(logged), 0, 0, logged.getVerdict().getRemoved(), 0, 0, List.of());
        });
  }

  /** A mistyped name would remove nothing, and leave the user thinking that it had. */
  private void requireKnown(String name) {
    if (name.isEmpty()
        || name.equals(SourceNames.LEGACY)
        || state.contents().sources().get(name).getGeneration() > 0) {
      return;
    }
    SortedSet<String> known = sourceNames();
    if (!known.contains(name)) {
      String list = String.join(", ", Iterables.limit(known, MAX_NAMES_SHOWN));
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "this site has no source \"%s\"; it has %s%s"
              .formatted(
                  name,
                  known.isEmpty() ? "none" : list,
                  known.size() > MAX_NAMES_SHOWN ? " and more" : ""));
    }
  }

  /** Waits until this replica has applied all that was acknowledged before now. */
  private void catchUp() {
    try {
      log.replica().await(ledger.floor(), EventWriter.TIMEOUT);
    } catch (IOException e) {
      throw new Refusal(ErrorCode.NO_LEDGER, String.valueOf(e.getMessage()));
    }
  }

  private long appliedPosition() {
    return log.replica().applied().position();
  }

  private LoadReport inScratchFolder(Job job) throws IOException {
    Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "upload-");
    try {
      return job.run(folder);
    } catch (UncheckedIOException | CorruptStoreException e) {
      LOG.warn("A bulk load failed", e);
      requireRoom();
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica could not write the load to disk");
    } finally {
      Folders.discard(folder);
    }
  }

  private Logged buildAndCommit(
      Path folder,
      BulkWriter bulk,
      Difference difference,
      SourceChange change,
      LoadMemory.Reservation room)
      throws IOException {
    try {
      build(bulk, difference);
      // Other replicas may have staged loads meanwhile. From here on this one counts as they do.
      reserve(room, difference.addedCount());
      room.close();
      return commit(folder, change);
    } catch (Refusal refusal) {
      boolean comesAgain =
          refusal.kind() == Refusal.Kind.UNAVAILABLE || refusal.code() == ErrorCode.SOURCE_CHANGED;
      if (!comesAgain) {
        eraser.eraseUnusedNames();
      }
      throw refusal;
    }
  }

  private BulkWriter newWriter(Path folder) {
    return new BulkWriter(folder.resolve(FILES), numbers, options);
  }

  private void build(BulkWriter bulk, Difference difference) throws IOException {
    try (bulk) {
      difference.removed().transferTo(event -> bulk.remove(event.id()));
      EventSource added = difference.added();
      long count = 0;
      for (Event event = added.next(); event != null; event = added.next()) {
        bulk.add(event);
        if (++count % EVENTS_BETWEEN_ROOM_CHECKS == 0) {
          requireRoom();
        }
      }
      bulk.finish();
    }
  }

  private void reserve(LoadMemory.Reservation room, long newEvents) {
    requireRoom();
    room.growTo(newEvents);
  }

  private Logged commit(Path folder, SourceChange change) throws IOException {
    List<Path> files = Folders.list(folder.resolve(FILES));
    Logged logged =
        log.accepted(() -> stageAndAdopt(files, change), () -> Deadline.after(EventWriter.TIMEOUT));
    if (logged.getVerdict().hasSourceChanged()) {
      throw sourceChanged();
    }
    return logged;
  }

  private long versionOf(Logged logged) {
    return log.acknowledge(logged, Deadline.after(COMMIT_TIMEOUT)).version();
  }

  private static Refusal sourceChanged() {
    return new Refusal(
        ErrorCode.SOURCE_CHANGED, "the source has been loaded or unloaded since that generation");
  }

  /** If this fails half-way, the leader's {@link LeaderChores} drops what was staged. */
  private Logged stageAndAdopt(List<Path> files, SourceChange change) {
    long loadId = ThreadLocalRandom.current().nextLong();
    StagedLoad.Builder load = StagedLoad.newBuilder().setLoadId(loadId).setChange(change);
    long bytes = 0;
    for (Path file : files) {
      load.addFileNames(file.getFileName().toString());
      bytes += file.toFile().length();
    }
    byte[] stage = Commands.encode(Command.newBuilder().setStageLoad(load));
    Duration timeout = COMMIT_TIMEOUT.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    Stopwatch clock = Stopwatch.createStarted();
    Mark staged = log.replica().propose(stage, files, timeout).mark();
    long copiedMillis = clock.elapsed().toMillis();
    log.siblings().prepare(staged, loadId);
    long preparedMillis = clock.elapsed().toMillis();
    Logged logged = log.commit(Command.newBuilder().setAdoptLoad(loadId), Deadline.after(timeout));
    LOG.info(
        "A load of {} KiB was copied after {} ms, prepared after {} ms and decided after {} ms",
        bytes >> 10,
        copiedMillis,
        preparedMillis,
        clock.elapsed().toMillis());
    return logged;
  }
}
