package org.halvern.formats.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.formats.dataset.RowMerge.Merged;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.Marks;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.StagedRow;

/**
 * Finds the kept rows that a delta has under another patient, as after a warehouse has merged two.
 * A key alone may be a new row's, so all else must be the same too.
 */
final class MovedRows implements Closeable {
  /** What more rows of one delta say, such as a common period, marks none of them. */
  private static final int MOST_ALIKE = 256;

  private final TableReader reader;
  private final Marks keys = new Marks();

  // By key and meaning: where the delta has such a row.
  private final ScratchIndex files = new ScratchIndex();
  private final ScratchIndex lines = new ScratchIndex();

  /** By meaning. */
  private final ScratchIndex counts = new ScratchIndex();

  /** The rows that the delta has, by patient and key. */
  private final ScratchIndex own = new ScratchIndex();

  MovedRows(TableReader reader) {
    this.reader = reader;
  }

  /** Many threads may call it. */
  void note(String patient, List<Merged> rows) throws IOException {
    for (Merged merged : rows) {
      StagedRow staged = merged.staged();
      if (staged == null || !hasOwnKey(merged.row())) {
        continue;
      }
      String key = keyOf(merged.row());
      own.put(key + patient, 0);
      if (merged.was() < 0) {
        String meaning = reader.meaningOf(merged.row()).toString();
        keys.addKey(merged.row().table(), merged.row().key());
        files.put(key + meaning, staged.file());
        lines.put(key + meaning, (int) Math.min(staged.line(), Integer.MAX_VALUE));
        synchronized (counts) {
          counts.put(meaning, Math.max(0, counts.get(meaning)) + 1);
        }
      }
    }
  }

  /** Returns the patients who had them. */
  Set<String> find(RowStore store, DeltaStops stops) throws IOException {
    Set<String> owners = ConcurrentHashMap.newKeySet();
    store.forEachOwner(
        store.ownersMarked(keys),
        patient -> {
          for (KeptRow row : store.before(patient)) {
            if (keys.mayHaveKey(row.table(), row.key())
                && hasOwnKey(row)
                && own.get(keyOf(row) + patient) == ScratchIndex.ABSENT
                && stopsAt(row, stops)) {
              owners.add(patient);
            }
          }
        });
    return owners;
  }

  @Override
  public void close() {
    try (files;
        lines;
        counts;
        own) {
      // Closes them all.
    }
  }

  private boolean stopsAt(KeptRow row, DeltaStops stops) throws IOException {
    String meaning = reader.meaningOf(row).toString();
    String name = keyOf(row) + meaning;
    boolean hasMoved = files.get(name) != ScratchIndex.ABSENT && counts.get(meaning) <= MOST_ALIKE;
    if (hasMoved) {
      stops.movedRow(row.table(), new DeltaStops.Place(files.get(name), lines.get(name)));
    }
    return hasMoved;
  }

  private boolean hasOwnKey(KeptRow row) {
    return !row.key().isEmpty() && !reader.format().rulesOf(row.table()).isOnePerPatient();
  }

  private static String keyOf(KeptRow row) {
    return row.table() + "\n" + row.key() + "\n";
  }
}
