package org.halvern.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * The OpenID Connect issuer whose access tokens the gateways accept.
 *
 * @param scope what the workbench asks the issuer for
 * @param roles by the issuer's group
 * @param afterRebuild the rebuild of the ledger since which an admin has barred people anew, or 0
 */
public record SignInConfig(
    String issuer,
    String audience,
    String clientId,
    String scope,
    Map<String, List<String>> roles,
    int afterRebuild) {
  static final String DEFAULT_SCOPE = "openid profile";

  private static final List<String> GRANTABLE = List.of("counts", "members", "sites");

  public SignInConfig {
    checkArgument(
        isProtected(URI.create(issuer)), "\"issuer\" must be an https address, unless on loopback");
    checkArgument(
        !audience.isBlank() && !clientId.isBlank(), "\"audience\" and \"clientId\" need a value");
    checkArgument(
        roles.values().stream().allMatch(GRANTABLE::containsAll),
        "a group can have only the roles %s",
        String.join(", ", GRANTABLE));
  }

  /** Whether nobody on the network can read or change what is sent there. */
  public static boolean isProtected(URI address) {
    String host = address.getHost();
    if (host == null) {
      return false;
    }
    return "https".equals(address.getScheme())
        || ("http".equals(address.getScheme())
            && HostConfig.isLoopback(HostAndPort.fromString(host).getHost()));
  }
}
