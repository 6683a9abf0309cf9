package org.halvern.node.rpc;

/**
 * A call that got no answer. Unless the kind is {@code DENIED}, the handler may have run. A handler
 * that said no is no such failure: its {@link org.halvern.model.Refusal} reaches the caller as one.
 */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why there was no answer. */
  public enum Kind {
    /** No connection could be made, or it broke. */
    UNREACHABLE,
    TIMED_OUT,
    /** The other node does not accept the caller's identity or role. */
    DENIED,
    /** The handler threw, or the other node does not have the method. */
    FAILED
  }

  private final Kind kind;

  public RpcException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
