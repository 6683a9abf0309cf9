package org.halvern.language;

import com.google.common.collect.Maps;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import org.halvern.model.Times;

/** Finds the sites whose events stop well before most sites' do. */
public final class LaggingSites {
  private static final long LAG_SECONDS = 30 * Times.SECONDS_PER_DAY;

  private LaggingSites() {}

  /** Those that lag, given the time of every site's latest event. */
  static Map<String, Long> among(Map<String, Long> latestTimes) {
    if (latestTimes.isEmpty()) {
      return Map.of();
    }
    long usual = latestTimes.values().stream().sorted().toList().get(latestTimes.size() / 2);
    return Maps.filterValues(latestTimes, time -> time < usual - LAG_SECONDS);
  }

  /** A sentence for each of those. */
  public static List<String> notes(Map<String, Long> latestTimes) {
    return among(latestTimes).entrySet().stream()
        .map(
            site ->
                "The events of site %s stop in %s, over 30 days before most sites' do. What happened there since counts as not having happened."
                    .formatted(site.getKey(), monthOf(site.getValue())))
        .toList();
  }

  /** A month says enough, and is no single event's date. */
  private static YearMonth monthOf(long time) {
    return YearMonth.from(LocalDate.ofEpochDay(Math.floorDiv(time, Times.SECONDS_PER_DAY)));
  }
}
