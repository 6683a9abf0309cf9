package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.CAPACITY_KNOWN;
import static org.halvern.gateway.flow.FlowSettings.CAPACITY_MEMORY;
import static org.halvern.gateway.flow.FlowSettings.PARTS_REMEMBERED;
import static org.halvern.gateway.flow.FlowSettings.TICK;

/**
 * How fast this gateway's share of the network works when there is a backlog, whichever of its
 * cores or links is the limit. It is learnt from the parts that are merged here. Any wide query
 * makes a backlog for a moment, so it is usually known before a burst comes.
 */
final class Capacity {
  /** Of recent parts. */
  private double guessedNanos;

  private double spentNanos;

  /** Of recent backlogs: their time, and the sites' core time that it brought. */
  private double busyNanos;

  private double spentWhileBusy;

  private long spentInTick;

  void partBegan(long guessedCost) {
    guessedNanos += guessedCost - guessedNanos / PARTS_REMEMBERED;
    spentNanos -= spentNanos / PARTS_REMEMBERED;
  }

  void sitesSpent(long coreNanos) {
    spentNanos += coreNanos;
    spentInTick += coreNanos;
  }

  void tickEnded(boolean busy) {
    if (busy) {
      double fading = (double) TICK / CAPACITY_MEMORY;
      busyNanos += TICK - fading * busyNanos;
      spentWhileBusy += spentInTick - fading * spentWhileBusy;
    }
    spentInTick = 0;
  }

  /** Guessed cost for each unit of time. It is infinite until enough has been seen. */
  double pace() {
    return busyNanos < CAPACITY_KNOWN || spentWhileBusy == 0
        ? Double.POSITIVE_INFINITY
        : spentWhileBusy / busyNanos * guessedNanos / spentNanos;
  }
}
