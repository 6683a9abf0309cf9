package org.halvern.ledger;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Result;

/** Carries one command to the ledger. Tests put a state machine directly behind it. */
@FunctionalInterface
interface Ledger {
  /** Long enough for an election, and short enough to refuse before a user's client gives up. */
  Duration TIMEOUT = Duration.ofSeconds(7);

  /** Bulk commands of many nodes take turns, so one may wait long while the ledger is well. */
  Duration BULK_TIMEOUT = Duration.ofSeconds(60);

  /** Blocks until there is a result, which may be a refusal. It may be applied more than once. */
  Result send(Command command, Duration timeout);

  /** A ledger in this process is never lost. */
  default LedgerContact contact() {
    return new LedgerContact(System::nanoTime);
  }

  /** The result of a command that succeeded; a refusal is thrown. */
  default Result call(Command.Builder command, Duration timeout) {
    return Messages.accepted(send(command.build(), timeout));
  }

  default Result call(Command.Builder command) {
    return call(command, TIMEOUT);
  }

  /** For a command whose late duplicate would do harm: the ledger applies it once. */
  default Result callOnce(Command.Builder command) {
    return call(once(command));
  }

  /** For a request that finds its act done. It refuses until the act is safe from a rollback. */
  default void protectEarlierAct() {
    var _ = call(Command.newBuilder().setNote(Nothing.getDefaultInstance()).setRepeatsAct(true));
  }

  static Command.Builder once(Command.Builder command) {
    return command.setRequestId(ByteString.copyFromUtf8(UUID.randomUUID().toString()));
  }

  static <T> CompletableFuture<T> inBackground(Supplier<T> calls) {
    return CompletableFuture.supplyAsync(calls, Thread::startVirtualThread);
  }
}
