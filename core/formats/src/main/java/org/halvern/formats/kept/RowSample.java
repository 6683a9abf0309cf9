package org.halvern.formats.kept;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;

/** Some of each table's kept rows, chosen by the hashes of their keys. */
public final class RowSample {
  private static final int ROWS_PER_TABLE = 2048;

  private final Map<String, NavigableMap<Long, KeptRow>> tables = new HashMap<>();
  private final Multiset<String> sizes = HashMultiset.create();

  public static RowSample of(RowStore store) throws IOException {
    var sample = new RowSample();
    store.forEachOwner(owner -> store.rowsOf(owner).forEach(sample::offer));
    return sample;
  }

  /** Passes on each row, with about how many it stands for. */
  public synchronized void forEach(ObjIntConsumer<KeptRow> action) {
    tables.forEach(
        (table, rows) ->
            rows.values()
                .forEach(row -> action.accept(row, Math.ceilDiv(sizes.count(table), rows.size()))));
  }

  private synchronized void offer(KeptRow row) {
    if (!row.key().isEmpty()) {
      sizes.add(row.table());
      NavigableMap<Long, KeptRow> rows = tables.computeIfAbsent(row.table(), _ -> new TreeMap<>());
      rows.put(Hashing.murmur3_128().hashString(row.key(), UTF_8).asLong(), row);
      if (rows.size() > ROWS_PER_TABLE) {
        rows.pollLastEntry();
      }
    }
  }
}
