package org.halvern.gateway.notes;

import static org.halvern.model.Months.STEADY_SHARE;
import static org.halvern.node.summaries.Trends.RECENT_MONTHS;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Finds the sites at which some codes stop, though most sites go on recording them. */
final class SilentFeeds {
  private static final int LEAST_MONTHS = 2;

  /** So many events must have been due since. */
  private static final int LEAST_EVENTS = 20;

  /** In the months before. A few patients can have many events, which end when they leave. */
  private static final int LEAST_PATIENT_MONTHS = 20;

  /** Several codes together at one site, as a {@link org.halvern.node.summaries.Trend} has one. */
  private record Feed(int firstMonth, int lastMonth, long patientMonths, long recent, long later) {
    /**
     * A feed that fades slowly was not cut off, and its last steady month is a matter of chance.
     */
    boolean stopsBefore(int month) {
      int gap = month - lastMonth;
      double due = (double) recent * gap / Math.min(RECENT_MONTHS, lastMonth - firstMonth + 1);
      return gap >= LEAST_MONTHS
          && due >= LEAST_EVENTS
          && later * STEADY_SHARE < due
          && patientMonths >= LEAST_PATIENT_MONTHS;
    }
  }

  private final List<SiteColumns> sites;

  /** The monthly rate of the codes that end in each month. All zero between uses. */
  private double[] ratesByLastMonth = new double[0];

  SilentFeeds(List<SiteColumns> sites) {
    this.sites = sites;
  }

  /** The last steady month of each site at which these codes, taken together, are silent. */
  Map<String, Integer> together(int[] rows) {
    if (rows.length == 0) {
      return new TreeMap<>();
    }
    List<Feed> feeds = sites.stream().map(site -> feedOf(site, rows)).toList();
    int usual = usual(feeds.stream().mapToInt(Feed::lastMonth).toArray());
    Map<String, Integer> silent = new TreeMap<>();
    for (int site = 0; site < sites.size(); site++) {
      if (feeds.get(site).stopsBefore(usual)) {
        silent.put(sites.get(site).name, feeds.get(site).lastMonth);
      }
    }
    return silent;
  }

  /**
   * Likewise for a blurred token, by the months with a crowd of patients. Each code is judged by
   * itself, and a site is named if none of them goes on there.
   */
  Map<String, Integer> eachByItself(int[] rows, IntUnaryOperator crowdOfRow) {
    Map<String, Integer> silent = new TreeMap<>();
    Set<String> goingOn = new HashSet<>();
    int[] lasts = new int[sites.size()];
    for (int row : rows) {
      int crowd = crowdOfRow.applyAsInt(row);
      Arrays.setAll(lasts, site -> Math.abs(sites.get(site).lastCrowded(row, crowd)));
      int usual = usual(lasts);
      for (int site = 0; site < sites.size() && usual > 0; site++) {
        if (usual - lasts[site] < LEAST_MONTHS) {
          goingOn.add(sites.get(site).name);
        } else if (sites.get(site).lastCrowded(row, crowd) > 0) {
          silent.merge(sites.get(site).name, lasts[site], Math::max);
        }
      }
    }
    silent.keySet().removeAll(goingOn);
    return silent;
  }

  /** The month that half of the sites reach, of those that have one. */
  private static int usual(int[] lastMonths) {
    int[] sorted = Arrays.stream(lastMonths).filter(month -> month > 0).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  private Feed feedOf(SiteColumns site, int[] rows) {
    int first = Integer.MAX_VALUE;
    int latest = 0;
    long events = 0;
    for (int row : rows) {
      first = site.lastMonths[row] == 0 ? first : Math.min(first, site.firstMonths[row]);
      latest = Math.max(latest, site.lastMonths[row]);
      events += site.events[row];
    }
    if (latest == 0) {
      return new Feed(0, 0, 0, 0, 0);
    }
    int last = rows.length == 1 ? latest : lastMonth(site, rows, first, latest, events);
    long recent = 0;
    long later = 0;
    long patientMonths = 0;
    for (int row : rows) {
      if (site.lastMonths[row] > last) {
        later += site.recentEvents[row] + (long) site.laterEvents[row];
      } else if (site.lastMonths[row] > last - RECENT_MONTHS) {
        patientMonths += site.recentPatientMonths[row];
        recent += site.recentEvents[row];
        later += site.laterEvents[row];
      }
    }
    return new Feed(first, last, patientMonths, recent, later);
  }

  /**
   * The last month that codes with a tenth of the mean rate reach. So one code may take over from
   * another, and a rare one that goes on hides nothing.
   */
  private int lastMonth(SiteColumns site, int[] rows, int first, int latest, long events) {
    if (ratesByLastMonth.length <= latest - first) {
      ratesByLastMonth = new double[latest - first + 1];
    }
    for (int row : rows) {
      if (site.lastMonths[row] > 0) {
        ratesByLastMonth[site.lastMonths[row] - first] +=
            (double) site.recentEvents[row] / RECENT_MONTHS;
      }
    }
    double wanted = (double) events / (latest - first + 1) / STEADY_SHARE;
    int last = latest;
    for (double rate = 0; last > first; last--) {
      rate += ratesByLastMonth[last - first];
      if (rate >= wanted) {
        break;
      }
    }
    Arrays.fill(ratesByLastMonth, 0, latest - first + 1, 0);
    return last;
  }
}
