package org.halvern.node.work;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.halvern.model.Background;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;

/**
 * Runs a few loads or exports at a time, each in the {@link Background}. On a virtual thread such a
 * job would hold one of the few carriers that live writes and queries run on.
 */
public final class LongJobs {
  private static final int MAX_WAITING = 64;

  /** Shorter than the time after which the server closes a silent connection. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(60);

  private final Background background;
  private final String kind;
  private final Semaphore slots;

  public LongJobs(Background background, String kind, int atOnce) {
    this.background = background;
    this.kind = kind;
    this.slots = new Semaphore(atOnce, true);
  }

  public <T> T run(Callable<T> job) throws IOException {
    if (slots.getQueueLength() >= MAX_WAITING
        || !Uninterruptibles.tryAcquireUninterruptibly(slots, MAX_WAIT)) {
      throw new Refusal(
          ErrorCode.OVERLOADED, "this node is busy with other " + kind + "s; try again");
    }
    try {
      FutureTask<T> task = new FutureTask<>(job);
      NodeThreads.start(kind, background.paced(task));
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    } finally {
      slots.release();
    }
  }
}
