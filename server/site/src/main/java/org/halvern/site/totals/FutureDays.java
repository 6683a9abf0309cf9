package org.halvern.site.totals;

import static org.halvern.node.summaries.Trends.LARGEST_CROWD;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import java.util.Arrays;
import org.halvern.node.summaries.FutureEvents;

/**
 * The last days of the crowd whose events with one code reach furthest into the future. A site with
 * no writes is not listed again, so any other crowd would end the note as soon as its first
 * patient's day had come.
 */
final class FutureDays {
  private final IntIntHashMap byPatient = new IntIntHashMap();

  /** Once the crowd is full, its earliest day and who has it. */
  private int earliestDay = Integer.MIN_VALUE;

  private int earliestPatient;

  void add(int patient, int day) {
    if (day <= earliestDay || day <= byPatient.getOrDefault(patient, Integer.MIN_VALUE)) {
      return;
    }
    byPatient.put(patient, day);
    if (byPatient.size() > LARGEST_CROWD) {
      byPatient.remove(earliestPatient);
    }
    if (byPatient.size() == LARGEST_CROWD) {
      earliestDay = Integer.MAX_VALUE;
      for (IntIntCursor kept : byPatient) {
        if (kept.value < earliestDay) {
          earliestDay = kept.value;
          earliestPatient = kept.key;
        }
      }
    }
  }

  boolean isEmpty() {
    return byPatient.isEmpty();
  }

  /** Leaves it empty, for the next code. */
  FutureEvents take(String code) {
    int[] days = Arrays.stream(byPatient.values().toArray()).sorted().toArray();
    byPatient.clear();
    earliestDay = Integer.MIN_VALUE;
    return FutureEvents.newBuilder()
        .setCode(code)
        .setPatients(days.length)
        .setLastDayOfAll(days[0])
        .setLastDayOfAny(days[days.length - 1])
        .build();
  }
}
