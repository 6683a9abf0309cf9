package org.halvern.peer;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.halvern.model.Refusal;
import org.halvern.synthetic.Shape;
import org.halvern.synthetic.Workload;
import org.halvern.synthetic.omop.OmopFolder;
import org.halvern.synthetic.omop.OmopTable;

/**
 * Runs the SQL that OHDSI's Circe wrote for each definition, on all sites' OMOP files pooled.
 *
 * @param scripts has ID.sql, or with statistics ID.stats.sql, for the schemas cdm.main and main
 */
record Circe(Pool pool, Path scripts) {
  private static final String RESULT_TABLES =
      """
      CREATE TABLE cohort (cohort_definition_id INT, subject_id BIGINT, cohort_start_date DATE, cohort_end_date DATE);
      CREATE TABLE cohort_censor_stats (cohort_definition_id INT, lost_count BIGINT);
      CREATE TABLE cohort_inclusion_result (cohort_definition_id INT, inclusion_rule_mask BIGINT, person_count BIGINT, mode_id INT);
      CREATE TABLE cohort_inclusion_stats (cohort_definition_id INT, rule_sequence INT, person_count BIGINT, gain_count BIGINT, person_total BIGINT, mode_id INT);
      CREATE TABLE cohort_summary_stats (cohort_definition_id INT, base_count BIGINT, final_count BIGINT, mode_id INT)
      """;

  /** The one with statistics if there is one, since Halvern is asked for attrition too. */
  static Path scriptOf(Path scripts, Shape definition) {
    for (String ending : List.of(".stats.sql", ".sql")) {
      Path script = scripts.resolve(definition.name() + ending);
      if (Files.isRegularFile(script)) {
        return script;
      }
    }
    throw new Refusal(Refusal.Kind.BAD_INPUT, scripts + " has no " + definition.name() + ".sql");
  }

  /** Returns how many rows the sites have between them. */
  long load(OmopFolder folder, List<String> sites) throws SQLException {
    // In a file, DuckDB compresses its tables.
    pool.execute("ATTACH " + quoted(pool.scratch().resolve("cdm.duckdb")) + " AS cdm");
    long rows = 0;
    for (OmopTable table : OmopTable.values()) {
      List<Path> folders =
          table.isVocabulary()
              ? List.of(folder.vocabulary())
              : sites.stream().map(folder::site).toList();
      pool.execute(
          """
          CREATE TABLE cdm.%s AS SELECT %s * FROM read_csv([%s], header = true, auto_detect = false, columns = {%s}, %s)
          ORDER BY %s"""
              .formatted(
                  table.label(),
                  table.isRepeatedAtSites() ? "DISTINCT" : "",
                  folders.stream()
                      .map(f -> quoted(OmopFolder.table(f, table)))
                      .collect(joining(", ")),
                  table.columns().stream()
                      .map(column -> "%s: '%s'".formatted(column, typeOf(column)))
                      .collect(joining(", ")),
                  table.isVocabulary()
                      ? "delim = '\t', quote = '', dateformat = '%Y%m%d'"
                      : "delim = ','",
                  table.columns().contains("person_id") ? "person_id, 1" : "1, 2"));
      rows +=
          table.isVocabulary() ? 0 : pool.number("SELECT count(*) FROM cdm." + table.label(), 0);
    }
    pool.execute("CHECKPOINT cdm; " + RESULT_TABLES);
    return rows;
  }

  TimedQuery run(Workload.Item query, int timeoutSeconds) throws IOException, SQLException {
    String script = Files.readString(scriptOf(scripts, query.shape())).replaceAll("--.*", "");
    List<String> statements = Splitter.on(';').trimResults().omitEmptyStrings().splitToList(script);
    pool.execute("TRUNCATE cohort");
    // A connection of its own takes with it the temporary tables of a script that failed.
    try (Connection own = pool.connect()) {
      return TimedQuery.time(query, "", () -> count(own, statements, timeoutSeconds));
    }
  }

  private static long count(Connection connection, List<String> statements, int timeoutSeconds)
      throws SQLException {
    long startNanos = System.nanoTime();
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        long spent = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
        statement.setQueryTimeout((int) Math.max(1, timeoutSeconds - spent));
        statement.execute(sql);
      }
      try (ResultSet count =
          statement.executeQuery("SELECT count(DISTINCT subject_id) FROM cohort")) {
        count.next();
        return count.getLong(1);
      }
    }
  }

  private static String typeOf(String column) {
    if (column.endsWith("_date") || column.endsWith("_datetime")) {
      return column.endsWith("_date") ? "DATE" : "TIMESTAMP";
    } else if (column.matches(
        "(domain|vocabulary|concept_class|relationship)_id|.*_(name|code|reason|source_value)|standard_concept")) {
      return "VARCHAR";
    } else if (column.matches("value_as_number|range_.*|quantity|dose_value")) {
      return "DOUBLE";
    }
    return column.endsWith("_id") && !column.contains("concept_id") ? "BIGINT" : "INTEGER";
  }

  private static String quoted(Path file) {
    return "'" + file.toString().replace("'", "''") + "'";
  }
}
