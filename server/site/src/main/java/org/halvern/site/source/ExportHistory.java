package org.halvern.site.source;

import static org.halvern.formats.source.ResourceVersion.NO_TIME;

import java.util.List;
import java.util.TreeSet;
import org.halvern.formats.source.LoadOrder;
import org.halvern.site.proto.ExportTimes;
import org.halvern.site.proto.Source;

/** Orders a FHIR export among the source's earlier ones by their manifests, for each type. */
record ExportHistory(LoadRequest request) {
  private static final int MOST_REMEMBERED = 400;

  /** Whether the export is older than one that was loaded. */
  boolean isLate(String type) {
    ExportTimes times = timesOf(type, request.source().getExports());
    List<Long> loaded = times.getLoadedList();
    List<Long> earlier = request.order().earlierExports();
    return isBefore(times.getNewest())
        // A folder may have the newest, and lack one in between.
        || (!earlier.isEmpty() && loaded.stream().anyMatch(this::isBefore))
        || (loaded.size() == MOST_REMEMBERED
            && earlier.stream().anyMatch(time -> time < loaded.getFirst()));
  }

  /** Whether it is older than a whole one, which left no trace of deleted resources. */
  boolean precedesWhole(String type) {
    return isBefore(timesOf(type, request.source().getExports()).getWhole());
  }

  /** Of several exports in one folder, the oldest counts, unless that one is among them. */
  private boolean isBefore(long loaded) {
    LoadOrder order = request.order();
    return order.exportedAt() != NO_TIME
        && order.exportedAt() != loaded
        && !order.earlierExports().contains(loaded)
        && (order.exportedAt() < loaded
            || order.earlierExports().stream().anyMatch(time -> time < loaded));
  }

  /** What the source remembers after the load. */
  ExportTimes after() {
    LoadOrder order = request.order();
    long time = order.exportedAt();
    // What an earlier name or life of the source had deleted has left no trace either.
    long floor = !request.holdsRows() && request.source().getEmptiedAt() > 0 ? time : NO_TIME;
    if (!order.insteadOf().isEmpty()) {
      Source former =
          request.sources().getOrDefault(order.insteadOf(), Source.getDefaultInstance());
      floor = timeOfReplacing(newestOfAll(former.getExports()));
    }
    ExportTimes before = request.source().getExports();
    ExportTimes.Builder after = raised(before, floor, floor);
    for (var type : before.getOfTypeMap().entrySet()) {
      after.putOfType(type.getKey(), raised(type.getValue(), floor, floor).build());
    }
    for (String type : order.tables()) {
      ExportTimes old = timesOf(type, before);
      long replacing = timeOfReplacing(old.getNewest());
      ExportTimes.Builder now =
          request.replaces()
              ? raised(ExportTimes.getDefaultInstance(), replacing, replacing)
              : raised(old, Math.max(floor, time), Math.max(floor, order.wholeAt()));
      after.putOfType(type, now.clearLoaded().addAllLoaded(loadedAfter(old)).build());
    }
    return after.build();
  }

  private List<Long> loadedAfter(ExportTimes old) {
    var times = new TreeSet<>(request.order().earlierExports());
    times.add(request.order().exportedAt());
    times.addAll(request.replaces() ? List.of() : old.getLoadedList());
    times.remove(NO_TIME);
    return times.stream().skip(Math.max(0, times.size() - MOST_REMEMBERED)).toList();
  }

  /** An export with no manifest is newer than all that it replaces. */
  private long timeOfReplacing(long newest) {
    long time = request.order().exportedAt();
    return time != NO_TIME || newest == NO_TIME ? time : newest + 1;
  }

  private static ExportTimes.Builder raised(ExportTimes times, long newest, long whole) {
    return ExportTimes.newBuilder()
        .addAllLoaded(times.getLoadedList())
        .setNewest(Math.max(newest, times.getNewest()))
        .setWhole(Math.max(whole, times.getWhole()));
  }

  private static long newestOfAll(ExportTimes times) {
    return times.getOfTypeMap().values().stream()
        .mapToLong(ExportTimes::getNewest)
        .reduce(times.getNewest(), Math::max);
  }

  private static ExportTimes timesOf(String type, ExportTimes all) {
    return all.getOfTypeOrDefault(type, all);
  }
}
