package org.halvern.bench;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.halvern.synthetic.SyntheticData;

/**
 * The patients whose verdicts are checked: the first chronic ones, and a random choice of the rest.
 */
final class Sample {
  private final BitSet chronic = new BitSet();
  private final BitSet chosen = new BitSet();
  private final Map<String, Integer> patientsByName = new HashMap<>();
  private final boolean everyone;
  private final double ordinaryWeight;
  private final double chronicWeight;

  Sample(SyntheticData population, int ordinaryPatients, int chronicPatients, long seed) {
    for (int patient : population.chronicPatients()) {
      chronic.set(patient);
    }
    int ordinary = population.patients() - chronic.cardinality();
    ordinaryWeight = Math.max(1, (double) ordinary / ordinaryPatients);
    chronicWeight = Math.max(1, (double) chronic.cardinality() / chronicPatients);
    if (ordinaryPatients >= ordinary) {
      chosen.set(0, population.patients());
      chosen.andNot(chronic);
    } else {
      new SplittableRandom(seed)
          .ints(0, population.patients())
          .filter(patient -> !chronic.get(patient))
          .distinct()
          .limit(ordinaryPatients)
          .forEach(chosen::set);
    }
    chronic.stream().limit(chronicPatients).forEach(chosen::set);
    everyone = chosen.cardinality() == population.patients();
    chosen.stream().forEach(patient -> patientsByName.put(population.name(patient), patient));
  }

  int[] patients() {
    return chosen.stream().toArray();
  }

  boolean contains(int patient) {
    return chosen.get(patient);
  }

  boolean isEveryone() {
    return everyone;
  }

  /** The patient with this pseudonym, or -1 if they are not in the sample. */
  int find(String name) {
    return patientsByName.getOrDefault(name, -1);
  }

  /** How many of the population this one stands for. */
  double weight(int patient) {
    return chronic.get(patient) ? chronicWeight : ordinaryWeight;
  }
}
