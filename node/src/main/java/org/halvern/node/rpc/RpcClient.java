package org.halvern.node.rpc;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.halvern.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * Calls other nodes, over one connection each. It never retries. A call fails with the handler's
 * {@link org.halvern.model.Refusal} or with an {@link RpcException}.
 */
public final class RpcClient implements AutoCloseable {
  private static final int STREAM_READ_AHEAD = 2;

  /** Takes the items of a streamed reply. */
  @FunctionalInterface
  public interface Receiver<R> {
    void accept(R item) throws IOException;
  }

  private final Transport transport;
  private final Map<String, Connection> connections = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public RpcClient(Transport transport) {
    this.transport = transport;
  }

  /**
   * Starts a call. The future completes on a virtual thread, where stages may block. Cancelling
   * this future (not a stage derived from it) cancels the handler.
   */
  public <Q, R> CompletableFuture<R> call(
      NodeConfig node, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return call(node, method, request, timeout, transport.virtualThreads);
  }

  /** Like {@link #call}, but completes on a network thread, where stages must be brief. */
  public <Q, R> CompletableFuture<R> callDirect(
      NodeConfig node, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return call(node, method, request, timeout, Runnable::run);
  }

  /**
   * Makes a streaming call, and hands each item to the receiver on this thread. The sender is held
   * back while the receiver is busy, and cancelled if it throws.
   *
   * @param timeout for the whole stream; a peer that falls silent is noticed within 15 seconds
   */
  public <Q, R> void stream(
      NodeConfig node, RpcMethod<Q, R> method, Q request, Duration timeout, Receiver<R> receiver)
      throws IOException {
    record End(Status status, Metadata trailers) {}
    BlockingQueue<Object> arrivals = new LinkedBlockingQueue<>(); // bounded by what is requested
    ClientCall.Listener<byte[]> listener =
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(byte[] message) {
            arrivals.add(message);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            arrivals.add(new End(status, trailers));
          }
        };
    ClientCall<byte[], byte[]> call = start(node, method, request, timeout, listener);
    try {
      Object arrival = arrivals.take();
      while (arrival instanceof byte[] message) {
        receiver.accept(method.reply.decoder().apply(message));
        call.request(1);
        arrival = arrivals.take();
      }
      End end = (End) arrival;
      if (!end.status().isOk()) {
        throw Failures.received(node.name(), end.status(), end.trailers());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading from " + node.name());
    } finally {
      call.cancel("the caller stopped reading", null);
    }
  }

  @Override
  public void close() {
    closed = true;
    connections.values().forEach(Connection::close);
  }

  private <Q, R> CompletableFuture<R> call(
      NodeConfig node, RpcMethod<Q, R> method, Q request, Duration timeout, Executor completer) {
    CompletableFuture<R> result = new CompletableFuture<>();
    ClientCall.Listener<byte[]> listener =
        new ClientCall.Listener<>() {
          private byte @Nullable [] reply;

          @Override
          public void onMessage(byte[] message) {
            reply = message;
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (!result.isDone()) {
              completer.execute(() -> complete(status, trailers));
            }
          }

          private void complete(Status status, Metadata trailers) {
            if (!status.isOk() || reply == null) {
              result.completeExceptionally(Failures.received(node.name(), status, trailers));
              return;
            }
            try {
              result.complete(method.reply.decoder().apply(reply));
            } catch (RuntimeException e) {
              result.completeExceptionally(
                  new RpcException(RpcException.Kind.FAILED, node.name() + ": bad reply: " + e));
            }
          }
        };
    ClientCall<byte[], byte[]> call = start(node, method, request, timeout, listener);
    var _ =
        result.whenComplete(
            (_, _) -> {
              if (result.isCancelled()) {
                call.cancel("the caller no longer needs it", null);
              }
            });
    return result;
  }

  private <Q> ClientCall<byte[], byte[]> start(
      NodeConfig node,
      RpcMethod<Q, ?> method,
      Q request,
      Duration timeout,
      ClientCall.Listener<byte[]> listener) {
    byte[] message = method.request.encoder().apply(request);
    Metadata headers = new Metadata();
    headers.put(Transport.RECIPIENT, node.name());
    transport.security.identify(headers);
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS);
    // Made inside a handler, a call would otherwise die with the call that the handler serves.
    Context outer = Context.ROOT.attach();
    try {
      ClientCall<byte[], byte[]> call =
          connection(node).channel().newCall(method.descriptor, options);
      call.start(listener, headers);
      call.request(STREAM_READ_AHEAD);
      call.sendMessage(message);
      call.halfClose();
      return call;
    } finally {
      Context.ROOT.detach(outer);
    }
  }

  private Connection connection(NodeConfig node) {
    Connection known = connections.get(node.name());
    return known != null && known.leadsTo(node) ? known : connect(node);
  }

  private synchronized Connection connect(NodeConfig node) {
    Connection known = connections.get(node.name());
    if (known != null && known.leadsTo(node)) {
      return known;
    }
    Connection fresh = new Connection(transport, node);
    connections.put(node.name(), fresh);
    if (known != null) {
      known.close();
    }
    if (closed) {
      fresh.close();
    }
    return fresh;
  }
}
