package org.halvern.model.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What the sites that answered said to some {@link Probes}. For one thread. */
public final class Census {
  private final BitSet found = new BitSet();
  private final List<Map<String, String>> units = new ArrayList<>();
  private final Map<String, Long> latestTimes = new TreeMap<>();

  private final int eventProbes;
  private final boolean ofManyOnly;

  public Census(Probes probes) {
    eventProbes = probes.events().size();
    ofManyOnly = probes.threshold().hidesFew();
    probes.units().forEach(_ -> units.add(new TreeMap<>()));
  }

  public void addFound(int probe) {
    found.set(Objects.checkIndex(probe, eventProbes));
  }

  public void addUnit(int probe, String unit, String code) {
    units.get(probe).merge(unit, code, (one, other) -> one.compareTo(other) <= 0 ? one : other);
  }

  /** Whether it leaves out what only a few patients have. */
  public boolean isOfManyOnly() {
    return ofManyOnly;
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
