package org.halvern.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import no.nav.security.mock.oauth2.MockOAuth2Server;
import no.nav.security.mock.oauth2.OAuth2Config;

/** An OpenID Connect issuer on loopback, whose page lets anyone in under any name. */
final class TestIssuer implements AutoCloseable {
  static final String AUDIENCE = "halvern";

  /** The library's own page loads fonts from the internet. */
  private static final String PAGE =
      "<!doctype html><link rel=icon href=data:,><form method=post><input name=username><input name=claims><input type=submit></form>";

  private final Path page = Files.writeString(Files.createTempFile("login", ".html"), PAGE);
  private final MockOAuth2Server server =
      new MockOAuth2Server(new OAuth2Config(true, page.toString()));

  TestIssuer() throws IOException {
    server.start(InetAddress.getLoopbackAddress(), 0);
  }

  String token(String subject, String... groups) {
    return token("main", subject, AUDIENCE, 3600, groups);
  }

  String token(String realm, String subject, String audience, long seconds, String... groups) {
    return server
        .issueToken(realm, subject, audience, Map.of("groups", List.of(groups)), seconds)
        .serialize();
  }

  String tokenForTomorrow(String subject, String group) {
    long start = Instant.now().plus(Duration.ofDays(1)).getEpochSecond();
    Map<String, Object> claims = Map.of("groups", List.of(group), "nbf", start);
    return server.issueToken("main", subject, AUDIENCE, claims, 200_000).serialize();
  }

  /** Returns once the gateway has this issuer's keys. */
  void vouchTo(TestCluster cluster, String moreSettings) throws IOException {
    nameIn(cluster.directory().configFile(), moreSettings);
    Path token = cluster.file("first.token", token("first", "analysts"));
    Browser.eventually(() -> cluster.run("query", "--token-file", token, "\"x\"").succeeded());
  }

  /** Fails if nobody has called for half a minute. */
  void awaitFetchOfKeys() {
    while (!server.takeRequest(30, TimeUnit.SECONDS).getPath().endsWith("/jwks")) {}
  }

  void nameIn(Path file, String moreSettings) throws IOException {
    String section =
        """
        signIn:
          issuer: %s
          audience: %s
          clientId: workbench
          roles: {students: [counts], analysts: [members, sites]}
          %s
        """
            .formatted(server.issuerUrl("main"), AUDIENCE, moreSettings);
    String text = Files.readString(file).replaceFirst("(?s)signIn:.*", "") + section;
    Files.move(Files.writeString(file.resolveSibling("edited.yaml"), text), file, ATOMIC_MOVE);
  }

  static void logIn(Browser browser, String subject, String group, String moreClaims) {
    String groups = group.isEmpty() ? "" : ", \"groups\": [\"%s\"]".formatted(group);
    browser.sees("#token-dialog", "Sign in with your organisation");
    browser.click("Sign in with");
    Browser.eventually(() -> assertThat(browser.all("[name=username]")).isNotEmpty());
    assertThat(browser.driver.getCurrentUrl()).contains("code_challenge_method=S256");
    browser.all("[name=username]").getFirst().sendKeys(subject);
    browser
        .all("[name=claims]")
        .getFirst()
        .sendKeys("{\"aud\": \"halvern\" %s %s}".formatted(groups, moreClaims));
    browser.all("[type=submit]").getFirst().click();
  }

  static void makeARenewalDue(Browser browser) {
    browser.driver.executeScript(
        """
        const grant = JSON.parse(sessionStorage.getItem("halvern.grant"));
        sessionStorage.setItem("halvern.grant", JSON.stringify({ ...grant, renewAt: 0 }));
        """);
  }

  @Override
  public void close() throws IOException {
    server.shutdown();
    Files.delete(page);
  }
}
