package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Installs the Python and R packages, and runs their own tests on a cluster. */
class PackagesTest {
  private static final Path CLIENTS = Path.of("../clients").toAbsolutePath();
  private static final Map<String, String> ENVIRONMENT = new HashMap<>();

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a,b", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  @TempDir static Path library;
  private static String python;
  private static String rscript;

  @BeforeAll
  static void installAndLoad() throws Exception {
    python = Programs.firstThatRuns("python3", "-c", "import setuptools, wheel, pip, pandas");
    rscript = Programs.firstThatRuns("Rscript", "-e", "library(curl); library(jsonlite)");
    // From a copy, since pip leaves its build in the source folder.
    Path copy = library.resolve("source");
    finish(start("cp", "-r", CLIENTS.resolve("python"), copy));
    finish(
        start(
            python,
            "-m",
            "pip",
            "install",
            "--no-index",
            "--no-deps",
            "--no-build-isolation",
            "--target",
            library.resolve("python"),
            copy));
    finish(start("R", "CMD", "INSTALL", "--library=" + library, CLIENTS.resolve("r")));

    load(
        "a",
        """
        7,drug,1908-01-01,
        7,drug,1969-12-31T23:30:00Z,
        -42,drug,2024-03-01T10:00:00+11:00,
        9,drug,2024-01-01,
        9,open,2024-01-01,open
        =1+1,odd,2024-01-01,
        "y,é",odd,2024-01-01,
        "a\rb",odd,2024-01-01,
        "a\nb",odd,2024-01-01,
        "a\r\nb",odd,2024-01-01,
        a%0Db,odd,2024-01-01,
        007,odd,2024-01-01,
        1e3,odd,2024-01-01,
        1e3,né,2024-01-01,
        """);
    load("b", "7,bleed,1970-01-05,\n-42,bleed,2024-03-09,\n9,bleed,2024-06-01,\n");
    CLUSTER
        .client()
        .write("a", List.of(new Event("n", 1, false, "7\0%00", "nul", 0, Double.NaN, "")));
    AtlasSample.loadInto(CLUSTER);
    ENVIRONMENT.putAll(
        Map.of(
            "PYTHONPATH", library.resolve("python").toString(),
            "R_LIBS", library.toString(),
            "HALVERN_GATEWAY", CLUSTER.config().url(CLUSTER.node("gateway-1")).toString(),
            "HALVERN_ATLAS", AtlasSample.DEFINITION.toString(),
            "HALVERN_TOKEN", CLUSTER.directory().readAdminToken(),
            "HALVERN_COUNTS_TOKEN",
                CLUSTER.run("token create", "ada", "--role=counts").succeeded().out()));
  }

  @Test
  void theyGiveDataFramesAndWithoutASiteRaiseOrWaitOnTheSameSnapshot() throws Exception {
    finish(startBoth("AllSitesUp"));
    CLUSTER.kill(List.of(CLUSTER.node("b-1")));
    Process[] waiting;
    try {
      finish(startBoth("SiteMissing"));
      double before = incompleteAnswers();
      waiting = startBoth("Waiting");
      Browser.eventually(() -> assertThat(incompleteAnswers()).isEqualTo(before + 2));
      load("a", "late,drug,2024-01-01,\nlate,bleed,2024-01-02,\n");
      CLUSTER.kill(List.of(CLUSTER.node("gateway-1")));
    } finally {
      CLUSTER.run("up").succeeded();
    }
    finish(waiting);
  }

  @Test
  void rInTheCLocaleSendsTheQueryAsWritten() throws Exception {
    finish(start(rscript, CLIENTS.resolve("r/tests/gateway.R"), "CLocale"));
  }

  @Test
  void theyTryAgainAfterAnOverloadAndNotAfterALoss() throws Exception {
    try (var standIn = new FailingGateways()) {
      ENVIRONMENT.put("HALVERN_STAND_IN", standIn.url());
      finish(startBoth("Refusals"));
    }
  }

  private static double incompleteAnswers() {
    return CLUSTER
        .ask("gateway-1", "GET", "/metrics")
        .body()
        .lines()
        .filter(line -> line.matches("halvern_gateway_queries_seconds_count.*incomplete.*"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static Process[] startBoth(String tests) throws IOException {
    return new Process[] {
      start(python, CLIENTS.resolve("python/tests/test_gateway.py"), tests),
      start(rscript, CLIENTS.resolve("r/tests/gateway.R"), tests)
    };
  }

  private static Process start(Object... command) throws IOException {
    var builder = new ProcessBuilder(Stream.of(command).map(Object::toString).toList());
    builder.environment().putAll(ENVIRONMENT);
    return builder.redirectErrorStream(true).start();
  }

  private static void finish(Process... processes) throws Exception {
    for (Process process : processes) {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
    }
  }

  private static void load(String site, String rows) throws IOException {
    Path file = CLUSTER.file(site + ".csv", "patient,code,time,end\n" + rows);
    CLUSTER.run("load", "--site", site, file).succeeded();
  }
}
