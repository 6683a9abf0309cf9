package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.Browser.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.halvern.node.http.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;

/** Slow and failing replies, and slips of the hand: the page stays true, and loses no text. */
@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class WorkbenchMishapsTest extends WorkbenchFixture {
  private static final String NO_LEDGER =
      "{\"http\": 503, \"code\": \"no_ledger\", \"error\": \"no ledger\"}";

  @Test
  void backAfterSigningOutShowsNothingOfTheLastPerson() {
    browser.run("\"RXNORM:1\" -- private");
    browser.sees(".count", "40");
    browser.driver.get(page + "#query=%22LAB:1%22");
    browser.sees(".count", "2");
    signOutAndIn(newToken("next", "members"));
    browser.driver.navigate().back();
    eventually(() -> assertThat(browser.driver.getCurrentUrl()).isEqualTo(page));
    assertThat(browser.text("body")).doesNotContain("private");
  }

  @Test
  void anExportThatOutlivesItsResultSaysWhoseItIs() {
    browser.run(BLEEDS);
    browser.sees(".count", "25");
    browser.intercept("/v1/cohorts", "hold");
    browser.click("Export CSV");
    browser.run("\"RXNORM:1\"");
    browser.sees(".count", "40");
    browser.release();
    browser.sees("#result-card", "earlier result, with 25 patients", "Saved");
    browser.click("Export CSV");
    browser.sees("#result .remark", "Saved");
    assertThat(browser.text("#earlier-exports")).doesNotContain(browser.text("#result .remark"));
  }

  @Test
  void aConceptsIdIsNoMisspelling() {
    browser.write("UNDER \"OMOP:4\" OR \"OMOP:999\"");
    browser.sees("#unknown-codes", "OMOP:999");
    assertThat(browser.text("#unknown-codes")).doesNotContain("OMOP:4");
  }

  @Test
  void anUnmatchedCodeIsNotHeldAgainstTheNextQuery() {
    browser.run("\"SNOMED:3\"");
    browser.sees("#unknown-codes", "SNOMED:3");
    browser.press(Keys.HOME, "UNDER ");
    browser.sees("#meaning:not(.stale) #reading", "SNOMED:3");
    eventually(() -> assertThat(browser.text("#unknown-codes")).isEmpty());
  }

  @Test
  void anErrorOfARunGoesWithAGoodAnswer() {
    browser.intercept(
        "/v1/queries", "{\"http\": 400, \"error\": \"units\", \"line\": 1, \"column\": 1}");
    browser.run(BLEEDS);
    browser.sees("#meaning:not(.stale) #reading", "Celecoxib");
    browser.sees("#problem", "Units");
    browser.release();
    browser.click("Run");
    browser.sees(".count", "25");
    assertThat(browser.text("#problem")).isEmpty();
  }

  @Test
  void aBlurredChartSaysThatYearsAreLeftOut() {
    browser.openInANewTab(page, newToken("blurred", "counts"));
    browser.run("\"RXNORM:1\"");
    browser.sees("#breakdown", "less years with few patients");
  }

  @Test
  void withoutTheLedgerTheHeaderAndTheSearchSaySo() {
    browser.intercept("/ready", NO_LEDGER);
    browser.intercept("/v1/codes", NO_LEDGER);
    browser.sees("#show-sites.bad", "no query can start");
    browser.press(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, "\"bleed");
    browser.sees(".cm-tooltip-autocomplete", "cannot be searched", "No ledger");
  }

  @Test
  void aStoredCodeThatEndsInAStarIsOfferedAsThePrefixThatItIs() throws IOException {
    load("a", "1,STAR:x*,2024-01-01,,\n");
    eventually(() -> assertThat(CLUSTER.run("codes", "STAR:").out()).contains("STAR:x*"));
    browser.press(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, "\"STAR:");
    browser.sees(".cm-tooltip-autocomplete", "STAR:x*", "every code that starts so");
  }

  @Test
  void aQueryThatFindsTheNetworkBusyIsQueuedAndThenRuns() {
    browser.intercept(
        "/v1/queries",
        "{\"http\": 503, \"code\": \"overloaded\", \"error\": \"busy\", \"retryAfterMs\": 2000}");
    browser.run(BLEEDS);
    browser.sees("#result", "queued", "about 2 s");
    browser.release();
    browser.sees(".count", "25");
  }

  @Test
  void aLateAnswersCountComesFirstOnItsSnapshotAndCostsNoQuery() throws IOException {
    Run token = CLUSTER.run("token create", "once", "--role=counts", "--queries-per-day=1");
    browser.openInANewTab(page, token.succeeded().out().strip());
    browser.intercept("/v1/queries", "late");
    browser.run(BLEEDS);
    browser.sees(".complete", "patients", "Its tables follow");
    String early = browser.text(".count, .snapshot code");
    browser.photograph("count-first");
    assertThat(browser.all(".attrition")).isEmpty();

    browser.release();
    browser.sees(".attrition", "Left");
    assertThat(browser.text(".count, .snapshot code")).isEqualTo(early);
    assertThat(browser.text("#breakdown")).isNotEmpty();
    assertThat(browser.all("#history button")).hasSize(1);
  }

  @Test
  void anExportOfAnEarlyCountStaysWithItsWholeAnswer() {
    browser.intercept("/v1/queries", "late");
    browser.run(BLEEDS);
    browser.sees(".complete", "25", "Its tables follow");
    browser.click("Export CSV");
    browser.sees("#result .remark", "Saved");
    browser.release();
    browser.sees("#result", "Left", "Saved");
  }

  @Test
  void aWholeAnswerFromAnotherSnapshotDoesNotReplaceAnEarlyCount() throws IOException {
    load("a", rows(3, "FED:1,2024-01-01,,"));
    browser.intercept("/v1/queries", "late");
    browser.run("\"FED:1\"");
    browser.sees(".complete", "Its tables follow");
    String early = browser.text(".count, .snapshot code");

    load("b", rows(7, "FED:1,2024-01-02,,"));
    // So the page moves on when its gateway dies: it sends the same request again.
    browser.driver.executeScript(
        """
        window.whole = realFetch("/v1/queries", {
          method: "POST",
          headers: { Authorization: `Bearer ${sessionStorage["halvern.token"]}` },
          body: sent.find((body) => body.includes("runId")).replace(/^[^{]*/, ""),
        });
        """);
    browser.release();

    browser.sees(".attrition", "Left");
    assertThat(browser.text(".count, .snapshot code")).isEqualTo(early).startsWith("3\n");
  }

  @Test
  void cancellingKeepsACountThatHasCome() {
    browser.intercept("/v1/queries", "late");
    browser.run(BLEEDS);
    browser.sees(".complete", "25", "Its tables follow");
    browser.click("Cancel");
    browser.sees(".complete", "25", "has no tables");
    browser.intercept("/v1/queries", "");
    browser.click("Ask again");
    browser.sees(".attrition", "40", "25");
    assertThat(browser.sent()).contains(browser.text(".snapshot code"));
  }

  @Test
  void aSaveThatIsTriedAgainKeepsItsKey() {
    browser.write(BLEEDS);
    browser.click("Save…");
    browser.sees("#save-dialog", "Save");
    browser.intercept("/v1/definitions", NO_LEDGER);
    browser.press("retried", Keys.ENTER);
    browser.sees("#save-remark", "No ledger");
    browser.release();
    browser.all("#save").getFirst().click();
    browser.sees("#imported", "Saved");
    var saves = browser.sent().lines().filter(line -> line.contains("retried")).toList();
    assertThat(saves).hasSize(2).containsOnly(saves.getFirst()).noneMatch(s -> s.startsWith("{"));
  }

  @Test
  void aHungGatewayIsReported() {
    browser.intercept("/v1/queries", "hang");
    browser.run(BLEEDS);
    browser.sees("#result", "The gateway did not answer");
  }

  @Test
  void aReplyThatStallsAfterItsHeadIsReported() {
    browser.intercept("/v1/queries", "stall");
    browser.run(BLEEDS);
    browser.sees("#result", "The gateway did not answer");
  }

  @Test
  void choosingACodeWhoseQuoteIsMissingDeletesNothing() {
    browser.write("\" THEN \"SNOMED:2\"");
    browser.press(Keys.HOME, Keys.ARROW_RIGHT, "celec");
    browser.sees(".cm-tooltip-autocomplete li", "Celecoxib");
    eventually(() -> browser.all(".cm-tooltip-autocomplete li").getFirst().click());
    assertThat(editorText()).isEqualTo("\"RXNORM:1\" THEN \"SNOMED:2\"");
  }

  @Test
  void aDraftOutlastsSigningInThroughALink() {
    browser.write("-- my draft");
    browser.click("Signed in as");
    browser.click("Sign out");
    browser.sees("#show-token", "Enter a token");
    browser.driver.get(page + "#query=%22LAB:1%22");
    browser.signIn(admin);
    browser.sees(".count", "2");
    browser.click("Bring it back");
    assertThat(editorText()).isEqualTo("-- my draft");
  }

  @Test
  void aClosedTokenDialogStaysClosedDuringAnOutage() {
    browser.intercept("/v1/token", NO_LEDGER);
    browser.click("Signed in as");
    browser.press("another", Keys.ENTER);
    browser.sees("#token-problem", "No ledger");
    browser.click("Close");
    int tries = browser.sent().length();
    eventually(() -> assertThat(browser.sent().length()).isGreaterThan(tries + 2));
    assertThat(browser.all("dialog[open]")).isEmpty();
  }

  @Test
  void pastingAUnitOrADefinitionsConceptSetKeepsTheQuery() throws IOException {
    browser.write("-- ");
    browser.receive("paste", "[U]/L", "");
    assertThat(editorText()).isEqualTo("-- [U]/L");
    browser.write("DEFINE b = ");
    browser.receive("paste", Files.readString(AtlasSample.DEFINITION), "");
    browser.sees("#imported", "is a whole query");
    assertThat(editorText()).startsWith("DEFINE b =");
  }

  @Test
  void aConceptSetGoesWhereTheQueryCallsForOne() throws IOException {
    for (String start : List.of("DEFINE b = (", "UNDER \"RXNORM:1\" THEN WITHIN 30 DAYS ")) {
      browser.write(start);
      browser.receive("paste", conceptSet(), "");
      browser.sees("#imported", "at the cursor");
      assertThat(editorText()).startsWith(start).contains("UNDER \"SNOMED:4\"");
    }
    browser.sees("#meaning:not(.stale) #reading", "Celecoxib", "30 days", "Asthma");
  }

  @Test
  void aValidCodeThatNeedsUnderSaysSo() {
    browser.run("\"RXNORM:6789\"");
    browser.sees(".unmatched", "with a name is valid", "Coxibs");
    browser.sees("#unknown-codes", "UNDER also takes the 1 code below it");
    eventually(() -> browser.click("Write UNDER"));
    browser.click("Run");
    browser.sees(".count", "40");
  }

  @ParameterizedTest
  @CsvSource({
    "1118084, Coxibs, which UNDER takes",
    "gi haemorrhage, Bleed, summed over sites",
    "orphan, Nobody's disease, SNOMED:3",
    "SNOEMD:2, Near misses, Bleed"
  })
  void theSearchFindsAnIdASynonymAndASlip(String typed, String first, String then) {
    browser.press(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, "\"" + typed);
    browser.sees(".cm-tooltip-autocomplete", first, then);
  }

  @Test
  void aSlowTranslationOverwritesNothing() throws IOException {
    browser.intercept("/v1/readings", "hold");
    browser.receive("paste", conceptSet(), "");
    browser.sees("#imported", "Translating");
    browser.write(BLEEDS);
    browser.release();
    browser.sees("#meaning:not(.stale) #reading", "Celecoxib");
    assertThat(editorText()).isEqualTo(BLEEDS);
  }

  @Test
  void textThatAnExampleReplacedCanBeBroughtBack() {
    browser.write("-- never run");
    browser.all("#examples button").getLast().click();
    browser.click("Bring it back");
    assertThat(editorText()).isEqualTo("-- never run");
  }

  @Test
  void aLinkThatIsOpenedAgainShowsItsOwnQuery() {
    browser.run("\"LAB:1\"");
    browser.sees(".count", "2");
    String link = browser.driver.getCurrentUrl();
    browser.write("-- an edit");
    browser.driver.get(page + "health");
    browser.driver.get(link);
    browser.signIn(admin);
    browser.sees(".count", "2");
    assertThat(editorText()).isEqualTo("\"LAB:1\"");
    // The plain page between has no icon.
    assertThat(browser.errors()).allMatch(error -> error.contains("favicon"));
  }

  @Test
  void escapeCancelsWhileTextIsSelected() {
    browser.intercept("/v1/queries", "hang");
    browser.run(BLEEDS);
    browser.sees("#result", "Asking the sites");
    browser.press(Keys.chord(Keys.CONTROL, "a"), Keys.ESCAPE);
    assertThat(browser.text("#result")).isEqualTo("Cancelled.");
  }

  private static String editorText() {
    return browser.text(".cm-content").replace("\n", "");
  }

  private static String conceptSet() throws IOException {
    String definition = Files.readString(AtlasSample.DEFINITION);
    return Json.MAPPER.readTree(definition).at("/ConceptSets/0/expression").toString();
  }
}
