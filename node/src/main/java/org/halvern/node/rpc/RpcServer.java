package org.halvern.node.rpc;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.HandlerRegistry;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerMethodDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalNettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * Serves calls from other nodes. Handlers may be added at any time. A {@link
 * org.halvern.model.Refusal} that one throws reaches the caller with its kind and text.
 */
public final class RpcServer implements AutoCloseable {
  private static final int MAX_CALLS_PER_CONNECTION = 4096;

  /**
   * Runs on a network thread, so it must not block. Its future is cancelled if the caller leaves.
   */
  @FunctionalInterface
  public interface AsyncHandler<Q, R> {
    CompletableFuture<R> handle(Q request, RpcCall call);
  }

  /** Runs on a virtual thread of its own, which is never interrupted. */
  @FunctionalInterface
  public interface BlockingHandler<Q, R> {
    R handle(Q request, RpcCall call) throws Exception;
  }

  /**
   * Runs on a virtual thread of its own. {@code replies} blocks while the caller is behind, and
   * throws {@link java.util.concurrent.CancellationException} once it has left.
   */
  @FunctionalInterface
  public interface StreamHandler<Q, R> {
    void handle(Q request, RpcCall call, Consumer<R> replies) throws Exception;
  }

  private final Transport transport;
  private final NodeConfig self;
  private final Supplier<ClusterConfig> cluster;
  private final Map<String, ServerMethodDefinition<?, ?>> methods = new ConcurrentHashMap<>();
  private @Nullable Server server;

  public RpcServer(Transport transport, NodeConfig self, Supplier<ClusterConfig> cluster) {
    this.transport = transport;
    this.self = self;
    this.cluster = cluster;
  }

  public <Q, R> void handle(RpcMethod<Q, R> method, AsyncHandler<Q, R> handler) {
    register(
        method,
        (request, call) -> {
          CompletableFuture<R> work = handler.handle(method.request.decoder().apply(request), call);
          var _ =
              work.thenAccept(reply -> call.send(method.reply.encoder().apply(reply)))
                  .whenComplete((_, failure) -> call.finish(failure));
          return work;
        });
  }

  public <Q, R> void handleBlocking(RpcMethod<Q, R> method, BlockingHandler<Q, R> handler) {
    handle(method, (request, call) -> onVirtualThread(() -> handler.handle(request, call)));
  }

  public <Q, R> void handleStream(RpcMethod<Q, R> method, StreamHandler<Q, R> handler) {
    register(
        method,
        (request, call) -> {
          Consumer<R> replies =
              reply -> {
                call.awaitRoom();
                call.send(method.reply.encoder().apply(reply));
              };
          return onVirtualThread(
                  () -> {
                    handler.handle(method.request.decoder().apply(request), call, replies);
                    return true;
                  })
              .whenComplete((_, failure) -> call.finish(failure));
        });
  }

  /** Opens the port. */
  public synchronized void start() throws IOException {
    InetSocketAddress address = new InetSocketAddress(self.host().bind(), self.rpcPort());
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address, transport.security.serverCredentials())
            .channelType(Transport.serverChannelType())
            .bossEventLoopGroup(transport.eventLoops)
            .workerEventLoopGroup(transport.eventLoops)
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .directExecutor()
            .flowControlWindow(Transport.FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(RpcMethod.MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .keepAliveTime(6L * Transport.KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .fallbackHandlerRegistry(
                new HandlerRegistry() {
                  @Override
                  public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
                      String name, @Nullable String authority) {
                    return methods.get(name);
                  }
                });
    InternalNettyServerBuilder.setStatsEnabled(builder, false);
    InternalNettyServerBuilder.setTracingEnabled(builder, false);
    server = builder.build().start();
  }

  @Override
  public synchronized void close() {
    if (server != null) {
      server.shutdownNow();
    }
  }

  private void register(
      RpcMethod<?, ?> method, BiFunction<byte[], IncomingCall, CompletableFuture<?>> handler) {
    ServerMethodDefinition<byte[], byte[]> definition =
        ServerMethodDefinition.create(
            method.descriptor, (call, headers) -> admit(method, call, headers, handler));
    if (methods.putIfAbsent(method.name(), definition) != null) {
      throw new IllegalStateException(method.name() + " already has a handler");
    }
  }

  private ServerCall.Listener<byte[]> admit(
      RpcMethod<?, ?> method,
      ServerCall<byte[], byte[]> call,
      Metadata headers,
      BiFunction<byte[], IncomingCall, CompletableFuture<?>> handler) {
    Optional<NodeConfig> caller =
        transport.security.callerName(call.getAttributes(), headers).flatMap(cluster.get()::node);
    Status denial;
    if (caller.isEmpty()) {
      denial = Status.UNAUTHENTICATED.withDescription("the caller is no node of this cluster");
    } else if (!self.name().equals(headers.get(Transport.RECIPIENT))) {
      denial = Status.UNAVAILABLE.withDescription("this port belongs to " + self.name());
    } else if (!method.callers.contains(caller.get().role())) {
      denial =
          Status.PERMISSION_DENIED.withDescription(
              "a " + caller.get().role().label() + " may not call " + method.name());
    } else {
      call.request(1);
      return new IncomingCall(call, caller.get(), handler);
    }
    call.close(denial, new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private <R> CompletableFuture<R> onVirtualThread(Callable<R> work) {
    CompletableFuture<R> result = new CompletableFuture<>();
    transport.virtualThreads.execute(
        () -> {
          try {
            result.complete(work.call());
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
