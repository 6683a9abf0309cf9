package org.halvern.site.write;

import com.carrotsearch.hppc.IntHashSet;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import org.halvern.model.Event;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.model.VariantNumbers;
import org.halvern.node.Deadline;
import org.halvern.node.work.MemoryBudget;
import org.halvern.site.source.Difference;
import org.halvern.storage.PatientTable;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Makes loads with very many distinct tags take turns. Each fills the tables of its stream and the
 * dictionaries of its segments, of which a small heap holds one set. Any load is also charged for
 * its distinct tags, codes and patients, and waits while other large work has that memory.
 */
final class VariedLoads {
  private static final long HEAP_BYTES_PER_TURN = 384 << 20;

  /** A chunk's series, its draft when it is written, and its place in the segment's tables. */
  private static final int HEAP_BYTES_PER_CODE = 400;

  /** A load holds only a few chunks, however large it is. */
  private static final long MOST_HELD_BYTES = 400 << 20;

  private static final long CHARGE_STEP_BYTES = 1 << 20;
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final LoadShares shares;
  private final long variedBytes;
  private final long mostNameBytes;
  private final Duration patience;

  VariedLoads(long heapBytes, MemoryBudget budget, Duration patience) {
    int turns = Math.clamp(heapBytes / HEAP_BYTES_PER_TURN, 1, Integer.MAX_VALUE);
    shares =
        new LoadShares(
            budget,
            MOST_HELD_BYTES,
            turns,
            Comparators.min(patience, MemoryBudget.SENT_AGAIN_WITHIN));
    variedBytes = HeapShare.PLAIN_LOAD.of(heapBytes);
    mostNameBytes = 2 * HeapShare.CHUNK_NAMES.of(heapBytes);
    this.patience = patience;
  }

  /** One load's events, which wait for a turn when they need one. Closing gives it back. */
  final class Turn implements Difference.Events, AutoCloseable {
    private final Difference.Events events;

    /** Null once the turn is taken. */
    private @Nullable VariantNumbers seen = new VariantNumbers();

    private long seenBytes;
    private final LoadShares.Share share = shares.new Share();
    private final IntHashSet seriesHashes = new IntHashSet();
    private String lastPatient = "";
    private final RoaringBitmap patientHashes = new RoaringBitmap();
    private long codeBytes;
    private long nameBytes;

    // The load is read on one thread, and may be compared on another.
    private volatile long findingBytes;
    private volatile long chargedFor;

    Turn(Difference.Events events) {
      this.events = events;
    }

    @Override
    public @Nullable Event next() throws IOException {
      Event event = events.next();
      if (event != null && chargedFor < MOST_HELD_BYTES) {
        charge(event);
      }
      if (event != null
          && seen != null
          && !event.details().isNone()
          && seen.numberOf(event.details()) == VariantNumbers.ABSENT) {
        seen.add(event.details());
        seenBytes += event.details().variant().heapBytes();
        if (seenBytes > variedBytes) {
          await(share::takeTurn);
          seen = null;
        }
      }
      return event;
    }

    private void charge(Event event) {
      if (seriesHashes.add(31 * event.code().hashCode() + event.unit().hashCode())) {
        codeBytes += HEAP_BYTES_PER_CODE + 2L * (event.code().length() + event.unit().length());
      }
      if (nameBytes < mostNameBytes
          && !event.patient().equals(lastPatient)
          && patientHashes.checkedAdd(event.patient().hashCode())) {
        nameBytes += PatientTable.heapBytesOf(event.patient());
      }
      lastPatient = event.patient();
      long bytes = seenBytes + codeBytes + nameBytes;
      if (bytes >= chargedFor + CHARGE_STEP_BYTES) {
        await(() -> share.growTowards(bytes + findingBytes));
        chargedFor = bytes;
      }
    }

    /** Unlike its chunks, a load's findings grow with its size, so they have to fit in full. */
    void holdFindings(long bytes) {
      if (bytes >= findingBytes + CHARGE_STEP_BYTES) {
        await(() -> share.growTowards(chargedFor + bytes));
        share.growTo(bytes);
        findingBytes = bytes;
      }
    }

    private void await(Runnable step) {
      Deadline deadline = Deadline.after(patience);
      while (true) {
        try {
          step.run();
          return;
        } catch (Refusal shortage) {
          if (deadline.passed()) {
            throw shortage;
          }
          Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
      }
    }

    @Override
    public void close() {
      share.close();
    }
  }
}
