package org.halvern.ledger;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.DirectoryPages;
import org.halvern.ledger.wire.DirectoryPlace;
import org.halvern.ledger.wire.ReadDirectory;
import org.halvern.model.Directory;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.node.Deadline;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of the directory close behind the ledger's, so that a query seldom waits for more
 * than the last few patients.
 */
final class DirectoryFollower implements Directories, AutoCloseable {
  private static final long IDLE_POLL_MILLIS = 500;
  private static final long RETRY_MILLIS = 20;

  private static final Duration PREVIOUS_LIFE = Duration.ofSeconds(30);

  /**
   * A few in a hundred of what is copied in that time. A caller who would wait for more does better
   * to ask another gateway at once.
   */
  private static final long NAMES_AWAITED_PER_MILLI = 100;

  private record Waiter(Snapshot snapshot, CompletableFuture<Directory> caller) {}

  private final Ledger ledger;
  private final Set<Waiter> waiting = ConcurrentHashMap.newKeySet();
  private final Semaphore demand = new Semaphore(0);
  private final Thread follower;
  private volatile DirectoryCopy copy = new DirectoryCopy(0);

  /** Serves the snapshots that were handed out just before the copy had to start over. */
  private volatile DirectoryCopy previous = copy;

  private Deadline previousEnds = Deadline.now();

  DirectoryFollower(Ledger ledger) {
    this.ledger = ledger;
    follower = Thread.ofPlatform().name("directory-follower").daemon().start(this::follow);
  }

  @Override
  public CompletableFuture<Directory> covering(Snapshot snapshot, Duration timeout) {
    Optional<Directory> ready = directoryOf(snapshot);
    if (ready.isPresent()) {
      return CompletableFuture.completedFuture(ready.get());
    }
    demand.release();
    if (copy.namesLacking(snapshot) > timeout.toMillis() * NAMES_AWAITED_PER_MILLI) {
      return CompletableFuture.failedFuture(stillCopying());
    }
    CompletableFuture<Directory> caller =
        Deadlines.refusingAfter(timeout, DirectoryFollower::stillCopying);
    Waiter waiter = new Waiter(snapshot, caller);
    waiting.add(waiter);
    var _ = caller.whenComplete((_, _) -> waiting.remove(waiter));
    serveWaiting();
    return caller;
  }

  @Override
  public void close() {
    follower.interrupt();
  }

  private static Refusal stillCopying() {
    return new Refusal(
        Refusal.Kind.UNAVAILABLE,
        "this gateway is still copying the patient directory from the ledger");
  }

  private void follow() {
    try {
      while (true) {
        demand.drainPermits();
        catchUp();
        long pauseMillis = waiting.isEmpty() ? IDLE_POLL_MILLIS : RETRY_MILLIS;
        var _ = demand.tryAcquire(pauseMillis, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException closed) {
      LoggerFactory.getLogger(DirectoryFollower.class).debug("Stopped following the directory");
    }
  }

  /** The ledger reads the next pages while these are added. */
  private void catchUp() throws InterruptedException {
    DirectoryPages reply = fetch(copy.place());
    while (reply.getMore() && reply.getPagesCount() > 0) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      DirectoryPlace next =
          DirectoryPlace.newBuilder()
              .setPages(
                  (reply.getStartOver() ? 0 : copy.place().getPages()) + reply.getPagesCount())
              .setHash(reply.getPagesList().getLast().getHash())
              .setErasures(reply.getErasures())
              .build();
      CompletableFuture<DirectoryPages> ahead = Ledger.inBackground(() -> fetch(next));
      add(reply);
      reply = ahead.join();
    }
    add(reply);
  }

  private DirectoryPages fetch(DirectoryPlace after) {
    try {
      return ledger
          .call(Command.newBuilder().setReadDirectory(ReadDirectory.newBuilder().setAfter(after)))
          .getDirectoryPages();
    } catch (Refusal ledgerIsAway) {
      // Waiting callers are refused at their own deadlines.
      return DirectoryPages.getDefaultInstance();
    }
  }

  private void add(DirectoryPages reply) {
    if (reply.getStartOver()) {
      previous = copy;
      previousEnds = Deadline.after(PREVIOUS_LIFE);
      copy = new DirectoryCopy(reply.getErasures());
    } else if (previousEnds.passed()) {
      previous = copy;
    }
    copy.add(reply.getPagesList());
    serveWaiting();
  }

  private Optional<Directory> directoryOf(Snapshot snapshot) {
    return copy.of(snapshot).or(() -> previous.of(snapshot));
  }

  private void serveWaiting() {
    for (Waiter waiter : List.copyOf(waiting)) {
      Optional<Directory> ready = directoryOf(waiter.snapshot());
      if (ready.isPresent() && waiting.remove(waiter)) {
        Thread.startVirtualThread(() -> waiter.caller().complete(ready.get()));
      }
    }
  }
}
