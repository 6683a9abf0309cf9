package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * A browser, and a cluster for each test class. Of 40 patients on a drug at site a, 25 then bleed
 * at site b.
 */
abstract class WorkbenchFixture {
  static final String BLEEDS = "\"RXNORM:1\" THEN WITHIN 30 DAYS \"SNOMED:2\"";
  static final String MARKUP = "<img src=x onerror=alert(1)>";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a,b", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  @TempDir static Path downloads;
  static Browser browser;
  static String page;
  static String admin;

  @BeforeAll
  static void start() throws IOException {
    load("a", rows(40, "RXNORM:1,2024-01-01,,") + "1,LAB:1,2024-01-01,4,mg\n");
    load("b", rows(25, "SNOMED:2,2024-01-20,,") + "2,LAB:1,2024-01-01,4,g\n");
    AtlasSample.loadInto(CLUSTER);
    page = CLUSTER.config().url(CLUSTER.node("gateway-1")).resolve("/").toString();
    admin = CLUSTER.directory().readAdminToken();
    browser = new Browser(downloads);
  }

  @AfterAll
  static void stop() {
    browser.close();
  }

  @BeforeEach
  void openThePage() {
    browser.openInANewTab(page, admin);
  }

  @AfterEach
  void nothingFailedOrBrokeThePolicy(TestInfo test) throws IOException {
    browser.photograph(test.getTestMethod().orElseThrow().getName());
    assertThat(browser.errors()).isEmpty();
  }

  static String newToken(String name, String role) {
    return CLUSTER.run("token create", name, "--role", role).succeeded().out().strip();
  }

  static void signOutAndIn(String token) {
    browser.click("Signed in as");
    browser.click("Sign out");
    browser.sees("#show-token", "Enter a token");
    browser.signIn(token);
  }

  /** In the open dialog, goes on as the same person. */
  static void takeOverWith(String token) {
    browser.sees("#token-dialog", "Your token");
    browser.press(token);
    browser.click("keep my query");
    Browser.eventually(() -> assertThat(browser.all("dialog[open]")).isEmpty());
    browser.sees("#show-token", "Signed in as");
  }

  static String rows(int patients, String event) {
    return IntStream.rangeClosed(1, patients)
        .mapToObj(patient -> patient + "," + event + "\n")
        .collect(Collectors.joining());
  }

  static void load(String site, String rows) throws IOException {
    Path file = CLUSTER.file(site + ".csv", "patient,code,time,value,unit\n" + rows);
    CLUSTER.run("load", "--site", site, file).succeeded();
  }
}
