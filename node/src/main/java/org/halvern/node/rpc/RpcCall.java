package org.halvern.node.rpc;

import java.time.Duration;
import org.halvern.node.config.NodeConfig;

/** What a handler knows of the call it serves. */
public interface RpcCall {
  /** The authenticated caller, whose role the method admits. Its site is for handlers to check. */
  NodeConfig caller();

  /** How much longer the caller will wait. */
  Duration timeLeft();

  /** Whether the caller has given up, run out of time or lost its connection. */
  boolean isCancelled();
}
