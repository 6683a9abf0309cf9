package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.Browser.eventually;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.openqa.selenium.Keys;

/** What a person types or pastes is what runs, and it is not lost. */
@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class WorkbenchTypedTextTest extends WorkbenchFixture {
  @Test
  void aSavedQueryIsFoundByAColleagueOnAPhoneAndBuiltOn() throws IOException {
    browser.write("\"RXNORM:1\" THEN THEN");
    browser.click("Save…");
    browser.sees("#save-dialog", "cannot be changed");
    browser.press("bleeds", Keys.ENTER);
    browser.sees("#save-remark", "Expected a code");
    browser.all("#close-save").getFirst().click();
    browser.write(BLEEDS + " -- Haemorrhage " + MARKUP);
    browser.click("Save…");
    browser.sees("#save-dialog", "cannot be changed");
    browser.press(Keys.ENTER);
    browser.sees("#imported", "SAVED \"bleeds@1\"");
    browser.sees("#definitions", "bleeds@1", "admin");
    CLUSTER.run("definitions save", "drug", "\"RXNORM:1\"").succeeded();

    browser.openInANewTab(page, newToken("colleague", "members"));
    browser.resize(375, 700);
    browser.sees("#definitions", "bleeds@1", "drug@1");
    // On a phone, the reading moves the list down when it comes.
    browser.sees("#reading", "Patients who have");
    browser.click("drug@1");
    browser.sees("#definition-text", "RXNORM:1");
    browser.click("Build on it");
    browser.press(" AND NOT");
    browser.all("#definition-search").getFirst().sendKeys("haemorrhage");
    eventually(
        () -> assertThat(browser.text("#definitions")).contains("bleeds").doesNotContain("drug"));
    eventually(() -> browser.click("bleeds@1"));
    browser.sees("#definition-text", BLEEDS, MARKUP);
    browser.photograph("aSavedDefinitionOnAPhone");
    browser.click("Insert at the cursor");
    browser.sees(".cm-content", "SAVED \"drug@1\" AND NOT SAVED \"bleeds@1\"");
    browser.click("Run");
    browser.sees(".count", "15");
    browser.sees("#reading", "drug@1, bleeds@1");
    assertThat(browser.text("#unknown-codes")).isEmpty();
  }

  @Test
  void anEarlierResultShowsWhoIsNewSinceAndACodeItsCoverage() throws IOException {
    load("a", "old,SINCE:1,2024-01-01,,\n");
    browser.all("#with-coverage").getFirst().click();
    browser.run("\"SINCE:1\"");
    browser.sees("#breakdown", "2024-01 to 2024-01");
    load("b", "new,SINCE:1,2024-02-01,,\nnewer,SINCE:1,2024-02-01,,\n");

    browser.openInANewTab(browser.driver.getCurrentUrl(), newToken("later", "members"));
    browser.sees(".complete", "Who is new since?");
    browser.click("Who is new since?");
    browser.sees(".headline", "2", "new patients");
    browser.openInANewTab(browser.driver.getCurrentUrl(), newToken("latest", "members"));
    browser.sees(".change", "0 left the cohort");
    browser.click("Show the whole cohort");
    browser.sees(".count", "3");
  }

  @Test
  void reportsAreDrawnAndSavedWithTheirNamesAsText() throws IOException {
    load("a", "ill,TRIAL:drug,2024-01-01,,\nwell,TRIAL:drug,2024-01-01,,\n");
    load("b", "ill,TRIAL:harm,2024-01-11,,\n");
    browser.run(
        "BY DAY; \"TRIAL:drug\" LASTING UNTIL 30 DAYS AFTER IT; REPORT \"TRIAL:harm\" EVER AFTER IT CALLED \"=1+1\"; REPORT TIME TO \"TRIAL:harm\" CALLED \"<b>harm\";");
    browser.sees("#reports table", "50.0%");
    browser.sees("#reports svg", "Free of <b>harm: 50.0% after day 30");
    browser.photograph("reports");
    assertThat(saved("Save the table", "reports-.*(?<!curve-2)\\.csv"))
        .contains("\" =1+1\",2,1,,false,50,\n", "false,,913.125\n");
    assertThat(saved("Save its numbers", ".*curve-2\\.csv")).contains("\"<b>harm\",10,2,1,0,0.5");
    assertThat(saved("Save the picture", ".*\\.svg"))
        .contains("&lt;b&gt;harm", "At risk", "fill=\"#fff\"");

    browser.run(
        "\"TRIAL:drug\"; REPORT AGE > 1 CALLED \"%s\";".formatted("A long name. ".repeat(15)));
    browser.sees("#reports table", "A long name.");
    browser.resize(375, 700);
    String lines =
        "const range = new Range(); range.selectNodeContents(arguments[0]);"
            + " return range.getClientRects().length";
    assertThat(browser.all("#reports td"))
        .isNotEmpty()
        .allSatisfy(cell -> assertThat(browser.driver.executeScript(lines, cell)).isEqualTo(1L));
  }

  private String saved(String button, String name) throws IOException {
    Supplier<File[]> files =
        () -> Objects.requireNonNull(downloads.toFile().listFiles((_, each) -> each.matches(name)));
    browser.click(button);
    eventually(() -> assertThat(files.get()).singleElement().matches(file -> file.length() > 0));
    return Files.readString(files.get()[0].toPath());
  }

  @Test
  void chosenSitesStayWithTheResultAndItsLink() throws IOException {
    load("a", "here,WHERE:1,2024-01-01,,\n");
    load("b", "there,WHERE:1,2024-01-01,,\nyonder,WHERE:1,2024-01-01,,\n");
    browser.all("#with-by-site").getFirst().click();
    browser.run("\"WHERE:1\" AT \"a\" OR \"WHERE:1\" AT \"b\"");
    browser.sees(".count", "3");
    browser.sees("#breakdown", "any event at each site");
    browser.sees("#timeline", "at a");

    browser.all("#only-sites").getFirst().sendKeys("b");
    browser.sees("#outdated", "Run it again");
    browser.run("\"WHERE:1\"");
    browser.sees(".count", "2");
    browser.photograph("chosenSites");

    browser.openInANewTab(browser.driver.getCurrentUrl(), newToken("local", "members,sites"));
    browser.sees(".count", "2");
    browser.click("Run on the newest");
    browser.sees(".complete", "Only the events of b count");
  }

  @Test
  void anEarlierVersionIsEditedIntoANewOneAndLosesNoTypedText() {
    CLUSTER.run("definitions save", "lab", "--", "-- first\nBY DAY; \"LAB:1\"").succeeded();
    CLUSTER.run("definitions save", "lab", "\"LAB:1\" -- second").succeeded();
    browser.openInANewTab(page, newToken("editor", "counts"));
    browser.write("-- my draft");
    browser.sees("#definitions", "lab@2");
    browser.click("lab@2");
    browser.sees("#definition-text", "second");
    eventually(() -> browser.all("#definition-version option").getLast().click());
    browser.sees("#definition-text", "first");
    browser.click("Edit its text");
    browser.sees("#imported", "Bring it back");
    browser.click("Save…");
    browser.sees("#save-remark", "after lab@2, by admin");
    browser.press(Keys.ENTER);
    browser.sees("#definitions", "lab@3", "editor");
    assertThat(CLUSTER.run("definitions show", "lab@3").succeeded().out()).contains("first");
    browser.click("lab@3");
    browser.sees("#definition-text", "first");
    browser.click("Build on it");
    browser.sees(".cm-content", "BY DAY; SAVED \"lab@3\"");
  }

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
    browser.signIn(admin);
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
