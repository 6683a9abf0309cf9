package org.halvern.gateway.flow;

import static org.halvern.gateway.flow.FlowSettings.HEAVY_UNASKED_SHARE;
import static org.halvern.gateway.flow.FlowSettings.PARTS_AT_ONCE;
import static org.halvern.gateway.flow.FlowSettings.WINDOW_LEASE;

import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Lets large replies onto this gateway's link, in the order of their priority and a few at a time.
 * Nothing can overtake bytes that are on their way, so the queue is kept at the senders, as Homa
 * keeps it, and a light reply finds the link nearly empty.
 */
final class ReplyWindow {
  final class Turn {
    private final Progress.Offer offer;
    private final long rank;
    private boolean accepted;
    private boolean ended;

    private Turn(Progress.Offer offer, long rank) {
      this.offer = offer;
      this.rank = rank;
    }

    boolean isWaiting() {
      return !accepted && !ended;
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
  private final long limitBytes;
  private final Queue<Turn> waiting = new PriorityQueue<>((a, b) -> Long.signum(a.rank - b.rank));
  private long bytesOnTheWay;

  ReplyWindow(Loop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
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
        bytesOnTheWay += turn.offer.bytes();
        loop.outside(turn.offer.accept());
        loop.after(WINDOW_LEASE, turn::end);
      }
    }
  }
}
