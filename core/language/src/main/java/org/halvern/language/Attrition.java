package org.halvern.language;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.halvern.language.Meaning.Matches;

/**
 * The rows of an attrition table, as a chain is read. What stands in parentheses or under a name is
 * one row, unless it comes first and has a CALLED guard.
 */
final class Attrition {
  /** Labels are made only for the table that is kept. */
  private record Row(Supplier<String> label, Meaning meaning) {}

  /** The rows of the patterns and cohorts that have a CALLED guard. */
  private final IdentityHashMap<Object, List<Row>> named;

  private final List<Row> rows = new ArrayList<>();
  private boolean hasNames;

  Attrition() {
    this(new IdentityHashMap<>());
  }

  private Attrition(IdentityHashMap<Object, List<Row>> named) {
    this.named = named;
  }

  /** An empty table for another phrase of the same query. */
  Attrition another() {
    return new Attrition(named);
  }

  void begin(Supplier<String> label, Meaning first) {
    List<Row> inner = named.get(treeOf(first));
    hasNames = inner != null;
    rows.addAll(inner != null ? inner : List.of(new Row(label, first)));
  }

  void add(Supplier<String> label, Meaning soFar) {
    rows.add(new Row(label, soFar));
  }

  void addCalled(String name, Meaning soFar) {
    hasNames = true;
    add(() -> name, soFar);
  }

  /** For what leaves the members as they are, and so needs no row of its own. */
  void replaceLast(Meaning soFar) {
    add(rows.removeLast().label(), soFar);
  }

  /** The meaning of the whole. */
  Meaning end() {
    Meaning whole = rows.getLast().meaning();
    if (hasNames && !(whole instanceof Matches matches && matches.looksBack() != null)) {
      named.put(treeOf(whole), rows);
    }
    return whole;
  }

  /** What stays the same object when a meaning is put in parentheses or under a name. */
  private static Object treeOf(Meaning meaning) {
    return switch (meaning) {
      case Meaning.Events events -> events.selector();
      case Matches matches -> matches.pattern();
      case Meaning.Patients patients -> patients.cohort();
    };
  }

  List<Stage> stages() {
    return rows.stream()
        .map(row -> new Stage(row.label().get(), row.meaning().asCohort()))
        .toList();
  }
}
