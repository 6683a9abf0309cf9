package org.halvern.formats.dataset;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The reasons of visits, which releases until 0.3 did not read. They must neither change the ids of
 * a resource's other events, which go by place, nor bring back a visit that was retracted.
 */
final class Reasons {
  private Reasons() {}

  /** Puts them after one patient's other happenings, and says whose first event each falls with. */
  static void putLast(List<Happening> happenings) {
    if (happenings.stream().noneMatch(happening -> happening.fact.isReason())) {
      return;
    }
    happenings.sort(Comparator.comparing(happening -> happening.fact.isReason()));
    var admissionOfBareWard = new IdentityHashMap<Entry, Entry>();
    for (Happening happening : happenings) {
      if (happening.stay != null && happening.equals(happening.stay.admission)) {
        happening.stay.visits.stream()
            .filter(ward -> ward.fact.codes.isEmpty())
            .forEach(ward -> admissionOfBareWard.put(ward.entry, happening.entry));
      } else if (happening.fact.isReason()) {
        happening.reasonFor = admissionOfBareWard.getOrDefault(happening.entry, happening.entry);
      }
    }
  }
}
