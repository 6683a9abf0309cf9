package org.halvern.formats.table;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.halvern.formats.Pipeline;
import org.halvern.formats.table.FileRows.Part;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Parses and converts a file's rows on several threads, with the results and the first fault that
 * one thread would give. A part is read again if the rows above it showed the decimal mark
 * meanwhile.
 */
final class ParallelRows<T> {
  private final FileRows file;
  private final Supplier<Table.Conversion<T>> conversions;
  private final Table.ResultSink<T> sink;
  private volatile WrittenNumbers above;

  /** The results of a part's rows before the first fault. */
  private final class Converted {
    final Part part;
    final WrittenNumbers before = above;
    final WrittenNumbers after = before.copy();
    final List<T> results = new ArrayList<>();
    final LongArrayList lines = new LongArrayList();
    @Nullable Refusal fault;

    Converted(Part part) throws IOException {
      this.part = part;
      Table.Conversion<T> conversion = conversions.get();
      try {
        for (FileRows.Cursor rows = part.open(after); rows.next(); ) {
          results.add(conversion.convert(rows));
          lines.add(rows.line());
        }
      } catch (Refusal refusal) {
        fault = refusal;
      }
    }
  }

  ParallelRows(FileRows file, Supplier<Table.Conversion<T>> conversions, Table.ResultSink<T> sink) {
    this.file = file;
    this.conversions = conversions;
    this.sink = sink;
    above = file.numbers();
  }

  void read() throws IOException {
    long charsAhead = 3L * Pipeline.WORKERS * FileRows.PART_CHARS;
    try (var pipeline = new Pipeline<Converted>("convert", charsAhead, this::take)) {
      for (Part next = file.nextPart(); next != null; next = file.nextPart()) {
        Part part = next;
        pipeline.add(part.size(), () -> new Converted(part));
      }
      pipeline.finish();
    }
    above.requireNoGuess();
  }

  private void take(Converted guess) throws IOException {
    Converted rows = guess.before.readsAs(above) ? guess : new Converted(guess.part);
    for (int row = 0; row < rows.results.size(); row++) {
      sink.accept(rows.results.get(row), rows.lines.get(row));
    }
    if (rows.fault != null) {
      throw rows.fault;
    }
    above = rows.after;
  }
}
