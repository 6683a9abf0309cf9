package org.halvern.synthetic;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkElementIndex;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.halvern.formats.EventSink;
import org.halvern.model.Event;

/**
 * Synthetic patients, numbered from 0, spread over a network's sites. Safe for many threads. A
 * smaller population with the same seed and sites is the first part of a larger one.
 */
public final class Population implements SyntheticData {
  /** Gives the first of 60 sites about a tenth of the events. More sites split those 60. */
  private static final double SITE_SIZE_OFFSET = 2.3;

  /** An event's position is its patient, then 6 bits of slot, then this many of ordinal. */
  private static final int ORDINAL_BITS = 18;

  private static final int SLOT_BITS = 6;

  private final long seed;
  private final ImmutableList<String> sites;
  private final int patients;
  private final int thinning;
  private final Zipf siteSizes;
  private final long patientSeed;
  private final long nameSeed;
  private final long idSeed;

  /** The sites are taken in the order of their names, the first being the largest. */
  public Population(long seed, Collection<String> sites, int patients) {
    this(seed, sites, patients, 1);
  }

  /**
   * @param thinning divides each patient's events at a site, but for the first few
   */
  public Population(long seed, Collection<String> sites, int patients, int thinning) {
    this.thinning = thinning;
    checkArgument(!sites.isEmpty() && patients > 0, "a population needs a site and a patient");
    this.seed = seed;
    this.sites = ImmutableList.sortedCopyOf(sites);
    this.patients = patients;
    this.siteSizes = new Zipf(sites.size(), SITE_SIZE_OFFSET * Math.max(1, sites.size() / 60.0));
    this.patientSeed = Seeds.derive(seed, 1);
    this.nameSeed = Seeds.derive(seed, 2);
    this.idSeed = Seeds.derive(seed, 3);
  }

  public long seed() {
    return seed;
  }

  public int thinning() {
    return thinning;
  }

  public ImmutableList<String> sites() {
    return sites;
  }

  @Override
  public int patients() {
    return patients;
  }

  @Override
  public String name(int patient) {
    return Seeds.name(nameSeed, patient);
  }

  @Override
  public int[] chronicPatients() {
    return IntStream.iterate(
            Patient.FIRST_CHRONIC, p -> p >= 0 && p < patients, p -> p + Patient.CHRONIC_EVERY)
        .toArray();
  }

  @Override
  public Population outlines() {
    return this;
  }

  @Override
  public long write(String site, int from, int to, EventSink sink) throws IOException {
    int siteIndex = checkElementIndex(sites.indexOf(site), sites.size(), "site");
    long count = 0;
    for (int index = from; index < to; index++) {
      Patient patient = patient(index);
      int slot = patient.slotOf(siteIndex);
      if (slot >= 0) {
        for (Event event : fragment(patient, slot)) {
          sink.write(event);
        }
        count += patient.eventCounts[slot];
      }
    }
    return count;
  }

  /** How many events each of {@link #sites} has for a range of patients, without making them. */
  public long[] countEvents(int from, int to) {
    long[] counts = new long[sites.size()];
    for (int index = from; index < to; index++) {
      Patient patient = patient(index);
      for (int slot = 0; slot < patient.sites.length; slot++) {
        counts[patient.sites[slot]] += patient.eventCounts[slot];
      }
    }
    return counts;
  }

  /** One patient's events by site, before any live write. */
  public Map<String, List<Event>> fragments(int index) {
    Patient patient = patient(index);
    Map<String, List<Event>> fragments = new LinkedHashMap<>();
    for (int slot = 0; slot < patient.sites.length; slot++) {
      fragments.put(sites.get(patient.sites[slot]), fragment(patient, slot));
    }
    return fragments;
  }

  /** One patient's events at all sites, before any live write, in no order of time. */
  public List<Event> timeline(int index) {
    List<Event> timeline = new ArrayList<>();
    fragments(index).values().forEach(timeline::addAll);
    return timeline;
  }

  /** Each is made alone, when asked for. */
  @Override
  public int patientsPerBatch() {
    return patients;
  }

  @Override
  public IntFunction<Map<String, List<Event>>> fragmentsOf(int[] some) {
    return this::fragments;
  }

  @Override
  public WriteStream writes(int known, int eventsPerWrite) {
    return new LiveWrites(new Population(seed, sites, known, thinning), eventsPerWrite);
  }

  public Patient patient(int index) {
    checkElementIndex(index, patients, "patient");
    return new Patient(index, Seeds.derive(patientSeed, index), sites.size(), siteSizes, thinning);
  }

  List<Event> fragment(Patient patient, int slot) {
    long firstPosition = (((long) patient.index << SLOT_BITS) | slot) << ORDINAL_BITS;
    return new Chart(
            patient,
            name(patient.index),
            recordsDatesOnly(patient.sites[slot]),
            Seeds.random(~patient.seed, slot),
            ordinal -> id(firstPosition + ordinal),
            patient.eventCounts[slot])
        .history();
  }

  /** Loaded events have positions from 0 up, and live ones from -1 down. */
  String id(long position) {
    return Seeds.name(idSeed, position);
  }

  public static boolean recordsDatesOnly(int site) {
    return site % 6 == 2;
  }
}
