package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.Browser.eventually;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.openqa.selenium.Keys;

/** What a person types or pastes is what runs, and it is not lost. */
@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class WorkbenchTypedTextTest extends WorkbenchFixture {
  @Test
  void aTokenThatFailsDuringARunTakesNoKeys() {
    browser.intercept("/v1/queries", "{\"http\": 401, \"error\": \"revoked\"}");
    browser.run(BLEEDS);
    browser.sees("#result", "stopped working");
    browser.press(" -- more");
    browser.sees(".cm-content", "-- more");
    browser.click("stopped working");
    browser.click("Sign out");
    browser.driver.switchTo().alert().dismiss();
    browser.click("Close");
    browser.sees(".cm-content", "-- more");
  }

  @Test
  void aDraftOutlastsLeavingThePageAndOpeningItsLinkAgain() {
    browser.run(BLEEDS);
    browser.sees(".count", "25");
    String link = browser.driver.getCurrentUrl();
    browser.write("-- an edit");
    browser.driver.get("about:blank");
    browser.driver.get(link);
    browser.sees("#imported", "not in the history");
    browser.click("Bring it back");
    browser.sees(".cm-content", "-- an edit");
  }

  @Test
  void aRefusedQueryCanBeBroughtBack() {
    browser.run("\"RXNORM:1\" THEN THEN");
    browser.sees("#result", "marked in the editor");
    browser.all("#examples button").getLast().click();
    browser.click("Bring it back");
    browser.sees(".cm-content", "THEN THEN");
    browser.run(" ");
    eventually(
        () -> assertThat(browser.text("#result")).contains("No result").doesNotContain("marked"));
  }

  @Test
  void clearingTheHistoryAsksFirst() {
    browser.run(BLEEDS);
    browser.sees("#history", "25");
    browser.click("Clear");
    browser.driver.switchTo().alert().dismiss();
    browser.sees("#history", "25");
    browser.click("Clear");
    browser.driver.switchTo().alert().accept();
    browser.sees("#history", "Queries that you run appear here");
  }

  @Test
  void aNameWithAnAccentIsCompletedWhole() {
    browser.write("DEFINE blöder = \"RXNORM:1\"; blö");
    browser.press("d");
    browser.sees(".cm-tooltip-autocomplete li", "blöder");
    assertThat(browser.text(".cm-tooltip-autocomplete")).doesNotContain("DEFINE");
  }

  @Test
  void runningRightAfterAPasteRunsWhatWasPasted() throws IOException {
    browser.write(BLEEDS);
    browser.intercept("/v1/queries", "");
    browser.intercept("/v1/readings", "hold");
    browser.receive("paste", Files.readString(AtlasSample.DEFINITION), "");
    browser.press(Keys.chord(Keys.CONTROL, Keys.ENTER));
    browser.release();
    browser.sees("#result", "person-years");
  }

  @Test
  void oneExportsSuccessDoesNotHideAnothersFailure() {
    browser.run(BLEEDS);
    browser.sees(".count", "25");
    browser.intercept("/v1/cohorts", "{\"http\": 400, \"error\": \"no room.\"}");
    browser.click("Export OMOP");
    browser.sees("#result", "Nothing was exported");
    browser.release();
    browser.click("Export CSV");
    browser.sees("#result", "Nothing was exported. No room.\n", "Saved");
  }
}
