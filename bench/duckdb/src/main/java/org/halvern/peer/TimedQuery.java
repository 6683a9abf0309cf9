package org.halvern.peer;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import org.halvern.language.ParsedQuery;
import org.halvern.synthetic.Workload;

/**
 * One query on DuckDB. Parsing and making the SQL are not counted against it.
 *
 * @param remark how its SQL was made
 * @param millis infinite if it did not finish
 * @param failure why not; empty if it did
 */
record TimedQuery(
    Workload.Item query, String remark, long count, double millis, long cpuMillis, String failure) {

  interface Counting {
    long count() throws SQLException;
  }

  static TimedQuery run(Pool pool, Workload.Item query, SqlForm strategy, int timeoutSeconds) {
    String sql = pool.sql(ParsedQuery.parse(query.text()).query(), strategy);
    return time(
        query, strategy.name().toLowerCase(Locale.ROOT), () -> pool.number(sql, timeoutSeconds));
  }

  static TimedQuery time(Workload.Item query, String remark, Counting counting) {
    long cpuBefore = processCpuMillis();
    long startNanos = System.nanoTime();
    try {
      long count = counting.count();
      double millis = (System.nanoTime() - startNanos) / 1e6;
      return new TimedQuery(query, remark, count, millis, processCpuMillis() - cpuBefore, "");
    } catch (SQLException e) {
      String failure = String.valueOf(e.getMessage()).lines().findFirst().orElse("failed");
      return new TimedQuery(query, remark, 0, Double.POSITIVE_INFINITY, 0, failure);
    }
  }

  boolean finished() {
    return Double.isFinite(millis);
  }

  private static long processCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }
}
