package org.halvern.workbench;

import io.javalin.http.Context;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/** The gateways that a page of this one may move on to, and whose pages may move on to this one. */
record GatewayOrigins(NodeContext node) {
  /**
   * None for a page that came through a proxy or a tunnel. At that browser the configured addresses
   * may be someone else's, who must not get the token.
   */
  List<String> offeredTo(Context request) {
    String own = URI.create(originOf(node.self())).getRawAuthority();
    return own.equalsIgnoreCase(request.host()) ? origins() : List.of();
  }

  List<String> origins() {
    return node.cluster().nodes(Role.GATEWAY).stream().map(this::originOf).toList();
  }

  /** As a browser spells it. */
  private String originOf(NodeConfig gateway) {
    URI url = node.cluster().url(gateway);
    return (url.getScheme() + "://" + url.getRawAuthority())
        .toLowerCase(Locale.ROOT)
        .replaceFirst("^(https:.*):443$|^(http:.*):80$", "$1$2");
  }
}
