package org.halvern.ledger;

import com.google.common.collect.ImmutableSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.Nothing;
import org.halvern.model.Snapshot;

/** Gets snapshots from the ledger. */
final class SnapshotCalls implements Snapshots {
  /** More than one, so that at ordinary loads a caller never waits out another's round trip. */
  static final int MAX_BARRIERS_IN_FLIGHT = 4;

  private static final int MAX_ID_LENGTH = 100;

  private final Ledger ledger;

  /** Callers for whom no barrier has been sent yet. Guarded by this, like the count. */
  private List<CompletableFuture<Snapshot>> waiting = new ArrayList<>();

  private int barriersInFlight;

  SnapshotCalls(Ledger ledger) {
    this.ledger = ledger;
  }

  @Override
  public CompletableFuture<Snapshot> newest(Duration timeout) {
    CompletableFuture<Snapshot> caller =
        Deadlines.refusingAfter(timeout, () -> Messages.noAnswer(timeout, ""));
    synchronized (this) {
      waiting.add(caller);
      if (barriersInFlight < MAX_BARRIERS_IN_FLIGHT) {
        barriersInFlight++;
        Thread.startVirtualThread(this::sendBarriers);
      }
    }
    return caller;
  }

  @Override
  public CompletableFuture<Found> find(String id, Duration timeout) {
    // No id is this long, so the shortened one is as unknown as the whole.
    String bounded = id.substring(0, Math.min(id.length(), MAX_ID_LENGTH));
    return Ledger.inBackground(
        () -> {
          Cut cut = ledger.call(Command.newBuilder().setFindSnapshot(bounded), timeout).getCut();
          return new Found(Messages.snapshot(cut), ImmutableSet.copyOf(cut.getRetiredSitesList()));
        });
  }

  private void sendBarriers() {
    for (var callers = takeWaiting(); !callers.isEmpty(); callers = takeWaiting()) {
      Command.Builder barrier =
          Command.newBuilder().setNewestSnapshot(Nothing.getDefaultInstance());
      try {
        Snapshot snapshot = Messages.snapshot(ledger.call(barrier).getCut());
        // What a caller chained to its future must not hold up the others.
        callers.forEach(caller -> Thread.startVirtualThread(() -> caller.complete(snapshot)));
      } catch (RuntimeException e) {
        callers.forEach(caller -> caller.completeExceptionally(e));
      }
    }
  }

  /** The callers are fixed before their barrier is sent, so it follows every one of their calls. */
  private synchronized List<CompletableFuture<Snapshot>> takeWaiting() {
    List<CompletableFuture<Snapshot>> callers = waiting;
    waiting = new ArrayList<>();
    callers.removeIf(CompletableFuture::isDone);
    if (callers.isEmpty()) {
      barriersInFlight--;
    }
    return callers;
  }
}
