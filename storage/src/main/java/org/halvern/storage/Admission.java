package org.halvern.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.halvern.storage.codec.KeyIndex;

/**
 * The rules of revisions. Judges one batch's events against a state, and collects the kills that
 * storing them causes. A verdict reads only an id's highest stored revision and the waiting parts
 * above it. Compaction drops neither, so all replicas agree.
 */
final class Admission {
  enum Verdict {
    /** A repeat of the stored revision, or a lower one. */
    STALE,
    CONFLICT,
    NEW
  }

  private record Found(RowSource source, int row, long revision, long born, boolean waiting) {}

  private final StoreState state;
  private final Map<RowSource, Kills.Batch> kills = new HashMap<>();
  private final List<Found> history = new ArrayList<>();
  private final KeyIndex[] indexes;
  private long storedRevision;

  @SuppressWarnings("UnusedVariable") // Without a use, the compiler would drop the loads.
  private long touched;

  Admission(StoreState state) {
    this.state = state;
    indexes = state.segments().stream().map(l -> l.segment().idIndex).toArray(KeyIndex[]::new);
  }

  Verdict judge(EventId id, long revision, Content content) {
    findHistory(id);
    if (revision < storedRevision) {
      return Verdict.STALE;
    }
    for (Found found : history) {
      if (found.revision == revision && !found.source.content(found.row).equals(content)) {
        return Verdict.CONFLICT;
      }
    }
    return revision == storedRevision ? Verdict.STALE : Verdict.NEW;
  }

  /**
   * Kills what the event that was just judged {@link Verdict#NEW} supersedes, and passes on the
   * stamps of the waiting parts that will supersede it in turn if they are released.
   */
  void supersede(long revision, long stamp, LongConsumer killers) {
    for (Found found : history) {
      if (found.revision > revision) {
        killers.accept(found.born);
      } else if (found.waiting || found.revision == storedRevision) {
        kill(found.source, found.row, stamp);
      }
    }
  }

  void kill(RowSource source, int row, long stamp) {
    kills.computeIfAbsent(source, _ -> new Kills.Batch()).add(row, stamp);
  }

  /** The layer with the kills collected for it. */
  Layer addKills(Layer layer) {
    Kills.Batch batch = kills.get(layer.source());
    return batch == null ? layer : layer.with(layer.kills().with(batch));
  }

  private void findHistory(EventId id) {
    history.clear();
    storedRevision = 0;
    for (KeyIndex index : indexes) {
      touched += index.touch(id.key);
    }
    for (Layer layer : state.layers()) {
      layer.source().find(id, row -> note(layer, row));
    }
  }

  private void note(Layer layer, int row) {
    RowSource source = layer.source();
    if (row >= layer.rows() || state.withdrawn().contains(source.born(row))) {
      return;
    }
    long born = source.born(row);
    var found = new Found(source, row, source.revision(row), born, state.waiting().contains(born));
    history.add(found);
    if (!found.waiting) {
      storedRevision = Math.max(storedRevision, found.revision);
    }
  }
}
