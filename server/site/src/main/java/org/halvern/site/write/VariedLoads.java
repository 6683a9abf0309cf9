package org.halvern.site.write;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.VariantNumbers;
import org.halvern.site.source.Difference;
import org.jspecify.annotations.Nullable;

/**
 * Makes loads with very many distinct tags take turns. Each fills the tables of its stream and the
 * dictionaries of its segments, of which a small heap holds one set.
 */
final class VariedLoads {
  private static final long HEAP_BYTES_PER_TURN = 384 << 20;

  /** A load needs a turn once its variants take this part of the heap. */
  private static final int VARIED_PART = 32;

  private final Semaphore turns;
  private final long variedBytes;
  private final Duration patience;

  VariedLoads(long heapBytes, Duration patience) {
    turns = new Semaphore(Math.clamp(heapBytes / HEAP_BYTES_PER_TURN, 1, Integer.MAX_VALUE), true);
    variedBytes = heapBytes / VARIED_PART;
    this.patience = patience;
  }

  /** One load's events, which wait for a turn when they need one. Closing gives it back. */
  final class Turn implements Difference.Events, AutoCloseable {
    private final Difference.Events events;

    /** Null once the turn is taken. */
    private @Nullable VariantNumbers seen = new VariantNumbers();

    private long seenBytes;

    Turn(Difference.Events events) {
      this.events = events;
    }

    @Override
    public @Nullable Event next() throws IOException {
      Event event = events.next();
      if (event != null
          && seen != null
          && !event.details().isNone()
          && seen.numberOf(event.details()) == VariantNumbers.ABSENT) {
        seen.add(event.details());
        seenBytes += event.details().variant().heapBytes();
        if (seenBytes > variedBytes) {
          take();
        }
      }
      return event;
    }

    private void take() {
      if (!Uninterruptibles.tryAcquireUninterruptibly(turns, patience)) {
        throw new Refusal(
            ErrorCode.SHORT_OF_MEMORY,
            "other loads with many distinct tags fill this replica's heap; try again");
      }
      seen = null;
    }

    @Override
    public void close() {
      if (seen == null) {
        seen = new VariantNumbers();
        turns.release();
      }
    }
  }
}
