package org.halvern.gateway.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IssuerClientTest {
  private record Page(int status, String json) {}

  private final Map<String, Page> pages = new ConcurrentHashMap<>();
  private HttpServer server;
  private IssuerClient client;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            Page page = pages.getOrDefault(exchange.getRequestURI().getPath(), new Page(404, "{}"));
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(page.status, 0);
            exchange.getResponseBody().write(page.json.getBytes(UTF_8));
          }
        });
    server.start();
    client = new IssuerClient("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void keysAreFoundAtANewAddress() throws Exception {
    for (String name : new String[] {"old", "new"}) {
      publishOnly(name);
      assertThat(client.keys(new JWKSelector(new JWKMatcher.Builder().keyID(name).build())))
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "400, UNAUTHENTICATED",
    "403, UNAUTHENTICATED",
    "429, UNAVAILABLE",
    "404, UNAVAILABLE",
    "302, UNAVAILABLE"
  })
  void onlyARefusalOfTheGrantEndsASession(int status, Refusal.Kind kind) throws Exception {
    publishOnly("key");
    pages.put("/token", new Page(status, "{\"error\": \"no\"}"));

    assertThatThrownBy(() -> client.exchange("page", new RefreshTokenGrant(new RefreshToken())))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.kind()).isEqualTo(kind));
  }

  /** The name is the key's id, and the path of its set. */
  private void publishOnly(String name) throws Exception {
    String metadata =
        """
        {"issuer": "%1$s", "authorization_endpoint": "%1$s/login", "token_endpoint": "%1$s/token",
         "jwks_uri": "%1$s/%2$s", "subject_types_supported": ["public"]}
        """
            .formatted(client.issuer, name);
    var keys = new JWKSet(new ECKeyGenerator(Curve.P_256).keyID(name).generate());
    pages.clear();
    pages.put("/.well-known/openid-configuration", new Page(200, metadata));
    pages.put("/" + name, new Page(200, keys.toString()));
  }
}
