package org.halvern.site.state;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.formats.source.Declared;
import org.halvern.model.Event;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.SourceRows;

/**
 * The visits that other data sets have stored since a load was compared. Only one that the load
 * would have been parted from, or joined with, holds it up, so that it ends beside a steady feed.
 */
final class LateVisits {
  /** These take about 30 MB. A load that met more is compared again. */
  private static final int MOST_VISITS = 1 << 16;

  /** One patient's visits whose ids are the same as written, by their stored ids. */
  private record Namesakes(Map<String, VisitDates> late, Map<String, VisitDates> ofLoad) {
    boolean areMisjoined() {
      return late.entrySet().stream()
          .anyMatch(
              one ->
                  ofLoad.entrySet().stream()
                      .anyMatch(
                          other ->
                              one.getKey().equals(other.getKey())
                                  != one.getValue().meets(other.getValue())));
    }
  }

  private final SourceChange change;
  private final PreparedBulk bulk;
  private final EventStore store;
  private final LongObjectHashMap<Namesakes> visits = new LongObjectHashMap<>();
  private final Set<String> patients = new HashSet<>();

  LateVisits(SourceChange change, PreparedBulk bulk, EventStore store) {
    this.change = change;
    this.bulk = bulk;
    this.store = store;
  }

  /**
   * @param others the sources that have been loaded since
   */
  boolean bearOnTheLoad(List<String> others, long expiredBefore) {
    if (others.isEmpty()) {
      return false;
    } else if (change.getComparedAt() < expiredBefore) {
      return true; // Rows no longer say whether they came since then.
    }
    try (NewestRows stored = store.newestRows()) {
      for (String other : others) {
        stored.scanBornAfter(
            change.getComparedAt(),
            SourceRows.named(other).where(row -> row.tags().containsKey(Declared.TABLE_TAG)),
            row -> noteLate(row.event()));
      }
    }
    if (visits.isEmpty() || visits.size() > MOST_VISITS) {
      return !visits.isEmpty();
    }
    bulk.registerPatients(store.patients());
    bulk.forEachLiveEvent(store.patients(), patients::contains, this::noteOfLoad);
    for (var visit : visits.values()) {
      if (visit.value.areMisjoined()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether there is room for more. */
  private boolean noteLate(Event event) {
    if (!event.deleted() && !event.details().visit().isEmpty()) {
      long key = VisitDates.keyOf(event);
      if (!visits.containsKey(key)) {
        visits.put(key, new Namesakes(HashMap.newHashMap(1), HashMap.newHashMap(1)));
        patients.add(event.patient());
      }
      note(event, visits.get(key).late);
    }
    return visits.size() <= MOST_VISITS;
  }

  private void noteOfLoad(Event event) {
    Namesakes visit =
        event.details().visit().isEmpty() ? null : visits.get(VisitDates.keyOf(event));
    if (visit != null) {
      note(event, visit.ofLoad);
    }
  }

  private static void note(Event event, Map<String, VisitDates> byId) {
    byId.computeIfAbsent(event.details().visit(), _ -> new VisitDates()).note(event);
  }
}
