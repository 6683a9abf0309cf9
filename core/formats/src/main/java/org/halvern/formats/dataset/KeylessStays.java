package org.halvern.formats.dataset;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Orders the rows of stays that have no key, so that a tie between them is settled alike whichever
 * file or load brought each. Until release 0.3, the order in which they were read settled it.
 */
final class KeylessStays {
  private static final Comparator<Entry> DISCHARGES_FIRST =
      Comparator.<Entry, Boolean>comparing(row -> row.facts.getFirst().edge != StayRows.Edge.END)
          .thenComparing(row -> row.visit)
          .thenComparing(KeylessStays::content);

  private KeylessStays() {}

  /** Of one patient's rows. */
  static List<Entry> inOrder(List<Entry> rows) {
    if (!mayMatter(rows)) {
      return rows;
    }
    List<Entry> ordered = new ArrayList<>(rows.size());
    rows.stream().filter(KeylessStays::isLoose).sorted(DISCHARGES_FIRST).forEach(ordered::add);
    rows.stream().filter(row -> !isLoose(row)).forEach(ordered::add);
    return ordered;
  }

  static boolean mayMatter(List<Entry> rows) {
    int loose = 0;
    for (Entry row : rows) {
      loose += isLoose(row) ? 1 : 0;
    }
    return loose > 1;
  }

  private static boolean isLoose(Entry row) {
    if (!row.rowKey.isEmpty() || row.facts.isEmpty()) {
      return false;
    }
    Fact fact = row.facts.getFirst();
    return fact.isVisit() || fact.intensiveCare || fact.edge != StayRows.Edge.NONE;
  }

  private static String content(Entry row) {
    Fact fact = row.facts.getFirst();
    return Arrays.asList(fact.start, fact.end, fact.codes, fact.value, fact.tags, row.tags)
        .toString();
  }
}
