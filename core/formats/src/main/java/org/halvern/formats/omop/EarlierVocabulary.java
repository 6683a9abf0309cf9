package org.halvern.formats.omop;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.SharedRows;
import org.halvern.formats.source.Declared;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Of a source's vocabulary, only what rows have used is kept. This stops a load whose rows need the
 * rest, and which does not bring it again.
 */
record EarlierVocabulary(RowStore store, Declared declared) {
  private static final String LISTED = "listed concepts";
  private static final String OF_VISITS = "concept of a visit";
  private static final String HAD_HIERARCHY = "had concept_ancestor";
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

  /** Also remembers what this load has, for the next. */
  void requireHierarchy(VisitKinds kinds, boolean hasHierarchy) throws IOException {
    SortedSet<Long> lacking = new TreeSet<>();
    SharedRows.keep(
        store,
        OF_VISITS,
        Maps.asMap(kinds.unclassed(), _ -> "unclassed"),
        id -> lacking.add(Long.valueOf(id)));
    if (hasHierarchy) {
      store.notes().put(HAD_HIERARCHY, "yes");
    } else if (store.notes().containsKey(HAD_HIERARCHY)) {
      stopAt(lacking, "concept_ancestor", "class those visits without it");
    }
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
              "this load is the source's first to use some concepts, and lacks what an earlier"
                  + " load's table %s says of them (%,d, such as %s). Send that table whole, or name"
                  + " its folder with --concepts; or give --yes to %s",
              table,
              lacking.size(),
              Iterables.limit(lacking, MOST_NAMED),
              otherwise));
    }
  }
}
