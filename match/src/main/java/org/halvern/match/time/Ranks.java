package org.halvern.match.time;

import java.util.Arrays;

/** Finds the n-th instant of a set after a given time, counting every second of a run. */
public final class Ranks {
  private Runs runs = Runs.NONE;
  private long rank;
  private long[] instantsBefore = new long[16];
  private int cursor;
  private boolean moving;
  private long steadyUntil;

  /** Prepares for times asked about in increasing order. */
  public void reset(Runs runs, long rank) {
    this.runs = runs;
    this.rank = rank;
    cursor = 0;
    if (rank > 1) {
      if (instantsBefore.length <= runs.size()) {
        instantsBefore = Scratch.grow(instantsBefore, 2 * runs.size());
      }
      for (int run = 0; run < runs.size(); run++) {
        instantsBefore[run + 1] = instantsBefore[run] + runs.to(run) - runs.from(run) + 1;
      }
    }
  }

  /** Finds the instant of this rank after {@code time}; {@link Runs#NEVER} if there is none. */
  long after(long time) {
    cursor = runs.seek(time + 1, cursor);
    moving = false;
    steadyUntil = Runs.NEVER;
    if (cursor == runs.size()) {
      return Runs.NEVER;
    }
    long next = Math.max(runs.from(cursor), time + 1);
    int run = cursor;
    long ranked = next;
    if (rank > 1) {
      long wanted = instantsBefore[cursor] + next - runs.from(cursor) + rank - 1;
      if (wanted >= instantsBefore[runs.size()]) {
        return Runs.NEVER;
      }
      int found = Arrays.binarySearch(instantsBefore, cursor, runs.size(), wanted);
      run = found >= 0 ? found : -found - 2;
      ranked = runs.from(run) + wanted - instantsBefore[run];
    }
    moving = next == time + 1;
    steadyUntil =
        moving ? time + Math.min(runs.to(cursor) - next, runs.to(run) - ranked) : next - 1;
    return ranked;
  }

  /** Whether the last answer moves on with the time asked about, or else stands still. */
  boolean isMoving() {
    return moving;
  }

  /** The last time for which the answer goes on doing so. */
  long steadyUntil() {
    return steadyUntil;
  }
}
