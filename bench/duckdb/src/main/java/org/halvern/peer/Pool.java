package org.halvern.peer;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.halvern.model.Event;
import org.halvern.model.query.Query;

/** All events in one in-memory DuckDB table of integers, sorted by code, patient and time. */
final class Pool implements AutoCloseable {
  private static final int PATIENTS_PER_APPENDER = 2_000;

  private final Path spillFolder = Files.createTempDirectory("halvern-peer");
  private final DuckDBConnection connection;
  private CodeRanks codes = new CodeRanks(List.of());

  /** The caps keep a runaway query from taking the machine's memory or disk. */
  Pool(int memoryGiB, int spillGiB) throws IOException, SQLException {
    Properties settings = new Properties();
    settings.setProperty("memory_limit", memoryGiB + "GiB");
    settings.setProperty("temp_directory", spillFolder.resolve("spill").toString());
    settings.setProperty("autoinstall_known_extensions", "false");
    connection = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:", settings);
    execute("SET max_temp_directory_size = '" + spillGiB + "GiB'");
  }

  /** Loads the patients numbered from 0, and returns how many events they have. */
  long load(int patients, IntFunction<List<Event>> timelines) throws SQLException {
    execute("CREATE TABLE unsorted (code INTEGER, patient INTEGER, t INTEGER, value DOUBLE)");
    Map<String, Integer> arrivalNumbers = new ConcurrentHashMap<>();
    AtomicInteger nextNumber = new AtomicInteger();
    IntStream.range(0, Math.ceilDiv(patients, PATIENTS_PER_APPENDER))
        .parallel()
        .forEach(
            block -> {
              try (DuckDBConnection own = connection.duplicate();
                  DuckDBAppender rows = own.createAppender("unsorted")) {
                int from = block * PATIENTS_PER_APPENDER;
                for (int p = from; p < Math.min(patients, from + PATIENTS_PER_APPENDER); p++) {
                  for (Event event : timelines.apply(p)) {
                    append(
                        rows,
                        arrivalNumbers.computeIfAbsent(
                            event.code(), _ -> nextNumber.getAndIncrement()),
                        p,
                        event);
                  }
                }
              } catch (SQLException e) {
                throw new IllegalStateException("DuckDB could not take the events", e);
              }
            });
    codes = new CodeRanks(arrivalNumbers.keySet());
    execute("CREATE TABLE renumbering (code INTEGER, sorted INTEGER)");
    try (DuckDBAppender rows = connection.createAppender("renumbering")) {
      for (var code : arrivalNumbers.entrySet()) {
        rows.beginRow().append(code.getValue()).append(codes.number(code.getKey())).endRow();
      }
    }
    execute(
        "CREATE TABLE events AS SELECT sorted AS code, patient, t, value"
            + " FROM unsorted JOIN renumbering USING (code) ORDER BY 1, 2, 3");
    execute("DROP TABLE unsorted; DROP TABLE renumbering; SET preserve_insertion_order = false");
    return number("SELECT count(*) FROM events", 0);
  }

  String sql(Query query, SqlForm strategy) {
    return Sql.count(query, codes, strategy);
  }

  /** Runs SQL that gives one number. It throws if it passes the timeout or a cap. */
  long number(String sql, int timeoutSeconds) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(timeoutSeconds);
      try (ResultSet result = statement.executeQuery(sql)) {
        result.next();
        return result.getLong(1);
      }
    }
  }

  /** Deleted on closing. */
  Path scratch() {
    return spillFolder;
  }

  /** Another connection to the same database. */
  DuckDBConnection connect() throws SQLException {
    return connection.duplicate();
  }

  String version() throws SQLException {
    return connection.getMetaData().getDatabaseProductVersion();
  }

  @Override
  public void close() throws SQLException, IOException {
    connection.close();
    if (Files.exists(spillFolder)) {
      MoreFiles.deleteRecursively(spillFolder);
    }
  }

  private static void append(DuckDBAppender rows, int code, int patient, Event event)
      throws SQLException {
    rows.beginRow().append(code).append(patient).append(Math.toIntExact(event.time()));
    (event.hasValue() ? rows.append(event.value()) : rows.appendNull()).endRow();
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
