package org.halvern.gateway.signin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.AuthorizationRequest;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.halvern.ledger.IssuedTokens;
import org.halvern.ledger.SignOuts;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Principal;
import org.halvern.node.config.SignInConfig;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;

/**
 * The code flow with PKCE, for the workbench. The page keeps the state and the verifier, and talks
 * only to its gateway, so the issuer need not allow calls from browsers.
 */
record SignInRoutes(
    Supplier<Optional<AccessTokens>> configured, IssuedTokens issued, HttpServer http) {
  private static final int MAX_BODY_BYTES = 32 << 10;

  /** For nodes whose monotonic clocks run at slightly different speeds. */
  private static final Duration LEASE_MARGIN = Duration.ofMillis(100);

  void add() {
    http.openRoute(HandlerType.GET, "/v1/sign-in", this::offer);
    http.openRoute(HandlerType.POST, "/v1/sign-in", this::begin);
    http.openRoute(HandlerType.POST, "/v1/sign-in/tokens", this::redeem);
    http.openRoute(HandlerType.POST, "/v1/sign-in/endings", this::lastEnding);
    http.landingRoute(
        "/signed-in",
        request -> request.redirect("/#signed-in&" + Strings.nullToEmpty(request.queryString())));
  }

  private void offer(Context request) {
    Optional<AccessTokens> tokens = configured.get();
    ObjectNode reply = Json.MAPPER.createObjectNode().put("offered", tokens.isPresent());
    tokens
        .filter(each -> each.issuer().isKnown())
        .flatMap(each -> each.issuer().signOutAddress(each.config().clientId(), Optional.empty()))
        .ifPresent(address -> reply.put("signOutUrl", address.toString()));
    Json.send(request, 200, reply);
  }

  private void begin(Context request) throws IOException {
    JsonNode body = Json.readObject(request, MAX_BODY_BYTES, List.of("redirectUri", "askAgain"));
    AccessTokens tokens = tokens();
    SignInConfig config = tokens.config();
    var state = new State();
    var verifier = new CodeVerifier();
    var question =
        new AuthorizationRequest.Builder(ResponseType.CODE, new ClientID(config.clientId()))
            .redirectionURI(redirectUri(body))
            .endpointURI(tokens.issuer().authorizationEndpoint())
            .scope(Scope.parse(config.scope()))
            .customParameter("audience", config.audience())
            .state(state)
            .codeChallenge(verifier, CodeChallengeMethod.S256);
    if (body.path("askAgain").booleanValue()) {
      question.prompt(new Prompt(Prompt.Type.LOGIN));
    }
    sendSecret(
        request,
        Json.MAPPER
            .createObjectNode()
            .put("url", question.build().toURI().toString())
            .put("state", state.getValue())
            .put("verifier", verifier.getValue()));
  }

  private void redeem(Context request) throws IOException {
    JsonNode body =
        Json.readObject(
            request, MAX_BODY_BYTES, List.of("code", "verifier", "redirectUri", "refreshToken"));
    AccessTokens tokens = tokens();
    OIDCTokens given = tokens.issuer().exchange(tokens.config().clientId(), grant(body));
    Principal holder = tokens.holder(tokens.verify(given.getAccessToken().getValue()));
    Duration life = Duration.between(Instant.now(), holder.expires().orElseThrow());
    ObjectNode reply =
        Json.MAPPER
            .createObjectNode()
            .put("accessToken", given.getAccessToken().getValue())
            .put("expiresInMs", life.toMillis());
    if (given.getRefreshToken() != null) {
      reply.put("refreshToken", given.getRefreshToken().getValue());
    }
    if (!holder.shownName().isEmpty()) {
      reply.put("shownName", holder.shownName());
    }
    // The address stays in the browser's history, so it must hold nothing that a gateway accepts.
    Optional<JWT> hint = Optional.ofNullable(given.getIDToken()).filter(tokens::isForOthers);
    tokens
        .issuer()
        .signOutAddress(tokens.config().clientId(), hint)
        .ifPresent(address -> reply.put("signOutUrl", address.toString()));
    sendSecret(request, reply);
  }

  /** A sign-out is answered only once no gateway accepts the session's tokens. */
  private void lastEnding(Context request) throws IOException, InterruptedException {
    JsonNode body = Json.readObject(request, MAX_BODY_BYTES, List.of("accessToken", "end"));
    Session session = sessionOf(text(body, "accessToken"));
    if (body.path("end").booleanValue()) {
      // Otherwise whoever has found an old token could end each later sign-in too.
      if (!session.wasEndedItself(issued.currentSignOuts())) {
        issued.signOut(session.endingAt(System.currentTimeMillis()));
      }
      if (session.claims().isPresent()) {
        Thread.sleep(IssuedTokens.LEASE.plus(LEASE_MARGIN));
      }
    }
    SignOuts signOuts = issued.currentSignOuts();
    Json.send(
        request,
        200,
        Map.of("last", shown(session.lastEnding(signOuts)), "newest", shown(signOuts.newest())));
  }

  private Session sessionOf(String token) {
    return SignIn.isJwt(token) && configured.get().isPresent()
        ? Session.of(tokens().verifyOrigin(token))
        : Session.of(http.holderOf(token));
  }

  private static String shown(long number) {
    return number == 0 ? "" : Long.toString(number);
  }

  private static AuthorizationGrant grant(JsonNode body) {
    if (body.has("refreshToken")) {
      return new RefreshTokenGrant(new RefreshToken(text(body, "refreshToken")));
    }
    var code = new AuthorizationCode(text(body, "code"));
    try {
      return new AuthorizationCodeGrant(
          code, redirectUri(body), new CodeVerifier(text(body, "verifier")));
    } catch (IllegalArgumentException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "\"verifier\" is not one that a gateway gave");
    }
  }

  private static URI redirectUri(JsonNode body) {
    try {
      return new URI(text(body, "redirectUri"));
    } catch (URISyntaxException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "\"redirectUri\" must be an address");
    }
  }

  private static String text(JsonNode body, String field) {
    if (!body.path(field).isTextual() || body.path(field).asText().trim().isBlank()) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "\"" + field + "\" must be text");
    }
    return body.path(field).asText();
  }

  private AccessTokens tokens() {
    return configured
        .get()
        .orElseThrow(() -> new Refusal(Refusal.Kind.NOT_FOUND, "this network has no sign-on"));
  }

  private static void sendSecret(Context request, ObjectNode body) {
    Json.send(request.header("Cache-Control", "no-store"), 200, body);
  }
}
