package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.Browser.eventually;

import java.util.List;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** The page while parts of the cluster are away, and after. */
@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class WorkbenchOutageTest extends WorkbenchFixture {
  @Test
  void anIncompleteAnswerShowsBoundsAndFinishesByItselfOnItsSnapshot() throws Exception {
    browser.run(BLEEDS);
    browser.sees(".count", "25");
    browser.sees("#reading", "Celecoxib");
    String snapshot = browser.text(".snapshot code");
    CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    try {
      browser.all("#history button").getFirst().click();
      browser.sees(".incomplete", "this is not the cohort", "1 site", "b", "alone give 0");
      assertThat(browser.text(".bounds dd")).isEqualTo("0\n25");
      assertThat(browser.text("#result")).doesNotContain("Export");
      assertThat(browser.all(".count")).isEmpty();
      assertThat(browser.text("#history button:focus")).startsWith("25");
      browser.click("Cancel");
      browser.click("Finish on the same snapshot");
      browser.sees(".incomplete", "once they are back");
      browser.sees("#show-sites", "1 of 2 sites down");
      browser.photograph("incomplete");
      browser.click("sites down");
      browser.sees("#sites", "a", "up", "b-1: down");
      browser.photograph("sites");
      browser.press(Keys.ESCAPE);
      load("a", "40,SNOMED:2,2024-01-02,,\n");
    } finally {
      CLUSTER.run("up").succeeded();
    }
    browser.sees(".count", "25");
    assertThat(browser.text(".snapshot code")).isEqualTo(snapshot);
  }

  @Test
  void aWaitOutlastsANewTokenOnItsSnapshotAndSaysWhatIsInItsWay() throws Exception {
    CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    String snapshot;
    try {
      browser.run(BLEEDS);
      browser.sees(".incomplete", "once they are back");
      snapshot = browser.text(".snapshot code");
      load("a", "39,OTHER:1,2024-01-02,,\n");
      browser.click("Signed in as");
      takeOverWith(newToken("renewed", "members"));
      browser.intercept("/v1/queries", "");
      eventually(() -> assertThat(browser.sent()).contains(snapshot, "waitMs"));
      browser.intercept("/v1/queries", "{\"http\": 503, \"error\": \"no ledger\"}");
      browser.sees(".incomplete", "No ledger", "at most", "once they are back");
      browser.intercept("/v1/queries", "{\"http\": 403, \"error\": \"used up\"}");
      browser.sees(".incomplete", "Used up", "at most", "Finish on the same snapshot");
      browser.release();
    } finally {
      CLUSTER.run("up").succeeded();
    }
    browser.click("Finish on the same snapshot");
    browser.sees(".complete .snapshot", snapshot);
  }

  @Test
  void aTokensLastQueryOfTheDayIsFinished() throws Exception {
    Run token = CLUSTER.run("token create", "last", "--role=counts", "--queries-per-day=1");
    browser.openInANewTab(page, token.succeeded().out().strip());
    CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    try {
      browser.run(BLEEDS);
      browser.sees(".incomplete", "this is not the cohort");
    } finally {
      CLUSTER.run("up").succeeded();
    }
    eventually(() -> assertThat(browser.text("#result")).doesNotContain("once they are back"));
    assertThat(browser.text("#result")).contains("Complete");
    // Once it is finished, it is no longer free.
    browser.driver.navigate().refresh();
    browser.sees("#result", "has used its 1 queries");
  }

  @Test
  void aSearchThatCannotCountASiteSaysSo() throws Exception {
    // Paused, so that it cannot fetch the site's new totals before the site goes.
    String gateway = CLUSTER.status("gateway-1").path("pid").asText();
    signal("-STOP", gateway);
    try {
      CLUSTER.client().write("b", List.of(new Event("e", 1, false, "1", "ONLY:b", 0, 1, "")));
      CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    } finally {
      signal("-CONT", gateway);
    }
    try {
      browser.press(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, "\"bleed");
      browser.sees(".cm-tooltip-autocomplete", "no answer from b", "among those counted");
      browser.press(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, "\"ONLY:");
      browser.sees(".cm-tooltip-autocomplete", "no answer from b", "No match so far");
      browser.sees("#unknown-codes", "counted so far", "may have it");
    } finally {
      CLUSTER.run("up").succeeded();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway-1", "ledger-1"})
  void errorsGoOnceTheOutageIsOver(String node) throws Exception {
    browser.openInANewTab(page, newToken("at-" + node, "members"));
    CLUSTER.kill(List.of(CLUSTER.node(node)));
    try {
      browser.run("\"RXNORM:1\"");
      browser.sees("#result", "No result", "once the cluster is back");
      if (node.startsWith("ledger")) {
        browser.driver.navigate().refresh();
        browser.sees("#show-token", "Waiting for the cluster");
        assertThat(browser.all("dialog[open]")).isEmpty();
        browser.click("Waiting for the cluster");
        assertThat(browser.text("#token-problem")).isNotEmpty();
        browser.press(Keys.ESCAPE);
        browser.click("Run");
      }
      eventually(() -> assertThat(browser.text("#problem")).isNotEmpty());
      browser.photograph("without-" + node);
    } finally {
      CLUSTER.run("up").succeeded();
    }
    browser.sees(".count", "40");
    browser.sees("#meaning:not(.stale) #reading", "Celecoxib");
    assertThat(browser.text("#problem")).isEmpty();
  }

  @Test
  void aQueryThatWaitsForAPausedSiteCanBeCancelled() throws Exception {
    String site = CLUSTER.status("b-1").path("pid").asText();
    signal("-STOP", site);
    try {
      browser.all("#timeout option").getLast().click();
      browser.run(BLEEDS);
      browser.sees("#result", "Asking the sites");
      browser.click("Cancel");
      browser.sees("#result", "Cancelled");
    } finally {
      signal("-CONT", site);
    }
    browser.sees("#show-sites", "2 sites up");
    assertThat(browser.text("#result")).isEqualTo("Cancelled.");
  }

  private static void signal(String signal, String pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + pid).start().waitFor())
        .isZero();
  }
}
