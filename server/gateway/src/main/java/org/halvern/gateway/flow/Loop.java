package org.halvern.gateway.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.halvern.node.rpc.Failures;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles events one at a time, each on the thread that brings it, so the rest of this package
 * needs no locks and an event costs no wake-up.
 */
final class Loop {
  private static final Logger LOG = LoggerFactory.getLogger(Loop.class);

  private final Clock clock;
  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final List<Runnable> effects = new ArrayList<>();

  private long lastEvent;
  private long awake;

  Loop(Clock clock) {
    this.clock = clock;
    lastEvent = clock.nanos();
  }

  long now() {
    return clock.nanos();
  }

  /**
   * A clock that stands still while this process is paused, for timing others' silence. There is an
   * event at every tick, so a much longer gap is such a pause.
   */
  long awakeNanos() {
    return awake;
  }

  /** From any thread. An event that is raised during another is handled after it. */
  void run(Runnable event) {
    if (lock.isHeldByCurrentThread()) {
      events.add(event);
      return;
    }
    List<Runnable> due;
    lock.lock();
    try {
      long now = now();
      awake += Math.min(now - lastEvent, 2 * FlowSettings.TICK);
      lastEvent = now;
      for (Runnable next = event; next != null; next = events.poll()) {
        guarded(next);
      }
      due = List.copyOf(effects);
      effects.clear();
    } finally {
      lock.unlock();
    }
    due.forEach(Loop::guarded);
  }

  /** From any thread, for a read that changes nothing. */
  <T> T read(Supplier<T> look) {
    lock.lock();
    try {
      return look.get();
    } finally {
      lock.unlock();
    }
  }

  void after(long nanos, Runnable event) {
    clock.after(nanos, () -> run(event));
  }

  /** Defers slow work and others' code, such as sending, until the lock is released. */
  void outside(Runnable effect) {
    effects.add(effect);
  }

  /** The failure is null after a success. */
  void whenDone(CompletableFuture<?> future, Consumer<@Nullable Throwable> event) {
    var _ =
        future.whenComplete(
            (_, failure) ->
                run(() -> event.accept(failure == null ? null : Failures.unwrap(failure))));
  }

  /** A fault in one query's event must not lose those of the others. */
  private static void guarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException bug) {
      LOG.error("An event of the flow control failed", bug);
    }
  }
}
