package org.halvern.site.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.halvern.node.Deadline;

/**
 * Lets concurrent callers share a round trip. A caller who finds it idle is sent at once; the rest
 * gather meanwhile, so batches grow with the load. The queue holds only callers who still wait.
 */
final class Batcher<I, O> {
  /**
   * @param inFlight how many batches may be under way at once
   * @param fullWeight a batch takes no further item once it weighs this much
   * @param worthwhileWeight a batch this heavy does not wait for more
   * @param spacing the least time between the starts of one sender's lighter batches while callers
   *     overlap; a lone caller never waits for it
   */
  record Limits(int inFlight, long fullWeight, long worthwhileWeight, Duration spacing) {}

  /** Not a record: two calls with equal items are still two calls. */
  private static final class Call<I, O> {
    final I item;
    final long weight;
    final CompletableFuture<O> result = new CompletableFuture<>();

    Call(I item, long weight) {
      this.item = item;
      this.weight = weight;
    }
  }

  private final Limits limits;
  private final Function<List<I>, List<O>> send;
  private final SequencedSet<Call<I, O>> queue = new LinkedHashSet<>();
  private long queuedWeight;
  private int senders;

  /**
   * @param send returns one result for each item, in order, and may block
   */
  Batcher(Limits limits, Function<List<I>, List<O>> send) {
    this.limits = limits;
    this.send = send;
  }

  O call(I item, long weight, Deadline deadline, String lateness) {
    Call<I, O> call = new Call<>(item, weight);
    synchronized (this) {
      queue.add(call);
      queuedWeight += weight;
      if (queuedWeight >= limits.worthwhileWeight()) {
        notifyAll();
      }
      if (senders < limits.inFlight()) {
        senders++;
        Thread.startVirtualThread(this::sendUntilIdle);
      }
    }
    try {
      return deadline.await(call.result, lateness);
    } finally {
      synchronized (this) {
        if (queue.remove(call)) {
          queuedWeight -= weight;
        }
      }
    }
  }

  private void sendUntilIdle() {
    for (List<Call<I, O>> batch = take(); !batch.isEmpty(); batch = take()) {
      Deadline next = Deadline.after(limits.spacing());
      try {
        List<O> results = send.apply(batch.stream().map(call -> call.item).toList());
        for (int i = 0; i < batch.size(); i++) {
          batch.get(i).result.complete(results.get(i));
        }
      } catch (RuntimeException | Error failure) {
        batch.forEach(call -> call.result.completeExceptionally(failure));
      }
      linger(batch.size(), next);
    }
  }

  private synchronized void linger(int lastBatchSize, Deadline until) {
    boolean callersOverlap = lastBatchSize > 1 || !queue.isEmpty();
    try {
      while (callersOverlap && queuedWeight < limits.worthwhileWeight() && !until.passed()) {
        TimeUnit.NANOSECONDS.timedWait(this, until.left().toNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** An empty batch retires the sender. */
  private synchronized List<Call<I, O>> take() {
    List<Call<I, O>> batch = new ArrayList<>();
    for (long weight = 0; weight < limits.fullWeight() && !queue.isEmpty(); ) {
      batch.add(queue.removeFirst());
      weight += batch.getLast().weight;
      queuedWeight -= batch.getLast().weight;
    }
    if (batch.isEmpty()) {
      senders--;
    }
    return batch;
  }
}
