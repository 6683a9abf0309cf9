package org.halvern.node.rpc;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.halvern.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/** The server's end of one admitted call. */
final class IncomingCall implements RpcCall {
  final int number;
  final long deadlineNanos;
  private final ServedConnection connection;
  private final NodeConfig caller;
  private final String method;
  private final CompletableFuture<Boolean> consent = new CompletableFuture<>();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile boolean cancelled;
  private volatile @Nullable CompletableFuture<?> work;

  IncomingCall(
      ServedConnection connection,
      int number,
      NodeConfig caller,
      String method,
      long deadlineNanos) {
    this.connection = connection;
    this.number = number;
    this.caller = caller;
    this.method = method;
    this.deadlineNanos = deadlineNanos;
  }

  @Override
  public NodeConfig caller() {
    return caller;
  }

  @Override
  public Duration timeLeft() {
    return Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public void attach(CompletableFuture<?> started) {
    work = started;
    if (cancelled) {
      started.cancel(false);
    }
  }

  void cancel() {
    cancelled = true;
    consent.cancel(false);
    CompletableFuture<?> started = work;
    if (started != null) {
      started.cancel(false);
    }
  }

  void consent() {
    consent.complete(true);
  }

  @Override
  public void awaitConsent() {
    consent.join();
  }

  @Override
  public void note(byte[] note) {
    connection.outbox().send(new Message(Message.Type.NOTE, number, checked(note)));
  }

  @Override
  public void awaitSent() {
    try {
      if (!connection.outbox().awaitEmpty() || cancelled) {
        throw new CancellationException("the caller has left");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }

  @Override
  public void keepUntilSent(Runnable release) {
    var _ = ended.thenRun(release);
  }

  void reply(byte[] reply) {
    finish(() -> new Message(Message.Type.REPLY, number, checked(reply)));
  }

  void fail(Throwable failure) {
    finish(() -> Failures.ofHandler(number, method, failure));
  }

  private void finish(Supplier<Message> last) {
    if (cancelled) {
      end();
    } else {
      connection.finish(this, last.get());
    }
  }

  /** Its handler is done, and its last message is written or dropped. */
  void end() {
    ended.complete(true);
  }

  private static byte[] checked(byte[] message) {
    if (message.length > RpcMethod.MAX_MESSAGE_BYTES) {
      throw new IllegalStateException("a reply of " + message.length + " bytes is too large");
    }
    return message;
  }
}
