package org.halvern.site.source;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Refusal;
import org.halvern.site.proto.Source;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/** Keeps a load from replacing stored events whose rows the command never had. */
final class KeptTables {
  private KeptTables() {}

  /** Refuses a load that does not follow from the rows which the site's events came from. */
  static void requireFollows(LoadRequest request, NewestRows stored) {
    KeptRows kept = request.order().kept();
    Source source = request.source();
    if (!request.isDataSet()) {
      return;
    } else if (source.getKeptChange() != kept.follows()
        && source.getKeptChange() != kept.change()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "another command has loaded or unloaded the source %s at site %s meanwhile; run the load again"
              .formatted(request.name(), request.site()));
    }
    boolean isWhole =
        request.order().mode() == LoadOrder.Mode.REPLACE || request.coversEveryTable();
    if (!isWhole || request.isOfSomePatients()) {
      requireAllKept(request, stored);
    }
  }

  /**
   * For a load of all patients, returns the tables whose events will come from no kept rows.
   *
   * @param kept the stored rows that the load has too
   */
  static List<String> unkeptAfter(LoadRequest request, NewestRows stored, NewestRows.Marks kept) {
    List<String> others =
        request.coversEveryTable()
            ? List.of()
            : tablesWithEvents(request, stored, kept, request.order().tables());
    if (!others.isEmpty()) {
      request.stop(
          ("at site %s, the source %s also has events of %s, whose rows are neither in this load nor"
                  + " kept. Dates and stays may depend on them. Send the whole extract; or give --yes"
                  + " to leave those events as they are, and deltas stay refused")
              .formatted(request.site(), request.name(), String.join(", ", others)));
    }
    return others;
  }

  private static void requireAllKept(LoadRequest request, NewestRows stored) {
    Source source = request.source();
    List<String> unkept =
        source.getKeptChange() == 0
            ? tablesWithEvents(request, stored, stored.new Marks(), List.of())
            : source.getUnkeptTablesList();
    if (!unkept.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("at site %s, the source %s has events of %s whose rows were not kept, so nothing can be"
                  + " added to it. Load one whole extract with --replace")
              .formatted(request.site(), request.name(), String.join(", ", unkept)));
    }
  }

  private static List<String> tablesWithEvents(
      LoadRequest request, NewestRows stored, NewestRows.Marks passed, List<String> except) {
    SortedSet<String> tables = new TreeSet<>();
    if (request.holdsRows()) {
      stored.forEachVariant(
          SourceRows.named(request.name()).where(row -> !except.contains(Differences.tableOf(row))),
          passed,
          variant -> tables.add(Differences.tableOf(variant)));
    }
    tables.remove("");
    return List.copyOf(tables);
  }
}
