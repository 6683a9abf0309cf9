package org.halvern.reference;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.List;
import java.util.stream.Stream;

/** What a query's reports come to. Safe for many threads. */
public final class ReportSums {
  /** A member of a row, or one whose follow-up ended after so many days. */
  private record Entry(String report, long days, boolean hadOutcome) {}

  private final Multiset<Entry> entries = ConcurrentHashMultiset.create();

  public void addMembers(String report, long count) {
    addFollowUps(report, 0, false, count);
  }

  public void addFollowUps(String report, long days, boolean hadOutcome, long count) {
    entries.add(new Entry(report, days, hadOutcome), Math.toIntExact(count));
  }

  /** Takes one member of one report. */
  public interface Visitor {
    void visit(String report, long days, boolean hadOutcome);
  }

  public void forEach(Visitor visitor) {
    entries.forEach(entry -> visitor.visit(entry.report, entry.days, entry.hadOutcome));
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** The names of the reports that come to something else in the other. */
  public List<String> differingFrom(ReportSums other) {
    return Stream.concat(
            Multisets.difference(entries, other.entries).stream(),
            Multisets.difference(other.entries, entries).stream())
        .map(Entry::report)
        .distinct()
        .sorted()
        .toList();
  }
}
