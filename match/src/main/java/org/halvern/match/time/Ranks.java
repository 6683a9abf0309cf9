package org.halvern.match.time;

import java.util.Arrays;

/** Finds the n-th instant of a set after a given time, counting every second of a run. */
public final class Ranks {
  private Runs runs = Runs.NONE;
  private long rank;
  private long[] instantsBefore = new long[16];
  private int cursor;

  /** Prepares for times asked about in increasing order. */
  public void reset(Runs runs, long rank) {
    this.runs = runs;
    this.rank = rank;
    cursor = 0;
    if (rank > 1) {
      if (instantsBefore.length <= runs.size()) {
        instantsBefore = new long[2 * runs.size()];
      }
      for (int run = 0; run < runs.size(); run++) {
        instantsBefore[run + 1] = instantsBefore[run] + runs.to(run) - runs.from(run) + 1;
      }
    }
  }

  long rank() {
    return rank;
  }

  /** The first instant after {@code time}, or {@link Runs#NEVER}. */
  long nextAfter(long time) {
    cursor = runs.seek(time + 1, cursor);
    return cursor == runs.size() ? Runs.NEVER : Math.max(runs.from(cursor), time + 1);
  }

  /** The instant of this rank after {@code time}, or {@link Runs#NEVER}. */
  long rankedAfter(long time) {
    long next = nextAfter(time);
    if (rank == 1 || next == Runs.NEVER) {
      return next;
    }
    long wanted = instantsBefore[cursor] + next - runs.from(cursor) + rank - 1;
    if (wanted >= instantsBefore[runs.size()]) {
      return Runs.NEVER;
    }
    int found = Arrays.binarySearch(instantsBefore, cursor, runs.size(), wanted);
    int run = found >= 0 ? found : -found - 2;
    return runs.from(run) + wanted - instantsBefore[run];
  }
}
