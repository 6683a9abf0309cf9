package org.halvern.formats.omop;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.SharedRows;
import org.halvern.formats.source.Declared;
import org.halvern.formats.table.Table;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Of a source's vocabulary, only what rows have used is kept. This stops a load whose rows need the
 * rest, and which does not bring it again.
 */
record EarlierVocabulary(RowStore store, Declared declared) {
  private static final String LISTED = "listed concepts";

  /** The size of each, by a digest of its files' sizes and beginnings. */
  private static final String HIERARCHIES = "hierarchy";

  private static final int DIGESTED = 1 << 20;
  private static final int MOST_NAMED = 10;

  /**
   * @param named the concepts of earlier rows, for which a load has stopped already if it had to
   */
  void requireListed(Concepts concepts, Set<String> named) throws IOException {
    Roaring64NavigableMap listed = listed();
    SortedSet<Long> lacking = new TreeSet<>(concepts.unlisted());
    lacking.removeIf(id -> !listed.contains(id) || named.contains(id.toString()));
    stopAt(lacking, "concept", "give those rows the code OMOP:<concept_id>");
  }

  void keepListed(Concepts concepts) throws IOException {
    Roaring64NavigableMap listed = listed();
    long before = listed.getLongCardinality();
    concepts.forEachListed(listed::addLong);
    if (listed.getLongCardinality() > before) {
      listed.runOptimize();
      var bytes = ByteStreams.newDataOutput();
      listed.serializePortable(bytes);
      store.keep(
          RowStore.shared(LISTED),
          List.of(new KeptRow(LISTED, "", List.of(), bytes.toByteArray())));
    }
  }

  /**
   * Takes a load at its word if it brings every earlier hierarchy again. Otherwise its own may be
   * only a part, and so counts only for the concepts that it classes, and only if it is the
   * largest. Also remembers what this load has, for the next.
   */
  void requireHierarchy(VisitKinds kinds, List<Table> ancestors) throws IOException {
    Map<String, String> brought = new HashMap<>();
    for (Table table : ancestors) {
      long bytes = 0;
      Hasher digest = Hashing.sha256().newHasher();
      for (Path file : table.files()) {
        bytes += Files.size(file);
        digest.putLong(bytes).putBytes(MoreFiles.asByteSource(file).slice(0, DIGESTED).read());
      }
      brought.put(digest.hash().toString(), Long.toString(bytes));
    }
    Map<String, String> absent = SharedRows.now(store, HIERARCHIES);
    absent.keySet().removeAll(brought.keySet());
    SharedRows.keep(store, HIERARCHIES, brought, _ -> {});
    if (!absent.isEmpty()) {
      SortedSet<Long> doubtful = kinds.newOrChanged();
      // Without a table, the network's vocabulary has been asked.
      if (brought.isEmpty() || largest(brought) > largest(absent)) {
        doubtful.removeIf(kinds::isClassedByHierarchy);
      }
      stopAt(doubtful, "concept_ancestor", "class those visits without it");
    }
  }

  private static long largest(Map<String, String> sizes) {
    return sizes.values().stream().mapToLong(Long::parseLong).max().orElse(0);
  }

  private Roaring64NavigableMap listed() throws IOException {
    var ids = new Roaring64NavigableMap();
    for (KeptRow row : store.rowsOf(RowStore.shared(LISTED))) {
      ids.deserializePortable(ByteStreams.newDataInput(row.body()));
    }
    return ids;
  }

  private void stopAt(SortedSet<Long> lacking, String table, String otherwise) {
    if (!lacking.isEmpty()) {
      declared.stop(
          String.format(
              Locale.ROOT,
              "this load uses some concepts anew, and lacks what an earlier"
                  + " load's table %s says of them (%,d, such as %s). Send that table whole, or name"
                  + " its folder with --concepts; or give --yes to %s",
              table,
              lacking.size(),
              Iterables.limit(lacking, MOST_NAMED),
              otherwise));
    }
  }
}
