package org.halvern.node.rpc;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.Deadline;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.halvern.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/** The server's end of one admitted call. gRPC calls the listener methods on an event loop. */
final class IncomingCall extends ServerCall.Listener<byte[]> implements RpcCall {
  private final ServerCall<byte[], byte[]> call;
  private final NodeConfig caller;
  private final @Nullable Deadline deadline = Context.current().getDeadline();
  private final BiFunction<byte[], IncomingCall, CompletableFuture<?>> handler;
  private volatile boolean cancelled;
  private byte @Nullable [] request;
  private @Nullable CompletableFuture<?> work;
  private boolean headersSent;

  /** The handler returns the work to cancel if the caller leaves. */
  IncomingCall(
      ServerCall<byte[], byte[]> call,
      NodeConfig caller,
      BiFunction<byte[], IncomingCall, CompletableFuture<?>> handler) {
    this.call = call;
    this.caller = caller;
    this.handler = handler;
  }

  @Override
  public NodeConfig caller() {
    return caller;
  }

  @Override
  public Duration timeLeft() {
    return deadline == null
        ? Duration.ZERO
        : Duration.ofNanos(Math.max(0, deadline.timeRemaining(TimeUnit.NANOSECONDS)));
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public void onMessage(byte[] message) {
    request = message;
  }

  @Override
  public void onHalfClose() {
    byte[] message = request;
    request = null;
    if (message == null) {
      call.close(Status.INVALID_ARGUMENT.withDescription("no request"), new Metadata());
      return;
    }
    try {
      work = handler.apply(message, this);
    } catch (RuntimeException e) {
      finish(e);
    }
  }

  @Override
  public void onCancel() {
    cancelled = true;
    onReady();
    if (work != null) {
      work.cancel(false);
    }
  }

  @Override
  public synchronized void onReady() {
    notifyAll();
  }

  void send(byte[] reply) {
    if (!headersSent) {
      headersSent = true;
      call.sendHeaders(new Metadata());
    }
    call.sendMessage(reply);
  }

  /** Blocks until the connection can take more without queueing it. */
  synchronized void awaitRoom() {
    try {
      while (!cancelled && !call.isReady()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
    if (cancelled) {
      throw new CancellationException("the caller has left");
    }
  }

  void finish(@Nullable Throwable failure) {
    if (cancelled) {
      return;
    }
    if (failure == null) {
      call.close(Status.OK, new Metadata());
    } else {
      Failures.send(call, failure);
    }
  }
}
