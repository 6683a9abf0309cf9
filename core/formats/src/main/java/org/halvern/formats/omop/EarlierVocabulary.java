package org.halvern.formats.omop;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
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
import java.util.function.LongFunction;
import org.halvern.formats.dataset.VisitKind;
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

  /** Whether each was ever read, by a digest of its files' sizes and beginnings. */
  private static final String HIERARCHIES = "hierarchy";

  private static final String READ = "read";

  /** By concept, every kind of visit that a hierarchy which was read gave it. */
  private static final String CLASSED = "classed concepts";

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
   * only a part, and must give its visits every kind that an earlier one would. Also remembers what
   * this load has, for the next.
   */
  void requireHierarchy(VisitKinds kinds, List<Table> ancestors) throws IOException {
    Map<String, String> absent = SharedRows.now(store, HIERARCHIES);
    Map<String, String> brought = new HashMap<>();
    for (Table table : ancestors) {
      String digest = digest(table);
      brought.put(digest, kinds.hasReadHierarchy() ? READ : absent.getOrDefault(digest, "unread"));
    }
    absent.keySet().removeAll(brought.keySet());
    SharedRows.keep(store, HIERARCHIES, brought, _ -> {});

    Map<String, String> classed = SharedRows.now(store, CLASSED);
    LongFunction<Set<VisitKind>> earlier =
        id -> VisitKind.setOf(classed.getOrDefault(Long.toString(id), ""));
    if (!absent.isEmpty()) {
      SortedSet<Long> doubtful = kinds.newOrChanged();
      // A hierarchy is read only if a visit needs it, and an unread one may say anything.
      if (absent.values().stream().allMatch(READ::equals)) {
        doubtful.removeIf(id -> kinds.usedAs(id).containsAll(earlier.apply(id)));
      }
      stopAt(doubtful, "concept_ancestor", "class those visits without it");
    }
    kinds.forEachInTables(
        (id, its) ->
            classed.put(id.toString(), VisitKind.written(Sets.union(its, earlier.apply(id)))));
    SharedRows.keep(store, CLASSED, classed, _ -> {});
  }

  private static String digest(Table table) throws IOException {
    Hasher digest = Hashing.sha256().newHasher();
    for (Path file : table.files()) {
      digest
          .putLong(Files.size(file))
          .putBytes(MoreFiles.asByteSource(file).slice(0, DIGESTED).read());
    }
    return digest.hash().toString();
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
