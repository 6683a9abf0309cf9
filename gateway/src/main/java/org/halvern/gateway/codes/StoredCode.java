package org.halvern.gateway.codes;

import com.google.common.collect.ImmutableSortedSet;

/** A code at one or more sites. The counts are rough: a patient counts once at each site. */
record StoredCode(
    ImmutableSortedSet<String> units, long patients, long events, long mostPatientsAtOneSite) {
  static final StoredCode NOWHERE = new StoredCode(ImmutableSortedSet.of(), 0, 0);

  /** At one site. */
  StoredCode(ImmutableSortedSet<String> units, long patients, long events) {
    this(units, patients, events, patients);
  }

  StoredCode plus(StoredCode other) {
    ImmutableSortedSet<String> both =
        units.containsAll(other.units)
            ? units
            : ImmutableSortedSet.<String>naturalOrder().addAll(units).addAll(other.units).build();
    return new StoredCode(
        both,
        patients + other.patients,
        events + other.events,
        Math.max(mostPatientsAtOneSite, other.mostPatientsAtOneSite));
  }
}
