package org.halvern.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** Writes Parquet with DuckDB. */
public final class ParquetFiles {
  private ParquetFiles() {}

  public static void write(Path file, String query) throws IOException, SQLException {
    Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute("SET threads = 1");
      statement.execute("COPY (%s) TO '%s' (FORMAT parquet)".formatted(query, file));
    }
  }
}
