package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.halvern.cli.common.ExitCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = "org.halvern.cli.Browser#isInstalled",
    disabledReason = "needs chromium and chromedriver on the path")
class WorkbenchRetiredSiteTest extends WorkbenchFixture {
  @Test
  @Timeout(120)
  void aLinkFromBeforeARetirementDoesNotWaitForTheSite() throws Exception {
    browser.run(BLEEDS);
    browser.sees(".count", "25");
    String link = browser.driver.getCurrentUrl();
    var replica = CLUSTER.node("b-1");
    CLUSTER.kill(List.of(replica));
    CLUSTER.run("retire-site", "--site", "b", "--yes", "--drain", 0).succeeded();

    browser.openInANewTab(link, admin);
    browser.sees(".incomplete", "this is not the cohort");
    assertThat(browser.text("#result")).doesNotContain("once they are back");
    browser.sees(".incomplete", "gone for good from b", "at most");
    String snapshot = browser.text(".snapshot code");
    browser.click("Run on the newest snapshot");
    browser.sees(".complete", "Complete");

    Run waited = CLUSTER.run("query", "--snapshot", snapshot, "--wait=1h", BLEEDS);
    assertThat(waited.expect(ExitCode.INCOMPLETE).out()).contains("gone for good from b");
  }
}
