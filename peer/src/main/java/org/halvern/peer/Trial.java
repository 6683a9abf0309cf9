package org.halvern.peer;

import java.sql.SQLException;
import java.time.Duration;
import org.halvern.language.ParsedQuery;
import org.halvern.synthetic.Workload;

/**
 * One query on DuckDB. Parsing and making the SQL are not counted against it.
 *
 * @param millis infinite if it did not finish
 * @param failure why not; empty if it did
 */
record Trial(
    Workload.Item query,
    Strategy strategy,
    long count,
    double millis,
    long cpuMillis,
    String failure) {

  static Trial run(Pool pool, Workload.Item query, Strategy strategy, int timeoutSeconds) {
    String sql = pool.sql(ParsedQuery.parse(query.text()).query(), strategy);
    long cpuBefore = processCpuMillis();
    long startNanos = System.nanoTime();
    try {
      long count = pool.number(sql, timeoutSeconds);
      double millis = (System.nanoTime() - startNanos) / 1e6;
      return new Trial(query, strategy, count, millis, processCpuMillis() - cpuBefore, "");
    } catch (SQLException e) {
      String failure = String.valueOf(e.getMessage()).lines().findFirst().orElse("failed");
      return new Trial(query, strategy, 0, Double.POSITIVE_INFINITY, 0, failure);
    }
  }

  boolean finished() {
    return Double.isFinite(millis);
  }

  private static long processCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }
}
