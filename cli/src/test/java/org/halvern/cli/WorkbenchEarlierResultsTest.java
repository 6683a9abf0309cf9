package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.openqa.selenium.Alert;
import org.openqa.selenium.Keys;

/** What the page makes of a result once the data, the question or the token has changed. */
@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class WorkbenchEarlierResultsTest extends WorkbenchFixture {
  @Test
  void theNewMembersAndTheWholeCohortAreSavedUnderTwoNames() {
    openAnEarlierResult();
    askWhoIsNew();
    String ofTheNew = export();
    browser.click("Show the whole cohort");
    browser.sees(".count", "25");

    assertThat(export()).isNotEqualTo(ofTheNew);
  }

  @Test
  void whoIsNewGoesByTheChosenSites() {
    openAnEarlierResult();
    browser.all("#only-sites").getFirst().sendKeys("a");
    askWhoIsNew();

    assertThat(browser.text("#result")).contains("Only the events of a count");
  }

  @Test
  void monthsThatATokenMayNotSeeAreNotCalledNone() {
    browser.openInANewTab(page, newToken("blurred", "counts,sites"));
    browser.all("#with-coverage").getFirst().click();
    browser.run(BLEEDS);
    browser.sees("#breakdown", "Steady months");

    assertThat(browser.text("#breakdown")).contains("not shown").doesNotContain("none");
  }

  @Test
  void anExportSaysThatSomeoneHasWithdrawnSinceTheCount() {
    browser.run(BLEEDS);
    browser.sees(".count", "25");
    CLUSTER.run("withdraw", "25").succeeded();
    try {
      var _ = export();
      assertThat(browser.text(".count")).as("the count beside a file of 24").isEqualTo("24");
    } finally {
      CLUSTER.run("withdraw", "--undo", "25").succeeded();
    }
  }

  @Test
  void replacingARevokedTokenKeepsTheTypedQuery() {
    replaceARevokedToken("old", "stopped working", "next").accept();
    browser.sees("#show-token", "Signed in as next");

    assertThat(browser.text(".cm-content")).as("the text that was never run").contains("my draft");
  }

  @Test
  void theNextPersonGetsNoQueryOfARevokedToken() {
    replaceARevokedToken("leaver", "Run", "stranger").dismiss();
    browser.sees("#show-token", "Signed in as stranger");

    assertThat(browser.text("body")).doesNotContain("my draft");
    assertThat(browser.driver.getCurrentUrl()).doesNotContain("draft");
    assertThat(CLUSTER.run("audit", "--who", "stranger").succeeded().out()).doesNotContain("draft");
  }

  /** Opens the token's dialog with a button, and returns the page's question about the query. */
  private static Alert replaceARevokedToken(String name, String opener, String next) {
    browser.openInANewTab(page, newToken(name, "members"));
    browser.write(BLEEDS + " -- my draft");
    CLUSTER.run("token revoke", name).succeeded();
    browser.sees("#show-token", "stopped working");
    browser.click(opener);
    browser.sees("#token-dialog", "Your token");
    browser.press(newToken(next, "members"), Keys.ENTER);
    Browser.eventually(
        () -> assertThatNoException().isThrownBy(() -> browser.driver.switchTo().alert()));
    Alert question = browser.driver.switchTo().alert();
    assertThat(question.getText()).contains(name, next);
    return question;
  }

  @Test
  void aLongLabelLeavesACurvesHeadlineWhole() {
    browser.run(
        "BY DAY; \"RXNORM:1\" LASTING UNTIL 90 DAYS AFTER IT; REPORT TIME TO \"SNOMED:2\" CALLED \"%s\";"
            .formatted("W".repeat(60)));
    browser.sees("#reports svg", "Free of");

    Object edge =
        browser.driver.executeScript(
            "return Math.round(document.querySelector('#reports svg text').getBBox().width)");
    assertThat((Long) edge).as("the headline's right edge").isLessThan(600);
  }

  @Test
  void aMistypedListOfSitesGetsAdviceThatFitsThePage() {
    browser.all("#only-sites").getFirst().sendKeys("a;b");
    browser.run(BLEEDS);
    browser.sees("#result", "No result");

    assertThat(browser.text("#result")).as("advice for a program").doesNotContain("[\"");
  }

  private static void openAnEarlierResult() {
    browser.run(BLEEDS);
    browser.sees(".count", "25");
    browser.driver.navigate().refresh();
    browser.sees("#result", "Who is new since?");
  }

  private static void askWhoIsNew() {
    browser.click("Who is new since?");
    browser.sees("#result", "left the cohort");
  }

  /** Gives the line that names the file. */
  private static String export() {
    browser.click("Export CSV");
    browser.sees("#result .remark", "Saved");
    return browser.text("#result .remark");
  }
}
