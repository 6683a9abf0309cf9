package org.halvern.site.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Up to release 0.6, a correction of an unloaded row that a purge had taken was judged with that
 * row or without it, by whether the replica had rewritten its files. Either verdict may have been
 * the answer, so such an entry counts as saved if either saves it, and is listed for the admin.
 * This is the only place where applying an entry reads what the log has not decided. It ends with
 * the first entry of this release (journal/one-verdict-for-each-entry.md).
 */
final class AmbiguousWrites implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AmbiguousWrites.class);

  /** Each holds on to replaced files, and release 0.6 could log one purge again and again. */
  private static final int MOST_KEPT = 16;

  private final EventStore store;
  private final Path list;

  /** The store at earlier moments of the replay, since compaction goes on meanwhile. */
  private final List<NewestRows> kept = new ArrayList<>();

  private boolean isReplaying = true;
  private boolean isOver;

  AmbiguousWrites(EventStore store, Path list) {
    this.store = store;
    this.list = list;
  }

  /** Keeps the rows that the store has now, for as long as the log is being replayed. */
  synchronized void keepRows() {
    if (isReplaying && kept.size() < MOST_KEPT) {
      kept.add(store.newestRows());
    }
  }

  /** An erasure waits for the files that are kept. */
  synchronized void endReplay() {
    isReplaying = false;
    kept.forEach(NewestRows::close);
    kept.clear();
  }

  /** As a replica that had yet to rewrite its files saw them; empty once that no longer counts. */
  synchronized Optional<UnloadedRows> withPurged(UnloadedRows decided) {
    return isOver ? Optional.empty() : Optional.of(decided.foundBy(this::findEvenIfPurged));
  }

  private synchronized Optional<Row> findEvenIfPurged(
      NewestRows.Finder now, long stamp, String id) {
    Optional<Row> found = now.findRemovedAtEvenIfPurged(stamp, id);
    for (int at = 0; found.isEmpty() && at < kept.size(); at++) {
      try (NewestRows.Finder then = kept.get(at).new Finder()) {
        found = then.findRemovedAtEvenIfPurged(stamp, id);
      }
    }
    return found;
  }

  /** Lists a write that is now saved, by the ids of the corrections that made it ambiguous. */
  void list(long stamp, List<String> ids) {
    if (ids.isEmpty()) {
      return;
    }
    LOG.warn("Entry {} counts as saved, though release 0.6 may have refused it", stamp);
    try {
      List<String> listed = Files.exists(list) ? Files.readAllLines(list) : List.of();
      List<String> lines =
          ids.stream().map(id -> stamp + "," + id).filter(line -> !listed.contains(line)).toList();
      Files.write(list, lines, UTF_8, CREATE, APPEND, SYNC);
    } catch (IOException e) {
      // A replica with a full disk must still replay its log.
      LOG.warn("Could not add entry {} to {}: {}", stamp, list, e.toString());
    }
  }

  @Override
  public synchronized void close() {
    isOver = true;
    endReplay();
  }
}
