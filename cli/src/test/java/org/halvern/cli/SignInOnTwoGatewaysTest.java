package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.client.HalvernClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class SignInOnTwoGatewaysTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=2");

  @TempDir Path downloads;

  /** An earlier test's issuer has gone. */
  @BeforeEach
  void offerNoSignOn() throws IOException {
    Path file = CLUSTER.directory().configFile();
    Files.writeString(file, Files.readString(file).replaceFirst("(?s)signIn:.*", ""));
  }

  @Test
  void signingOutEndsATabOnAnotherGateway() throws Exception {
    try (var issuer = new TestIssuer();
        var browser = new Browser(downloads)) {
      trust(issuer);
      logIn(browser, "gateway-1");
      String first = browser.driver.getWindowHandle();
      browser.newTab();
      logIn(browser, "gateway-2");

      browser.click("Signed in as");
      browser.click("Sign out");

      browser.driver.switchTo().window(first);
      Thread.sleep(6000); // The page checks its token every 5 s.
      assertThat(browser.text("#show-token"))
          .as("the tab on the other gateway")
          .doesNotContain("Signed in");
    }
  }

  @Test
  void signingOutEndsATabWhoseOwnGatewayIsDown() throws Exception {
    try (var issuer = new TestIssuer();
        var browser = new Browser(downloads)) {
      trust(issuer);
      logIn(browser, "gateway-1");
      String first = browser.driver.getWindowHandle();
      browser.newTab();
      logIn(browser, "gateway-2");
      CLUSTER.kill(List.of(CLUSTER.node("gateway-1")));

      browser.click("Signed in as");
      browser.click("Sign out");

      browser.driver.switchTo().window(first);
      Browser.eventually(() -> assertThat(browser.text("body")).doesNotContain("Signed in"));
    }
  }

  @Test
  void signingOutWithAnExpiredTokenEndsATabOnAnotherGateway() throws Exception {
    try (var issuer = new TestIssuer();
        var browser = new Browser(downloads)) {
      trust(issuer);
      logIn(browser, "gateway-1");
      String first = browser.driver.getWindowHandle();
      browser.newTab();
      logIn(browser, "gateway-2");
      String expired = issuer.token("main", "ada", TestIssuer.AUDIENCE, -3600, "analysts");
      browser.intercept(
          "/v1/sign-in/tokens",
          "{\"http\": 200, \"accessToken\": \"%s\", \"expiresInMs\": 999999}".formatted(expired));
      TestIssuer.makeARenewalDue(browser);
      browser.sees("#show-token", "stopped working");

      browser.click("stopped working");
      browser.click("Sign out");
      browser.driver.switchTo().alert().accept();

      browser.driver.switchTo().window(first);
      browser.sees("#show-token", "Enter a token");
    }
  }

  @Test
  void aRenewalMovesToAnotherGateway() throws Exception {
    try (var issuer = new TestIssuer();
        var browser = new Browser(downloads)) {
      trust(issuer);
      logIn(browser, "gateway-1");
      String readToken = "return sessionStorage['halvern.token']";
      Object before = browser.driver.executeScript(readToken);

      CLUSTER.kill(List.of(CLUSTER.node("gateway-1")));
      TestIssuer.makeARenewalDue(browser);

      Thread.sleep(8000);
      assertThat(browser.driver.executeScript(readToken))
          .as("the token after a renewal was due")
          .isNotEqualTo(before);
    }
  }

  @Test
  void aPageWhoseGatewayIsDownLinksToTheOtherAndSignsInThere() throws Exception {
    try (var issuer = new TestIssuer();
        var browser = new Browser(downloads)) {
      trust(issuer);
      logIn(browser, "gateway-1");
      CLUSTER.kill(List.of(CLUSTER.node("gateway-1")));
      browser.run("\"A\"");
      browser.sees(".count", "0");
      browser.driver.executeScript(
          "navigator.clipboard.writeText = async (text) => (window.copied = text)");
      browser.click("Copy link");
      browser.sees("#result", "Copied");
      assertThat((String) browser.driver.executeScript("return copied"))
          .startsWith(pageOf("gateway-2"));

      browser.click("Signed in as");
      browser.click("Sign in with");
      Browser.eventually(
          () -> assertThat(browser.driver.getCurrentUrl()).startsWith(pageOf("gateway-2")));
      TestIssuer.logIn(browser, "ada", "analysts", "");
      browser.sees(".count", "0");
    }
  }

  @Test
  void noGatewayAcceptsTheTokenAfterASignOutThoughOneWasDownAndAllRestart() throws Exception {
    try (var issuer = new TestIssuer();
        var browser = new Browser(downloads)) {
      trust(issuer);
      logIn(browser, "gateway-1");
      String first = tokenOf(browser);
      logIn(browser, "gateway-2");
      String second = tokenOf(browser);
      assertThat(statusAt("gateway-2", first)).isEqualTo(200);
      CLUSTER.kill(List.of(CLUSTER.node("gateway-1")));

      browser.click("Signed in as");
      browser.click("Sign out");
      Browser.eventually(() -> assertThat(browser.driver.getCurrentUrl()).contains("endsession"));

      assertThat(statusAt("gateway-2", second)).isEqualTo(401);
      trust(issuer);
      for (String gateway : List.of("gateway-1", "gateway-2")) {
        assertThat(List.of(statusAt(gateway, first), statusAt(gateway, second))).containsOnly(401);
      }
      browser.driver.get(pageOf("gateway-1"));
      browser.sees("#show-token", "Enter a token");
      assertThat(browser.driver.executeScript("return sessionStorage['halvern.grant']")).isNull();
      logIn(browser, "gateway-1");
      assertThat(statusAt("gateway-2", tokenOf(browser))).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource({"same, same", "one, another"})
  void backAfterASignOutAtAnotherGatewayFindsNoPastedToken(String first, String second) {
    CLUSTER.run("up").succeeded();
    Map<String, String> tokens = new HashMap<>();
    try (var browser = new Browser(downloads)) {
      for (String gateway : List.of("gateway-1", "gateway-2")) {
        browser.driver.get(pageOf(gateway));
        browser.signIn(
            tokens.computeIfAbsent(
                gateway.equals("gateway-1") ? first : second,
                name ->
                    CLUSTER.run("token create", name, "--role=members").succeeded().out().strip()));
        browser.run("\"A\"");
        browser.sees(".count", "0");
      }
      browser.click("Signed in as");
      browser.click("Sign out");
      browser.sees("#show-token", "Enter a token");

      browser.driver.navigate().back();

      Browser.eventually(
          () -> assertThat(browser.driver.getCurrentUrl()).startsWith(pageOf("gateway-1")));
      browser.sees("#token-dialog", "Your token");
      assertThat(tokenOf(browser)).isEqualTo("null");
      assertThat(browser.all(".count, #history button")).isEmpty();
    }
  }

  @Test
  void aSignOutWhileTheLedgerIsDownSaysSoAndEndsOnceItIsBack() throws Exception {
    CLUSTER.run("up").succeeded();
    try (var browser = new Browser(downloads)) {
      browser.driver.get(pageOf("gateway-1"));
      browser.signIn(CLUSTER.directory().readAdminToken());
      CLUSTER.kill(List.of(CLUSTER.node("ledger-1")));
      try {
        browser.click("Signed in as");
        browser.click("Sign out");
        browser.sees("body", "the network has not been told");
        browser.photograph("sign-out-without-the-ledger");
        assertThat(tokenOf(browser)).isEqualTo("null");
      } finally {
        CLUSTER.run("up").succeeded();
      }
      browser.sees("#show-token", "Enter a token");
    }
  }

  @Test
  void aTokenThatIsReplacedWhileThePagesGatewayIsDownKeepsTheQueryAndTheHistory() throws Exception {
    CLUSTER.run("up").succeeded();
    try (var browser = new Browser(downloads)) {
      browser.driver.get(pageOf("gateway-1"));
      browser.signIn(CLUSTER.run("token create", "bo", "--role=members").succeeded().out().strip());
      browser.run("\"EARLIER\"");
      browser.sees("#history", "EARLIER");
      browser.write("\"DRAFT\"");
      String next = CLUSTER.run("token create", "bo-2", "--role=members").succeeded().out().strip();
      CLUSTER.kill(List.of(CLUSTER.node("gateway-1")));

      browser.click("Signed in as");
      browser.all("#token").getFirst().sendKeys(next);
      browser.click("keep my query");

      browser.sees("#show-token", "Signed in as bo-2");
      browser.sees(".cm-content", "DRAFT");
      browser.sees("#history", "EARLIER");
      assertThat(browser.all(".count")).isEmpty();
      browser.click("Run");
      browser.sees("#history", "DRAFT", "EARLIER");
    }
  }

  private static String tokenOf(Browser browser) {
    return String.valueOf(browser.driver.executeScript("return sessionStorage['halvern.token']"));
  }

  private static int statusAt(String gateway, String token) throws Exception {
    try (var client = HalvernClient.forCluster(CLUSTER.directory(), CLUSTER.config(), token)) {
      Map<String, String> body = Map.of("query", "\"A\"");
      return client
          .callNode(
              URI.create(pageOf(gateway)), "POST", "/v1/queries", body, Duration.ofSeconds(20))
          .status();
    }
  }

  private static String pageOf(String gateway) {
    return CLUSTER.config().url(CLUSTER.node(gateway)).resolve("/").toString();
  }

  private static void trust(TestIssuer issuer) throws Exception {
    CLUSTER.kill(List.of(CLUSTER.node("gateway-1"), CLUSTER.node("gateway-2")));
    issuer.nameIn(CLUSTER.directory().configFile(), "");
    CLUSTER.run("up").succeeded();
  }

  private static void logIn(Browser browser, String gateway) {
    browser.driver.get(pageOf(gateway));
    TestIssuer.logIn(browser, "ada", "analysts", "");
    browser.sees("#show-token", "oidc:ada");
  }
}
