package org.halvern.site.source;

import com.carrotsearch.hppc.ObjectLongHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.halvern.formats.source.LoadOrder;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/** Stops a load that would leave under half of what it takes the place of. */
final class Shrinkage {
  private Shrinkage() {}

  /** Of the load's own source. */
  static void checkReplaced(
      LoadRequest request, Differences findings, ObjectLongHashMap<String> removedByTable) {
    List<String> shrunk = new ArrayList<>();
    for (var gone : removedByTable) {
      long kept = findings.keptByTable.get(gone.key);
      String what = gone.key.isEmpty() ? "the source " + request.name() : gone.key;
      note(shrunk, what, kept + gone.value, kept + findings.newByTable.get(gone.key));
    }
    if (request.order().mode() == LoadOrder.Mode.REPLACE) {
      stop(request, "--replace", shrunk, "give --add in place of --replace");
    }
  }

  /**
   * Of the source that {@code --instead-of} names.
   *
   * @param gone the rows that the load's own source loses
   */
  static void checkEmptied(
      LoadRequest request, Differences findings, NewestRows stored, NewestRows.Marks gone) {
    String emptied = request.order().insteadOf();
    if (emptied.isEmpty() || request.replacesLegacy()) {
      return;
    }
    var before = new ObjectLongHashMap<String>();
    stored.forEachVariant(
        SourceRows.named(emptied),
        stored.new Marks(),
        row -> before.addTo(Differences.tableOf(row), 1));
    var after = new ObjectLongHashMap<String>(findings.newByTable);
    stored.forEachVariant(
        SourceRows.named(request.name()), gone, row -> after.addTo(Differences.tableOf(row), 1));

    List<String> shrunk = new ArrayList<>();
    boolean sharesTables = false;
    for (var table : before) {
      sharesTables |= after.containsKey(table.key);
      String what = table.key.isEmpty() ? "the source " + emptied : table.key;
      note(shrunk, what, table.value, after.get(table.key));
    }
    if (!sharesTables) {
      // Another format has other tables, so only the totals can be compared.
      shrunk.clear();
      note(shrunk, "the source " + emptied, total(before), total(after));
    }
    stop(request, "--instead-of", shrunk, "load a whole extract in its place");
  }

  private static long total(ObjectLongHashMap<String> byTable) {
    return Arrays.stream(byTable.values().toArray()).sum();
  }

  private static void note(List<String> shrunk, String what, long before, long after) {
    if (2 * after < before) {
      shrunk.add(String.format(Locale.ROOT, "%s with %,d of its %,d events", what, after, before));
    }
  }

  private static void stop(LoadRequest request, String option, List<String> shrunk, String remedy) {
    if (!shrunk.isEmpty()) {
      request.stop(
          ("at site %s, %s would leave %s. If this load is whole, run it again with --yes;"
                  + " if it is only a part, %s")
              .formatted(
                  request.site(),
                  option,
                  String.join(", ", shrunk.stream().sorted().toList()),
                  remedy));
    }
  }
}
