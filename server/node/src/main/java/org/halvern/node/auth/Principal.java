package org.halvern.node.auth;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.halvern.model.Refusal;

/**
 * The holder of a valid token.
 *
 * @param name names the holder in the audit trail and for fair sharing; never the token itself
 * @param requestsPerMinute what each node takes from this holder
 * @param shownName what the issuer calls someone who has signed in, or empty; it is not unique
 */
public record Principal(
    String name,
    List<TokenRole> roles,
    Optional<Instant> expires,
    int requestsPerMinute,
    String shownName) {
  public static final int DEFAULT_REQUESTS_PER_MINUTE = 300_000;

  /** Begins the name of someone who has signed in. No token's name has a colon. */
  public static final String PERSON_PREFIX = "oidc:";

  public Principal(
      String name, List<TokenRole> roles, Optional<Instant> expires, int requestsPerMinute) {
    this(name, roles, expires, requestsPerMinute, "");
  }

  public static boolean isPerson(String name) {
    return name.matches(PERSON_PREFIX + "[ -~]{1,255}");
  }

  /** The holder of a token that never expires. */
  public static Principal permanent(String name, TokenRole role) {
    return new Principal(name, List.of(role), Optional.empty(), DEFAULT_REQUESTS_PER_MINUTE);
  }

  public boolean may(Permission permission) {
    for (TokenRole role : roles) {
      if (role.allows(permission)) {
        return true;
      }
    }
    return false;
  }

  /** Refuses with 403 unless the holder has the permission. */
  public void require(Permission permission) {
    if (!may(permission)) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "this token may not " + permission.describe());
    }
  }
}
