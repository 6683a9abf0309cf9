package org.halvern.formats.table;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.halvern.formats.Notation;
import org.halvern.model.Refusal;

/**
 * One table of a folder, named in any case: a file of delimited text or Parquet, or a folder of
 * such files, as Spark and BigQuery write them.
 */
public record Table(String name, Path path, Notation notation) {
  private static final String ENDINGS = "\\.((csv|tsv|txt)(\\.gz)?|((snappy|zstd|gz)\\.)?parquet)";

  /** Takes a row, which is valid only during the call. */
  public interface RowSink {
    void accept(Row row) throws IOException;
  }

  public static Optional<Table> find(Path folder, String name, Notation notation)
      throws IOException {
    Pattern wanted = Pattern.compile(Pattern.quote(name) + "(" + ENDINGS + ")?");
    List<Path> found =
        list(folder).stream().filter(path -> wanted.matcher(lowerName(path)).matches()).toList();
    if (found.size() > 1) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, found + " are both the table " + name + "; keep one");
    }
    return found.stream().findFirst().map(path -> new Table(name, path, notation));
  }

  /** A folder's entries in order, without hidden files and markers such as _SUCCESS. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.filter(path -> !lowerName(path).matches("[._].*")).sorted().toList();
    }
  }

  public static String lowerName(Path path) {
    return String.valueOf(path.getFileName()).toLowerCase(Locale.ROOT);
  }

  /** Reads every row. A bad one is refused with its line and column. */
  public void read(List<String> requiredColumns, RowSink sink) throws IOException {
    read(path, requiredColumns, sink);
  }

  private void read(Path part, List<String> required, RowSink sink) throws IOException {
    if (Files.isDirectory(part)) {
      for (Path inner : list(part)) {
        read(inner, required, sink);
      }
    } else if (lowerName(part).endsWith(".parquet")) {
      ParquetRows.read(part, notation, required, sink);
    } else {
      try (InputStream bytes = Files.newInputStream(part)) {
        // OHDSI's Athena writes the vocabulary with tabs, and leaves the quotes in names bare.
        var rows =
            DelimitedRows.open(bytes, part.toString(), notation, required, name.equals("concept"));
        if (rows.columns().isEmpty()) {
          throw rows.bad(
              0, "the file is empty; export it again, or remove it if the table has no rows");
        }
        rows.require(required);
        while (rows.next()) {
          sink.accept(rows);
        }
      }
    }
  }
}
