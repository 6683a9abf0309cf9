package org.halvern.node.summaries;

import com.google.common.primitives.Ints;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcMethod;

/** The methods that a site replica offers to gateways. */
public final class SiteCalls {
  /** One round of a query, on one version of the site. Its notes are {@linkplain #offer offers}. */
  public static final RpcMethod<SummaryCall, SummaryReply> SUMMARIZE =
      RpcMethod.unary(
          "summaries.v3/Summarize",
          Codec.sharing(SummaryCall.parser()),
          Codec.sharing(SummaryReply.parser()),
          Role.GATEWAY);

  public static final Codec<Boolean> SERVES =
      new Codec<>(serving -> new byte[] {(byte) (serving ? 1 : 0)}, reply -> reply[0] == 1);

  /**
   * Answered ahead of all work, so it tells a busy replica from a stopped one. The request is
   * empty. Gateways answer it too.
   */
  public static final RpcMethod<byte[], Pong> PING =
      RpcMethod.unary("summaries.v3/Ping", Codec.BYTES, Pong.CODEC, Role.GATEWAY);

  /** Gives its request back, so that a gateway can try the link with large packets. */
  public static final RpcMethod<byte[], byte[]> ECHO =
      RpcMethod.unary("summaries.v3/Echo", Codec.BYTES, Codec.BYTES, Role.GATEWAY);

  /** How a replica refuses a version that it will never have, as after a loss was accepted. */
  public static final ErrorCode NEVER_HERE = ErrorCode.CONFLICT;

  private static final int ENVELOPE_BYTES = 1 << 20;

  private SiteCalls() {}

  /** A note that a reply of that size awaits consent; with 0, that the work goes on. */
  public static byte[] offer(int bytes) {
    return Ints.toByteArray(bytes);
  }

  public static int offeredBytes(byte[] note) {
    return Ints.fromByteArray(note);
  }

  /** Refuses a request or reply that no replica could carry. */
  public static void checkSize(int bytes) {
    if (bytes > RpcMethod.MAX_MESSAGE_BYTES - ENVELOPE_BYTES) {
      throw new Refusal(ErrorCode.TOO_COSTLY, "this query needs too much of one site; narrow it");
    }
  }

  public static VersionWanted encode(SiteVersion version) {
    return VersionWanted.newBuilder()
        .setVersion(version.version())
        .setPosition(version.position())
        .setHash(version.hash())
        .addAllWaitingParts(version.waitingParts())
        .addAllReleasedParts(version.releasedParts())
        .setPatientCount(version.patientCount())
        .setRowsChanged(version.rowsChanged())
        .setHistory(version.history())
        .setUnknown(version.unknown())
        .setVerdicts(version.verdicts())
        .build();
  }

  public static SiteVersion decode(VersionWanted version) {
    return new SiteVersion(
        version.getVersion(),
        version.getPosition(),
        version.getHash(),
        version.getWaitingPartsList(),
        version.getReleasedPartsList(),
        version.getPatientCount(),
        version.getRowsChanged(),
        version.getHistory(),
        version.getUnknown(),
        version.getVerdicts());
  }
}
