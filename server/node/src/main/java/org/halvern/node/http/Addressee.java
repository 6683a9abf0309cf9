package org.halvern.node.http;

import io.javalin.http.Context;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.config.NodeConfig;

/**
 * Which site a request is meant for. Without it, a client with a wrong address and a token for both
 * sites would save one hospital's events at another. Its token already names the cluster.
 */
public final class Addressee {
  public static final String HEADER = "Halvern-Site";

  /** On the reply to a write, if the replica leads its site. Writes cost least when sent there. */
  public static final String LEADER_HEADER = "Halvern-Leader";

  private Addressee() {}

  static void require(Context request, NodeConfig self) {
    String site = request.header(HEADER);
    if (site != null && !site.equals(self.site())) {
      throw new Refusal(
          ErrorCode.WRONG_SITE,
          "%s belongs to %s, not to site %s; correct the address, or cluster.yaml"
              .formatted(self.name(), self.group(), site));
    }
  }
}
