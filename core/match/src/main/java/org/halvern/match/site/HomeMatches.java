package org.halvern.match.site;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.halvern.match.eval.Column;
import org.halvern.match.eval.Rows;
import org.halvern.match.eval.Sweeps;
import org.halvern.match.plan.Thinning;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Weeks;
import org.halvern.model.Keys;
import org.jspecify.annotations.Nullable;

/** What some patients match of a unit if this site is all there is. */
final class HomeMatches {
  /** Another site would probably have a negated event inside a longer witness. */
  private static final int MOST_WITNESS_CELLS = 256;

  private final Unit unit;
  private final Unit.@Nullable Witness witness;
  private final int[] patients;
  private final byte[] depths;

  /** By patient: the first cell of their narrowest witness, and how many it has, or 0. */
  private final int[] witnesses;

  /**
   * @param skims whether to look first at the start of each history, since most will match there
   */
  HomeMatches(
      Unit unit,
      Unit.@Nullable Witness witness,
      int[] patients,
      double eventsPerPatient,
      boolean skims,
      BatchReader reader) {
    this.unit = unit;
    this.witness = witness;
    this.patients = patients;
    depths = new byte[patients.length];
    witnesses = new int[witness == null ? 0 : 2 * patients.length];
    int[] places = IntStream.range(0, patients.length).toArray();
    if (skims) {
      // More of what only helps cannot undo a match.
      reader.skimmed = selector -> !unit.undoing().contains(selector);
      match(places, eventsPerPatient, reader);
      reader.skimmed = _ -> false;
      places =
          IntStream.of(places)
              .filter(at -> depths[at] != allGoals() || (witness != null && !hasWitness(at)))
              .toArray();
    }
    match(places, eventsPerPatient, reader);
  }

  private byte allGoals() {
    return (byte) (unit.goals().size() - unit.presenceGoals());
  }

  private void match(int[] places, double eventsPerPatient, BatchReader reader) {
    int[] ordinals = IntStream.of(places).map(at -> patients[at]).toArray();
    byte[] found = new byte[places.length];
    reader.forEachBatch(
        ordinals,
        0,
        ordinals.length,
        eventsPerPatient,
        (from, to) -> {
          Rows matches = Depths.find(unit, reader.evaluator, found, from, to);
          if (witness != null && matches.size > 0) {
            Rows ends = Sweeps.thinned(matches, Thinning.BOTH_ENDS, reader.scratch);
            Column earliest = reader.evaluator.times(witness.from(), ends);
            Column latest = reader.evaluator.times(witness.to(), ends);
            for (int row = 0; row < ends.size; row++) {
              int at = from + Keys.lane(ends.starts[row]);
              if (found[at] == allGoals()) {
                keepNarrower(places[at], Keys.time(earliest.get(row)), Keys.time(latest.get(row)));
              }
            }
          }
        });
    for (int i = 0; i < places.length; i++) {
      depths[places[i]] = found[i];
    }
  }

  /** Those who meet a goal, counted among the goals that need times. */
  int[] meeting(int goal) {
    int[] members = new int[patients.length + 1];
    int count = 0;
    for (int i = 0; i < patients.length; i++) {
      members[count] = patients[i];
      count += (goal - (depths[i] & 0xff)) >>> 31;
    }
    return Arrays.copyOf(members, count);
  }

  int[] witnessed() {
    return witnessedPlaces().map(at -> patients[at]).toArray();
  }

  /** The first and last cell of the witness of each of {@link #witnessed}. */
  int[] witnessCells() {
    IntArrayList cells = new IntArrayList();
    witnessedPlaces()
        .forEach(at -> cells.add(witnesses[2 * at], witnesses[2 * at] + witnesses[2 * at + 1] - 1));
    return cells.toArray();
  }

  private IntStream witnessedPlaces() {
    return IntStream.range(0, witnesses.length / 2).filter(this::hasWitness);
  }

  private boolean hasWitness(int place) {
    return witnesses[2 * place + 1] > 0;
  }

  private void keepNarrower(int place, long earliest, long latest) {
    int first = Weeks.cellOf(earliest);
    int cells = Math.max(first, Weeks.cellOf(latest)) - first + 1;
    if (cells <= (hasWitness(place) ? witnesses[2 * place + 1] : MOST_WITNESS_CELLS)) {
      witnesses[2 * place] = first;
      witnesses[2 * place + 1] = cells;
    }
  }
}
