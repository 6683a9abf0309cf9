package org.halvern.ledger.wire;

import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcMethod;

/** The remote methods to and from the ledger. */
public final class LedgerMethods {
  /** Served by the ledger, which decides command by command who may send it. */
  public static final RpcMethod<Request, Reply> CALL =
      RpcMethod.unary("ledger.v1/Call", Request.parser(), Reply.parser(), Role.values());

  /** Served by site replicas and gateways: how far the ledger has told them that it got. */
  public static final RpcMethod<Nothing, Seen> SEEN =
      RpcMethod.unary("ledger.v1/Seen", Nothing.parser(), Seen.parser(), Role.LEDGER);

  /** Served by site replicas, to their siblings: they sync the mark as if they had been told it. */
  public static final RpcMethod<Seen, Nothing> TELL_SEEN =
      RpcMethod.unary("ledger.v1/TellSeen", Seen.parser(), Nothing.parser(), Role.SITE);

  /** Served by site replicas: what they have applied, and whether that includes the given point. */
  public static final RpcMethod<Point, Holdings> HOLDINGS =
      RpcMethod.unary("ledger.v1/Holdings", Point.parser(), Holdings.parser(), Role.LEDGER);

  private static final int BULK_BYTES = 16 << 10;

  private LedgerMethods() {}

  /** Whether the command is part of a large transfer, and so gives way to all others. */
  public static boolean isBulk(Command command) {
    return (command.hasRegister() || command.hasWriteChunk())
        && command.getSerializedSize() > BULK_BYTES;
  }
}
