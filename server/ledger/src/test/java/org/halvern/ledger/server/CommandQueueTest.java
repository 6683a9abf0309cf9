package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.halvern.ledger.wire.Batch;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Names;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Report;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Results;
import org.halvern.replication.Applied;
import org.halvern.replication.Mark;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CommandQueueTest {
  private static final Command REPORT =
      Command.newBuilder().setFloor(Nothing.getDefaultInstance()).build();
  private static final Command BULK =
      Command.newBuilder()
          .setReport(
              Report.newBuilder()
                  .setNames(Names.newBuilder().setUtf8(ByteString.copyFrom(new byte[1 << 20]))))
          .build();

  private final BlockingQueue<Batch> proposed = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> commits = new CompletableFuture<>();
  private final CommandQueue commands =
      new CommandQueue(
          (entry, _) -> commit(entry), new EntryMaker(() -> true, () -> 0, (_, _) -> 0));

  @AfterEach
  void letEverythingCommit() {
    commits.complete(null);
  }

  @Test
  void commandsThatArriveWhileThePipelineIsFullShareOneEntry() throws InterruptedException {
    for (int i = 0; i < CommandQueue.URGENT_IN_FLIGHT; i++) {
      var _ = commands.submit(REPORT);
      proposed.take();
    }
    var waiting = Stream.generate(() -> commands.submit(REPORT)).limit(300).toList();
    commits.complete(null);
    assertThat(proposed.take().getCommandsCount()).isEqualTo(300);
    for (int i = 0; i < waiting.size(); i++) {
      assertThat(waiting.get(i).join().result().getNumber()).isEqualTo(i);
    }
  }

  @Test
  void aReportOvertakesQueuedPagesOfNamesWhoseQueueIsBounded() throws InterruptedException {
    assertRefused(
        UNAVAILABLE,
        () -> Stream.generate(() -> commands.submit(BULK)).limit(100).forEach(_ -> {}));
    for (int i = 0; i < CommandQueue.BULK_IN_FLIGHT; i++) {
      assertThat(proposed.take().getCommandsList()).containsExactly(BULK);
    }
    var _ = commands.submit(REPORT);
    assertThat(proposed.take().getCommandsList()).containsExactly(REPORT);
  }

  private Applied commit(byte[] entry) {
    Results.Builder results = Results.newBuilder();
    try {
      Batch batch = Batch.parseFrom(entry);
      proposed.add(batch);
      for (int i = 0; i < batch.getCommandsCount(); i++) {
        results.addResults(Result.newBuilder().setNumber(i));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    commits.join();
    return new Applied(Mark.START, ByteBuffer.wrap(results.build().toByteArray()));
  }
}
