package org.halvern.site.source;

import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.ObjectLongHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.MergeLink;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/** What comparing some of a load's events with the store has shown. For one thread at a time. */
final class Differences {
  long events;
  long outranked;
  long outdated;

  /** Whether a stored event gets another id. */
  boolean changesIds;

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
  final Omissions omissions = new Omissions();
  final Dependents dependents = new Dependents();
  final PersonRows personRows = new PersonRows();
  final Wards wards = new Wards();
  final WardEnds wardEnds = new WardEnds();
  final AwaitedRows waits = new AwaitedRows();
  final OutdatedDates outdatedDates = new OutdatedDates();
  final BorrowedDates borrowedDates = new BorrowedDates();
  final DroppedBirths droppedBirths = new DroppedBirths();
  final JoinedDischarges joinedDischarges = new JoinedDischarges();
  final DoubledTransfers doubledTransfers = new DoubledTransfers();
  final UndatedDeaths undatedDeaths = new UndatedDeaths();

  final DealtDeaths dealtDeaths = new DealtDeaths();
  final MovedStays movedStays = new MovedStays();
  final PatientMerges merges = new PatientMerges();

  /** The {@link MergeLink#survivor}s of the load's links that are not outdated. */
  final Set<String> survivors = new HashSet<>();

  /** The sources of the data sets' events that an event file corrects. */
  final Set<String> corrected = new HashSet<>();

  /** The sources whose events gain the load's as another holder. */
  final Set<String> held = new HashSet<>();

  /** As sent, the events of resources with corrections, which are compared a resource at a time. */
  final List<Event> ofCorrectedResources = new ArrayList<>();

  /** Likewise, the events that such a resource gave before. */
  final List<Event> fromCorrectedResources = new ArrayList<>();

  final List<PendingDeath> datedDeaths = new ArrayList<>();
  final List<PendingDeath> deathsWithoutDate = new ArrayList<>();

  /** By patient, the last time among the events that a stored death must follow. */
  final IntLongHashMap beforeDeath = new IntLongHashMap();

  /** The patients who lose such an event. */
  final RoaringBitmap losingBeforeDeath = new RoaringBitmap();

  /** Of the whole events that {@link #add} has kept. */
  private long eventBytes;

  /** A death need no longer follow the event. Only once all batches are added. */
  void noteLost(Event event, BatchComparison.Shared shared) {
    int patient = shared.patients().numberOf(event.patient());
    undatedDeaths.noteGone(patient, event);
    wardEnds.noteLost(event, shared.request());
    dealtDeaths.noteLost(event, shared.request().order().crosscheck());
    if (shared.datedDeaths().timeBeforeStored(patient, event).isPresent()) {
      losingBeforeDeath.add(patient);
    }
  }

  /** An event that the patient has after the load, and did not have among the stored ones. */
  void noteGained(int patient, Event event, BatchComparison.Shared shared) {
    undatedDeaths.noteStanding(patient, event);
    wardEnds.noteGained(event, shared.request());
    if (patient == PatientTable.ABSENT && shared.request().mayMovePatients()) {
      undatedDeaths.noteOfNew(event.patient(), event);
    }
    shared
        .datedDeaths()
        .timeBeforeStored(patient, event)
        .ifPresent(time -> noteBeforeDeath(patient, time));
  }

  void noteBeforeDeath(int patient, long time) {
    beforeDeath.put(patient, Math.max(time, beforeDeath.getOrDefault(patient, time)));
  }

  static String tableOf(Event event) {
    return tableOf(event.details());
  }

  static String tableOf(Details details) {
    return details.tags().getOrDefault(Declared.TABLE_TAG, "");
  }

  void add(Differences more) {
    events += more.events;
    outranked += more.outranked;
    outdated += more.outdated;
    changesIds |= more.changesIds;
    addAll(keptByTable, more.keptByTable);
    addAll(newByTable, more.newByTable);
    addAll(newBySystem, more.newBySystem);
    patients.or(more.patients);
    replaced.add(more.replaced);
    omissions.add(more.omissions);
    dependents.add(more.dependents);
    personRows.add(more.personRows);
    wards.add(more.wards);
    wardEnds.add(more.wardEnds);
    waits.add(more.waits);
    outdatedDates.add(more.outdatedDates);
    borrowedDates.add(more.borrowedDates);
    droppedBirths.add(more.droppedBirths);
    joinedDischarges.add(more.joinedDischarges);
    doubledTransfers.add(more.doubledTransfers);
    undatedDeaths.add(more.undatedDeaths);
    reliedOn.addAll(more.reliedOn);
    merges.add(more.merges);
    survivors.addAll(more.survivors);
    movedStays.add(more.movedStays);
    dealtDeaths.add(more.dealtDeaths);
    corrected.addAll(more.corrected);
    held.addAll(more.held);
    ofCorrectedResources.addAll(more.ofCorrectedResources);
    fromCorrectedResources.addAll(more.fromCorrectedResources);
    more.fromCorrectedResources.forEach(event -> eventBytes += Held.inEvent(event));
    datedDeaths.addAll(more.datedDeaths);
    deathsWithoutDate.addAll(more.deathsWithoutDate);
    more.ofCorrectedResources.forEach(event -> eventBytes += Held.inEvent(event));
    more.datedDeaths.forEach(death -> eventBytes += death.heapBytes());
    more.deathsWithoutDate.forEach(death -> eventBytes += death.heapBytes());
    for (var last : more.beforeDeath) {
      noteBeforeDeath(last.key, last.value);
    }
  }

  long heapBytes() {
    return eventBytes
        + Held.inTables(beforeDeath)
        + replaced.heapBytes()
        + omissions.heapBytes()
        + dependents.heapBytes()
        + Held.inEntries(survivors.size())
        + personRows.heapBytes()
        + wards.heapBytes()
        + wardEnds.heapBytes()
        + waits.heapBytes()
        + outdatedDates.heapBytes()
        + borrowedDates.heapBytes()
        + droppedBirths.heapBytes()
        + joinedDischarges.heapBytes()
        + doubledTransfers.heapBytes()
        + undatedDeaths.heapBytes()
        + dealtDeaths.heapBytes()
        + movedStays.heapBytes()
        + merges.heapBytes();
  }

  private static void addAll(ObjectLongHashMap<String> sums, ObjectLongHashMap<String> more) {
    for (var count : more) {
      sums.addTo(count.key, count.value);
    }
  }
}
