package org.halvern.gateway.sites;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.rpc.RpcServer;
import org.halvern.node.rpc.Transport;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SummaryReply;

/** A replica on a real socket that replies with its own name, as late or as badly as it is told. */
final class FakeReplica implements AutoCloseable {
  static final long FOREVER_MILLIS = 3_600_000;

  /** Too much work for the call to be taken as a sample of this machine's lag. */
  private static final long SPENT_MICROS = 10_000;

  final AtomicInteger calls = new AtomicInteger();
  final AtomicInteger cancellations = new AtomicInteger();

  /** Delays pings too, like a pause or a slow link. */
  volatile long linkMillis;

  volatile long workMillis;
  volatile boolean serving = true;
  volatile Refusal refusal;
  private final RpcServer server;

  FakeReplica(Transport transport, NodeConfig self, ClusterConfig cluster) throws IOException {
    server = new RpcServer(transport, self, () -> cluster);
    server.handle(SiteCalls.PING, (_, _) -> after(linkMillis, serving));
    SummaryReply reply =
        SummaryReply.newBuilder()
            .setReply(ByteString.copyFromUtf8(self.name()))
            .setSpentMicros(SPENT_MICROS)
            .build();
    server.handle(
        SiteCalls.SUMMARIZE,
        (_, _) -> {
          calls.incrementAndGet();
          if (refusal != null) {
            throw refusal;
          }
          CompletableFuture<SummaryReply> work = after(linkMillis + workMillis, reply);
          var _ = work.whenComplete((_, _) -> cancellations.addAndGet(work.isCancelled() ? 1 : 0));
          return work;
        });
    server.start();
  }

  private static <T> CompletableFuture<T> after(long millis, T value) {
    return new CompletableFuture<T>().completeOnTimeout(value, millis, MILLISECONDS);
  }

  @Override
  public void close() {
    server.close();
  }
}
