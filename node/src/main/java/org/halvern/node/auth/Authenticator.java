package org.halvern.node.auth;

import java.util.Optional;

/** Turns a bearer token into its holder. */
@FunctionalInterface
public interface Authenticator {
  /** Empty for a token that is unknown, expired or revoked. */
  Optional<Principal> authenticate(String token);
}
