package org.halvern.ledger.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Comparators;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.ledger.BlurKeys;
import org.halvern.ledger.IssuedTokens;
import org.halvern.ledger.LedgerAdmin;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.Revocations;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.model.DefinitionLibrary;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenFiles;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;
import org.halvern.node.http.Parameters;

/** Creating, listing and revoking tokens. A token's maker sends its hash, never the token. */
record TokenRoutes(
    NodeContext node, LedgerAdmin admin, WitnessQuorum witnesses, DefinitionLibrary definitions) {
  private static final int MAX_BODY_BYTES = 16 << 10;
  private static final List<String> FIELDS =
      List.of("hash", "roles", "expires", "requestsPerMinute", "queriesPerDay");
  private static final Duration LONGEST_LIFE = Duration.ofDays(3660);

  /** For nodes whose monotonic clocks run at slightly different speeds. */
  private static final Duration LEASE_MARGIN = Duration.ofMillis(100);

  void addTo(HttpServer http) {
    http.get("/v1/admin/tokens", Permission.ADMIN, (request, _) -> list(request));
    http.route(HandlerType.PUT, "/v1/admin/tokens/{name}", Permission.ADMIN, this::create);
    http.delete("/v1/admin/tokens/{name}", Permission.ADMIN, this::revoke);
  }

  private void list(Context request) {
    List<ObjectNode> tokens =
        admin.tokens().getTokensList().stream().map(TokenRoutes::describe).toList();
    Json.send(request, 200, Map.of("tokens", tokens));
  }

  private void create(Context request, Principal who) throws IOException {
    JsonNode body = Json.readObject(request, MAX_BODY_BYTES, FIELDS);
    if (!body.path("hash").isTextual() || !body.path("hash").asText().matches("[0-9a-f]{64}")) {
      throw bad("\"hash\" must be the token's SHA-256, in lower-case hexadecimal");
    }
    StoredToken token =
        StoredToken.newBuilder()
            .setName(name(request))
            .setHash(body.path("hash").asText())
            .addAllRoles(roles(body.path("roles")))
            .setCreatedMillis(System.currentTimeMillis())
            .setExpiresMillis(expiry(body.path("expires")).toEpochMilli())
            .setRequestsPerMinute(
                number(body, "requestsPerMinute", Principal.DEFAULT_REQUESTS_PER_MINUTE))
            .setQueriesPerDay(number(body, "queriesPerDay", 0))
            .build();
    admin.under(RequestKey.of(request).needingTurn()).createToken(who.name(), token);
    Json.send(request, 200, describe(token));
  }

  /** Answers only once every node's lease on the earlier list has run out. */
  private void revoke(Context request, Principal who) throws InterruptedException {
    String given = request.pathParam("name");
    String name = Principal.isPerson(given) ? given : name(request);
    admin.under(RequestKey.of(request)).revokeToken(who.name(), name);
    Deadline leasesEnd = Deadline.after(IssuedTokens.LEASE.plus(LEASE_MARGIN));
    // Any node can then tell if the ledger loses the revocation.
    Set<String> told = witnesses.tellRevoked(name, IssuedTokens.LEASE);
    Thread.sleep(Comparators.max(leasesEnd.left(), Revocations.LEASE.plus(LEASE_MARGIN)));
    witnesses.requireEnough(told, "the token is refused from now on");
    // This call shows that they had their marks from a ledger which still knew of the revocation.
    admin.protectEarlierAct();
    Json.send(request, 200, Map.of("revoked", name));
  }

  private static String name(Context request) {
    String name = request.pathParam("name");
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._@-]{0,99}")) {
      throw bad("a token's name is 1 to 100 letters, digits, '.', '_', '@' or '-'");
    } else if (TokenFiles.reserves(name)) {
      throw bad("the name " + name + " is kept for the tokens in the cluster's folder");
    }
    return name;
  }

  private List<String> roles(JsonNode given) {
    if (!given.isArray() || given.isEmpty()) {
      throw bad("\"roles\" must list at least one role");
    }
    return given.valueStream().map(role -> role(role.asText()).toString()).distinct().toList();
  }

  private TokenRole role(String text) {
    TokenRole role =
        TokenRole.parse(text)
            .orElseThrow(
                () ->
                    bad(
                        "\"%s\" is no role; use counts, members, sites, keep, write:SITE, export:SITE, audit:SITE, recruit:SITE:NAME@VERSION:SNAPSHOT, status or admin"
                            .formatted(text)));
    if (role.site() != null && !node.cluster().sites().contains(role.site())) {
      throw bad("this network has no site \"" + role.site() + "\"");
    }
    role.definition().ifPresent(this::requireSaved);
    return role;
  }

  /** Otherwise whoever saved that version first would choose the list. */
  private void requireSaved(SavedDefinition.Id id) {
    List<SavedDefinition> found = new ArrayList<>();
    definitions.find(List.of(id), found::add);
    if (found.isEmpty()) {
      throw bad("no definition " + id + " is saved; save it before making a token for its list");
    }
  }

  private static Instant expiry(JsonNode given) {
    Instant now = Instant.now();
    try {
      Instant expires = Instant.parse(given.asText());
      if (expires.isAfter(now) && expires.isBefore(now.plus(LONGEST_LIFE))) {
        return expires;
      }
      throw bad("a token must expire within the next ten years");
    } catch (DateTimeParseException e) {
      throw bad("\"expires\" must be a time such as 2030-01-31T00:00:00Z");
    }
  }

  private static int number(JsonNode body, String field, int otherwise) {
    return body.has(field)
        ? (int) Parameters.number(field, body.path(field).toString(), Integer.MAX_VALUE)
        : otherwise;
  }

  private static ObjectNode describe(StoredToken token) {
    boolean expired = token.getExpiresMillis() <= System.currentTimeMillis();
    ObjectNode json = Json.MAPPER.createObjectNode().put("name", token.getName());
    token.getRolesList().forEach(json.putArray("roles")::add);
    if (Principal.isPerson(token.getName())) {
      return json.put("state", "revoked");
    }
    return json.put("state", token.getRevoked() ? "revoked" : expired ? "expired" : "valid")
        .put("created", Instant.ofEpochMilli(token.getCreatedMillis()).toString())
        .put("expires", Instant.ofEpochMilli(token.getExpiresMillis()).toString())
        .put("requestsPerMinute", token.getRequestsPerMinute())
        .put("queriesPerDay", BlurKeys.queriesPerDay(token));
  }

  private static Refusal bad(String problem) {
    return new Refusal(Refusal.Kind.BAD_INPUT, problem);
  }
}
