package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.cli.Browser.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;

/** Typing a name and pressing Enter gives the cohort that the name stands for. */
@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class WorkbenchPickingTest extends WorkbenchFixture {
  @BeforeAll
  static void loadCommonerLookalikes() throws IOException {
    var rows = new StringBuilder(rows(30, "SNOMED:5,2024-01-01,,"));
    rows.append(rows(9, "PERSON:sex:female,1980-01-01,,"));
    rows.append("m,PERSON:sex:male,1980-01-01,,\n");
    // More than the page lists, so the stored codes alone would fill its list.
    for (int product = 0; product < 40; product++) {
      rows.append("1,LOCAL:coxibs-%d,2024-01-01,,\n".formatted(product));
    }
    load("a", rows.toString());
    eventually(() -> assertThat(CLUSTER.run("codes", "LOCAL:").out()).contains("coxibs-1"));
  }

  /** Gout has no descendants, but a code of another vocabulary maps to it. */
  @BeforeAll
  static void loadAMappedCode(@TempDir Path folder) throws IOException {
    Path omop = folder.resolve("omop");
    TestCluster.copy(AtlasSample.DEFINITION.resolveSibling("omop"), omop);
    Files.writeString(
        omop.resolve("concept.csv"),
        "7,Gout,Condition,SNOMED,S,7\n8,Idiopathic podagra,Condition,ICD10CM,,M10.0\n",
        StandardOpenOption.APPEND);
    Files.writeString(
        omop.resolve("concept_relationship.csv"),
        "concept_id_1,concept_id_2,relationship_id\n8,7,Maps to\n7,7,Maps to\n5,5,Maps to\n");
    CLUSTER.run("vocabulary", omop).succeeded();
  }

  @ParameterizedTest
  @CsvSource({
    "'', asthma, UNDER \"SNOMED:4\"",
    "'', coxibs, UNDER \"RXNORM:6789\"",
    "'', gout, UNDER \"SNOMED:7\"",
    "'', male, \"PERSON:sex:male\"",
    "'', childhood asthma, \"SNOMED:5\"",
    "'', SNOMED:4, \"SNOMED:4\"",
    "'UNDER ', asthma, UNDER \"SNOMED:4\"",
    "'REPORT TIME TO ', asthma, REPORT TIME TO UNDER \"SNOMED:4\"",
    "'MAPPED TO ', asthma, MAPPED TO \"SNOMED:4\""
  })
  void enterTakesTheExactMatchWithItsDescendants(String before, String typed, String query)
      throws InterruptedException {
    browser.write(before + "\"\"");
    browser.press(Keys.ESCAPE, Keys.ARROW_LEFT);
    browser.driver.executeCdpCommand("Input.insertText", Map.of("text", typed));
    takeTheFirstEntry();
    assertThat(browser.text(".cm-content")).isEqualTo(query);
  }

  @Test
  void aPickedConceptCountsThePatientsOfItsDescendants() throws InterruptedException {
    browser.press(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, "\"coxibs");
    browser.sees(".cm-tooltip-autocomplete li", "Coxibs", "1 descendant");
    takeTheFirstEntry();
    browser.click("Run");
    browser.sees(".count", "40");
  }

  @Test
  void addingAMissingOpeningQuoteKeepsTheCode() throws InterruptedException {
    browser.write("SNOMED:2\"");
    browser.press(Keys.HOME, "\"");
    takeTheFirstEntry();
    assertThat(browser.text(".cm-content")).isEqualTo("\"SNOMED:2\"");
  }

  private static void takeTheFirstEntry() throws InterruptedException {
    String list = ".cm-tooltip-autocomplete:not(.cm-tooltip-autocomplete-disabled) li";
    eventually(() -> assertThat(browser.all(list)).isNotEmpty());
    Thread.sleep(100); // The editor ignores Enter for 75 ms after its list opens.
    browser.press(Keys.ENTER);
  }
}
