package org.halvern.ledger.wire;

import java.util.Comparator;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcMethod;

/** The remote methods to and from the ledger. */
public final class LedgerMethods {
  /** Served by the ledger, which decides command by command who may send it. */
  public static final RpcMethod<Request, Reply> CALL =
      RpcMethod.unary("ledger.v6/Call", Request.parser(), Reply.parser(), Role.values());

  /** Served by every ledger node, from what it has applied. */
  public static final RpcMethod<ReadPages, PageRun> READ_PAGES =
      RpcMethod.unary(
          "directory.v1/ReadPages",
          Codec.of(ReadPages.parser()),
          Codec.sharing(PageRun.parser()),
          Role.GATEWAY);

  /** A run ends with the page that reaches either. */
  public static final int PAGE_RUN_BYTES = 2 << 20;

  public static final int PAGE_RUN_PAGES = 4096;

  /** Served by every node: all that it remembers of the ledger. */
  public static final RpcMethod<Nothing, Testimony> TESTIFY =
      RpcMethod.unary("ledger.v6/Testify", Nothing.parser(), Testimony.parser(), Role.LEDGER);

  /** Served by ledger nodes: it is not unbroken until a reviewed ledger has answered it again. */
  public static final RpcMethod<Nothing, Nothing> NOTE_BREAK =
      RpcMethod.unary("ledger.v6/NoteBreak", Nothing.parser(), Nothing.parser(), Role.LEDGER);

  /** Served by ledger nodes: it answers once it has applied that entry. Since release 0.7.0. */
  public static final RpcMethod<Seen, Nothing> HOLD =
      RpcMethod.unary("ledger.v6/Hold", Seen.parser(), Nothing.parser(), Role.LEDGER);

  /**
   * Served by every node: it calls the ledger, and syncs the mark of the answer. Telling it a mark
   * instead could overwrite one that the ledger has forgotten.
   */
  public static final RpcMethod<Nothing, Testimony> CALL_BACK =
      RpcMethod.unary("ledger.v6/CallBack", Nothing.parser(), Testimony.parser(), Role.LEDGER);

  /**
   * A {@link #CALL_BACK} before which a site's leader logs the ledger's withdrawals, and so counts.
   */
  public static final RpcMethod<Nothing, Testimony> KEEP_WITHDRAWALS =
      RpcMethod.unary(
          "ledger.v6/KeepWithdrawals", Nothing.parser(), Testimony.parser(), Role.LEDGER);

  /**
   * Served by site replicas and ledger nodes: whether the erased patients have left their files.
   */
  public static final RpcMethod<Nothing, ErasureProgress> ERASURE =
      RpcMethod.unary("ledger.v6/Erasure", Nothing.parser(), ErasureProgress.parser(), Role.LEDGER);

  /** A {@link #CALL_BACK} for which the node also saves that the token of this name is revoked. */
  public static final RpcMethod<TokenName, Testimony> TELL_REVOKED =
      RpcMethod.unary("ledger.v6/TellRevoked", TokenName.parser(), Testimony.parser(), Role.LEDGER);

  /**
   * Served by every node: whether the token of this name is revoked. It refuses if it cannot say.
   */
  public static final RpcMethod<TokenName, Recollection> RECALL_TOKEN =
      RpcMethod.unary(
          "ledger.v6/RecallToken", TokenName.parser(), Recollection.parser(), Role.values());

  /** For a site replica: the same, by the word of enough sites. */
  public static final RpcMethod<TokenName, StoredToken> POLL_TOKEN =
      RpcMethod.unary("ledger.v6/PollToken", TokenName.parser(), StoredToken.parser(), Role.SITE);

  /**
   * Served by site replicas, to their siblings: they sync the mark as if they had been told it, and
   * answer with their highest.
   */
  public static final RpcMethod<Seen, Seen> TELL_SEEN =
      RpcMethod.unary("ledger.v6/TellSeen", Seen.parser(), Seen.parser(), Role.SITE);

  /**
   * Served by site replicas, to their siblings: their highest mark, which counts if they cannot
   * have forgotten one.
   */
  public static final RpcMethod<Nothing, Testimony> RECALL =
      RpcMethod.unary("ledger.v6/Recall", Nothing.parser(), Testimony.parser(), Role.SITE);

  /** Served by site replicas, to their siblings: they keep an audit entry until a ledger has it. */
  public static final RpcMethod<Command, Nothing> KEEP_AUDIT =
      RpcMethod.unary("ledger.v6/KeepAudit", Command.parser(), Nothing.parser(), Role.SITE);

  /** Served by site replicas: what they have applied, and whether that includes the given point. */
  public static final RpcMethod<Point, Holdings> HOLDINGS =
      RpcMethod.unary("ledger.v6/Holdings", Point.parser(), Holdings.parser(), Role.LEDGER);

  /** Served by every node. Other nodes than the ledger's call it to keep a connection open. */
  public static final RpcMethod<Nothing, ClockReading> READ_CLOCK =
      RpcMethod.unary("clock.v1/Read", Nothing.parser(), ClockReading.parser(), Role.values());

  public static final Comparator<Seen> SEEN_ORDER =
      Comparator.comparingInt(Seen::getEpoch).thenComparingLong(Seen::getPosition);

  private static final int BULK_BYTES = 16 << 10;

  private LedgerMethods() {}

  /** Whether the command is part of a large transfer, and so gives way to all others. */
  public static boolean isBulk(Command command) {
    return (command.hasReport()
            || command.hasWriteChunk()
            || command.hasSaveDefinition()
            || command.hasKeepRecord()
            || command.hasChangeWithdrawals()
            || command.hasHandInWithdrawals())
        && command.getSerializedSize() > BULK_BYTES;
  }
}
