package org.halvern.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcClient;
import org.halvern.node.rpc.RpcException;
import org.halvern.node.rpc.RpcMethod;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replies that are queued at a replica, behind a link that carries nothing for now. */
@Timeout(60)
class UnwantedRepliesTest {
  private static final Duration AMPLE = Duration.ofMinutes(5);
  private static final int CALLS = 12;
  private static final RpcMethod<byte[], byte[]> STALL = method("Stall");
  private static final RpcMethod<byte[], byte[]> LARGE = method("Large");

  /** Both sockets together hold at most a few of these. */
  private static final byte[] REPLY = new byte[8 << 20];

  private final CountDownLatch flows = new CountDownLatch(1);
  private final CountDownLatch released = new CountDownLatch(CALLS);
  private final List<CompletableFuture<byte[]>> calls = new ArrayList<>();
  private ClusterDirectory directory;
  private Node replica;
  private Node gateway;

  private static RpcMethod<byte[], byte[]> method(String name) {
    return RpcMethod.unary("test.v1/" + name, Codec.BYTES, Codec.BYTES, Role.GATEWAY);
  }

  @BeforeEach
  void fillTheLink(@TempDir Path folder) throws Exception {
    new Random(1).nextBytes(REPLY);
    directory = LoopbackLayout.create(folder, List.of("a"), 1, 1, 1);
    replica = Node.start(directory, "a-1", _ -> () -> {});
    gateway = Node.start(directory, "gateway-1", _ -> () -> {});
    replica
        .rpcServer()
        .handleBlocking(
            STALL,
            (empty, call) -> {
              call.note(empty);
              return empty;
            });
    var answered = new CountDownLatch(CALLS + 1);
    // These run one after another on the connection's thread, and each reply is queued at once.
    replica
        .rpcServer()
        .handle(
            LARGE,
            (request, call) -> {
              answered.countDown();
              if (request.length == 0) {
                call.keepUntilSent(released::countDown);
              }
              return CompletableFuture.completedFuture(REPLY);
            });
    var stalled = new CountDownLatch(1);
    var _ =
        call(
            STALL,
            0,
            (_, _) -> {
              stalled.countDown();
              Uninterruptibles.awaitUninterruptibly(flows);
            });
    stalled.await();
    while (calls.size() < CALLS) {
      calls.add(call(LARGE, 0, RpcClient.Notes.IGNORED));
    }
    calls.add(call(LARGE, 1, RpcClient.Notes.IGNORED));
    answered.await();
    assertThat(released.getCount()).as("those that are still charged").isGreaterThan(CALLS / 2);
  }

  private CompletableFuture<byte[]> call(
      RpcMethod<byte[], byte[]> method, int bytes, RpcClient.Notes notes) {
    return gateway
        .rpcClient()
        .callWithNotes(replica.self(), method, new byte[bytes], AMPLE, true, notes);
  }

  @AfterEach
  void stop() {
    flows.countDown();
    replica.close();
    gateway.close();
  }

  @Test
  void eachIsChargedUntilItIsWritten() throws InterruptedException {
    flows.countDown();
    calls.forEach(call -> assertThat(call.join()).isEqualTo(REPLY));
    assertThat(released.await(20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void cancellingDropsEvenTheOneThatHasBegunAndSpoilsNoOther() throws InterruptedException {
    CompletableFuture<byte[]> wanted = calls.removeLast();
    calls.forEach(call -> call.cancel(false));
    assertThat(released.await(20, TimeUnit.SECONDS)).isTrue();

    flows.countDown();
    assertThat(wanted.join()).isEqualTo(REPLY);
  }

  @Test
  void theHospitalsPauseDropsThemAll() throws IOException, InterruptedException {
    ClusterDirectory.writePrivately(directory.hospitalFile("a"), "version: 1\npause: a review\n");
    assertThat(released.await(20, TimeUnit.SECONDS)).isTrue();

    flows.countDown();
    assertThatThrownBy(calls.getLast()::join).hasCauseInstanceOf(RpcException.class);
  }
}
