package org.halvern.site.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.halvern.node.Deadline;

/**
 * Lets concurrent callers share a round trip. A caller who finds it idle is sent at once; the rest
 * gather meanwhile, so batches grow with the load. The queue holds only callers who still wait.
 */
final class Batcher<I, O> {
  /**
   * @param inFlight how many batches may be under way at once
   * @param weight a batch takes no further item once it weighs this much
   * @param spacing the least time between the starts of one sender's batches while callers overlap;
   *     a lone caller never waits for it
   */
  record Limits(int inFlight, long weight, Duration spacing) {}

  private record Call<I, O>(I item, long weight, CompletableFuture<O> result) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Call<?, ?> that && result.equals(that.result);
    }

    @Override
    public int hashCode() {
      return result.hashCode();
    }
  }

  private final Limits limits;
  private final Function<List<I>, List<O>> send;
  private final SequencedSet<Call<I, O>> queue = new LinkedHashSet<>();
  private int senders;

  /**
   * @param send returns one result for each item, in order, and may block
   */
  Batcher(Limits limits, Function<List<I>, List<O>> send) {
    this.limits = limits;
    this.send = send;
  }

  O call(I item, long weight, Deadline deadline, String lateness) {
    Call<I, O> call = new Call<>(item, weight, new CompletableFuture<>());
    synchronized (this) {
      queue.add(call);
      if (senders < limits.inFlight()) {
        senders++;
        Thread.startVirtualThread(this::sendUntilIdle);
      }
    }
    try {
      return deadline.await(call.result(), lateness);
    } finally {
      synchronized (this) {
        queue.remove(call);
      }
    }
  }

  private void sendUntilIdle() {
    for (List<Call<I, O>> batch = take(); !batch.isEmpty(); batch = take()) {
      Deadline next = Deadline.after(limits.spacing());
      try {
        List<O> results = send.apply(batch.stream().map(Call::item).toList());
        for (int i = 0; i < batch.size(); i++) {
          batch.get(i).result().complete(results.get(i));
        }
      } catch (RuntimeException | Error failure) {
        batch.forEach(call -> call.result().completeExceptionally(failure));
      }
      if (batch.size() > 1 || hasQueue()) {
        LockSupport.parkNanos(next.left().toNanos());
      }
    }
  }

  private synchronized boolean hasQueue() {
    return !queue.isEmpty();
  }

  /** An empty batch retires the sender. */
  private synchronized List<Call<I, O>> take() {
    List<Call<I, O>> batch = new ArrayList<>();
    for (long weight = 0; weight < limits.weight() && !queue.isEmpty(); ) {
      batch.add(queue.removeFirst());
      weight += batch.getLast().weight();
    }
    if (batch.isEmpty()) {
      senders--;
    }
    return batch;
  }
}
