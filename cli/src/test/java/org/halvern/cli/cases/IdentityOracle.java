package org.halvern.cli.cases;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.cli.cases.Happening.Kind;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * What the network must hold, by identity alone: retracted means absent, corrected means once, and
 * all else is as the source last gave it. It never sees a stored event or an id.
 */
@NullMarked
final class IdentityOracle {
  /** What people have said of a happening. A field that is null follows the source. */
  static final class Fix {
    boolean isRetracted;
    @Nullable String patient;
    @Nullable String date;
    @Nullable String value;
  }

  final Set<String> hidden = new HashSet<>();
  final Set<String> erased = new HashSet<>();
  private final HiddenWorld world;
  private final Map<Happening, List<Fact>> lastGiven = new HashMap<>();
  private final Set<Happening> loaded = new HashSet<>();
  private final Map<String, String> survivors = new HashMap<>();
  private final Map<Happening, Fix> fixes = new HashMap<>();
  private final List<Fact> movedOut = new ArrayList<>();
  private final Set<Integer> overruled = new HashSet<>();

  IdentityOracle(HiddenWorld world) {
    this.world = world;
  }

  void noteLoad() {
    loaded.clear();
    for (Happening it : world.present()) {
      if (!erased.contains(it.patient)) {
        loaded.add(it);
        lastGiven.put(it, world.format.factsOf(it, world));
      }
    }
    HiddenWorld.PATIENTS.forEach(patient -> survivors.put(patient, world.survivorOf(patient)));
    List.copyOf(hidden).forEach(patient -> hidden.addAll(world.recordsOf(patient)));
  }

  void noteUnload() {
    loaded.clear();
  }

  Fix fixOf(Happening it) {
    return fixes.computeIfAbsent(it, _ -> new Fix());
  }

  /** Another site now has these as events of its own, which follow no source. */
  void noteMove(Happening it, List<Fact> copies) {
    fixOf(it).isRetracted = true;
    movedOut.addAll(copies);
  }

  /** With {@code --yes}, the operator has given up what was promised of this one. */
  void noteOverruled(Happening it) {
    overruled.add(it.number);
  }

  /** It also hides those that the last load left merged with them, even if the source has not. */
  void noteWithdrawal(List<String> patients) {
    List<String> persons = patients.stream().map(this::survivorOf).toList();
    HiddenWorld.PATIENTS.stream()
        .filter(it -> persons.contains(survivorOf(it)) && !erased.contains(it))
        .forEach(hidden::add);
  }

  void noteErasure(List<String> patients) {
    erased.addAll(patients);
    noteWithdrawal(patients);
    // The correction goes with its patient. Whoever gets the row later has lost nothing by that.
    fixes
        .entrySet()
        .removeIf(
            entry ->
                !entry.getValue().isRetracted
                    && entry.getValue().patient == null
                    && factsOf(entry.getKey()).stream()
                        .anyMatch(it -> erased.contains(it.patient())));
  }

  boolean judges(int number) {
    return !overruled.contains(number);
  }

  boolean isMoved(Happening it) {
    return movedOut.stream().anyMatch(fact -> fact.number() == it.number);
  }

  List<Fact> expected() {
    List<Fact> facts = new ArrayList<>(movedOut);
    world.happenings.forEach(it -> facts.addAll(factsOf(it)));
    facts.removeIf(fact -> erased.contains(fact.patient()) || !judges(fact.number()));
    return facts;
  }

  private List<Fact> factsOf(Happening it) {
    Fix fix = fixes.get(it);
    boolean yieldsToSurvivor = it.kind == Kind.BIRTH && !survivorOf(it.patient).equals(it.patient);
    if (fix == null ? !loaded.contains(it) || yieldsToSurvivor : fix.isRetracted) {
      return List.of();
    }
    return lastGiven.getOrDefault(it, List.of()).stream()
        .map(fact -> fact.withPatient(survivorOf(fact.patient())))
        .map(fact -> fix == null || fix.patient == null ? fact : fact.withPatient(fix.patient))
        .map(fact -> fix == null || fix.date == null ? fact : fact.startingOn(fix.date))
        .map(fact -> fix == null || fix.value == null ? fact : fact.withValue(fix.value))
        .toList();
  }

  private String survivorOf(String patient) {
    return survivors.getOrDefault(patient, patient);
  }
}
