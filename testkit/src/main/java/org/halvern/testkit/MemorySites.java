package org.halvern.testkit;

import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.halvern.model.Directory;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.Timelines;

/** Placed events as a merge sees them: a directory, one snapshot, and each site's timelines. */
public final class MemorySites implements Directory {
  private final List<String> names = new ArrayList<>();
  private final Map<String, ListTimelines> timelines = new HashMap<>();
  private final Map<String, List<Integer>> known = new HashMap<>();

  public MemorySites(List<SiteEvent> events) {
    for (SiteEvent placed : events) {
      if (!names.contains(placed.event().patient())) {
        names.add(placed.event().patient());
      }
      int number = names.indexOf(placed.event().patient());
      ListTimelines site = timelines.computeIfAbsent(placed.site(), _ -> new ListTimelines());
      List<Integer> numbers = known.computeIfAbsent(placed.site(), _ -> new ArrayList<>());
      if (!numbers.contains(number)) {
        numbers.add(number);
        site.patients.add(new ArrayList<>());
      }
      site.patients.get(numbers.indexOf(number)).add(placed.event());
    }
  }

  public Snapshot snapshot() {
    ImmutableSortedMap.Builder<String, SiteVersion> versions = ImmutableSortedMap.naturalOrder();
    known.forEach(
        (site, numbers) -> versions.put(site, new SiteVersion(1, 1, 0, List.of(), numbers.size())));
    return new Snapshot("1", 1, versions.buildOrThrow(), 0);
  }

  public Timelines timelines(String site) {
    return Objects.requireNonNull(timelines.get(site));
  }

  @Override
  public int patientCount() {
    return names.size();
  }

  @Override
  public int[] networkNumbers(String site) {
    return known.getOrDefault(site, List.of()).stream().mapToInt(Integer::intValue).toArray();
  }

  @Override
  public String name(int networkNumber) {
    return names.get(networkNumber);
  }
}
