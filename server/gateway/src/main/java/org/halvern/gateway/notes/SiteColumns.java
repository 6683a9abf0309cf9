package org.halvern.gateway.notes;

import static org.halvern.node.summaries.Trends.LARGEST_CROWD;
import static org.halvern.node.summaries.Trends.LEAST_CROWD;

import com.google.common.primitives.Ints;
import com.google.common.primitives.SignedBytes;
import org.halvern.node.summaries.TotalsReuse;
import org.halvern.node.summaries.Trend;

/** One site's {@link Trend}s, a row for each watched code. A code that it lacks has zeros. */
final class SiteColumns {
  /** The row of all its codes together. */
  static final int WHOLE_SITE = 0;

  private static final int CROWDS = LARGEST_CROWD - LEAST_CROWD + 1;
  static final int BYTES_PER_ROW = 4 * Integer.BYTES + (2 + CROWDS) * Short.BYTES + 1;

  final String name;
  final TotalsReuse reuse;
  final int[] patients;
  final int[] events;
  final int[] recentEvents;
  final int[] laterEvents;
  final byte[] recentPatientMonths;
  final short[] firstMonths;
  final short[] lastMonths;
  private final short[] lastCrowded;

  /** A row of zeros may stand for this many patients. */
  int mostUnlistedPatients;

  int placeholderBirths;
  long futureEvents;

  SiteColumns(String name, TotalsReuse reuse, int rows) {
    this.name = name;
    this.reuse = reuse;
    patients = new int[rows];
    events = new int[rows];
    recentEvents = new int[rows];
    laterEvents = new int[rows];
    recentPatientMonths = new byte[rows];
    firstMonths = new short[rows];
    lastMonths = new short[rows];
    lastCrowded = new short[rows * CROWDS];
  }

  void put(int row, Trend trend) {
    patients[row] = trend.getPatients();
    events[row] = Ints.saturatedCast(trend.getEvents());
    recentEvents[row] = Ints.saturatedCast(trend.getRecentEvents());
    laterEvents[row] = Ints.saturatedCast(trend.getLaterEvents());
    recentPatientMonths[row] = SignedBytes.saturatedCast(trend.getRecentPatientMonths());
    firstMonths[row] = (short) Math.clamp(trend.getFirstMonth(), 0, Short.MAX_VALUE);
    lastMonths[row] = (short) Math.clamp(trend.getLastMonth(), 0, Short.MAX_VALUE);
    for (int i = 0; i < Math.min(CROWDS, trend.getLastCrowdedCount()); i++) {
      lastCrowded[row * CROWDS + i] = (short) trend.getLastCrowded(i);
    }
  }

  /** The last steady month with so many patients, or 0. Negative unless a feed is cut off there. */
  int lastCrowded(int row, int crowd) {
    return lastCrowded[row * CROWDS + crowd - LEAST_CROWD];
  }

  /** No fewer than have the row's code. */
  int mostPatients(int row) {
    return patients[row] == 0 ? mostUnlistedPatients : patients[row];
  }
}
