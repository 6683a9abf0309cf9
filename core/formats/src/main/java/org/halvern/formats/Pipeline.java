package org.halvern.formats;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.halvern.model.Background;

/**
 * Works on several batches at once, and passes the results in their order to a sink on one more
 * thread. For one caller, who gets the first failure in that order.
 *
 * @param <T> what a batch becomes
 */
public final class Pipeline<T> implements AutoCloseable {
  private static final long HEAP_PER_WORKER = 64 << 20;

  /** More would wait for the one thread that reads, or the one that takes the results. */
  public static final int WORKERS =
      Math.min(
          Runtime.getRuntime().availableProcessors(),
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_PER_WORKER, 6, 16));

  /** The work on one batch. */
  public interface Work<T> {
    T run() throws IOException;
  }

  /** Takes no more results once it or some work has failed. */
  public interface Sink<T> {
    void accept(T result) throws IOException;
  }

  /** Work with no result. */
  public interface Task {
    void run() throws IOException;
  }

  private record Pending(Future<Boolean> taken, long size) {}

  private final ExecutorService workers;
  private final ExecutorService taker;
  private final Queue<Pending> pending = new ArrayDeque<>();
  private final Sink<T> sink;
  private final long maxSize;
  private long size;
  private volatile boolean stopped;

  /**
   * @param maxSize of all unfinished batches. One that is larger has the heap to itself
   */
  public Pipeline(String name, long maxSize, Sink<T> sink) {
    this(name, WORKERS, maxSize, sink);
  }

  public Pipeline(String name, int workerCount, long maxSize, Sink<T> sink) {
    workers = Background.current().pool(name, workerCount);
    taker = Background.current().pool(name + "-taker", 1);
    this.maxSize = maxSize;
    this.sink = sink;
  }

  /** Runs the same work on every worker at once. */
  public static void onEachWorker(String name, Task task) throws IOException {
    try (var pipeline = new Pipeline<Boolean>(name, WORKERS, _ -> {})) {
      for (int worker = 0; worker < WORKERS; worker++) {
        pipeline.add(
            1,
            () -> {
              task.run();
              return true;
            });
      }
      pipeline.finish();
    }
  }

  public void add(long batchSize, Work<T> work) throws IOException {
    Future<T> result =
        workers.submit(
            () -> {
              Background.giveWay();
              return work.run();
            });
    queue(batchSize, result);
  }

  /** For a batch that needs no work. */
  public void addDone(long batchSize, T result) throws IOException {
    queue(batchSize, CompletableFuture.completedFuture(result));
  }

  private void queue(long batchSize, Future<T> result) throws IOException {
    pending.add(new Pending(taker.submit(() -> take(result)), batchSize));
    size += batchSize;
    awaitDownTo(maxSize);
  }

  /** Returns once the sink has taken all that was added. */
  public void finish() throws IOException {
    awaitDownTo(-1);
  }

  /** Drops what is unfinished. Nothing is running once this returns. */
  @Override
  public void close() {
    stopped = true;
    workers.close();
    taker.close();
  }

  /** Returns false once stopped. */
  private boolean take(Future<T> result) throws IOException {
    if (!stopped) {
      try {
        sink.accept(await(result));
        Background.giveWay();
      } catch (Throwable failure) {
        stopped = true;
        throw failure;
      }
    }
    return !stopped;
  }

  private void awaitDownTo(long allowed) throws IOException {
    while (size > allowed && !pending.isEmpty()) {
      Pending oldest = pending.remove();
      size -= oldest.size;
      await(oldest.taken);
    }
  }

  private static <V> V await(Future<V> work) throws IOException {
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(work));
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      Throwables.throwIfUnchecked(cause);
      Throwables.throwIfInstanceOf(cause, IOException.class);
      throw new IOException(cause);
    }
  }
}
