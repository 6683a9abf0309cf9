package org.halvern.gateway.signin;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.config.SignInConfig;
import org.jspecify.annotations.Nullable;

/** Checks an issuer's JWT access tokens, and says whom they stand for. */
record AccessTokens(SignInConfig config, IssuerClient issuer) {
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Sets.union(JWSAlgorithm.Family.RSA, JWSAlgorithm.Family.EC);

  private static final int MAX_SHOWN_NAME_CHARS = 255;

  private static final Duration MOST_CLOCK_SKEW = Duration.ofMinutes(1);

  /** Refuses with 401 unless the signature, issuer, audience and times are right. */
  JWTClaimsSet verify(String token) {
    JWTClaimsSet claims = verifyOrigin(token, Set.of(config.audience()));
    Instant now = Instant.now();
    if (!expiry(claims).isAfter(now)) {
      throw invalid("it has expired");
    } else if (claims.getNotBeforeTime() != null
        && !claims.getNotBeforeTime().toInstant().isBefore(now.plus(MOST_CLOCK_SKEW))) {
      throw invalid("it is not valid yet");
    }
    return claims;
  }

  /**
   * The same at any time, and also of the workbench's ID tokens. Such a token names a session to
   * end, and must let nobody in.
   */
  JWTClaimsSet verifyOrigin(String token) {
    return verifyOrigin(token, ImmutableSet.of(config.audience(), config.clientId()));
  }

  private JWTClaimsSet verifyOrigin(String token, Set<String> audiences) {
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            new JOSEObjectType("application/jwt"),
            null));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(ALGORITHMS, (wanted, _) -> issuer.keys(wanted)));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            // The library asks this set whether it has null, which Set.of would not allow.
            new HashSet<>(audiences),
            new JWTClaimsSet.Builder().issuer(config.issuer()).build(),
            Set.of("sub", "exp"),
            Set.of()) {
          // So the library leaves the times alone.
          @Override
          protected @Nullable Date currentTime() {
            return null;
          }
        });
    JWTClaimsSet claims;
    try {
      claims = processor.process(token, null);
    } catch (ParseException | BadJOSEException | JOSEException e) {
      throw invalid(String.valueOf(e.getMessage()));
    } catch (NullPointerException e) {
      // So the library meets a header that is the JSON value null.
      throw invalid("it is malformed");
    }
    // The library takes a claim that is null as present.
    if (claims.getExpirationTime() == null) {
      throw invalid("it has no expiry");
    } else if (claims.getSubject() == null || !Principal.isPerson(name(claims))) {
      throw invalid("its subject is not 1 to 255 ASCII characters");
    } else if (Stream.of("typ", "token_use")
        .anyMatch(
            claim ->
                claims.getClaim(claim) instanceof String use
                    && Ascii.equalsIgnoreCase(use, "id"))) {
      throw invalid("it is an ID token, and no access token");
    }
    return claims;
  }

  /**
   * Whether its audience alone keeps a token out. An issuer need not mark its ID tokens, so nothing
   * else is sure to.
   */
  boolean isForOthers(JWT token) {
    try {
      JWTClaimsSet claims = token.getJWTClaimsSet();
      return claims != null && !claims.getAudience().contains(config.audience());
    } catch (ParseException unreadable) {
      return false;
    }
  }

  /** Refuses with 403 if none of their groups has a role. */
  Principal holder(JWTClaimsSet claims) {
    Object groups = claims.getClaim("groups");
    List<TokenRole> roles =
        (groups instanceof List<?> list ? list.stream() : Stream.ofNullable(groups))
            .filter(String.class::isInstance)
            .flatMap(group -> config.roles().getOrDefault((String) group, List.of()).stream())
            .distinct()
            .flatMap(role -> TokenRole.parse(role).stream())
            .toList();
    if (roles.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN,
          groups == null
              ? "your sign-in has no \"groups\" claim, so it gives no role; ask an admin"
              : "none of your groups has a role in this network; ask an admin");
    }
    return new Principal(
        name(claims),
        roles,
        Optional.of(expiry(claims)),
        Principal.DEFAULT_REQUESTS_PER_MINUTE,
        shownName(claims));
  }

  private static String shownName(JWTClaimsSet claims) {
    return Stream.of("name", "preferred_username", "email")
        .map(claim -> claims.getClaim(claim) instanceof String text ? text.strip() : "")
        .filter(text -> !text.isEmpty() && text.length() <= MAX_SHOWN_NAME_CHARS)
        .findFirst()
        .orElse("");
  }

  private static String name(JWTClaimsSet claims) {
    return Principal.PERSON_PREFIX + claims.getSubject();
  }

  private static Instant expiry(JWTClaimsSet claims) {
    return claims.getExpirationTime().toInstant();
  }

  private static Refusal invalid(String why) {
    return new Refusal(Refusal.Kind.UNAUTHENTICATED, "this sign-in is not valid: " + why);
  }
}
