package org.halvern.node.work;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;

/**
 * Lets concurrent callers share a round trip. A lone caller is sent at once; while callers overlap,
 * a batch waits for as much {@link Company} as repays the wait. The queue holds only callers who
 * still wait.
 */
public final class Batcher<I, O> {
  /** For callers who are limited in some other way. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  /**
   * Weights are in a unit of the caller's choice.
   *
   * @param inFlight how many batches may be under way at once
   * @param fullWeight a batch takes no further item once it weighs this much
   * @param worthwhileWeight a batch this heavy does not wait for more
   * @param gathering the waiting, added up over callers, that one batch fewer is worth. Nobody
   *     waits longer
   * @param queuedWeight an item that would make the queue heavier than this is refused
   */
  public record Limits(
      int inFlight,
      long fullWeight,
      long worthwhileWeight,
      Duration gathering,
      long queuedWeight) {}

  /** Not a record: two calls with equal items are still two calls. */
  private static final class Call<I, O> {
    final I item;
    final long weight;
    final Deadline due;
    final CompletableFuture<O> result = new CompletableFuture<>();

    Call(I item, long weight, Deadline due) {
      this.due = due;
      this.item = item;
      this.weight = weight;
    }
  }

  private final Limits limits;
  private final Company company;
  private final Function<List<I>, List<O>> send;
  private final SequencedSet<Call<I, O>> queue = new LinkedHashSet<>();
  private long queuedWeight;
  private int senders;
  private int sending;
  private boolean hurried;

  /**
   * @param send returns one result for each item, in order, and may block
   */
  public Batcher(Limits limits, Function<List<I>, List<O>> send) {
    this.limits = limits;
    this.send = send;
    company = new Company(limits.gathering());
  }

  /** Submits an item and waits for its result. */
  public O call(I item, long weight, Deadline deadline, String lateness) {
    CompletableFuture<O> result = submit(item, weight);
    try {
      return deadline.await(result, lateness);
    } finally {
      result.cancel(false);
    }
  }

  /** Cancelling the future drops the item, unless it has been sent. */
  public synchronized CompletableFuture<O> submit(I item, long weight) {
    if (weight > limits.queuedWeight() - queuedWeight) {
      throw new Refusal(ErrorCode.OVERLOADED, "it is overloaded");
    }
    company.noteArrival(System.nanoTime());
    Call<I, O> call = new Call<>(item, weight, Deadline.after(limits.gathering()));
    queue.add(call);
    queuedWeight += weight;
    var _ = call.result.whenComplete((_, _) -> leave(call));
    if (!shouldWait()) {
      notifyAll();
    }
    startSenderIfNeeded();
    return call.result;
  }

  /** Lets all that is queued go without waiting for more items. */
  public synchronized void hurry() {
    hurried = !queue.isEmpty();
    notifyAll();
  }

  private synchronized void leave(Call<I, O> call) {
    if (queue.remove(call)) {
      queuedWeight -= call.weight;
      company.noteLeaving(1, System.nanoTime());
    }
  }

  /** One sender at a time waits for the next batch. */
  private void startSenderIfNeeded() {
    if (!queue.isEmpty() && senders == sending && senders < limits.inFlight()) {
      senders++;
      KeptThreads.POOL.execute(this::sendUntilIdle);
    }
  }

  private void sendUntilIdle() {
    for (List<Call<I, O>> batch = take(); !batch.isEmpty(); batch = take()) {
      try {
        List<O> results = sendBatch(batch);
        for (int i = 0; i < batch.size(); i++) {
          batch.get(i).result.complete(results.get(i));
        }
      } catch (RuntimeException | Error failure) {
        batch.forEach(call -> call.result.completeExceptionally(failure));
      }
    }
  }

  /** Ends before any caller is answered, so that a lone one's next call is no overlap. */
  private List<O> sendBatch(List<Call<I, O>> batch) {
    try {
      return send.apply(batch.stream().map(call -> call.item).toList());
    } finally {
      synchronized (this) {
        sending--;
        company.noteLeaving(batch.size(), System.nanoTime());
      }
    }
  }

  /** The sending thread ends if the batch is empty. */
  private synchronized List<Call<I, O>> take() {
    if (senders > sending + 1) {
      senders--;
      return List.of();
    }
    awaitCompany();
    List<Call<I, O>> batch = new ArrayList<>();
    for (long weight = 0; weight < limits.fullWeight() && !queue.isEmpty(); ) {
      batch.add(queue.removeFirst());
      weight += batch.getLast().weight;
      queuedWeight -= batch.getLast().weight;
    }
    if (batch.isEmpty()) {
      senders--;
    } else {
      sending++;
      startSenderIfNeeded();
    }
    hurried &= !queue.isEmpty();
    return batch;
  }

  private boolean shouldWait() {
    return !hurried
        && !queue.isEmpty()
        && queuedWeight < limits.worthwhileWeight()
        && !queue.getFirst().due.passed()
        && company.isWorthAwaiting(queue.size(), System.nanoTime());
  }

  private synchronized void awaitCompany() {
    try {
      while (shouldWait()) {
        TimeUnit.NANOSECONDS.timedWait(this, queue.getFirst().due.left().toNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
