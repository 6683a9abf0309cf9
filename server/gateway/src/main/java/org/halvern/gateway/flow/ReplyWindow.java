package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.HEAVY_UNASKED_SHARE;
import static org.halvern.gateway.flow.FlowSettings.MOST_WINDOWS;
import static org.halvern.gateway.flow.FlowSettings.PARTS_AT_ONCE;
import static org.halvern.gateway.flow.FlowSettings.SMOOTHING;
import static org.halvern.gateway.flow.FlowSettings.WINDOW_LEASE;
import static org.halvern.gateway.flow.FlowSettings.WINDOW_QUEUE_SHARE;

import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Lets large replies onto this gateway's link, in the order of their priority and a few at a time.
 * Nothing can overtake bytes that are on their way, so the queue is kept at the senders, as Homa
 * keeps it, and a light reply finds the link nearly empty.
 *
 * <p>The window widens while replies come in little more than a round trip, as on a faster link.
 */
final class ReplyWindow {
  final class Turn {
    private final Progress.Offer offer;
    private final long rank;
    private boolean accepted;
    private boolean ended;
    private long acceptedAt;

    /** The first replies of a window come promptly on any link, and prove nothing. */
    private boolean filledIt;

    private Turn(Progress.Offer offer, long rank) {
      this.offer = offer;
      this.rank = rank;
    }

    boolean isWaiting() {
      return !accepted && !ended;
    }

    void arrived(long roundTripNanos) {
      boolean queued = loop.now() - acceptedAt > roundTripNanos * (1 + WINDOW_QUEUE_SHARE);
      long step = offer.bytes() / SMOOTHING;
      limitBytes += queued ? -step : filledIt ? step : 0;
      limitBytes = Math.clamp(limitBytes, leastBytes, MOST_WINDOWS * leastBytes);
    }

    /** Harmless if repeated. */
    void end() {
      if (!ended) {
        ended = true;
        bytesOnTheWay -= accepted ? offer.bytes() : 0;
        loop.run(ReplyWindow.this::accept);
      }
    }
  }

  private final Loop loop;
  private final long leastBytes;
  private long limitBytes;
  private final Queue<Turn> waiting = new PriorityQueue<>((a, b) -> Long.signum(a.rank - b.rank));
  private long bytesOnTheWay;

  ReplyWindow(Loop loop, long leastBytes) {
    this.loop = loop;
    this.leastBytes = leastBytes;
    limitBytes = leastBytes;
  }

  Turn add(Progress.Offer offer, long rank) {
    Turn turn = new Turn(offer, rank);
    waiting.add(turn);
    accept();
    return turn;
  }

  /** How much of the window a heavy round may bring unasked. An offer costs it a round trip. */
  double heavyShare() {
    return HEAVY_UNASKED_SHARE / (bytesOnTheWay == 0 ? 1 : PARTS_AT_ONCE);
  }

  private void accept() {
    while (bytesOnTheWay < limitBytes && !waiting.isEmpty()) {
      Turn turn = waiting.remove();
      if (!turn.ended) {
        turn.accepted = true;
        turn.acceptedAt = loop.now();
        bytesOnTheWay += turn.offer.bytes();
        turn.filledIt = bytesOnTheWay >= limitBytes;
        loop.outside(turn.offer.accept());
        loop.after(WINDOW_LEASE, turn::end);
      }
    }
  }
}
