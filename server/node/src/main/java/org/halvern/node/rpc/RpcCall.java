package org.halvern.node.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.halvern.node.config.NodeConfig;

/** What a handler knows of the call it serves. */
public interface RpcCall {
  /** The authenticated caller, whose role the method admits. Its site is for handlers to check. */
  NodeConfig caller();

  /** How much longer the caller will wait. */
  Duration timeLeft();

  /** Whether the caller has given up, run out of time or lost its connection. */
  boolean isCancelled();

  /** Names the work to cancel if the caller leaves. */
  void attach(CompletableFuture<?> work);

  /**
   * Tells a caller that {@linkplain RpcClient#callWithNotes takes notes} something before the
   * reply. It does not block, and a short message may pass a long one.
   */
  void note(byte[] note);

  /**
   * Blocks until the socket has taken all that was sent.
   *
   * @throws java.util.concurrent.CancellationException if the caller leaves
   */
  void awaitSent();

  /** Likewise, until the caller has consented to a note. */
  void awaitConsent();

  /**
   * Runs this once the reply has been written or dropped, so that its memory stays charged for as
   * long as it is queued. It must not block.
   */
  void keepUntilSent(Runnable release);
}
