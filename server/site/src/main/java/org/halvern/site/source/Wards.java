package org.halvern.site.source;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.halvern.formats.dataset.StayTimes;
import org.halvern.formats.source.Ward;

/**
 * Refuses a load that removes or shortens a stay and lacks its wards, which would then give an
 * admission or a discharge of their own, and the converse. For one thread at a time.
 */
final class Wards {
  /** The load's visits that gave a stay before, or were a ward of one. */
  private final Set<String> overtaken = new HashSet<>();

  /** Those that surely hold their wards still. */
  private final Set<String> unchanged = new HashSet<>();

  private final Map<String, StayTimes> newStays = new HashMap<>();

  /** The visits that gave none before. */
  private final Set<String> admitting = new HashSet<>();

  void noteNewStay(String visit) {
    admitting.add(visit);
  }

  void noteOvertaken(String visit) {
    overtaken.add(visit);
  }

  void noteStay(String visit, StayTimes stay, StayTimes before) {
    if (stay.covers(before)) {
      unchanged.add(visit);
    } else {
      newStays.put(visit, stay);
    }
  }

  void noteStillWard(String visit) {
    unchanged.add(visit);
  }

  void add(Wards more) {
    overtaken.addAll(more.overtaken);
    admitting.addAll(more.admitting);
    unchanged.addAll(more.unchanged);
    newStays.putAll(more.newStays);
  }

  long heapBytes() {
    return Held.inEntries(overtaken.size(), unchanged.size(), newStays.size(), admitting.size());
  }

  void check(LoadRequest request, Omissions.Rest rest) {
    if (!admitting.isEmpty()) {
      rest.scanWhere(
          Ward::isMemoOfApart,
          _ -> true,
          memo -> {
            if (admitting.contains(Ward.of(memo).whole())) {
              throw Omissions.refusal(
                  request,
                  "has a new stay, and lacks a ward of it that an earlier load had",
                  "Encounter");
            }
          });
    }
    overtaken.removeAll(unchanged);
    if (overtaken.isEmpty()) {
      return;
    }
    rest.scanWhere(
        Ward::isMemo,
        _ -> true,
        memo -> {
          Ward ward = Ward.of(memo);
          StayTimes stay = newStays.get(ward.whole());
          if (overtaken.contains(ward.whole()) && (stay == null || !stay.lastsUntil(ward.end()))) {
            throw Omissions.refusal(
                request, "removes or shortens a stay, and lacks some of its wards", "Encounter");
          }
        });
  }
}
