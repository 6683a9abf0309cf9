package org.halvern.site.totals;

import static org.halvern.node.summaries.Trends.LARGEST_CROWD;
import static org.halvern.node.summaries.Trends.LEAST_CROWD;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.halvern.model.Months;
import org.halvern.node.summaries.Trend;
import org.halvern.node.summaries.Trends;

/** The events and patients of each month, for one code or one site, and their steady months. */
final class MonthlyTotals {
  /** Fewer months in a row with a crowd may be followed by two without, by chance. */
  private static final int REGULAR_MONTHS = 6;

  /** Or so many, if there was no crowd before them. */
  private static final int FIRST_REGULAR_MONTHS = 3;

  /** A site is judged by its fullest months. Decades of old diagnoses would set the bar at none. */
  private static final int FULLEST_MONTHS = 11;

  private final long[] events;

  /** Each month's distinct patients, until it has the largest crowd that is asked about. */
  private final int[][] crowds;

  private final int[] crowdSizes;
  private final IntArrayList used = new IntArrayList();

  MonthlyTotals(int lastMonth) {
    events = new long[lastMonth + 1];
    crowds = new int[lastMonth + 1][];
    crowdSizes = new int[lastMonth + 1];
  }

  void add(int month, int patient) {
    addEvents(month, 1);
    addPatient(month, patient);
  }

  void addAll(MonthlyTotals other) {
    for (int i = 0; i < other.used.size(); i++) {
      int month = other.used.get(i);
      addEvents(month, other.events[month]);
      for (int j = 0; j < other.crowdSizes[month]; j++) {
        addPatient(month, other.crowds[month][j]);
      }
    }
  }

  private void addEvents(int month, long count) {
    if (events[month] == 0) {
      used.add(month);
      crowds[month] = crowds[month] == null ? new int[LARGEST_CROWD] : crowds[month];
    }
    events[month] += count;
  }

  private void addPatient(int month, int patient) {
    int size = crowdSizes[month];
    if (size == LARGEST_CROWD) {
      return;
    }
    int[] crowd = crowds[month];
    for (int i = size - 1; i >= 0; i--) {
      if (crowd[i] == patient) {
        return;
      }
    }
    crowd[crowdSizes[month]++] = patient;
  }

  void clear() {
    for (int i = 0; i < used.size(); i++) {
      events[used.get(i)] = 0;
      crowdSizes[used.get(i)] = 0;
    }
    used.elementsCount = 0;
  }

  /** By the median of all months that have events. */
  Trend.Builder ofCode() {
    return trend(used.size());
  }

  Trend.Builder ofSite() {
    return trend(Math.min(used.size(), FULLEST_MONTHS));
  }

  private Trend.Builder trend(int fullestMonths) {
    Trend.Builder trend = Trend.newBuilder();
    if (used.isEmpty()) {
      return trend;
    }
    int[] months = used.toArray();
    Arrays.sort(months);
    int[] steady = Months.steady(months, month -> events[month], fullestMonths);
    int last = steady[steady.length - 1];
    trend
        .setFirstMonth(steady[0])
        .setLastMonth(last)
        .setEvents(eventsIn(steady, 0, last))
        .setRecentEvents(eventsIn(months, last - Trends.RECENT_MONTHS, last))
        .setLaterEvents(eventsIn(months, last, Integer.MAX_VALUE))
        .setRecentPatientMonths(
            Arrays.stream(crowdSizes, last + 1 - Trends.RECENT_MONTHS, last + 1).sum());
    for (int at = steady.length - 1, crowd = LEAST_CROWD; at >= 0 && crowd <= LARGEST_CROWD; ) {
      if (crowdSizes[steady[at]] >= crowd) {
        boolean isCutOff =
            isRegular(steady, at, crowd)
                && !fadesUntil(steady[at])
                && fallsSharplyAfter(steady[at], crowd);
        trend.addLastCrowded(isCutOff ? steady[at] : -steady[at]);
        crowd++;
      } else {
        at--;
      }
    }
    return trend;
  }

  private long eventsIn(int[] months, int after, int through) {
    long sum = 0;
    for (int month : months) {
      sum += month > after && month <= through ? events[month] : 0;
    }
    return sum;
  }

  /** A month without a crowd counts as empty, so that no few patients can change the answer. */
  private boolean fallsSharplyAfter(int last, int crowd) {
    IntToLongFunction crowded =
        month -> month < events.length && crowdSizes[month] >= crowd ? events[month] : 0;
    return IntStream.rangeClosed(last + 1, last + Trends.RECENT_MONTHS).mapToLong(crowded).sum()
            * Months.STEADY_SHARE
        < IntStream.range(0, Trends.RECENT_MONTHS)
            .map(back -> last - back)
            .mapToLong(crowded)
            .sum();
  }

  /** A fading feed ends as abruptly as a cut one, once months without a crowd count as empty. */
  private boolean fadesUntil(int last) {
    return IntStream.of(last - 1, last)
        .allMatch(month -> 3L * events[month] <= 2L * events[month - 1]);
  }

  private boolean isRegular(int[] steady, int at, int crowd) {
    int last = steady[at];
    int run = 1;
    while (run < REGULAR_MONTHS && crowdSizes[last - run] >= crowd) {
      run++;
    }
    int before = last - run;
    return run == REGULAR_MONTHS
        || (run >= FIRST_REGULAR_MONTHS
            && Arrays.stream(steady)
                .noneMatch(month -> month < before && crowdSizes[month] >= crowd));
  }
}
