package org.halvern.ledger.server;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.halvern.ledger.wire.Batch;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Results;
import org.halvern.model.Refusal;
import org.halvern.replication.Applied;
import org.halvern.replication.Mark;

/**
 * Gathers commands into log entries. A lone caller's command goes at once, and so does a query's.
 * While callers overlap, entries start {@link #SPACING} apart, since an entry costs the replicas
 * far more than the commands in it.
 *
 * <p>Bulk commands have a lane of their own, one to an entry, so a report is never queued behind
 * more than {@link #BULK_IN_FLIGHT} of them however many sites are loading.
 */
final class Batcher {
  static final int BULK_IN_FLIGHT = 2;
  static final int URGENT_IN_FLIGHT = 3;

  private static final Duration SPACING = Duration.ofMillis(10);
  private static final Duration PROPOSE_TIMEOUT = Duration.ofSeconds(4);
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** What an entry's result or a queue's slot costs for a command, beyond the command's size. */
  private static final int OVERHEAD_BYTES = 4 << 10;

  private static final int SNAPSHOT_BYTES = 32 << 10;
  private static final int PAGE_BYTES = 600 << 10;
  private static final int TOKEN_LIST_BYTES = 1 << 20;

  /** A command's result, and the entry that gave it. */
  record Committed(Result result, Mark mark) {}

  private record Queued(Command command, int weightBytes, CompletableFuture<Committed> outcome) {}

  private final BiFunction<byte[], Duration, Applied> log;
  private final Lane urgent = new Lane(URGENT_IN_FLIGHT, Integer.MAX_VALUE, SPACING);
  private final Lane bulk = new Lane(BULK_IN_FLIGHT, 1, Duration.ZERO);

  Batcher(BiFunction<byte[], Duration, Applied> log) {
    this.log = log;
  }

  /** Cancelling the future drops the command, unless it has been proposed. */
  CompletableFuture<Committed> submit(Command command) {
    Queued queued = new Queued(command, weightBytes(command), new CompletableFuture<>());
    (LedgerMethods.isBulk(command) ? bulk : urgent).add(queued);
    return queued.outcome();
  }

  /** Counts the likely result too, since the results of one entry have a limit. */
  private static int weightBytes(Command command) {
    return command.getSerializedSize()
        + switch (command.getKindCase()) {
          case OVERVIEW, READ_AUDIT -> PAGE_BYTES;
          case READ_TOKENS -> TOKEN_LIST_BYTES;
          case NEWEST_SNAPSHOT, FIND_SNAPSHOT -> SNAPSHOT_BYTES;
          default -> OVERHEAD_BYTES;
        };
  }

  private void commit(List<Queued> batch) {
    Batch.Builder entry = Batch.newBuilder().setFormat(LedgerMachine.BATCH_FORMAT);
    batch.forEach(queued -> entry.addCommands(queued.command()));
    try {
      Applied applied = log.apply(entry.build().toByteArray(), PROPOSE_TIMEOUT);
      Results results = Results.parseFrom(applied.result());
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).outcome().complete(new Committed(results.getResults(i), applied.mark()));
      }
    } catch (InvalidProtocolBufferException | RuntimeException e) {
      batch.forEach(queued -> queued.outcome().completeExceptionally(e));
    }
  }

  private final class Lane {
    private final int maxInFlight;
    private final int maxCommands;
    private final Duration spacing;
    private final Queue<Queued> queue = new ArrayDeque<>();
    private long queuedBytes;
    private int inFlight;
    private int proposing;
    private boolean queryWaits;
    private boolean callersOverlap;
    private long lastStartNanos;

    Lane(int maxInFlight, int maxCommands, Duration spacing) {
      this.spacing = spacing;
      this.maxInFlight = maxInFlight;
      this.maxCommands = maxCommands;
    }

    synchronized void add(Queued queued) {
      if (queuedBytes + queued.weightBytes() > MAX_QUEUED_BYTES) {
        throw new Refusal(Refusal.Kind.UNAVAILABLE, "it is overloaded");
      }
      queue.add(queued);
      queuedBytes += queued.weightBytes();
      if (queued.command().hasNewestSnapshot() || queued.command().hasFindSnapshot()) {
        queryWaits = true;
        notifyAll();
      }
      if (inFlight < maxInFlight) {
        inFlight++;
        Thread.startVirtualThread(this::drain);
      }
    }

    private void drain() {
      for (List<Queued> batch = take(); !batch.isEmpty(); batch = take()) {
        commit(batch);
        synchronized (this) {
          proposing--;
        }
      }
    }

    private synchronized List<Queued> take() {
      awaitSpacing();
      List<Queued> batch = new ArrayList<>();
      int batchBytes = 0;
      while (!queue.isEmpty() && batch.size() < maxCommands && batchBytes < MAX_BATCH_BYTES) {
        Queued next = queue.remove();
        queuedBytes -= next.weightBytes();
        if (!next.outcome().isDone()) {
          batch.add(next);
          batchBytes += next.weightBytes();
        }
      }
      if (batch.isEmpty()) {
        inFlight--;
      } else {
        callersOverlap = batch.size() > 1 || proposing > 0;
        lastStartNanos = System.nanoTime();
        proposing++;
      }
      queryWaits &= !queue.isEmpty();
      return batch;
    }

    private synchronized void awaitSpacing() {
      try {
        while (callersOverlap && !queryWaits && !queue.isEmpty() && nanosUntilNextEntry() > 0) {
          TimeUnit.NANOSECONDS.timedWait(this, nanosUntilNextEntry());
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private long nanosUntilNextEntry() {
      return spacing.toNanos() - (System.nanoTime() - lastStartNanos);
    }
  }
}
