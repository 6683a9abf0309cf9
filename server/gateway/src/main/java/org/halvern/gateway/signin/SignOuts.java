package org.halvern.gateway.signin;

import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.nimbusds.jwt.JWTClaimsSet;
import java.util.List;
import java.util.UUID;

/**
 * The latest sign-out of each session, by which a page of this gateway learns of one at another. An
 * issuer that names no session has one for each person.
 */
final class SignOuts {
  private static final int MOST_SESSIONS = 10_000;

  private final Cache<List<String>, String> latest =
      CacheBuilder.newBuilder().maximumSize(MOST_SESSIONS).build();

  void add(JWTClaimsSet token) {
    latest.put(sessionOf(token), UUID.randomUUID().toString());
  }

  /** Text that changes with each sign-out, and is empty if this gateway knows of none. */
  String last(JWTClaimsSet token) {
    return Strings.nullToEmpty(latest.getIfPresent(sessionOf(token)));
  }

  private static List<String> sessionOf(JWTClaimsSet token) {
    return List.of(token.getSubject(), String.valueOf(token.getClaim("sid")));
  }
}
