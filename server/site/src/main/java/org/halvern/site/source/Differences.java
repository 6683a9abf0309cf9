package org.halvern.site.source;

import com.carrotsearch.hppc.ObjectLongHashMap;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.formats.source.Declared;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.roaringbitmap.RoaringBitmap;

/** What comparing some of a load's events with the store has shown. For one thread at a time. */
final class Differences {
  long events;
  long outranked;

  /** Whether a stored event gets another id, or changes under its id. */
  boolean changesIds;

  boolean correctsUnloaded;

  /** Live events that the source has and keeps, by table. */
  final ObjectLongHashMap<String> keptByTable = new ObjectLongHashMap<>();

  /** Live events that the source gains, by table, in a replace. */
  final ObjectLongHashMap<String> newByTable = new ObjectLongHashMap<>();

  /** The same, by code system, in a load that takes the place of {@code legacy}. */
  final ObjectLongHashMap<String> newBySystem = new ObjectLongHashMap<>();

  /** The numbers of the load's patients whom the site knows. */
  final RoaringBitmap patients = new RoaringBitmap();

  /** The sources of the stored rows that made an event unnecessary. */
  final Set<String> reliedOn = new HashSet<>();

  final ReplacedPatients replaced = new ReplacedPatients();
  final DoubledTransfers doubledTransfers = new DoubledTransfers();
  final RereadRows reread = new RereadRows();

  /** The sources of the data sets' events that an event file corrects. */
  final Set<String> corrected = new HashSet<>();

  /** The sources whose events gain the load's as another holder. */
  final Set<String> held = new HashSet<>();

  /** As sent, the events of resources with corrections, which are compared a resource at a time. */
  final List<Event> ofCorrectedResources = new ArrayList<>();

  /** Likewise, the events that such a resource gave before. */
  final List<Event> fromCorrectedResources = new ArrayList<>();

  /** The digests of the codes that these ids of changed resources had before an unload. */
  final Map<String, String> unloadedIds = new HashMap<>();

  /** Of the whole events that {@link #add} has kept. */
  private long eventBytes;

  static String tableOf(Event event) {
    return tableOf(event.details());
  }

  static String tableOf(Details details) {
    return details.tags().getOrDefault(Declared.TABLE_TAG, "");
  }

  void add(Differences more) {
    events += more.events;
    outranked += more.outranked;
    changesIds |= more.changesIds;
    correctsUnloaded |= more.correctsUnloaded;
    addAll(keptByTable, more.keptByTable);
    addAll(newByTable, more.newByTable);
    addAll(newBySystem, more.newBySystem);
    patients.or(more.patients);
    replaced.add(more.replaced);
    doubledTransfers.add(more.doubledTransfers);
    reread.add(more.reread);
    reliedOn.addAll(more.reliedOn);
    corrected.addAll(more.corrected);
    held.addAll(more.held);
    unloadedIds.putAll(more.unloadedIds);
    ofCorrectedResources.addAll(more.ofCorrectedResources);
    fromCorrectedResources.addAll(more.fromCorrectedResources);
    Iterables.concat(more.ofCorrectedResources, more.fromCorrectedResources)
        .forEach(event -> eventBytes += Held.inEvent(event));
  }

  long heapBytes() {
    return eventBytes
        + Held.inEntries(unloadedIds.size())
        + replaced.heapBytes()
        + doubledTransfers.heapBytes()
        + reread.heapBytes();
  }

  private static void addAll(ObjectLongHashMap<String> sums, ObjectLongHashMap<String> more) {
    for (var count : more) {
      sums.addTo(count.key, count.value);
    }
  }
}
