package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Walks one tab over two gateways. It may never show or keep an earlier holder's access. */
@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class TabWalkTest {
  private static final int STEPS = Integer.getInteger("steps", 20);
  private static final String NOBODY = "";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=2");

  private enum Step {
    PASTE,
    SIGN_IN,
    SIGN_OUT,
    BACK,
    RELOAD,
    OTHER_GATEWAY
  }

  private static TestIssuer issuer;
  private static Map<String, String> tokens;

  private final List<Step> walked = new ArrayList<>();
  private Browser browser;
  private String holder = NOBODY;
  private boolean hasSessionAtIssuer;
  private int gateway = 1;

  @BeforeAll
  static void offerSignOn() throws IOException {
    issuer = new TestIssuer();
    issuer.vouchTo(CLUSTER, "");
    tokens = Map.of("ann", newToken("ann"), "bob", newToken("bob"));
  }

  @AfterAll
  static void stopTheIssuer() throws IOException {
    issuer.close();
  }

  @BeforeEach
  void open(@TempDir Path downloads) {
    browser = new Browser(downloads);
    // No dialog can then ask whether the last token was the same person's.
    browser.driver.executeCdpCommand(
        "Page.addScriptToEvaluateOnNewDocument", Map.of("source", "window.confirm = () => false"));
    browser.driver.get(pageOf(gateway));
  }

  @AfterEach
  void close() {
    browser.close();
  }

  @Test
  void backAfterANewTokenAtTheOtherGatewayFindsNobody() {
    walk(Step.PASTE, Step.RELOAD, Step.OTHER_GATEWAY, Step.PASTE, Step.PASTE, Step.BACK);
    assertThat(shownHolder()).isEqualTo(NOBODY);
    assertThat(browser.text("#token-dialog")).doesNotContain("keep my query");
  }

  @Test
  void aPageWhoseScriptsNeverLoadedHandsNothingOn() {
    walk(Step.PASTE);
    browser.driver.executeCdpCommand("Network.enable", Map.of());
    browser.driver.executeCdpCommand(
        "Network.setBlockedURLs", Map.of("urls", List.of("*/main.js")));
    browser.driver.navigate().refresh();
    browser.driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of()));
    browser.driver.get(pageOf(2));

    browser.driver.get(pageOf(1));

    assertThat(shownHolder()).isEqualTo(NOBODY);
  }

  @Test
  void signingOutReachesTheIssuerOnceItsTokensHaveGone() {
    walk(Step.SIGN_IN, Step.OTHER_GATEWAY, Step.BACK, Step.SIGN_OUT);
    walk(Step.SIGN_IN, Step.PASTE, Step.SIGN_OUT);
    walk(Step.SIGN_IN, Step.OTHER_GATEWAY, Step.PASTE, Step.SIGN_OUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void atRandom(int seed) {
    var random = new Random(seed);
    for (int step = 0; step < STEPS; step++) {
      walk(Step.values()[random.nextInt(Step.values().length)]);
    }
  }

  private void walk(Step... steps) {
    for (Step step : steps) {
      walked.add(step);
      var _ = shownHolder();
      take(step);
      String shown = shownHolder();
      assertThat(shown).as("after %s", walked).isIn(holder, NOBODY);
      if (step == Step.RELOAD) {
        assertThat(shown).as("after %s", walked).isEqualTo(holder);
      }
      holder = shown;
    }
  }

  private void take(Step step) {
    switch (step) {
      case PASTE -> {
        holder = holder.equals("ann") ? "bob" : "ann";
        openTheDialog();
        browser.all("#token").getFirst().sendKeys(tokens.get(holder) + "\n");
        browser.sees("#show-token", "Signed in as " + holder);
      }
      case SIGN_IN -> {
        holder = "oidc:p" + walked.size();
        openTheDialog();
        TestIssuer.logIn(browser, holder.substring("oidc:".length()), "analysts", "");
        browser.sees("#show-token", "Signed in as " + holder);
        hasSessionAtIssuer = true;
      }
      case SIGN_OUT -> signOut();
      case BACK -> {
        browser.driver.navigate().back();
        returnIfElsewhere();
      }
      case RELOAD -> browser.driver.navigate().refresh();
      case OTHER_GATEWAY -> {
        gateway = browser.driver.getCurrentUrl().startsWith(pageOf(1)) ? 2 : 1;
        browser.driver.get(pageOf(gateway));
      }
    }
  }

  private void signOut() {
    openTheDialog();
    if (!browser.text("#token-dialog").contains("Sign out")) {
      assertThat(holder).isEqualTo(NOBODY);
      return;
    }
    browser.driver.executeScript("window.isOld = true");
    browser.click("Sign out");
    Browser.eventually(
        () -> assertThat(browser.driver.executeScript("return window.isOld")).isNull());
    if (hasSessionAtIssuer) {
      assertThat(browser.driver.getCurrentUrl()).as("after %s", walked).contains("/endsession");
    }
    holder = NOBODY;
    hasSessionAtIssuer = false;
    returnIfElsewhere();
  }

  private void returnIfElsewhere() {
    String address = browser.driver.getCurrentUrl();
    if (!address.startsWith(pageOf(1)) && !address.startsWith(pageOf(2))) {
      browser.driver.get(pageOf(gateway));
    }
  }

  private void openTheDialog() {
    if (browser.all("#token-dialog[open]").isEmpty()) {
      browser.all("#show-token").getFirst().click();
    }
  }

  /** Once the page has settled. A page that shows nobody must not hold a token either. */
  private String shownHolder() {
    String[] shown = {NOBODY};
    Browser.eventually(
        () -> {
          String label = browser.text("#show-token");
          boolean isSignedIn = label.startsWith("Signed in as ");
          assertThat(isSignedIn || browser.text("#token-dialog").contains("Your token")).isTrue();
          shown[0] = isSignedIn ? label.substring("Signed in as ".length()) : NOBODY;
        });
    if (shown[0].equals(NOBODY)) {
      assertThat(browser.driver.executeScript("return Object.keys(sessionStorage).join()"))
          .asString()
          .doesNotContain("halvern.token", "halvern.grant");
    }
    return shown[0];
  }

  @Test
  void nothingIsLeftAtAnAddressThatTheTabHasLeft() {
    walk(Step.SIGN_IN, Step.OTHER_GATEWAY);
    // This page of the first gateway runs no script that could tidy up.
    browser.driver.get(URI.create(pageOf(1)).resolve("/health").toString());

    assertThat(browser.driver.executeScript("return Object.keys(sessionStorage).join()"))
        .asString()
        .contains("halvern.holder")
        .doesNotContain("halvern.token", "halvern.grant");
  }

  private static String newToken(String name) {
    return CLUSTER.run("token create", name, "--role=members").succeeded().out().strip();
  }

  private static String pageOf(int gateway) {
    return CLUSTER.config().url(CLUSTER.node("gateway-" + gateway)).resolve("/").toString();
  }
}
