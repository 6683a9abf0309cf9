package org.halvern.node.summaries;

import org.halvern.model.SiteVersion;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcMethod;

/** The methods that a site replica offers to gateways. */
public final class SiteCalls {
  /** One round of a query, on one version of the site. */
  public static final RpcMethod<SummaryCall, SummaryReply> SUMMARIZE =
      RpcMethod.unary(
          "summaries.v1/Summarize", SummaryCall.parser(), SummaryReply.parser(), Role.GATEWAY);

  /**
   * Empty both ways, and answered ahead of all work: it tells a busy replica from a stopped one.
   */
  public static final RpcMethod<byte[], byte[]> PING =
      RpcMethod.unary("summaries.v1/Ping", Codec.BYTES, Codec.BYTES, Role.GATEWAY);

  /** The codes that one version of the site stores, as {@link StoredCodes}. */
  public static final RpcMethod<SummaryCall, SummaryReply> LIST_CODES =
      RpcMethod.unary(
          "summaries.v1/ListCodes", SummaryCall.parser(), SummaryReply.parser(), Role.GATEWAY);

  private SiteCalls() {}

  public static VersionWanted encode(SiteVersion version) {
    return VersionWanted.newBuilder()
        .setVersion(version.version())
        .setPosition(version.position())
        .setHash(version.hash())
        .addAllWaitingParts(version.waitingParts())
        .setPatientCount(version.patientCount())
        .build();
  }

  public static SiteVersion decode(VersionWanted version) {
    return new SiteVersion(
        version.getVersion(),
        version.getPosition(),
        version.getHash(),
        version.getWaitingPartsList(),
        version.getPatientCount());
  }
}
