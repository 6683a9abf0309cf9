package org.halvern.site.write;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.halvern.formats.EventSource;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.StagedLoad;
import org.halvern.site.state.Commands;
import org.halvern.site.state.Folders;
import org.halvern.site.state.SiteState;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.StoreOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a file of any size, whole or not at all. The replica that receives it builds its segments
 * once; the others get those files and never see the events one by one.
 */
public final class BulkLoader {
  private static final Logger LOG = LoggerFactory.getLogger(BulkLoader.class);
  private static final int EVENTS_BETWEEN_ROOM_CHECKS = 1 << 18;
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(60);

  /** The slowest link between replicas on which a load should still succeed. */
  private static final long SLOWEST_BYTES_PER_SECOND = 1 << 20;

  /**
   * @param events how many the file had
   */
  public record Loaded(Receipt.Saved saved, long events) {}

  private final SiteLog log;
  private final SiteState state;
  private final EventWriter writer;
  private final Registrar registrar;
  private final Path scratch;
  private final StoreOptions options;

  public BulkLoader(
      SiteLog log,
      SiteState state,
      EventWriter writer,
      Registrar registrar,
      Path scratch,
      StoreOptions options) {
    this.log = log;
    this.state = state;
    this.writer = writer;
    this.registrar = registrar;
    this.scratch = scratch;
    this.options = options;
  }

  /** Keeps a core busy, so it belongs on a platform thread. */
  public Loaded load(EventSource source) throws IOException {
    List<Event> head = new ArrayList<>();
    while (head.size() <= options.tailRows()) {
      Event event = source.next();
      if (event == null) {
        // Too small for a segment of its own.
        return new Loaded(writer.write(head), head.size());
      }
      head.add(event);
    }
    Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "upload-");
    try {
      long events = build(folder, head, source);
      List<Path> files = Folders.list(folder);
      Logged logged =
          log.accepted(() -> stageAndAdopt(files), () -> Deadline.after(EventWriter.TIMEOUT));
      return new Loaded(log.acknowledge(logged, Deadline.after(COMMIT_TIMEOUT)), events);
    } catch (UncheckedIOException | CorruptStoreException e) {
      LOG.warn("A bulk load failed", e);
      log.replica().requireRoom();
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica could not write the load to disk");
    } finally {
      Folders.discard(folder);
    }
  }

  private long build(Path folder, List<Event> head, EventSource rest) throws IOException {
    try (BulkWriter bulk = new BulkWriter(folder, registrar::numbersOf, options)) {
      head.forEach(bulk::add);
      long events = head.size();
      requireRoom(events);
      for (Event event = rest.next(); event != null; event = rest.next()) {
        bulk.add(event);
        if (++events % EVENTS_BETWEEN_ROOM_CHECKS == 0) {
          requireRoom(events);
        }
      }
      bulk.finish();
      return events;
    }
  }

  private void requireRoom(long events) {
    log.replica().requireRoom();
    MemoryLimit.ofThisMachine().requireRoom(state.contents().store().stats(), events);
  }

  /** If this fails half-way, the leader's {@link Housekeeper} drops what was staged. */
  private Logged stageAndAdopt(List<Path> files) {
    long loadId = ThreadLocalRandom.current().nextLong();
    StagedLoad.Builder load = StagedLoad.newBuilder().setLoadId(loadId);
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
