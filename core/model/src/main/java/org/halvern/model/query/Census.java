package org.halvern.model.query;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.halvern.model.Units;

/** What the sites that answered said to some {@link Probes}. For one thread. */
public final class Census {
  private final BitSet found = new BitSet();
  private final List<Map<String, String>> units = new ArrayList<>();
  private final Map<String, Long> latestTimes = new TreeMap<>();

  private final int eventProbes;
  private final Threshold threshold;
  private final long[] patientsByKind;
  private final Multiset<Series> patientsByRareSeries = HashMultiset.create();

  private record Series(int probe, String code, String unit) {}

  public Census(Probes probes) {
    eventProbes = probes.events().size();
    threshold = probes.threshold();
    patientsByKind = new long[probes.kinds().size()];
    probes.units().forEach(_ -> units.add(new TreeMap<>()));
  }

  public void addFound(int probe) {
    found.set(Objects.checkIndex(probe, eventProbes));
  }

  public void addUnit(int probe, String unit, String code) {
    units.get(probe).merge(unit, code, (one, other) -> one.compareTo(other) <= 0 ? one : other);
  }

  public void addRareUnit(int probe, UnitPatients rare) {
    patientsByRareSeries.add(
        new Series(probe, rare.code(), Units.canonical(rare.unit())), rare.patients());
  }

  /**
   * Whether no unit is common at any site, though several are in the network as a whole. Each code
   * counts by itself, or the difference between two lists could be one patient.
   */
  public boolean mixesRareUnits(int probe) {
    return units(probe).isEmpty()
        && patientsByRareSeries.elementSet().stream()
                .filter(
                    series ->
                        series.probe == probe
                            && patientsByRareSeries.count(series) >= threshold.of(series.code))
                .map(Series::unit)
                .distinct()
                .count()
            > 1;
  }

  /** Adds one site's patients with each of the {@link Probes#kinds}. */
  public void addKinds(List<Integer> patients) {
    for (int kind = 0; kind < patients.size(); kind++) {
      patientsByKind[kind] += patients.get(kind);
    }
  }

  public boolean hasKind(int kind) {
    return areTooManyToMiscount(patientsOf(kind));
  }

  public long patientsOf(int kind) {
    return kind < patientsByKind.length ? patientsByKind[kind] : 0;
  }

  public boolean areTooManyToMiscount(long patients) {
    return patients >= threshold.ofKinds();
  }

  /** Whether it leaves out what only a few patients have. */
  public boolean isOfManyOnly() {
    return threshold.hidesFew();
  }

  public void addLatestTime(String site, long time) {
    latestTimes.merge(site, time, Math::max);
  }

  public boolean hasEvents(int probe) {
    return found.get(probe);
  }

  /** Each unit, with a code that has it. */
  public Map<String, String> units(int probe) {
    return Collections.unmodifiableMap(units.get(probe));
  }

  /** By site, for those that have events. */
  public Map<String, Long> latestTimes() {
    return Collections.unmodifiableMap(latestTimes);
  }
}
