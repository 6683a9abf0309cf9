package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;
import static org.halvern.formats.source.ResourceVersion.NO_TIME;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.AtomicLongMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.halvern.formats.source.ResourceVersion;

/**
 * Tells a delta from a whole export by what it has, since the manifest of one that was asked for by
 * POST does not say. A whole export has much that the last one had, and a delta has hardly any. For
 * many threads.
 */
final class SignsOfDelta {
  private static final int DATE_CHARS = "2024-01-31".length();
  private static final long DAY = 24 * 60 * 60 * 1000;

  private final ExportTimes times;
  private final Multiset<String> lost = ConcurrentHashMultiset.create();
  private final Multiset<String> unchanged = ConcurrentHashMultiset.create();
  private final AtomicLongMap<String> lastUpdated = AtomicLongMap.create();

  /** By type, on which days the new and changed resources were written. */
  private final Map<String, Multiset<Long>> written = new ConcurrentHashMap<>();

  SignsOfDelta(ExportTimes times) {
    this.times = times;
  }

  void noteLost(KeptCopy kept) {
    noteLost(kept, 1);
  }

  /** It stands for so many. */
  void noteLost(KeptCopy kept, int count) {
    if (counts(kept)) {
      lost.add(kept.type(), count);
      lastUpdated.accumulateAndGet(kept.type(), kept.copy().updated(), Math::max);
    }
  }

  /** One that seemed lost is in the export, under another patient. */
  void noteFound(KeptCopy kept) {
    lost.remove(kept.type(), counts(kept) ? 1 : 0);
  }

  boolean hasLost(String type) {
    return lost.contains(type);
  }

  void noteUnchanged(KeptCopy sent) {
    unchanged.add(sent.type());
  }

  /**
   * @param isNew whether no copy was kept. The dates in a changed one need not be those of its
   *     change
   */
  void noteWritten(KeptCopy sent, boolean isNew) {
    if (counts(sent)) {
      long time = sent.copy().updated();
      time = time == NO_TIME && isNew ? newestDateIn(sent.resource()) : time;
      if (time != NO_TIME) {
        written
            .computeIfAbsent(sent.type(), _ -> ConcurrentHashMultiset.create())
            .add(Math.floorDiv(time, DAY));
      }
    }
  }

  /** One sentence for each type that looks like a delta's. */
  List<String> found() {
    return lost.elementSet().stream().sorted().flatMap(this::sentenceOn).toList();
  }

  private Stream<String> sentenceOn(String type) {
    long last = times.newest(type) == NO_TIME ? lastUpdated.get(type) : times.newest(type);
    long later = 0;
    long old = unchanged.count(type);
    Multiset<Long> days = written.getOrDefault(type, ImmutableMultiset.of());
    for (long day : days.elementSet()) {
      if (day >= Math.floorDiv(last, DAY)) {
        later += days.count(day);
      } else {
        old += days.count(day);
      }
    }
    return last == NO_TIME || old >= Math.min(later, lost.count(type))
        ? Stream.empty()
        : Stream.of(
            String.format(
                Locale.ROOT,
                "The export lacks %,d %s resources of earlier loads, and most that it has are newer than those, so it may have only what changed.",
                lost.count(type),
                type));
  }

  private static boolean counts(KeptCopy copy) {
    return !copy.isDeletion() && Resources.holdsEvents(copy.type());
  }

  private static long newestDateIn(JsonNode resource) {
    return resource
        .valueStream()
        .map(element -> text(element.isObject() ? element.path("start") : element))
        .filter(
            text -> text.length() >= DATE_CHARS && text.charAt(4) == '-' && text.charAt(7) == '-')
        .mapToLong(text -> ResourceVersion.timeIn(text.substring(0, DATE_CHARS) + "T00:00:00Z"))
        .filter(time -> time != NO_TIME)
        .max()
        .orElse(NO_TIME);
  }
}
