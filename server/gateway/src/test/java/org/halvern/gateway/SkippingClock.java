package org.halvern.gateway;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.halvern.gateway.flow.Clock;
import org.halvern.gateway.run.SystemClock;

/** Real time, which sockets need, but a test may skip what it would have to wait out. */
final class SkippingClock implements Clock, AutoCloseable {
  private record Timer(long due, Runnable task) {}

  private final SystemClock real = new SystemClock();
  private final AtomicLong skipped = new AtomicLong();
  private final Set<Timer> pending = ConcurrentHashMap.newKeySet();

  @Override
  public long nanos() {
    return real.nanos() + skipped.get();
  }

  @Override
  public synchronized void after(long nanos, Runnable task) {
    Timer timer = new Timer(nanos() + nanos, task);
    pending.add(timer);
    schedule(timer);
  }

  synchronized void skip(long nanos) {
    skipped.addAndGet(nanos);
    pending.forEach(this::schedule);
  }

  private void schedule(Timer timer) {
    real.after(
        timer.due - nanos(),
        () -> {
          if (pending.remove(timer)) {
            timer.task.run();
          }
        });
  }

  @Override
  public void close() {
    real.close();
  }
}
