package org.halvern.formats.table;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.halvern.formats.Notation;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** The rows of one file, in parts that any thread can read. As a row, it is the header. */
public abstract class FileRows extends Row {
  /** Few enough that their rows are garbage before the collector has to copy them. */
  static final int PART_CHARS = 1 << 16;

  /** In place of the position of a column whose name the file has twice. */
  static final int REPEATED = -2;

  /**
   * Some of the rows.
   *
   * @param size about how many characters they have
   * @param cursors is given what the rows above have shown of the decimal mark, and adds to it
   */
  record Part(int size, Function<WrittenNumbers, Cursor> cursors) {
    Cursor open(WrittenNumbers numbers) {
      return cursors.apply(numbers);
    }
  }

  /** Stands before a part's first row. */
  abstract static class Cursor extends Row {
    private static final int SLOTS = 256;

    private final FileRows file;
    private final WrittenNumbers numbers;

    /** The columns asked for lately, which are mostly the same strings each time. */
    private final String[] asked = new String[SLOTS];

    private final int[] positions = new int[SLOTS];

    Cursor(FileRows file, WrittenNumbers numbers) {
      super(file.notation());
      this.file = file;
      this.numbers = numbers;
    }

    /** Moves to the next row, if there is one. */
    abstract boolean next() throws IOException;

    @Override
    public final int position(String column) {
      int slot = column.hashCode() & (SLOTS - 1);
      if (!column.equals(asked[slot])) {
        positions[slot] = file.position(column);
        asked[slot] = column;
      }
      return positions[slot];
    }

    @Override
    public final WrittenNumbers numbers() {
      return numbers;
    }

    @Override
    public final Refusal bad(int position, String problem) {
      return file.bad(line(), position, problem);
    }
  }

  FileRows(Notation notation) {
    super(notation);
  }

  /** Null at the end. A part ends with the fault, if the next row cannot be read. */
  abstract @Nullable Part nextPart();

  /** Any thread may call it. */
  abstract Refusal bad(long line, int position, String problem);

  @Override
  public final Refusal bad(int position, String problem) {
    return bad(line(), position, problem);
  }

  /** What the user should know of the file, once all of it is read. */
  public Optional<String> remark() {
    return Optional.empty();
  }

  /** Reads every row on this thread. */
  final void read(Table.RowSink sink) throws IOException {
    for (Part part = nextPart(); part != null; part = nextPart()) {
      for (Cursor rows = part.open(numbers()); rows.next(); ) {
        sink.accept(rows);
      }
    }
    numbers().requireNoGuess();
  }

  /**
   * Converts rows on many threads, some twice. The sink gets them in order, one at a time.
   *
   * @param conversions gives one for each part
   */
  public final <T> void read(Supplier<Table.Conversion<T>> conversions, Table.ResultSink<T> sink)
      throws IOException {
    new ParallelRows<>(this, conversions, sink).read();
  }
}
