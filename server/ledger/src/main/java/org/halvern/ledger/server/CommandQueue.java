package org.halvern.ledger.server;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Results;
import org.halvern.node.work.Batcher;
import org.halvern.replication.Applied;
import org.halvern.replication.Mark;

/**
 * Gathers commands into log entries. A lone caller's command goes at once, and so does a query's.
 * While callers overlap, an entry gathers for up to {@link #GATHERING}, since an entry costs the
 * replicas far more than the commands in it.
 *
 * <p>Bulk commands have a lane of their own, one to an entry, so a report is never queued behind
 * more than {@link #BULK_IN_FLIGHT} of them however many sites are loading.
 */
final class CommandQueue {
  static final int BULK_IN_FLIGHT = 2;
  static final int URGENT_IN_FLIGHT = 3;

  private static final Duration GATHERING =
      Duration.ofMillis(Integer.getInteger("halvern.ledger.gatherMillis", 25));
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

  private final BiFunction<byte[], Duration, Applied> log;
  private final EntryMaker entries;
  private final Batcher<Command, Committed> urgent =
      new Batcher<>(
          new Batcher.Limits(
              URGENT_IN_FLIGHT, MAX_BATCH_BYTES, MAX_BATCH_BYTES, GATHERING, MAX_QUEUED_BYTES),
          this::commit);
  private final Batcher<Command, Committed> bulk =
      new Batcher<>(
          new Batcher.Limits(BULK_IN_FLIGHT, 1, 1, Duration.ZERO, MAX_QUEUED_BYTES), this::commit);

  CommandQueue(BiFunction<byte[], Duration, Applied> log, EntryMaker entries) {
    this.entries = entries;
    this.log = log;
  }

  /** Cancelling the future drops the command, unless it has been proposed. */
  CompletableFuture<Committed> submit(Command command) {
    CompletableFuture<Committed> outcome =
        (LedgerMethods.isBulk(command) ? bulk : urgent).submit(command, weightBytes(command));
    if (command.hasNewestSnapshot() || command.hasFindSnapshot()) {
      urgent.hurry();
    }
    return outcome;
  }

  /** Counts the likely result too, since the results of one entry have a limit. */
  private static int weightBytes(Command command) {
    return command.getSerializedSize()
        + switch (command.getKindCase()) {
          case OVERVIEW, READ_AUDIT -> PAGE_BYTES;
          case READ_TOKENS, READ_FORMER_TOKENS -> TOKEN_LIST_BYTES;
          case NEWEST_SNAPSHOT, PEEK, FIND_SNAPSHOT -> SNAPSHOT_BYTES;
          default -> OVERHEAD_BYTES;
        };
  }

  private List<Committed> commit(List<Command> commands) {
    Applied applied = log.apply(entries.of(commands).toByteArray(), PROPOSE_TIMEOUT);
    try {
      return Results.parseFrom(applied.result()).getResultsList().stream()
          .map(result -> new Committed(result, applied.mark()))
          .toList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the results of an entry do not parse", e);
    }
  }
}
