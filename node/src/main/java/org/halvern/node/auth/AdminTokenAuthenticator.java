package org.halvern.node.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Optional;

/** Knows one token, which may do everything. */
public final class AdminTokenAuthenticator implements Authenticator {
  private static final Principal ADMIN =
      new Principal() {
        @Override
        public String name() {
          return "admin";
        }

        @Override
        public boolean may(Permission permission) {
          return true;
        }
      };

  private final byte[] adminToken;

  public AdminTokenAuthenticator(String adminToken) {
    this.adminToken = adminToken.getBytes(UTF_8);
  }

  @Override
  public Optional<Principal> authenticate(String token) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), adminToken)
        ? Optional.of(ADMIN)
        : Optional.empty();
  }
}
