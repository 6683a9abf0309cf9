package org.halvern.synthetic.omop;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;

/** Joins one patient's conditions or drugs at one site into eras, over gaps of up to 30 days. */
final class Eras {
  private static final int GAP_DAYS = 30;

  private record Span(LocalDate start, LocalDate end) {}

  private final OmopTable table;
  private final ListMultimap<Integer, Span> spans =
      MultimapBuilder.treeKeys().arrayListValues().build();

  Eras(OmopTable table) {
    this.table = table;
  }

  void add(int concept, LocalDate start, LocalDate end) {
    if (concept != 0) {
      spans.put(concept, new Span(start, end));
    }
  }

  void write(long firstId, long person, RowSink out) {
    long id = firstId;
    for (int concept : spans.keySet()) {
      List<Span> sorted =
          spans.get(concept).stream().sorted(Comparator.comparing(Span::start)).toList();
      for (int from = 0, to = 0; from < sorted.size(); from = to) {
        LocalDate start = sorted.get(from).start;
        LocalDate end = start;
        long gapDays = 0;
        while (to < sorted.size() && !sorted.get(to).start.isAfter(end.plusDays(GAP_DAYS))) {
          Span next = sorted.get(to++);
          gapDays += Math.max(0, next.start.toEpochDay() - end.toEpochDay() - 1);
          end = next.end.isAfter(end) ? next.end : end;
        }
        if (table == OmopTable.DRUG_ERA) {
          out.add(table, id++, person, concept, start, end, to - from, gapDays);
        } else {
          out.add(table, id++, person, concept, start, end, to - from);
        }
      }
    }
  }
}
