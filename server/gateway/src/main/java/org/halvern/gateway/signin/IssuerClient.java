package org.halvern.gateway.signin;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.LogoutRequest;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.config.SignInConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every call to one issuer. Each refuses with 503 if the issuer does not answer. */
final class IssuerClient {
  private static final Logger LOG = LoggerFactory.getLogger(IssuerClient.class);
  private static final String AWAY = "the service that signs people in does not answer";
  private static final int TIMEOUT_MILLIS = 3000;
  private static final int MOST_KEY_BYTES = 1 << 20;
  private static final Duration KEYS_SERVE = Duration.ofDays(1);

  /** Anyone can cause these calls, so their rate and number are bounded. */
  private static final Duration SPACING = Duration.ofSeconds(5);

  private static final int MOST_EXCHANGES = 64;

  private static final JWKSelector ANY_KEY = new JWKSelector(new JWKMatcher.Builder().build());

  /** RFC 6749 refuses a grant with the first two, and some issuers with the third. */
  private static final Set<Integer> REFUSALS = Set.of(400, 401, 403);

  private record Endpoints(URI authorization, URI token, Optional<URI> signOut, URL keys) {}

  final String issuer;
  private final JWKSource<SecurityContext> keys;
  private final Semaphore exchanges = new Semaphore(MOST_EXCHANGES);
  private CompletableFuture<Endpoints> discovery = CompletableFuture.failedFuture(away());
  private Deadline nextDiscovery = Deadline.now();
  private volatile boolean lastFetchFailed;

  IssuerClient(String issuer) {
    this.issuer = issuer;
    try {
      keys =
          JWKSourceBuilder.create(URI.create(issuer).toURL(), _ -> fetchKeys())
              .rateLimited(SPACING.toMillis())
              .outageTolerant(KEYS_SERVE.toMillis())
              .build();
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** Fetches the keys if they are due, so that an idle gateway has them when the issuer goes. */
  void keepKeysFresh() {
    try {
      var _ = keys.get(ANY_KEY, null);
    } catch (KeySourceException _) {
      // The fetch has logged why, and the next call tries again.
    }
  }

  /** Whether it has said where its endpoints are, so that asking for one takes no time. */
  synchronized boolean isKnown() {
    return discovery.state() == Future.State.SUCCESS;
  }

  URI authorizationEndpoint() {
    return endpoints().authorization;
  }

  /** A key that is not known may be a new one, unless the issuer has just said otherwise. */
  List<JWK> keys(JWKSelector wanted) {
    List<JWK> found = knownKeys(wanted);
    if (found.isEmpty() && lastFetchFailed) {
      throw away();
    }
    return found;
  }

  private List<JWK> knownKeys(JWKSelector wanted) {
    try {
      try {
        return keys.get(wanted, null);
      } catch (RateLimitReachedException justAsked) {
        // The issuer has no such key, provided that it has answered at all.
        var _ = keys.get(ANY_KEY, null);
        return List.of();
      }
    } catch (KeySourceException e) {
      throw away();
    }
  }

  /** Where a browser ends the issuer's own session, if the issuer has such a place. */
  Optional<URI> signOutAddress(String clientId, Optional<JWT> hint) {
    return endpoints()
        .signOut
        .map(
            address ->
                new LogoutRequest(
                        address, hint.orElse(null), null, new ClientID(clientId), null, null, null)
                    .toURI());
  }

  OIDCTokens exchange(String clientId, AuthorizationGrant grant) {
    HTTPRequest request =
        new TokenRequest.Builder(endpoints().token, new ClientID(clientId), grant)
            .build()
            .toHTTPRequest();
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(2 * TIMEOUT_MILLIS);
    request.setFollowRedirects(false);
    if (!exchanges.tryAcquire()) {
      throw away();
    }
    try {
      TokenResponse response = OIDCTokenResponseParser.parse(request.send());
      if (response.indicatesSuccess()) {
        return response.toSuccessResponse().getTokens().toOIDCTokens();
      }
      ErrorObject error = response.toErrorResponse().getErrorObject();
      throw !REFUSALS.contains(error.getHTTPStatusCode())
          ? away()
          : new Refusal(
              Refusal.Kind.UNAUTHENTICATED, "the issuer refused the sign-in: " + error.getCode());
    } catch (IOException | GeneralException e) {
      throw away();
    } finally {
      exchanges.release();
    }
  }

  private Endpoints endpoints() {
    return Deadline.after(Duration.ofMillis(2 * TIMEOUT_MILLIS)).await(discovery().copy(), AWAY);
  }

  private synchronized CompletableFuture<Endpoints> discovery() {
    if (discovery.isCompletedExceptionally() && nextDiscovery.passed()) {
      nextDiscovery = Deadline.after(SPACING);
      discovery = CompletableFuture.supplyAsync(this::discover, Thread::startVirtualThread);
    }
    return discovery;
  }

  private Endpoints discover() {
    try {
      var found = OIDCProviderMetadata.resolve(new Issuer(issuer), TIMEOUT_MILLIS, TIMEOUT_MILLIS);
      URI authorization = found.getAuthorizationEndpointURI();
      URI token = found.getTokenEndpointURI();
      if (!Stream.of(authorization, token, found.getJWKSetURI())
          .allMatch(address -> address != null && SignInConfig.isProtected(address))) {
        throw new IOException("one of its endpoints is missing, or is not https");
      }
      return new Endpoints(
          authorization,
          token,
          Optional.ofNullable(found.getEndSessionEndpointURI()).filter(SignInConfig::isProtected),
          found.getJWKSetURI().toURL());
    } catch (IOException | GeneralException e) {
      noteFailure(e);
      throw away();
    }
  }

  private Resource fetchKeys() throws IOException {
    try {
      Resource fetched =
          new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MOST_KEY_BYTES)
              .retrieveResource(newestEndpoints().keys);
      JWKSet readable = readableKeysIn(fetched.getContent());
      lastFetchFailed = false;
      return new Resource(readable.toString(), fetched.getContentType());
    } catch (IOException | ParseException | Refusal e) {
      noteFailure(e);
      throw new IOException(e);
    }
  }

  /** The issuer's addresses may have moved. If it does not say, the last ones may still serve. */
  private Endpoints newestEndpoints() {
    try {
      Endpoints found = discover();
      synchronized (this) {
        discovery = CompletableFuture.completedFuture(found);
      }
      return found;
    } catch (Refusal away) {
      synchronized (this) {
        if (discovery.state() != Future.State.SUCCESS) {
          throw away;
        }
        return discovery.resultNow();
      }
    }
  }

  /** RFC 7517 says to pass over a key that is not supported, where the library fails the set. */
  private static JWKSet readableKeysIn(String json) throws ParseException {
    Map<String, Object>[] listed =
        JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(json), "keys");
    List<JWK> keys = new ArrayList<>();
    var problem = new ParseException("it lists no keys", 0);
    for (Map<String, Object> key :
        listed == null ? List.<Map<String, Object>>of() : Arrays.asList(listed)) {
      try {
        keys.add(JWK.parse(key));
      } catch (ParseException unsupported) {
        problem = unsupported;
      }
    }
    if (keys.isEmpty()) {
      throw problem;
    }
    return new JWKSet(keys);
  }

  private void noteFailure(Exception failure) {
    if (!lastFetchFailed) {
      LOG.warn("Cannot use the issuer {}: {}", issuer, failure.toString());
    }
    lastFetchFailed = true;
  }

  private static Refusal away() {
    return new Refusal(Refusal.Kind.UNAVAILABLE, AWAY);
  }
}
