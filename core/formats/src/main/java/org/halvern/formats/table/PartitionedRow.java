package org.halvern.formats.table;

import java.util.List;
import java.util.function.UnaryOperator;
import org.halvern.model.Refusal;

/** A row of a file, and after its own columns those that the file's folders give. */
final class PartitionedRow extends Row {
  /** Beyond any file's own columns. */
  private static final int FIRST = 1 << 24;

  private final Row row;
  private final List<String> names;
  private final TablePart part;

  private PartitionedRow(Row row, List<String> names, TablePart part) {
    super(row.notation());
    this.row = row;
    this.names = names;
    this.part = part;
  }

  static UnaryOperator<Row> adding(TablePart part) {
    List<String> names = List.copyOf(part.partitions().keySet());
    return row -> names.isEmpty() ? row : new PartitionedRow(row, names, part);
  }

  @Override
  public long line() {
    return row.line();
  }

  @Override
  public int position(String column) {
    int own = row.position(column);
    return own >= 0 || !names.contains(column) ? own : FIRST + names.indexOf(column);
  }

  @Override
  public String cell(int position) {
    if (position < FIRST) {
      return row.cell(position);
    }
    String name = names.get(position - FIRST);
    return Mended.in03(
        part.partitions().getOrDefault(name, ""), part.previousPartitions().getOrDefault(name, ""));
  }

  @Override
  public WrittenNumbers numbers() {
    return row.numbers();
  }

  @Override
  boolean hasOwnMark(int position) {
    return position < FIRST && row.hasOwnMark(position);
  }

  @Override
  public Refusal bad(int position, String problem) {
    return position < FIRST
        ? row.bad(position, problem)
        : row.bad(0, "in its folder's name, " + problem);
  }
}
